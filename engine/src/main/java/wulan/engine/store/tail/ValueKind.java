package wulan.engine.store.tail;

import org.apache.lucene.document.KeywordField;
import org.apache.lucene.index.DocValuesType;
import org.apache.lucene.index.IndexOptions;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.index.IndexableFieldType;

/**
 * The structures that receive one value of a field.
 *
 * @param isKeyword whether the value is one term, of both the postings and the doc values
 */
record ValueKind(
    IndexOptions indexOptions, boolean hasNorms, DocValuesType valuesType, boolean isKeyword) {
  private static final IndexOptions[] INDEX_OPTIONS = {
    IndexOptions.NONE,
    IndexOptions.DOCS,
    IndexOptions.DOCS_AND_FREQS,
    IndexOptions.DOCS_AND_FREQS_AND_POSITIONS
  };

  private static final DocValuesType[] VALUES_TYPES = {
    DocValuesType.NONE,
    DocValuesType.NUMERIC,
    DocValuesType.SORTED_NUMERIC,
    DocValuesType.SORTED_SET
  };

  // A code has the indexes into these two arrays in its lowest 4 bits, and then two flags.
  private static final int INDEX_MASK = 3;
  private static final int VALUES_TYPE_SHIFT = 2;
  private static final int NORMS_FLAG = 16;
  private static final int KEYWORD_FLAG = 32;
  private static final ValueKind[] KINDS_BY_CODE = new ValueKind[2 * KEYWORD_FLAG];

  /** The code of one number in {@link DocValuesType#NUMERIC} doc values. */
  static final int NUMBER_CODE = 1 << VALUES_TYPE_SHIFT;

  static {
    for (int code = 0; code < KINDS_BY_CODE.length; code++) {
      KINDS_BY_CODE[code] =
          new ValueKind(
              INDEX_OPTIONS[code & INDEX_MASK],
              (code & NORMS_FLAG) != 0,
              VALUES_TYPES[(code >> VALUES_TYPE_SHIFT) & INDEX_MASK],
              (code & KEYWORD_FLAG) != 0);
    }
  }

  /** Returns the code of {@code field}'s kind, which is below 128. Offsets are not indexed. */
  static int computeCode(IndexableField field) {
    IndexableFieldType type = field.fieldType();
    int optionsIndex =
        switch (type.indexOptions()) {
          case NONE -> 0;
          case DOCS -> 1;
          case DOCS_AND_FREQS -> 2;
          default -> 3;
        };
    int valuesIndex =
        switch (type.docValuesType()) {
          case NONE -> 0;
          case NUMERIC -> 1;
          case SORTED_NUMERIC -> 2;
          case SORTED_SET -> 3;
          default ->
              throw new IllegalArgumentException(
                  "field [%s] has the unsupported doc values type %s"
                      .formatted(field.name(), type.docValuesType()));
        };
    return optionsIndex
        | valuesIndex << VALUES_TYPE_SHIFT
        | (type.omitNorms() ? 0 : NORMS_FLAG)
        | (field instanceof KeywordField ? KEYWORD_FLAG : 0);
  }

  static ValueKind decodeKind(int code) {
    return KINDS_BY_CODE[code];
  }

  boolean hasPostings() {
    return indexOptions != IndexOptions.NONE;
  }

  boolean hasValues() {
    return valuesType != DocValuesType.NONE;
  }

  boolean hasTermValues() {
    return valuesType == DocValuesType.SORTED_SET;
  }
}
