package wulan.engine.index.format;

import java.io.IOException;
import java.util.LongSummaryStatistics;
import java.util.function.IntBinaryOperator;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import org.apache.lucene.store.IndexOutput;
import org.jspecify.annotations.Nullable;
import wulan.engine.index.DocSet;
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
  private final PostingBuffer buffer;
  private final PostingBuffer.ValueReader reader;
  private final Usage usage;

  /**
   * The first value of each document, by its rank. Further values are read when they are needed.
   */
  private final long[] firstValues;

  private final int blockCount;
  private final long minValue;
  private final long maxValue;
  private final int exactWidth;
  private final boolean direct;

  ColumnWriter(
      IndexOutput output,
      PostingBuffer buffer,
      PostingBuffer.ValueReader reader,
      int maxDoc,
      Usage usage)
      throws IOException {
    this.reader = reader;
    this.output = output;
    this.buffer = buffer;
    this.usage = usage;
    blockCount = DocSet.countBlocks(maxDoc);
    firstValues = new long[buffer.docCount];
    LongSummaryStatistics range = new LongSummaryStatistics();
    for (int rank = 0; rank < firstValues.length; rank++) {
      firstValues[rank] = reader.readValue(buffer.addresses[rank], 0);
      range.accept(firstValues[rank]);
      range.accept(readValue(rank, countValues(rank) - 1));
    }
    // A box's corners are not between the lowest and the highest point.
    minValue = usage == Usage.POINTS ? 0 : range.getMin();
    maxValue = range.getMax();
    exactWidth =
        usage == Usage.POINTS ? Long.SIZE : PackedArray.computeWidth(range.getMax() - minValue);
    direct =
        buffer.getValueCount() == buffer.docCount
            && (long) (maxDoc - buffer.docCount) * getDirectWidth()
                <= (long) buffer.docCount * MAX_UNUSED_BITS_PER_VALUE;
  }

  private int countValues(int rank) {
    return buffer.starts[rank + 1] - buffer.starts[rank];
  }

  private long readValue(int rank, int offset) throws IOException {
    return offset == 0 ? firstValues[rank] : reader.readValue(buffer.addresses[rank], offset);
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
    PackedArray starts =
        valueCount == buffer.docCount
            ? null
            : PackedArray.writeArray(
                output,
                PackedArray.computeWidth(valueCount),
                buffer.docCount + 1,
                rank -> buffer.starts[rank]);
    PackedArray bounds =
        usage == Usage.NORMS || buffer.docCount < blockCount ? null : writeBounds();
    PackedArray values =
        direct
            ? writeByDoc(getDirectWidth(), value -> value - minValue)
            : PackedArray.writeArray(
                output,
                exactWidth,
                valueCount,
                buffer.concatenateValues(
                    (address, offset) -> reader.readValue(address, offset) - minValue));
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

  /** Returns null unless the runs have two blocks on average, as those of a sort field do. */
  private IndexLayout.@Nullable RunParts writeRuns() throws IOException {
    int[] lastRanks =
        IntStream.range(0, firstValues.length)
            .filter(
                rank ->
                    rank + 1 == firstValues.length || firstValues[rank] != firstValues[rank + 1])
            .limit(blockCount)
            .toArray();
    if (lastRanks.length > blockCount / 2) {
      return null;
    }
    return new IndexLayout.RunParts(
        PackedArray.writeArray(
            output,
            PackedArray.computeWidth(buffer.docs[buffer.docCount - 1] + 1L),
            lastRanks.length,
            run -> buffer.docs[lastRanks[run]] + 1L),
        PackedArray.writeArray(
            output, exactWidth, lastRanks.length, run -> firstValues[lastRanks[run]] - minValue));
  }

  private IndexLayout.OrderParts writeOrder() throws IOException {
    int[] ranks = Ranks.sortByRadix(firstValues);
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
    CodeScale scale = CodeScale.selectScale(firstValues);
    return new RangeCodes(scale, writeByDoc(Short.SIZE, scale::computeCode));
  }

  /** Writes whole blocks with an element for each document, which is 0 for one without a value. */
  private PackedArray writeByDoc(int width, LongUnaryOperator encoder) throws IOException {
    output.alignFilePointer(width == 0 ? 1 : CACHE_LINE_BYTES);
    int[] nextRank = {0};
    return PackedArray.writeArray(
        output,
        width,
        blockCount * DocSet.BLOCK_SIZE,
        doc ->
            nextRank[0] < buffer.docCount && buffer.docs[nextRank[0]] == doc
                ? encoder.applyAsLong(firstValues[nextRank[0]++])
                : 0);
  }

  private PackedArray writeBounds() throws IOException {
    long[] bounds = new long[2 * blockCount];
    for (int rank = 0; rank < buffer.docCount; ) {
      int block = buffer.docs[rank] >> DocSet.BLOCK_SHIFT;
      long min = firstValues[rank];
      long max = min;
      for (; rank < buffer.docCount && buffer.docs[rank] >> DocSet.BLOCK_SHIFT == block; rank++) {
        for (int offset = 0; offset < countValues(rank); offset++) {
          long value = readValue(rank, offset);
          min = usage == Usage.POINTS ? combinePoints(min, value, Math::min) : Math.min(min, value);
          max = usage == Usage.POINTS ? combinePoints(max, value, Math::max) : Math.max(max, value);
        }
      }
      bounds[2 * block] = min - minValue;
      bounds[2 * block + 1] = max - minValue;
    }
    return PackedArray.writeArray(output, exactWidth, bounds.length, index -> bounds[index]);
  }

  private static long combinePoints(long left, long right, IntBinaryOperator combiner) {
    int latitude = combiner.applyAsInt((int) (left >> Integer.SIZE), (int) (right >> Integer.SIZE));
    int longitude = combiner.applyAsInt((int) left, (int) right);
    return (long) latitude << Integer.SIZE | Integer.toUnsignedLong(longitude);
  }
}
