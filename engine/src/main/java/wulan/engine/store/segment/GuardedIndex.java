package wulan.engine.store.segment;

import java.io.IOException;
import java.util.Map;
import org.apache.lucene.index.FieldInfos;
import org.apache.lucene.index.Terms;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import wulan.engine.document.IndexSchema;
import wulan.engine.index.Column;
import wulan.engine.index.FieldInfoFactory;
import wulan.engine.index.SegmentIndex;
import wulan.engine.index.TermLookup;
import wulan.engine.store.MetaFields;
import wulan.engine.vector.VectorColumn;
import wulan.runtime.WulanException;

/**
 * The index of a segment in which live documents lack indexed values. It fails each search that
 * reads an affected field, because that search could give a wrong answer.
 */
final class GuardedIndex implements SegmentIndex {
  private final SegmentIndex index;
  private final Map<String, String> idsByPath;
  private final FieldInfos fieldInfos;

  /** {@code idsByPath} has one document for each term of {@link MetaFields#UNINDEXED_PATHS}. */
  GuardedIndex(SegmentIndex index, Map<String, String> idsByPath) {
    this.index = index;
    this.idsByPath = idsByPath;
    // A reader concludes from a missing entry that no document has the field.
    fieldInfos = FieldInfoFactory.observeLookups(index.getFieldInfos(), this::checkField);
  }

  @Override
  public int getMaxDoc() {
    return index.getMaxDoc();
  }

  @Override
  public FieldInfos getFieldInfos() {
    return fieldInfos;
  }

  @Override
  public @Nullable Column findColumn(String field) throws IOException {
    checkField(field);
    return index.findColumn(field);
  }

  @Override
  public @Nullable Column findNorms(String field) throws IOException {
    checkField(field);
    return index.findNorms(field);
  }

  @Override
  public Map<String, VectorColumn> getVectorColumns() {
    return index.getVectorColumns();
  }

  @Override
  public @Nullable VectorColumn findVectors(String field) {
    checkField(field);
    return index.findVectors(field);
  }

  @Override
  public TermLookup startLookup(String field, BytesRef term) {
    checkField(field.equals(IndexSchema.FIELD_NAMES_FIELD) ? term.utf8ToString() : field);
    return index.startLookup(field, term);
  }

  @Override
  public @Nullable Terms findTerms(String field) throws IOException {
    checkField(field);
    return index.findTerms(field);
  }

  @Override
  public boolean hasTermOrdinals() {
    return index.hasTermOrdinals();
  }

  private void checkField(String field) {
    idsByPath.forEach(
        (path, id) -> {
          if (field.equals(IndexSchema.FIELD_NAMES_FIELD) || MetaFields.overlapsPath(field, path)) {
            throw new WulanException(
                500,
                "incomplete_index_exception",
                "document [%s] is not fully indexed in field [%s], because a value is corrupt, too large or not indexable; overwrite or delete the document"
                    .formatted(id, field));
          }
        });
  }
}
