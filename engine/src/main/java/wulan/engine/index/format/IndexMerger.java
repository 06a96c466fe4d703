package wulan.engine.index.format;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.lucene.index.DocValuesType;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.IndexOptions;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.BytesRefIterator;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.IOFunction;
import org.apache.lucene.util.IORunnable;
import org.jspecify.annotations.Nullable;
import wulan.engine.index.Column;
import wulan.engine.index.FieldInfoFactory;
import wulan.engine.index.Impacts;
import wulan.engine.index.SegmentIndex;
import wulan.engine.index.TermTable;
import wulan.engine.index.format.IndexLayout.ColumnParts;
import wulan.engine.index.format.IndexLayout.DictionaryParts;
import wulan.engine.index.format.IndexLayout.PostingsParts;

/**
 * Writes the live documents of any segments as one sorted index section, without analyzing them
 * again. It holds one field at a time on the heap, and a few integers for each document.
 */
public final class IndexMerger {
  /**
   * A segment to merge.
   *
   * @param liveDocs null if no document is deleted
   * @param rootDocs the top-level documents, or null if there are no nested ones
   */
  public record Input(
      SegmentIndex index, @Nullable FixedBitSet liveDocs, @Nullable FixedBitSet rootDocs) {}

  /** The new doc ID of a deleted document. */
  public static final int DELETED = -1;

  private static final int TERMS_PER_ABORT_CHECK = 256;

  private final List<Input> inputs;
  private final OrderGoal goal;
  private final IndexOutput output;
  private final IORunnable abortCheck;
  private final DocOrder order;
  private final PostingBuffer buffer;
  private final byte[] normByDoc;

  private IndexMerger(List<Input> inputs, OrderGoal goal, IndexOutput output, IORunnable abortCheck)
      throws IOException {
    this.inputs = inputs;
    this.goal = goal;
    this.output = output;
    this.abortCheck = abortCheck;
    order = DocSorter.sortDocs(inputs, goal);
    buffer = new PostingBuffer(order.docCount());
    normByDoc = new byte[order.docCount()];
  }

  /**
   * Writes a whole section to {@code output}, and returns for each input the new doc ID of each of
   * its documents, or {@link #DELETED}.
   *
   * @param abortCheck is called regularly, and throws to stop the merge
   */
  public static int[][] writeIndex(
      List<Input> inputs, OrderGoal goal, IndexOutput output, IORunnable abortCheck)
      throws IOException {
    return new IndexMerger(inputs, goal, output, abortCheck).writeFields();
  }

  private int[][] writeFields() throws IOException {
    Map<String, FieldInfo> infos = new LinkedHashMap<>();
    for (Input input : inputs) {
      for (FieldInfo info : input.index().getFieldInfos()) {
        infos.merge(info.name, info, IndexMerger::mergeInfos);
      }
    }
    List<IndexLayout.Field> fields = new ArrayList<>();
    for (FieldInfo info : infos.values()) {
      abortCheck.run();
      IndexLayout.Field field = writeField(info);
      if (field.norms() != null || field.postings() != null || field.values() != null) {
        fields.add(field);
      }
    }
    new IndexLayout(order.docCount(), order.sortFields(), order.filterShares(), fields)
        .writeLayout(output);
    return order.docMaps();
  }

  /** The postings and norms keep what all inputs have. */
  private static FieldInfo mergeInfos(FieldInfo left, FieldInfo right) {
    return FieldInfoFactory.createFieldInfo(
        left.name,
        left.number,
        Stream.of(left.getIndexOptions(), right.getIndexOptions())
            .filter(options -> options != IndexOptions.NONE)
            .min(Comparator.naturalOrder())
            .orElse(IndexOptions.NONE),
        !left.omitsNorms() && !right.omitsNorms(),
        (left.getDocValuesType() == DocValuesType.NONE ? right : left).getDocValuesType());
  }

  private IndexLayout.Field writeField(FieldInfo info) throws IOException {
    ColumnParts norms = null;
    PostingsParts postings = null;
    DictionaryWriter postingTerms = null;
    if (info.getIndexOptions() != IndexOptions.NONE) {
      norms = writeNorms(info);
      PostingsWriter writer = new PostingsWriter(output, info, normByDoc);
      postings = writePostings(info, writer);
      postingTerms = writer.getDictionary();
    }
    List<@Nullable Column> columns = findColumns(index -> index.findColumn(info.name));
    DictionaryParts valueTerms = null;
    int[][] ordinalMaps = null;
    if (info.getDocValuesType() == DocValuesType.SORTED_SET) {
      DictionaryWriter terms = new DictionaryWriter();
      ordinalMaps = mergeOrdinals(columns, terms);
      if (postings != null && terms.hasSameTerms(requireNonNull(postingTerms))) {
        valueTerms = postings.terms();
      } else if (terms.getTermCount() > 0) {
        valueTerms = terms.writeDictionary(output, false);
      }
    }
    readColumns(columns, ordinalMaps);
    return IndexLayout.Field.describeField(
        info, norms, postings, writeColumn(selectUsage(info), valueTerms));
  }

  private ColumnWriter.Usage selectUsage(FieldInfo info) {
    if (info.getDocValuesType() != DocValuesType.SORTED_NUMERIC) {
      return ColumnWriter.Usage.BOUNDED;
    }
    return goal.isPointField().test(info.name)
        ? ColumnWriter.Usage.POINTS
        : ColumnWriter.Usage.NUMBERS;
  }

  private @Nullable ColumnParts writeNorms(FieldInfo info) throws IOException {
    readColumns(findColumns(index -> info.hasNorms() ? index.findNorms(info.name) : null), null);
    Arrays.fill(normByDoc, (byte) Impacts.DEFAULT_NORM);
    for (int rank = 0; rank < buffer.docCount; rank++) {
      normByDoc[buffer.docs[rank]] = (byte) buffer.values[rank];
    }
    return writeColumn(ColumnWriter.Usage.NORMS, null);
  }

  private @Nullable ColumnParts writeColumn(
      ColumnWriter.Usage usage, @Nullable DictionaryParts terms) throws IOException {
    return buffer.docCount == 0
        ? null
        : new ColumnWriter(output, buffer, order.docCount(), usage).writeColumn(terms);
  }

  private List<@Nullable Column> findColumns(IOFunction<SegmentIndex, @Nullable Column> finder)
      throws IOException {
    List<@Nullable Column> columns = new ArrayList<>();
    for (Input input : inputs) {
      columns.add(finder.apply(input.index()));
    }
    return columns;
  }

  /** Fills the buffer with the live documents' values, mapped by {@code ordinalMaps} if given. */
  private void readColumns(List<@Nullable Column> columns, int @Nullable [][] ordinalMaps) {
    buffer.clearDocs();
    for (int input = 0; input < columns.size(); input++) {
      readColumn(input, columns.get(input), ordinalMaps == null ? null : ordinalMaps[input]);
    }
    buffer.sortByDoc();
  }

  private void readColumn(int input, @Nullable Column column, int @Nullable [] ordinalMap) {
    int[] docMap = order.docMaps()[input];
    for (int doc = column == null ? DocIdSetIterator.NO_MORE_DOCS : column.findNextDoc(0);
        column != null && doc != DocIdSetIterator.NO_MORE_DOCS;
        doc = column.findNextDoc(doc + 1)) {
      if (docMap[doc] != DELETED) {
        buffer.addDoc(docMap[doc]);
        int index = column.findValueIndex(doc);
        for (int end = index + column.getValueCount(doc); index < end; index++) {
          long value = column.getValue(index);
          buffer.addValue(ordinalMap == null ? value : ordinalMap[(int) value]);
        }
      }
    }
  }

  /** Adds the terms of live documents to {@code merged}; returns each input's new ordinals. */
  private int[][] mergeOrdinals(List<@Nullable Column> columns, DictionaryWriter merged)
      throws IOException {
    List<LiveTerms> liveTerms = new ArrayList<>();
    for (int input = 0; input < columns.size(); input++) {
      buffer.clearDocs();
      readColumn(input, columns.get(input), null);
      Column column = columns.get(input);
      liveTerms.add(new LiveTerms(column == null ? null : column.getTerms(), buffer));
    }
    TermMerger merger = new TermMerger(liveTerms);
    for (BytesRef term = merger.advanceTerm(); term != null; term = merger.advanceTerm()) {
      for (int input = 0; input < liveTerms.size(); input++) {
        if (merger.hasTerm(input)) {
          liveTerms.get(input).setNewOrdinal(merged.getTermCount());
        }
      }
      merged.addTerm(term);
    }
    return liveTerms.stream().map(terms -> terms.newOrdinals).toArray(int[][]::new);
  }

  private @Nullable PostingsParts writePostings(FieldInfo info, PostingsWriter writer)
      throws IOException {
    List<TermsEnum> iterators = new ArrayList<>();
    for (Input input : inputs) {
      Terms terms = input.index().findTerms(info.name);
      iterators.add(terms == null ? TermsEnum.EMPTY : terms.iterator());
    }
    TermMerger merger = new TermMerger(iterators);
    int termCount = 0;
    for (BytesRef term = merger.advanceTerm(); term != null; term = merger.advanceTerm()) {
      if (++termCount % TERMS_PER_ABORT_CHECK == 0) {
        abortCheck.run();
      }
      buffer.clearDocs();
      for (int input = 0; input < iterators.size(); input++) {
        if (merger.hasTerm(input)) {
          readPostings(info, iterators.get(input), order.docMaps()[input]);
        }
      }
      if (buffer.docCount > 0) {
        buffer.sortByDoc();
        writer.addTerm(term, buffer);
      }
    }
    return writer.finishField();
  }

  private void readPostings(FieldInfo info, TermsEnum terms, int[] docMap) throws IOException {
    boolean hasFrequencies = TermEntry.hasFrequencies(info);
    boolean hasPositions = TermEntry.hasPositions(info);
    PostingsEnum postings =
        terms.postings(null, hasPositions ? PostingsEnum.POSITIONS : PostingsEnum.FREQS);
    for (int doc = postings.nextDoc();
        doc != DocIdSetIterator.NO_MORE_DOCS;
        doc = postings.nextDoc()) {
      if (docMap[doc] != DELETED) {
        buffer.addDoc(docMap[doc]);
        for (int count = hasFrequencies ? postings.freq() : 1; count > 0; count--) {
          buffer.addValue(hasPositions ? postings.nextPosition() : 0);
        }
      }
    }
  }

  /** Iterates over the terms of one input's column that its live documents have. */
  private static final class LiveTerms implements BytesRefIterator {
    final int[] newOrdinals;
    private final @Nullable TermTable terms;
    private final BitSet liveOrdinals = new BitSet();
    private final BytesRefBuilder term = new BytesRefBuilder();
    private int ordinal = -1;

    LiveTerms(@Nullable TermTable terms, PostingBuffer liveValues) {
      this.terms = terms;
      newOrdinals = new int[terms == null ? 0 : terms.getTermCount()];
      for (int index = 0; index < liveValues.getValueCount(); index++) {
        liveOrdinals.set((int) liveValues.values[index]);
      }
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
