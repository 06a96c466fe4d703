package wulan.engine.store.tail;

import static java.util.Objects.requireNonNull;

import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import wulan.engine.index.Column;
import wulan.runtime.Invariants;

/** The postings, norms and doc values of one field. Its monitor guards it. */
final class TailField {
  /** The field as of one document count; a component is null if the field lacks it. Immutable. */
  record View(@Nullable TailTerms terms, @Nullable Column norms, @Nullable Column values) {}

  /** One for each thread instead of each field, so that it stays in the processor's cache. */
  private static final ThreadLocal<TokenBatch> BATCH = ThreadLocal.withInitial(TokenBatch::new);

  private final String name;
  private @Nullable InvertedField inverted;
  private @Nullable ValueColumn values;
  private @Nullable TermDictionary valueTerms;

  private @Nullable ValueKind preparedKind;
  private int lastDoc = -1;

  /** Whether {@link #lastDoc} can receive more values. */
  private boolean isDocumentOpen;

  /** Stays true if an error has left the field with a part of a value. */
  private boolean inverting;

  /** That of all inverted documents. */
  private @Nullable View view;

  private long measuredBytes;

  TailField(String name) {
    this.name = name;
  }

  /** Inverts the {@link FieldLog} entries below {@code docLimit}, and stops before the next one. */
  void invertEntries(AnalyzedDocument.Reader entries, int docLimit) {
    TokenBatch batch = startInversion();
    while (entries.hasRemaining() && entries.peekDoc() < docLimit) {
      addValue(entries.readDoc(), entries.readKind(), entries, batch);
    }
    inverting = false;
  }

  /** Inverts the value of {@code kind} at which {@code reader} is. {@code doc} is the highest. */
  void invertValue(int doc, ValueKind kind, AnalyzedDocument.Reader reader) {
    addValue(doc, kind, reader, startInversion());
    inverting = false;
  }

  private TokenBatch startInversion() {
    checkIntact();
    inverting = true;
    TokenBatch batch = BATCH.get();
    batch.count = 0; // An exception can have left tokens.
    return batch;
  }

  private void checkIntact() {
    Invariants.checkInvariant(!inverting, "an error has interrupted the inversion of a tail");
  }

  /** Creates the structures that a value of {@code kind} needs. */
  private void prepareStructures(ValueKind kind) {
    preparedKind = kind;
    boolean hasNewPostings = false;
    if (inverted == null && kind.hasPostings()) {
      inverted = new InvertedField(name, kind);
      hasNewPostings = true;
    }
    if (values == null && kind.hasValues()) {
      values = new ValueColumn();
      if (kind.hasTermValues()) {
        valueTerms =
            hasNewPostings && kind.isKeyword()
                ? requireNonNull(inverted).getDictionary()
                : new TermDictionary();
      }
    }
    if (sharesDictionary() && !kind.isKeyword()) {
      valueTerms = requireNonNull(valueTerms).copyTerms();
    }
    Invariants.checkInvariant(
        !kind.hasValues() || kind.hasTermValues() == (valueTerms != null),
        "the doc values of field [%s] must be all terms or all numbers",
        name);
  }

  private void addValue(int doc, ValueKind kind, AnalyzedDocument.Reader reader, TokenBatch batch) {
    if (doc != lastDoc) {
      finishDocument();
      lastDoc = doc;
      isDocumentOpen = true;
      view = null;
    }
    if (kind != preparedKind) {
      prepareStructures(kind);
    }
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
  private void addNumber(long value) {
    requireNonNull(values).addValue(value);
  }

  /**
   * The postings and the doc values of a keyword field have the same terms, which are kept once.
   */
  private boolean sharesDictionary() {
    return inverted != null && inverted.getDictionary() == valueTerms;
  }

  private void finishDocument() {
    if (!isDocumentOpen) {
      return;
    }
    isDocumentOpen = false;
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
  }

  /**
   * Returns the documents below {@code docLimit}, which are all inverted. Later ones can be too.
   */
  View createView(int docLimit) {
    checkIntact();
    if (lastDoc >= docLimit) {
      return createPrefixView(docLimit);
    }
    if (view == null) {
      inverting = true;
      finishDocument();
      inverting = false;
      view = createPrefixView(docLimit);
    }
    return view;
  }

  private View createPrefixView(int docLimit) {
    ValueColumn norms = inverted == null ? null : inverted.getNorms();
    return new View(
        inverted == null ? null : inverted.createView(docLimit),
        norms == null ? null : norms.createView(null, docLimit),
        values == null ? null : values.createView(createValueTerms(docLimit), docLimit));
  }

  /** Terms get their IDs in the order of their first documents. */
  private TermDictionary.@Nullable View createValueTerms(int docLimit) {
    if (valueTerms == null) {
      return null;
    }
    return lastDoc < docLimit
        ? valueTerms.createView()
        : valueTerms.createView(requireNonNull(values).countTermIds(docLimit));
  }

  /** Returns by how much the heap of the arrays has grown since the previous call. */
  long measureGrowth() {
    long previousBytes = measuredBytes;
    measuredBytes = getMemoryBytes();
    return measuredBytes - previousBytes;
  }

  private long getMemoryBytes() {
    return (inverted == null ? 0 : inverted.getMemoryBytes())
        + (values == null ? 0 : values.getMemoryBytes())
        + (valueTerms == null || sharesDictionary() ? 0 : valueTerms.getMemoryBytes());
  }
}
