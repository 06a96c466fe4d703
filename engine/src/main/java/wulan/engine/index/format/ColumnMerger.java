package wulan.engine.index.format;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.BytesRefIterator;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.IOFunction;
import org.jspecify.annotations.Nullable;
import wulan.engine.index.Cancellation;
import wulan.engine.index.Column;
import wulan.engine.index.SegmentIndex;
import wulan.engine.index.TermTable;

/**
 * Reads one field's columns from the inputs of a merge, and merges their terms if they have any.
 * Used once, by one thread.
 */
final class ColumnMerger implements ColumnBuffer.ValueReader {
  /** Receives the first {@code count} elements of {@link #batchDocs}. */
  @FunctionalInterface
  private interface BatchVisitor {
    void visitBatch(Column column, int count);
  }

  private static final int BATCH_LENGTH = 256;

  private final int[][] docMaps;
  private final @Nullable Column[] columns;

  /** Ascending live documents of one input that have a value, and their first values. */
  private final int[] batchDocs = new int[BATCH_LENGTH];

  private final long[] batchValues = new long[BATCH_LENGTH];

  /** For each input, its terms that a live document has. Empty if the values are numbers. */
  private LiveTerms[] liveTerms = {};

  private TermMerger termMerger = new TermMerger();
  private int termCount;
  private final Cancellation cancellation = Cancellation.getCurrent();

  ColumnMerger(
      List<IndexMerger.Input> inputs,
      int[][] docMaps,
      IOFunction<SegmentIndex, @Nullable Column> finder)
      throws IOException {
    this.docMaps = docMaps;
    columns = new Column[inputs.size()];
    for (int input = 0; input < columns.length; input++) {
      columns[input] = finder.apply(inputs.get(input).index());
    }
  }

  /**
   * Starts again at the first term, and returns an upper bound on the number of terms. All terms
   * must be visited before a value is read.
   */
  int resetTerms() {
    liveTerms = new LiveTerms[columns.length];
    int maxTermCount = 0;
    for (int input = 0; input < columns.length; input++) {
      LiveTerms terms = new LiveTerms(columns[input] == null ? null : columns[input].getTerms());
      visitBatches(input, (column, count) -> markOrdinals(column, count, terms.liveOrdinals));
      liveTerms[input] = terms;
      maxTermCount = Math.addExact(maxTermCount, terms.newOrdinals.length);
    }
    termMerger = new TermMerger(liveTerms);
    termCount = 0;
    return maxTermCount;
  }

  private void markOrdinals(Column column, int count, FixedBitSet ordinals) {
    if (column.isSingleValued()) {
      column.readValues(batchDocs, count, batchValues);
      for (int i = 0; i < count; i++) {
        ordinals.set((int) batchValues[i]);
      }
      return;
    }
    for (int i = 0; i < count; i++) {
      int index = column.findValueIndex(batchDocs[i]);
      for (int end = index + column.getValueCount(batchDocs[i]); index < end; index++) {
        ordinals.set((int) column.getValue(index));
      }
    }
  }

  /** Returns the next term of a live document, which gets the next ordinal; null at the end. */
  @Nullable BytesRef advanceTerm() throws IOException {
    BytesRef term = termMerger.advanceTerm();
    for (int match = 0; match < termMerger.getMatchCount(); match++) {
      liveTerms[termMerger.getMatchingInput(match)].setNewOrdinal(termCount);
    }
    termCount++;
    return term;
  }

  /** Visits all terms, so that the values are ordinals among those of the live documents. */
  void mergeTerms() throws IOException {
    resetTerms();
    BytesRef term;
    do {
      term = advanceTerm();
      cancellation.countSteps(1);
    } while (term != null);
  }

  /** Fills {@code buffer} with the live documents that have a value, in their new order. */
  void readDocs(ColumnBuffer buffer) throws IOException {
    boolean isSingleValued =
        Arrays.stream(columns).allMatch(column -> column == null || column.isSingleValued());
    if (isSingleValued) {
      buffer.startSingleValued();
    } else {
      buffer.startMultiValued(this);
    }
    for (int i = 0; i < columns.length; i++) {
      int input = i;
      visitBatches(
          input,
          isSingleValued
              ? (column, count) -> addValues(input, column, count, buffer)
              : (column, count) -> addAddresses(input, column, count, buffer));
    }
    buffer.sortByDoc();
  }

  /** Sets the element of {@code values} of each live document that has a value to its first. */
  void readFirstValues(long[] values) {
    for (int i = 0; i < columns.length; i++) {
      int input = i;
      visitBatches(
          input,
          (column, count) -> {
            readBatch(input, column, count);
            for (int index = 0; index < count; index++) {
              values[docMaps[input][batchDocs[index]]] = batchValues[index];
            }
          });
    }
  }

  /** Fills {@link #batchValues}, with new ordinals if the values are terms. */
  private void readBatch(int input, Column column, int count) {
    column.readValues(batchDocs, count, batchValues);
    if (liveTerms.length > 0) {
      int[] ordinals = liveTerms[input].newOrdinals;
      for (int i = 0; i < count; i++) {
        batchValues[i] = ordinals[(int) batchValues[i]];
      }
    }
  }

  private void addValues(int input, Column column, int count, ColumnBuffer buffer) {
    readBatch(input, column, count);
    int[] docMap = docMaps[input];
    for (int i = 0; i < count; i++) {
      buffer.addValue(docMap[batchDocs[i]], batchValues[i]);
    }
  }

  /** An address has the input in its high half, and a value index in its low half. */
  private void addAddresses(int input, Column column, int count, ColumnBuffer buffer) {
    for (int i = 0; i < count; i++) {
      int doc = batchDocs[i];
      buffer.addValues(
          docMaps[input][doc],
          column.getValueCount(doc),
          (long) input << Integer.SIZE | column.findValueIndex(doc));
    }
  }

  private void visitBatches(int input, BatchVisitor visitor) {
    Column column = columns[input];
    if (column == null) {
      return;
    }
    int[] docMap = docMaps[input];
    boolean isDense = column.getDocCount() == docMap.length;
    int count = 0;
    for (int doc = column.findNextDoc(0);
        doc < docMap.length;
        doc = isDense ? doc + 1 : column.findNextDoc(doc + 1)) {
      // The next document overwrites a deleted one, which saves a mispredicted branch.
      batchDocs[count] = doc;
      count += ~docMap[doc] >>> (Integer.SIZE - 1);
      if (count == BATCH_LENGTH) {
        visitor.visitBatch(column, count);
        cancellation.countSteps(count);
        count = 0;
      }
    }
    visitor.visitBatch(column, count);
  }

  @Override
  public long readValue(long address, int offset) {
    int input = (int) (address >>> Integer.SIZE);
    long value = requireNonNull(columns[input]).getValue((int) address + offset);
    return liveTerms.length == 0 ? value : liveTerms[input].newOrdinals[(int) value];
  }

  /** Iterates over the terms of one input's column that its live documents have. */
  private static final class LiveTerms implements BytesRefIterator {
    final FixedBitSet liveOrdinals;
    final int[] newOrdinals;
    private final @Nullable TermTable terms;
    private final BytesRefBuilder term = new BytesRefBuilder();
    private int ordinal = -1;

    LiveTerms(@Nullable TermTable terms) {
      this.terms = terms;
      newOrdinals = new int[terms == null ? 0 : terms.getTermCount()];
      liveOrdinals = new FixedBitSet(newOrdinals.length + 1);
    }

    @Override
    public @Nullable BytesRef next() {
      ordinal = liveOrdinals.nextSetBit(ordinal + 1);
      return ordinal == DocIdSetIterator.NO_MORE_DOCS
          ? null
          : requireNonNull(terms).readTerm(ordinal, term);
    }

    void setNewOrdinal(int newOrdinal) {
      newOrdinals[ordinal] = newOrdinal;
    }
  }
}
