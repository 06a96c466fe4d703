package wulan.engine.index.format;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.lucene.index.DocValuesType;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.IndexOptions;
import org.apache.lucene.index.Terms;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.IORunnable;
import org.jspecify.annotations.Nullable;
import wulan.engine.index.Cancellation;
import wulan.engine.index.Column;
import wulan.engine.index.FieldInfoFactory;
import wulan.engine.index.Impacts;
import wulan.engine.index.SegmentIndex;
import wulan.engine.index.TermTable;
import wulan.engine.index.format.IndexLayout.ColumnParts;
import wulan.engine.index.format.IndexLayout.DictionaryParts;
import wulan.engine.index.format.IndexLayout.PostingsParts;
import wulan.engine.store.MetaFields;

/**
 * Writes the live documents of any segments as one sorted index section, without analyzing them
 * again. Its heap use depends only on the numbers of documents and of one field's terms; see {@link
 * #estimateHeapBytes}.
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

  private static final int POSTINGS_PER_ABORT_CHECK = 16_384;

  /** A term costs about as much as this many postings. */
  private static final int POSTINGS_PER_TERM = 64;

  private static final long HEAP_BYTES_PER_DOC = 56;
  private static final long HEAP_BYTES_PER_TERM = 24;

  private final List<Input> inputs;
  private final OrderGoal goal;
  private final IndexOutput output;
  private final IORunnable abortCheck;
  private final DocOrder order;
  private final PostingBuffer buffer;
  private final ColumnBuffer columnBuffer;
  private final ByteArrayBuffer entryChunk = new ByteArrayBuffer();
  private final ByteArrayBuffer dataChunk = new ByteArrayBuffer();
  private final byte[] normByDoc;
  private long uncheckedPostingCount;

  private IndexMerger(List<Input> inputs, OrderGoal goal, IndexOutput output, IORunnable abortCheck)
      throws IOException {
    this.inputs = inputs;
    this.goal = goal;
    this.output = output;
    this.abortCheck = abortCheck;
    order = DocSorter.sortDocs(inputs, goal, abortCheck);
    MergeArrays arrays = MergeArrays.allocateArrays(order.docCount());
    buffer = new PostingBuffer(arrays);
    columnBuffer = new ColumnBuffer(arrays);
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
    return Cancellation.runPaced(
        abortCheck, () -> new IndexMerger(inputs, goal, output, abortCheck).writeFields());
  }

  /** Returns the fields that would order {@code input}, for a tenth of the cost of writing it. */
  public static List<String> selectSortFields(Input input, OrderGoal goal, IORunnable abortCheck)
      throws IOException {
    return Cancellation.runPaced(
        abortCheck, () -> DocSorter.selectSortFields(List.of(input), goal, abortCheck));
  }

  /** Returns about how much heap {@code index} adds to a merge. */
  public static long estimateHeapBytes(SegmentIndex index) throws IOException {
    long maxTermCount = 0;
    for (FieldInfo info : index.getFieldInfos()) {
      Terms terms = index.findTerms(info.name);
      Column column =
          terms == null && info.getDocValuesType() == DocValuesType.SORTED_SET
              ? index.findColumn(info.name)
              : null;
      TermTable valueTerms = column == null ? null : column.getTerms();
      maxTermCount =
          Math.max(
              maxTermCount,
              terms != null ? terms.size() : valueTerms != null ? valueTerms.getTermCount() : 0);
    }
    return HEAP_BYTES_PER_DOC * index.getMaxDoc() + HEAP_BYTES_PER_TERM * maxTermCount;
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
    List<IndexLayout.VectorParts> vectors =
        VectorMerger.writeVectors(inputs, order, output, abortCheck);
    new IndexLayout(order.docCount(), order.sortFields(), order.filterShares(), fields, vectors)
        .writeLayout(output, goal.formatVersion());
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
    ColumnMerger values =
        new ColumnMerger(inputs, order.docMaps(), index -> index.findColumn(info.name));
    boolean hasValueTerms = info.getDocValuesType() == DocValuesType.SORTED_SET;
    // The column uses the dictionary of the postings if it has the same terms.
    boolean sharesTerms = hasValueTerms && info.getIndexOptions() != IndexOptions.NONE;
    ColumnParts norms = null;
    PostingsParts postings = null;
    if (info.getIndexOptions() != IndexOptions.NONE) {
      norms = writeNorms(info);
      if (sharesTerms) {
        values.resetTerms();
      }
      PostingsMerger merger = new PostingsMerger(inputs, order.docMaps(), info, buffer);
      DictionaryWriter dictionary =
          new DictionaryWriter(output, entryChunk, merger.getMaxTermCount());
      PostingsWriter writer = new PostingsWriter(output, info, normByDoc, dictionary, dataChunk);
      for (BytesRef term = merger.advanceTerm(); term != null; term = merger.advanceTerm()) {
        countTerm(buffer.docCount);
        if (buffer.docCount > 0) {
          writer.addTerm(term, buffer, merger);
          sharesTerms = sharesTerms && term.equals(values.advanceTerm());
        }
      }
      postings = writer.finishField(columnBuffer);
    }
    DictionaryParts valueTerms = null;
    if (sharesTerms && postings != null && values.advanceTerm() == null) {
      valueTerms = postings.terms();
    } else if (hasValueTerms) {
      valueTerms = writeValueTerms(values);
    }
    return IndexLayout.Field.describeField(
        info, norms, postings, writeColumn(values, selectUsage(info), valueTerms));
  }

  private void countTerm(int postingCount) throws IOException {
    uncheckedPostingCount += POSTINGS_PER_TERM + postingCount;
    if (uncheckedPostingCount >= POSTINGS_PER_ABORT_CHECK) {
      uncheckedPostingCount = 0;
      abortCheck.run();
    }
  }

  private @Nullable DictionaryParts writeValueTerms(ColumnMerger values) throws IOException {
    DictionaryWriter dictionary = new DictionaryWriter(output, entryChunk, values.resetTerms());
    for (BytesRef term = values.advanceTerm(); term != null; term = values.advanceTerm()) {
      countTerm(0);
      dictionary.addTerm(term);
    }
    return dictionary.finishDictionary(false);
  }

  /** Also fills {@link #normByDoc}. */
  private @Nullable ColumnParts writeNorms(FieldInfo info) throws IOException {
    ColumnMerger norms =
        new ColumnMerger(
            inputs, order.docMaps(), index -> info.hasNorms() ? index.findNorms(info.name) : null);
    ColumnParts parts = writeColumn(norms, ColumnWriter.Usage.NORMS, null);
    Arrays.fill(normByDoc, (byte) Impacts.DEFAULT_NORM);
    for (int rank = 0; rank < columnBuffer.docCount; rank++) {
      normByDoc[columnBuffer.docs[rank]] = (byte) columnBuffer.firstValues[rank];
    }
    return parts;
  }

  private @Nullable ColumnParts writeColumn(
      ColumnMerger values, ColumnWriter.Usage usage, @Nullable DictionaryParts terms)
      throws IOException {
    values.readDocs(columnBuffer);
    abortCheck.run();
    return columnBuffer.docCount == 0
        ? null
        : new ColumnWriter(output, columnBuffer, usage).writeColumn(terms);
  }

  private ColumnWriter.Usage selectUsage(FieldInfo info) {
    if (info.getDocValuesType() == DocValuesType.SORTED_SET
        && info.getIndexOptions() == IndexOptions.NONE) {
      // Without postings, as for addresses, every query filters the ordinals by a range.
      return ColumnWriter.Usage.NUMBERS;
    } else if (info.getDocValuesType() != DocValuesType.SORTED_NUMERIC) {
      return info.name.equals(MetaFields.SEQ_NO) || info.name.equals(MetaFields.SHARED_KEY)
          ? ColumnWriter.Usage.ORDERED
          : ColumnWriter.Usage.BOUNDED;
    }
    return goal.isPointField().test(info.name)
        ? ColumnWriter.Usage.POINTS
        : ColumnWriter.Usage.NUMBERS;
  }
}
