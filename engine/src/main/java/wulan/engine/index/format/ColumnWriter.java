package wulan.engine.index.format;

import java.io.IOException;
import java.util.function.IntBinaryOperator;
import org.apache.lucene.store.IndexOutput;
import org.jspecify.annotations.Nullable;
import wulan.engine.index.Cancellation;
import wulan.engine.index.DocSet;
import wulan.engine.index.RadixSorter;
import wulan.engine.index.ValueOrder;
import wulan.engine.index.format.IndexLayout.ColumnParts;
import wulan.engine.index.format.IndexLayout.DictionaryParts;

/** Writes one column from a sorted, non-empty buffer; see {@link ColumnParts}. Used once. */
final class ColumnWriter {
  /** What searches do with a column, which decides what is stored beside its values. */
  enum Usage {
    /** Values are only read. */
    NORMS,

    /** Ordinals and the store's own numbers are ranked and counted, and so have bounds. */
    BOUNDED,

    /** Sequence numbers are also read in their order. */
    ORDERED,
    /** Numbers are also filtered by ranges, and so have codes. */
    NUMBERS,

    /** Points have boxes as their bounds. */
    POINTS
  }

  /** The unused elements of a direct column take at most this many bits for each value. */
  private static final int MAX_UNUSED_BITS_PER_VALUE = 64;

  private static final int CACHE_LINE_BYTES = 64;

  /** Filtering all blocks of a smaller column costs no more than searching its order. */
  private static final int MIN_ORDERED_DOC_COUNT = 2048;

  private final IndexOutput output;
  private final ColumnBuffer buffer;
  private final Usage usage;
  private final long[] firstValues;
  private final int blockCount;
  private final long minValue;
  private final long maxValue;
  private final int exactWidth;
  private final boolean direct;
  private final Cancellation cancellation = Cancellation.getCurrent();

  ColumnWriter(IndexOutput output, ColumnBuffer buffer, Usage usage) {
    this.output = output;
    this.buffer = buffer;
    this.usage = usage;
    int maxDoc = buffer.getMaxDoc();
    blockCount = DocSet.countBlocks(maxDoc);
    firstValues = buffer.firstValues;
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    for (int rank = 0; rank < buffer.docCount; rank++) {
      min = Math.min(min, firstValues[rank]);
      max = Math.max(max, buffer.readValue(rank, buffer.countValues(rank) - 1));
    }
    // A box's corners are not between the lowest and the highest point.
    minValue = usage == Usage.POINTS ? 0 : min;
    maxValue = max;
    exactWidth = usage == Usage.POINTS ? Long.SIZE : PackedArray.computeWidth(max - minValue);
    direct =
        buffer.getValueCount() == buffer.docCount
            && (long) (maxDoc - buffer.docCount) * getDirectWidth()
                <= (long) buffer.docCount * MAX_UNUSED_BITS_PER_VALUE;
  }

  /** Narrow values take one bit or whole bytes, so that a block of them can be read at once. */
  private int getDirectWidth() {
    return exactWidth > 1 && exactWidth <= Short.SIZE
        ? Math.ceilDiv(exactWidth, Byte.SIZE) * Byte.SIZE
        : exactWidth;
  }

  ColumnParts writeColumn(@Nullable DictionaryParts terms) throws IOException {
    int valueCount = buffer.getValueCount();
    DocIds docs =
        DocIds.writeDocs(output, output.getFilePointer(), buffer.docs, buffer.docCount, !direct);
    PackedArray starts = valueCount == buffer.docCount ? null : writeStarts();
    PackedArray bounds =
        usage == Usage.NORMS || buffer.docCount < blockCount ? null : writeBounds();
    PackedArray values = direct ? writeByDoc(getDirectWidth(), null) : writeByRank();
    boolean hasCodes = direct && usage == Usage.NUMBERS && exactWidth > Byte.SIZE;
    return new ColumnParts(
        docs,
        direct,
        starts,
        minValue,
        maxValue,
        values,
        bounds,
        usage == Usage.POINTS,
        hasCodes ? writeCodes(values) : null,
        (hasCodes || (direct && usage == Usage.ORDERED)) && buffer.docCount >= MIN_ORDERED_DOC_COUNT
            ? writeOrder()
            : null,
        terms != null && starts == null ? writeRuns() : null,
        terms);
  }

  private PackedArray writeStarts() throws IOException {
    int[] start = {0};
    return PackedArray.writeArray(
        output,
        PackedArray.computeWidth(buffer.getValueCount()),
        buffer.docCount + 1,
        rank -> start[0] += rank == 0 ? 0 : buffer.countValues(rank - 1));
  }

  private PackedArray writeByRank() throws IOException {
    PackedArray array =
        new PackedArray(output.getFilePointer(), exactWidth, buffer.getValueCount());
    PackedWriter writer = new PackedWriter(output, exactWidth);
    for (int rank = 0; rank < buffer.docCount; rank++) {
      for (int offset = 0; offset < buffer.countValues(rank); offset++) {
        writer.addElement(buffer.readValue(rank, offset) - minValue);
      }
    }
    writer.finishArray();
    return array;
  }

  /** Returns null unless the runs have two blocks on average, as those of a sort field do. */
  private IndexLayout.@Nullable RunParts writeRuns() throws IOException {
    int[] lastRanks = new int[blockCount / 2];
    int runCount = 0;
    for (int rank = 0; rank < buffer.docCount; rank++) {
      if (rank + 1 == buffer.docCount || firstValues[rank] != firstValues[rank + 1]) {
        if (runCount == lastRanks.length) {
          return null;
        }
        lastRanks[runCount++] = rank;
      }
    }
    return new IndexLayout.RunParts(
        PackedArray.writeArray(
            output,
            PackedArray.computeWidth(buffer.docs[buffer.docCount - 1] + 1L),
            runCount,
            run -> buffer.docs[lastRanks[run]] + 1L),
        PackedArray.writeArray(
            output, exactWidth, runCount, run -> firstValues[lastRanks[run]] - minValue));
  }

  private IndexLayout.OrderParts writeOrder() throws IOException {
    int[] ranks = RadixSorter.sortIndexes(firstValues, buffer.docCount, cancellation::countSteps);
    return new IndexLayout.OrderParts(
        PackedArray.writeArray(
            output,
            PackedArray.computeWidth(buffer.docs[buffer.docCount - 1]),
            ranks.length,
            index -> buffer.docs[ranks[index]]),
        PackedArray.writeArray(
            output,
            exactWidth,
            Math.ceilDiv(ranks.length, ValueOrder.RUN_LENGTH),
            run -> firstValues[ranks[run * ValueOrder.RUN_LENGTH]] - minValue));
  }

  private RangeCodes writeCodes(PackedArray values) throws IOException {
    if (exactWidth <= CodeScale.CODE_BITS) {
      return new RangeCodes(new CodeScale(minValue, 0, CodeScale.CODE_BITS), values);
    }
    CodeScale scale = CodeScale.selectScale(firstValues, buffer.docCount);
    return new RangeCodes(scale, writeByDoc(Short.SIZE, scale));
  }

  /**
   * Writes whole blocks with an element for each document: its code, or its distance from the
   * lowest value if {@code scale} is null. It is 0 for a document without a value.
   */
  private PackedArray writeByDoc(int width, @Nullable CodeScale scale) throws IOException {
    output.alignFilePointer(width == 0 ? 1 : CACHE_LINE_BYTES);
    PackedArray array =
        new PackedArray(output.getFilePointer(), width, blockCount * DocSet.BLOCK_SIZE);
    PackedWriter writer = new PackedWriter(output, width);
    for (int doc = 0, rank = 0; doc < array.length() && width > 0; doc++) {
      long element = 0;
      if (rank < buffer.docCount && buffer.docs[rank] == doc) {
        long value = firstValues[rank++];
        element = scale == null ? value - minValue : scale.computeCode(value);
      }
      writer.addElement(element);
      cancellation.countSteps(1);
    }
    writer.finishArray();
    return array;
  }

  private PackedArray writeBounds() throws IOException {
    long[] bounds = new long[2 * blockCount];
    for (int rank = 0; rank < buffer.docCount; ) {
      int block = buffer.docs[rank] >> DocSet.BLOCK_SHIFT;
      long min = firstValues[rank];
      long max = min;
      for (; rank < buffer.docCount && buffer.docs[rank] >> DocSet.BLOCK_SHIFT == block; rank++) {
        for (int offset = 0; offset < buffer.countValues(rank); offset++) {
          long value = buffer.readValue(rank, offset);
          min = usage == Usage.POINTS ? combinePoints(min, value, Math::min) : Math.min(min, value);
          max = usage == Usage.POINTS ? combinePoints(max, value, Math::max) : Math.max(max, value);
        }
      }
      cancellation.countSteps(DocSet.BLOCK_SIZE);
      bounds[2 * block] = min - minValue;
      bounds[2 * block + 1] = max - minValue;
    }
    return PackedArray.writeArray(output, exactWidth, bounds.length, index -> bounds[index]);
  }

  static long combinePoints(long left, long right, IntBinaryOperator combiner) {
    int latitude = combiner.applyAsInt((int) (left >> Integer.SIZE), (int) (right >> Integer.SIZE));
    int longitude = combiner.applyAsInt((int) left, (int) right);
    return (long) latitude << Integer.SIZE | Integer.toUnsignedLong(longitude);
  }
}
