package wulan.engine.store.tail;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.document.KeywordField;
import org.apache.lucene.index.DocValuesType;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.IndexOptions;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.index.IndexableFieldType;
import org.jspecify.annotations.Nullable;
import wulan.engine.index.Column;
import wulan.engine.index.FieldInfoFactory;

/** The postings, norms and doc values of one field. One thread writes. */
final class TailField {
  /** The field as of one document count; a component is null if the field lacks it. Immutable. */
  record View(@Nullable TailTerms terms, @Nullable Column norms, @Nullable Column values) {}

  private static final int OVERHEAD_BYTES = 600;

  private final String name;
  private final int number;
  private @Nullable InvertedField inverted;
  private DocValuesType valuesType = DocValuesType.NONE;
  private @Nullable ValueColumn values;
  private @Nullable TermDictionary valueTerms;

  private int lastDoc = -1;
  private @Nullable View view;

  TailField(String name, int number) {
    this.name = name;
    this.number = number;
  }

  /** Returns whether this is the first call for {@code doc}. */
  boolean startDocument(int doc) {
    boolean first = lastDoc != doc;
    lastDoc = doc;
    return first;
  }

  /** Creates the structures that {@code field} needs, and returns whether any was missing. */
  boolean prepareStructures(IndexableField field) {
    IndexableFieldType type = field.fieldType();
    boolean changed = false;
    if (inverted == null && type.indexOptions() != IndexOptions.NONE) {
      inverted = new InvertedField(field);
      changed = true;
    }
    if (values == null && type.docValuesType() != DocValuesType.NONE) {
      valuesType = type.docValuesType();
      values = new ValueColumn();
      valueTerms =
          switch (valuesType) {
            case NUMERIC, SORTED_NUMERIC -> null;
            case SORTED_SET ->
                changed && field instanceof KeywordField
                    ? requireNonNull(inverted).getDictionary()
                    : new TermDictionary();
            default ->
                throw new IllegalArgumentException(
                    "field [" + name + "] has the unsupported doc values type " + valuesType);
          };
      changed = true;
    }

    return changed;
  }

  void addValue(IndexableField field, Analyzer analyzer, TokenBatch batch) throws IOException {
    IndexableFieldType type = field.fieldType();
    if (sharesDictionary()) {
      if (!(field instanceof KeywordField)) {
        throw new IllegalArgumentException(
            "every value of field [" + name + "] must be a term with a doc value");
      }
      requireNonNull(values)
          .addValue(requireNonNull(inverted).addTerm(lastDoc, field.binaryValue()));
      return;
    }
    if (inverted != null && type.indexOptions() != IndexOptions.NONE) {
      inverted.addValue(lastDoc, field, analyzer, batch);
    }
    if (values != null && type.docValuesType() != DocValuesType.NONE) {
      values.addValue(
          valueTerms == null
              ? field.numericValue().longValue()
              : valueTerms.addTerm(field.binaryValue()));
    }
  }

  /**
   * The postings and the doc values of a keyword field have the same terms, which are kept once.
   */
  private boolean sharesDictionary() {
    return inverted != null && inverted.getDictionary() == valueTerms;
  }

  void finishDocument() {
    if (inverted != null) {
      inverted.finishDocument(lastDoc);
    }
    if (values != null) {
      if (valueTerms == null) {
        values.sortNumbers();
      } else {
        values.sortTerms(valueTerms);
      }
      values.finishDocument(lastDoc);
    }
    view = null;
  }

  View createView() {
    if (view == null) {
      ValueColumn norms = inverted == null ? null : inverted.getNorms();
      view =
          new View(
              inverted == null ? null : inverted.createView(),
              norms == null ? null : norms.createView(null),
              values == null
                  ? null
                  : values.createView(valueTerms == null ? null : valueTerms.createView()));
    }
    return view;
  }

  FieldInfo createFieldInfo() {
    return FieldInfoFactory.createFieldInfo(
        name,
        number,
        inverted == null ? IndexOptions.NONE : inverted.getOptions(),
        inverted != null && inverted.getNorms() != null,
        valuesType);
  }

  long getMemoryBytes() {
    return OVERHEAD_BYTES
        + (inverted == null ? 0 : inverted.getMemoryBytes())
        + (values == null ? 0 : values.getMemoryBytes())
        + (valueTerms == null || sharesDictionary() ? 0 : valueTerms.getMemoryBytes());
  }
}
