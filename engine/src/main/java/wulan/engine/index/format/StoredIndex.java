package wulan.engine.index.format;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.FieldInfos;
import org.apache.lucene.index.Terms;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import wulan.engine.index.Column;
import wulan.engine.index.Postings;
import wulan.engine.index.SegmentIndex;
import wulan.engine.store.file.Section;

/**
 * The index in a segment file's section. It reads the section in place, and keeps only the {@link
 * IndexLayout} on the heap.
 */
public final class StoredIndex implements SegmentIndex {
  private record Field(
      @Nullable StoredColumn norms, @Nullable StoredTerms terms, @Nullable StoredColumn values) {}

  private static final Field MISSING_FIELD = new Field(null, null, null);

  private final IndexLayout layout;
  private final FieldInfos fieldInfos;
  private final Map<String, Field> fields = new HashMap<>();

  public StoredIndex(Section section) throws IOException {
    layout = IndexLayout.readLayout(section);
    FieldInfo[] infos = new FieldInfo[layout.fields().size()];
    for (int number = 0; number < infos.length; number++) {
      IndexLayout.Field field = layout.fields().get(number);
      infos[number] = field.createFieldInfo(number);
      fields.put(
          field.name(),
          new Field(
              field.norms() == null ? null : new StoredColumn(section, field.norms()),
              field.postings() == null
                  ? null
                  : new StoredTerms(section, infos[number], field.postings()),
              field.values() == null ? null : new StoredColumn(section, field.values())));
    }
    fieldInfos = new FieldInfos(infos);
  }

  /** Returns the fields that order the documents, most significant first. */
  public List<String> getSortFields() {
    return layout.sortFields();
  }

  /** Returns the {@link FilterStatistics#getShares} that the order was selected for. */
  public Map<String, Float> getFilterShares() {
    return layout.filterShares();
  }

  @Override
  public int getMaxDoc() {
    return layout.maxDoc();
  }

  @Override
  public FieldInfos getFieldInfos() {
    return fieldInfos;
  }

  @Override
  public @Nullable Column findColumn(String field) {
    return fields.getOrDefault(field, MISSING_FIELD).values();
  }

  @Override
  public @Nullable Column findNorms(String field) {
    return fields.getOrDefault(field, MISSING_FIELD).norms();
  }

  @Override
  public @Nullable Postings findPostings(String field, BytesRef term) {
    StoredTerms terms = fields.getOrDefault(field, MISSING_FIELD).terms();
    return terms == null ? null : terms.findPostings(term);
  }

  @Override
  public @Nullable Terms findTerms(String field) {
    return fields.getOrDefault(field, MISSING_FIELD).terms();
  }
}
