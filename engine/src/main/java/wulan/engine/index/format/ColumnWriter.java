package wulan.engine.index.format;

import java.io.IOException;
import java.util.Arrays;
import java.util.LongSummaryStatistics;
import java.util.function.IntBinaryOperator;
import java.util.function.LongUnaryOperator;
import org.apache.lucene.store.IndexOutput;
import org.jspecify.annotations.Nullable;
import wulan.engine.index.DocSet;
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

    /** Numbers are also filtered by ranges, and so have codes. */
    NUMBERS,

    /** Points have boxes as their bounds. */
    POINTS
  }

  /** The unused elements of a direct column take at most this many bits for each value. */
  private static final int MAX_UNUSED_BITS_PER_VALUE = 64;

  private static final int CACHE_LINE_BYTES = 64;

  private final IndexOutput output;
  private final PostingBuffer buffer;
  private final Usage usage;
  private final int blockCount;
  private final long minValue;
  private final int exactWidth;
  private final boolean direct;

  ColumnWriter(IndexOutput output, PostingBuffer buffer, int maxDoc, Usage usage) {
    this.output = output;
    this.buffer = buffer;
    this.usage = usage;
    blockCount = DocSet.countBlocks(maxDoc);
    LongSummaryStatistics range =
        Arrays.stream(buffer.values, 0, buffer.getValueCount()).summaryStatistics();
    // A box's corners are not between the lowest and the highest point.
    minValue = usage == Usage.POINTS ? 0 : range.getMin();
    exactWidth =
        usage == Usage.POINTS ? Long.SIZE : PackedArray.computeWidth(range.getMax() - minValue);
    direct =
        buffer.getValueCount() == buffer.docCount
            && (long) (maxDoc - buffer.docCount) * getDirectWidth()
                <= (long) buffer.docCount * MAX_UNUSED_BITS_PER_VALUE;
  }

  /** Narrow values take whole bytes, so that a block of them can be read as a vector. */
  private int getDirectWidth() {
    return exactWidth <= Short.SIZE ? Math.ceilDiv(exactWidth, Byte.SIZE) * Byte.SIZE : exactWidth;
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
                output, exactWidth, valueCount, index -> buffer.values[index] - minValue);
    return new ColumnParts(
        docs,
        direct,
        starts,
        minValue,
        values,
        bounds,
        usage == Usage.POINTS,
        direct && usage == Usage.NUMBERS && exactWidth > Byte.SIZE ? writeCodes(values) : null,
        terms);
  }

  private RangeCodes writeCodes(PackedArray values) throws IOException {
    if (exactWidth <= CodeScale.CODE_BITS) {
      return new RangeCodes(new CodeScale(minValue, 0, CodeScale.CODE_BITS), values);
    }
    CodeScale scale = CodeScale.selectScale(buffer.values, buffer.docCount);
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
                ? encoder.applyAsLong(buffer.values[nextRank[0]++])
                : 0);
  }

  private PackedArray writeBounds() throws IOException {
    long[] bounds = new long[2 * blockCount];
    for (int rank = 0; rank < buffer.docCount; ) {
      int block = buffer.docs[rank] >> DocSet.BLOCK_SHIFT;
      int start = buffer.starts[rank];
      while (rank < buffer.docCount && buffer.docs[rank] >> DocSet.BLOCK_SHIFT == block) {
        rank++;
      }
      long min = buffer.values[start];
      long max = min;
      for (int index = start + 1; index < buffer.starts[rank]; index++) {
        long value = buffer.values[index];
        min = usage == Usage.POINTS ? combinePoints(min, value, Math::min) : Math.min(min, value);
        max = usage == Usage.POINTS ? combinePoints(max, value, Math::max) : Math.max(max, value);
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
