package wulan.engine.store.tail;

import static java.util.Objects.requireNonNull;

import org.apache.lucene.index.DocValuesType;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.IndexOptions;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import wulan.engine.index.Column;
import wulan.engine.index.FieldInfoFactory;
import wulan.runtime.Invariants;

/** The postings, norms and doc values of one field. One thread writes. */
final class TailField {
  /** The field as of one document count; a component is null if the field lacks it. Immutable. */
  record View(@Nullable TailTerms terms, @Nullable Column norms, @Nullable Column values) {}

  /** The objects of the structures, their views and the field's entries in the tables of names. */
  private static final int OVERHEAD_BYTES = 900;

  private final String name;
  private final int number;
  private @Nullable InvertedField inverted;
  private DocValuesType valuesType = DocValuesType.NONE;
  private @Nullable ValueColumn values;
  private @Nullable TermDictionary valueTerms;

  private @Nullable ValueKind preparedKind;
  private int lastDoc = -1;
  private @Nullable View view;

  TailField(String name, int number) {
    this.name = name;
    this.number = number;
  }

  int getNumber() {
    return number;
  }

  /** Returns whether this is the first call for {@code doc}. */
  boolean startDocument(int doc) {
    boolean first = lastDoc != doc;
    lastDoc = doc;
    return first;
  }

  /** Creates the structures that a value of {@code kind} needs; returns whether any was missing. */
  boolean prepareStructures(ValueKind kind) {
    if (kind == preparedKind) {
      return false;
    }
    preparedKind = kind;
    boolean changed = false;
    if (inverted == null && kind.hasPostings()) {
      inverted = new InvertedField(name, kind);
      changed = true;
    }
    if (values == null && kind.hasValues()) {
      valuesType = kind.valuesType();
      values = new ValueColumn();
      if (kind.hasTermValues()) {
        valueTerms =
            changed && kind.isKeyword()
                ? requireNonNull(inverted).getDictionary()
                : new TermDictionary();
      }
      changed = true;
    }
    if (sharesDictionary() && !kind.isKeyword()) {
      valueTerms = requireNonNull(valueTerms).copyTerms();
    }
    Invariants.checkInvariant(
        !kind.hasValues() || kind.hasTermValues() == (valueTerms != null),
        "the doc values of field [%s] must be all terms or all numbers",
        name);
    return changed;
  }

  /** Adds the value of {@code kind} at which {@code reader} is. */
  void addValue(ValueKind kind, AnalyzedDocument.Reader reader, TokenBatch batch) {
    if (kind.isKeyword()) {
      BytesRef term = reader.readTerm();
      int termId = requireNonNull(inverted).addTerm(lastDoc, term);
      addNumber(sharesDictionary() ? termId : requireNonNull(valueTerms).addTerm(term));
      return;
    }
    if (kind.hasPostings()) {
      requireNonNull(inverted).addTokens(lastDoc, reader, batch);
    }
    if (kind.hasValues()) {
      addNumber(valueTerms == null ? reader.readNumber() : valueTerms.addTerm(reader.readTerm()));
    }
  }

  /** Adds a number, or a term ID of {@link #valueTerms}, to the doc values. */
  void addNumber(long value) {
    requireNonNull(values).addValue(value);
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
