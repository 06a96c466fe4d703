package wulan.engine.index.format;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.FieldInfos;
import org.apache.lucene.index.Terms;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import wulan.engine.index.Column;
import wulan.engine.index.FieldNumbers;
import wulan.engine.index.Prefetcher;
import wulan.engine.index.SegmentIndex;
import wulan.engine.index.TermLookup;
import wulan.engine.store.file.Section;
import wulan.engine.vector.VectorColumn;

/**
 * The index in a segment file's section. It reads the section in place, and keeps only the {@link
 * IndexLayout} on the heap.
 */
public final class StoredIndex implements SegmentIndex {
  private final IndexLayout layout;
  private final Section section;
  private final int maxDoc;
  private final FieldInfos fieldInfos;
  private final FieldNumbers numbers;
  private final Map<String, VectorColumn> vectorColumns = new HashMap<>();

  // By field number, and then null for a missing field.
  private final @Nullable StoredColumn[] norms;
  private final @Nullable StoredTerms[] terms;
  private final @Nullable StoredColumn[] values;

  public StoredIndex(Section section) throws IOException {
    layout = IndexLayout.readLayout(section);
    this.section = section;
    maxDoc = layout.maxDoc();
    FieldInfo[] infos = new FieldInfo[layout.fields().size()];
    norms = new StoredColumn[infos.length + 1];
    terms = new StoredTerms[infos.length + 1];
    values = new StoredColumn[infos.length + 1];
    for (int number = 0; number < infos.length; number++) {
      IndexLayout.Field field = layout.fields().get(number);
      infos[number] = field.createFieldInfo(number);
      norms[number] = field.norms() == null ? null : new StoredColumn(section, field.norms());
      terms[number] =
          field.postings() == null
              ? null
              : new StoredTerms(section, infos[number], field.postings());
      values[number] = field.values() == null ? null : new StoredColumn(section, field.values());
    }
    for (IndexLayout.VectorParts parts : layout.vectors()) {
      vectorColumns.put(parts.field(), new StoredVectors(section, parts));
    }
    fieldInfos = new FieldInfos(infos);
    numbers = FieldNumbers.getShared(fieldInfos);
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
    return maxDoc;
  }

  @Override
  public FieldInfos getFieldInfos() {
    return fieldInfos;
  }

  @Override
  public @Nullable Column findColumn(String field) {
    return values[numbers.findNumber(field)];
  }

  @Override
  public @Nullable Column findNorms(String field) {
    return norms[numbers.findNumber(field)];
  }

  @Override
  public Map<String, VectorColumn> getVectorColumns() {
    return vectorColumns;
  }

  @Override
  public TermLookup startLookup(String field, BytesRef term) {
    StoredTerms fieldTerms = terms[numbers.findNumber(field)];
    return fieldTerms == null ? TermLookup.EMPTY : new StoredTerms.Lookup(fieldTerms, term);
  }

  @Override
  public void prefetchObjects(Prefetcher prefetcher) {
    MemorySegment memory = section.findMemory();
    prefetcher.consumeValue(norms.length ^ terms.length ^ values.length);
    prefetcher.consumeValue(memory != null && memory.scope().isAlive() ? 1 : 0);
  }

  @Override
  public @Nullable Terms findTerms(String field) {
    return terms[numbers.findNumber(field)];
  }
}
