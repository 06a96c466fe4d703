package wulan.engine.index.format;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.BytesRefIterator;
import org.apache.lucene.util.IOFunction;
import org.jspecify.annotations.Nullable;
import wulan.engine.index.Column;
import wulan.engine.index.SegmentIndex;
import wulan.engine.index.TermTable;

/**
 * Reads one field's columns from the inputs of a merge, and merges their terms if they have any.
 * Used once, by one thread.
 */
final class ColumnMerger implements PostingBuffer.ValueReader {
  /** Receives a live document of an input, and the index and number of its values. */
  @FunctionalInterface
  private interface DocVisitor {
    void visitDoc(int newDoc, int valueIndex, int valueCount) throws IOException;
  }

  private final int[][] docMaps;
  private final @Nullable Column[] columns;

  /** For each input, its terms that a live document has. Empty if the values are numbers. */
  private final List<LiveTerms> liveTerms = new ArrayList<>();

  private TermMerger termMerger = new TermMerger(List.of());
  private int termCount;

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

  /** Starts again at the first term. All terms must be visited before a value is read. */
  void resetTerms() throws IOException {
    liveTerms.clear();
    for (int input = 0; input < columns.length; input++) {
      Column column = columns[input];
      LiveTerms terms = new LiveTerms(column == null ? null : column.getTerms());
      visitDocs(
          input,
          (_, valueIndex, valueCount) -> {
            for (int index = valueIndex; index < valueIndex + valueCount; index++) {
              terms.liveOrdinals.set((int) requireNonNull(column).getValue(index));
            }
          });
      liveTerms.add(terms);
    }
    termMerger = new TermMerger(liveTerms);
    termCount = 0;
  }

  /** Returns the next term of a live document, which gets the next ordinal; null at the end. */
  @Nullable BytesRef advanceTerm() throws IOException {
    BytesRef term = termMerger.advanceTerm();
    for (int input = 0; input < liveTerms.size(); input++) {
      if (termMerger.hasTerm(input)) {
        liveTerms.get(input).setNewOrdinal(termCount);
      }
    }
    termCount++;
    return term;
  }

  /** Fills {@code buffer} with the live documents that have a value, in their new order. */
  void readDocs(PostingBuffer buffer) throws IOException {
    buffer.clearDocs();
    for (int i = 0; i < columns.length; i++) {
      int input = i;
      visitDocs(
          input,
          (newDoc, valueIndex, valueCount) ->
              buffer.addDoc(newDoc, valueCount, PostingBuffer.toAddress(input, valueIndex)));
    }
    buffer.sortByDoc();
  }

  private void visitDocs(int input, DocVisitor visitor) throws IOException {
    Column column = columns[input];
    if (column == null) {
      return;
    }
    for (int doc = column.findNextDoc(0);
        doc != DocIdSetIterator.NO_MORE_DOCS;
        doc = column.findNextDoc(doc + 1)) {
      if (docMaps[input][doc] != IndexMerger.DELETED) {
        visitor.visitDoc(
            docMaps[input][doc], column.findValueIndex(doc), column.getValueCount(doc));
      }
    }
  }

  @Override
  public long readValue(long address, int offset) {
    int input = PostingBuffer.getInput(address);
    long value = requireNonNull(columns[input]).getValue((int) address + offset);
    return liveTerms.isEmpty() ? value : liveTerms.get(input).newOrdinals[(int) value];
  }

  /** Iterates over the terms of one input's column that its live documents have. */
  private static final class LiveTerms implements BytesRefIterator {
    final BitSet liveOrdinals = new BitSet();
    final int[] newOrdinals;
    private final @Nullable TermTable terms;
    private final BytesRefBuilder term = new BytesRefBuilder();
    private int ordinal = -1;

    LiveTerms(@Nullable TermTable terms) {
      this.terms = terms;
      newOrdinals = new int[terms == null ? 0 : terms.getTermCount()];
    }

    @Override
    public @Nullable BytesRef next() {
      ordinal = liveOrdinals.nextSetBit(ordinal + 1);
      return ordinal < 0 ? null : requireNonNull(terms).readTerm(ordinal, term);
    }

    void setNewOrdinal(int newOrdinal) {
      newOrdinals[ordinal] = newOrdinal;
    }
  }
}
