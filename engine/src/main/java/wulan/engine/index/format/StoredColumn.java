package wulan.engine.index.format;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import org.apache.lucene.search.DocIdSetIterator;
import org.jspecify.annotations.Nullable;
import wulan.engine.index.BlockKernels;
import wulan.engine.index.Cancellation;
import wulan.engine.index.Column;
import wulan.engine.index.DocCursor;
import wulan.engine.index.DocLookup;
import wulan.engine.index.DocSet;
import wulan.engine.index.PlanarCircle;
import wulan.engine.index.Prefetcher;
import wulan.engine.index.TermTable;
import wulan.engine.index.ValueOrder;
import wulan.engine.index.Workspace;
import wulan.engine.store.file.Section;

/** A column in the section; see {@link IndexLayout.ColumnParts}. */
final class StoredColumn extends Column {

  /** A range of more codes probably has too many matches to be looked up by value. */
  private static final int MAX_NARROW_CODE_COUNT = 512;

  /**
   * With fewer documents in a block, reading their values takes no more cache lines than comparing
   * the block's codes, and more of those misses overlap.
   */
  private static final int MIN_DOCS_PER_CODE_BLOCK = 2;

  /** Comparing a block with one ordinal costs as much as counting this many documents. */
  private static final int DOCS_PER_COMPARISON = 4;

  /** With fewer documents in a block, reading their points takes less time than testing all 64. */
  private static final int MIN_DOCS_PER_POINT_BLOCK = 12;

  /** Counting one run of a sparse set costs as much as reading the ordinals in this many blocks. */
  private static final int BLOCKS_PER_COUNTED_RUN = 4;

  /** A smaller column is in the processor's cache, or costs a search little. */
  private static final int MIN_BITMAP_DOC_COUNT = 4096;

  private final Section section;
  private final DocIds docs;
  private final boolean direct;
  private final @Nullable PackedArray starts;
  private final long minValue;
  private final PackedArray values;
  private final @Nullable PackedArray bounds;
  private final boolean hasBoxes;
  private final long maxValue;
  private final @Nullable RangeCodes codes;
  private final @Nullable StoredValueOrder order;
  private final IndexLayout.@Nullable RunParts runs;
  private final @Nullable StoredDictionary terms;
  private final @Nullable RangeBitmaps bitmaps;
  private final @Nullable QuantileBitmaps quantiles;

  /** Built by the first search that needs them, with one byte for each block. */
  private volatile long @Nullable [] groupBounds;

  StoredColumn(Section section, IndexLayout.ColumnParts parts) {
    this.section = section;
    docs = parts.docs();
    direct = parts.direct();
    starts = parts.starts();
    minValue = parts.minValue();
    values = parts.values();
    bounds = parts.bounds();
    hasBoxes = parts.hasBoxes();
    maxValue = parts.maxValue();
    codes = parts.codes();
    runs = parts.runs();
    bitmaps = direct && docs.count() >= MIN_BITMAP_DOC_COUNT ? new RangeBitmaps() : null;
    order =
        parts.order() == null
            ? null
            : new StoredValueOrder(
                section,
                parts.order().docs(),
                parts.order().runStarts(),
                minValue,
                maxValue,
                codes != null);
    quantiles =
        order != null && docs.count() >= QuantileBitmaps.MIN_DOC_COUNT
            ? new QuantileBitmaps(order, values)
            : null;
    terms = parts.terms() == null ? null : new StoredDictionary(section, parts.terms());
  }

  /** See {@link StoredIndex#inheritCaches}. */
  void inheritCaches(StoredColumn predecessor) {
    if (predecessor.groupBounds != null) {
      long[] _ = findGroupBounds();
    }
    if (quantiles != null && predecessor.quantiles != null) {
      quantiles.inheritBitmaps(predecessor.quantiles);
    }
    // A range of ordinals has other terms in another segment.
    if (bitmaps != null && predecessor.bitmaps != null && terms == null) {
      bitmaps.inheritBitmaps(predecessor.bitmaps, this, DocSet.countBlocks(docs.lastDoc() + 1));
    }
  }

  @Override
  public int getDocCount() {
    return docs.count();
  }

  @Override
  public boolean isSingleValued() {
    return starts == null;
  }

  @Override
  public @Nullable TermTable getTerms() {
    return terms;
  }

  @Override
  public int findValueIndex(int doc) {
    if (direct && docs.encoding() == DocIds.RANGE) {
      return doc >= docs.firstDoc() && doc <= docs.lastDoc() ? doc : NO_VALUE;
    }
    int rank = docs.findRank(docs.loadDocs(section), doc);
    if (rank == DocIds.ABSENT) {
      return NO_VALUE;
    }
    return direct ? doc : starts == null ? rank : (int) starts.readElement(section, rank);
  }

  @Override
  public int getValueCount(int doc) {
    if (starts == null) {
      return 1;
    }
    int rank = docs.countBefore(docs.loadDocs(section), doc);
    return (int) (starts.readElement(section, rank + 1) - starts.readElement(section, rank));
  }

  @Override
  public long getValue(int valueIndex) {
    return minValue + values.readElement(section, valueIndex);
  }

  @Override
  public int findNextDoc(int doc) {
    if (doc > docs.lastDoc()) {
      return DocIdSetIterator.NO_MORE_DOCS;
    } else if (docs.encoding() == DocIds.RANGE) {
      return Math.max(doc, docs.firstDoc());
    }
    int[] next = new int[1];
    docs.readDocs(docs.loadDocs(section), doc, next, 1);
    return next[0];
  }

  @Override
  public void retainPresent(DocSet candidates) {
    docs.retainIn(section, candidates);
  }

  @Override
  public long getMinValue() {
    return hasBoxes ? Long.MIN_VALUE : minValue;
  }

  @Override
  public long getMaxValue() {
    return maxValue;
  }

  @Override
  public @Nullable ValueOrder getValueOrder() {
    return order;
  }

  @Override
  public DocLookup startLookup(long value) {
    return order == null || value < minValue || value > maxValue
        ? super.startLookup(value)
        : new OrderedDocLookup(order, values, value);
  }

  @Override
  public void readBounds(int[] blocks, int count, long[] minimums, long[] maximums) {
    if (bounds == null || count == 0) {
      super.readBounds(blocks, count, minimums, maximums);
      return;
    }
    MemorySegment memory = bounds.loadElements(section, 2 * blocks[0], 2 * blocks[count - 1] + 2);
    for (int i = 0; i < count; i++) {
      minimums[i] = minValue + bounds.getElement(memory, 2 * blocks[i]);
      maximums[i] = minValue + bounds.getElement(memory, 2 * blocks[i] + 1);
    }
  }

  @Override
  public long @Nullable [] findGroupBounds() {
    long[] result = groupBounds;
    if (result == null && bounds != null && docs.count() >= MIN_BITMAP_DOC_COUNT) {
      result = computeGroupBounds(bounds.length() / 2);
      groupBounds = result;
    }
    return result;
  }

  /** A block without a value has the bounds {@link #minValue}, which only widen its group's. */
  private long[] computeGroupBounds(int blockCount) {
    long[] result = new long[2 * Math.ceilDiv(blockCount, 1 << GROUP_SHIFT)];
    for (int block = 0; block < blockCount; block++) {
      int index = 2 * (block >> GROUP_SHIFT);
      long min = getBlockMin(block);
      long max = getBlockMax(block);
      if (block % (1 << GROUP_SHIFT) > 0) {
        min =
            hasBoxes
                ? ColumnWriter.combinePoints(result[index], min, Math::min)
                : Math.min(result[index], min);
        max =
            hasBoxes
                ? ColumnWriter.combinePoints(result[index + 1], max, Math::max)
                : Math.max(result[index + 1], max);
      }
      result[index] = min;
      result[index + 1] = max;
    }
    return result;
  }

  @Override
  public void matchCircle(
      int[] blocks, long[] words, int count, PlanarCircle circle, long[] edges) {
    if (direct && hasBoxes && countBits(words, count) >= MIN_DOCS_PER_POINT_BLOCK * count) {
      BlockKernels.INSTANCE.matchCircle(
          loadBlocks(values, blocks, count), values.offset(), blocks, count, circle, words, edges);
    } else {
      super.matchCircle(blocks, words, count, circle, edges);
    }
  }

  @Override
  public Bounds getBounds() {
    return bounds == null ? Bounds.NONE : hasBoxes ? Bounds.BOX : Bounds.RANGE;
  }

  @Override
  public long getBlockMin(int block) {
    return bounds == null ? Long.MIN_VALUE : minValue + bounds.readElement(section, 2 * block);
  }

  @Override
  public long getBlockMax(int block) {
    return bounds == null ? Long.MAX_VALUE : minValue + bounds.readElement(section, 2 * block + 1);
  }

  @Override
  public void readValues(int[] batch, int count, long[] result) {
    if (count == 0) {
      return;
    } else if (direct) {
      values.readElements(section, batch, count, minValue, result);
      return;
    }
    int[] indexes = new int[count];
    docs.findRanks(docs.loadDocs(section), batch, count, indexes);
    readRankedValues(indexes, count, result);
  }

  @Override
  public boolean tryReadValues(int[] batch, int count, long[] result) {
    int[] indexes = new int[count];
    docs.findRanks(docs.loadDocs(section), batch, count, indexes);
    int rankBits = 0;
    for (int index : indexes) {
      rankBits |= index;
    }
    if (count == 0 || rankBits < 0) {
      return false;
    } else if (direct) {
      values.readElements(section, batch, count, minValue, result);
    } else {
      readRankedValues(indexes, count, result);
    }
    return true;
  }

  /** Overwrites {@code indexes}, the ranks of the documents. */
  private void readRankedValues(int[] indexes, int count, long[] result) {
    if (starts != null) {
      starts.readElements(section, indexes, count, 0, result);
      Arrays.setAll(indexes, i -> (int) result[i]);
    }
    values.readElements(section, indexes, count, minValue, result);
  }

  @Override
  public void prefetchObjects(Prefetcher prefetcher) {
    prefetcher.consumeValue(docs.count() ^ values.offset() ^ maxValue);
    if (codes != null) {
      prefetcher.consumeValue(codes.scale().base() ^ codes.array().offset());
    }
  }

  @Override
  protected boolean hasCodes() {
    return codes != null || (direct && values.width() == Byte.SIZE);
  }

  @Override
  public long @Nullable [] findRangeBitmap(long min, long max, DocSet candidates) {
    return bitmaps == null
        ? null
        : bitmaps.findBitmap(this, DocSet.countBlocks(docs.lastDoc() + 1), min, max, candidates);
  }

  @Override
  public void countBelow(DocSet candidates, long[] limits, int[] counts) {
    int blockCount = candidates.listBlocks();
    if (codes == null
        || candidates.countDocs()
            < (long) Math.max(MIN_DOCS_PER_CODE_BLOCK, limits.length) * blockCount) {
      super.countBelow(candidates, limits, counts);
      return;
    }
    Workspace.Batch batch = Workspace.getCurrent().acquireBatch();
    for (int start = 0; start < blockCount; start += DocCursor.BATCH_SIZE) {
      int count = batch.readBlocks(candidates, start, blockCount);
      Cancellation.getCurrent().countSteps(count * limits.length);
      for (int i = 0; i < limits.length; i++) {
        counts[i] += limits[i] <= minValue ? 0 : countLowerValues(codes, batch, count, limits[i]);
      }
    }
    Workspace.getCurrent().returnBatch(batch);
  }

  private int countLowerValues(
      RangeCodes rangeCodes, Workspace.Batch batch, int count, long limit) {
    long[] edges = batch.minimums;
    int lowerCount =
        BlockKernels.INSTANCE.countLowerCodes(
            loadBlocks(rangeCodes.array(), batch.indexes, count),
            rangeCodes.array().offset(),
            batch.indexes,
            count,
            rangeCodes.scale().computeCode(limit),
            batch.words,
            edges);
    int edgeCount = 0;
    for (int i = 0; i < count; i++) {
      batch.integers[edgeCount] = batch.indexes[i];
      edges[edgeCount] = edges[i];
      edgeCount += DocSet.countIfNonZero(edges[i]);
    }
    if (edgeCount > 0) {
      super.matchRange(batch.integers, edges, edgeCount, minValue, limit - 1);
    }
    for (int i = 0; i < edgeCount; i++) {
      lowerCount += Long.bitCount(edges[i]);
    }
    return lowerCount;
  }

  @Override
  protected boolean tryRetainLargeRange(DocSet candidates, long min, long max) {
    return quantiles != null && quantiles.tryRetainRange(candidates, min, max);
  }

  @Override
  protected boolean isNarrowRange(long min, long max) {
    return codes == null
        || codes.scale().computeCode(max) - codes.scale().computeCode(min) <= MAX_NARROW_CODE_COUNT;
  }

  @Override
  public void matchRange(int[] blocks, long[] words, int count, long min, long max) {
    if (codes != null && countBits(words, count) >= MIN_DOCS_PER_CODE_BLOCK * count) {
      matchCodes(codes, blocks, words, count, min, max);
    } else if (!direct || (values.width() != 1 && values.width() != Byte.SIZE)) {
      super.matchRange(blocks, words, count, min, max);
    } else {
      MemorySegment memory = loadBlocks(values, blocks, count);
      int minElement = (int) (Math.max(min, minValue) - minValue);
      int maxElement = (int) (Math.min(max, maxValue) - minValue);
      if (values.width() == Byte.SIZE) {
        BlockKernels.INSTANCE.matchBytes(
            memory, values.offset(), blocks, count, minElement, maxElement, words);
        return;
      }
      for (int i = 0; i < count; i++) {
        long bits = memory.get(PackedArray.WORD, values.offset() + (long) Long.BYTES * blocks[i]);
        words[i] &= (bits & -maxElement) | (~bits & (minElement - 1L));
      }
    }
  }

  private static int countBits(long[] words, int count) {
    int bitCount = 0;
    for (int i = 0; i < count; i++) {
      bitCount += Long.bitCount(words[i]);
    }
    return bitCount;
  }

  /** Reads a value only if its code equals that of an end of the range. */
  private void matchCodes(
      RangeCodes rangeCodes, int[] blocks, long[] words, int count, long min, long max) {
    Workspace workspace = Workspace.getCurrent();
    Workspace.Batch batch = workspace.acquireBatch();
    long[] edges = batch.words;
    BlockKernels.INSTANCE.matchCodes(
        loadBlocks(rangeCodes.array(), blocks, count),
        rangeCodes.array().offset(),
        blocks,
        count,
        rangeCodes.scale().computeCode(min),
        rangeCodes.scale().computeCode(max),
        words,
        edges);
    int edgeCount = 0;
    for (int i = 0; i < count; i++) {
      batch.indexes[edgeCount] = i;
      edgeCount += DocSet.countIfNonZero(edges[i]);
    }
    if (edgeCount > 0) {
      for (int edge = 0; edge < edgeCount; edge++) {
        int i = batch.indexes[edge];
        words[i] ^= edges[i];
        batch.integers[edge] = blocks[i];
        edges[edge] = edges[i];
      }
      super.matchRange(batch.integers, edges, edgeCount, min, max);
      for (int edge = 0; edge < edgeCount; edge++) {
        words[batch.indexes[edge]] |= edges[edge];
      }
    }
    workspace.returnBatch(batch);
  }

  private MemorySegment loadBlocks(PackedArray array, int[] blocks, int count) {
    return array.loadElements(
        section, blocks[0] << DocSet.BLOCK_SHIFT, (blocks[count - 1] + 1) << DocSet.BLOCK_SHIFT);
  }

  @Override
  public int findOnlyOrdinal(DocSet candidates) {
    if (runs == null || !candidates.trimSpan()) {
      return -1;
    }
    int run = findRun(runs, candidates.findNextDoc(0));
    long runEnd = runs.ends().readElement(section, run);
    return candidates.findNextDoc((int) runEnd) == DocIdSetIterator.NO_MORE_DOCS
        ? (int) (minValue + runs.values().readElement(section, run))
        : -1;
  }

  /** Returns the first run that ends after {@code doc}, or the number of runs. */
  private int findRun(IndexLayout.RunParts parts, int doc) {
    int low = 0;
    MemorySegment memory = parts.ends().loadElements(section, 0, parts.ends().length());
    for (int high = parts.ends().length(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (parts.ends().getElement(memory, middle) <= doc) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  @Override
  public void countOrdinals(DocSet candidates, int[] counts) {
    if (runs != null
        && (!candidates.isSparse()
            || (long) BLOCKS_PER_COUNTED_RUN * runs.values().length() < candidates.listBlocks())) {
      countRuns(runs, candidates, counts);
    } else if (direct
        && values.width() <= Byte.SIZE
        && (values.width() <= 1
            || candidates.isDense(DOCS_PER_COMPARISON * (int) (maxValue - minValue)))) {
      compareOrdinals(candidates, counts);
    } else {
      super.countOrdinals(candidates, counts);
    }
  }

  private void countRuns(IndexLayout.RunParts parts, DocSet candidates, int[] counts) {
    int runCount = parts.values().length();
    int doc = candidates.getStart() << DocSet.BLOCK_SHIFT;
    long endDoc = (long) candidates.getEnd() << DocSet.BLOCK_SHIFT;
    for (int run = findRun(parts, doc); run < runCount && doc < endDoc; run++) {
      int runEnd = (int) Math.min(endDoc, parts.ends().readElement(section, run));
      counts[(int) (minValue + parts.values().readElement(section, run))] +=
          candidates.countRange(doc, runEnd);
      doc = runEnd;
    }
  }

  /** Compares whole blocks with each ordinal but the highest, which has the other documents. */
  private void compareOrdinals(DocSet candidates, int[] counts) {
    Workspace.Batch batch = Workspace.getCurrent().acquireBatch();
    int remainingCount = candidates.countDocs();
    for (int start = 0, end = candidates.listBlocks(); start < end; start += DocCursor.BATCH_SIZE) {
      for (long ordinal = minValue; ordinal < maxValue; ordinal++) {
        int blockCount = batch.readBlocks(candidates, start, end);
        matchRange(batch.indexes, batch.words, blockCount, ordinal, ordinal);
        int count = 0;
        for (int i = 0; i < blockCount; i++) {
          count += Long.bitCount(batch.words[i]);
        }
        counts[(int) ordinal] += count;
        remainingCount -= count;
      }
    }
    counts[(int) maxValue] += remainingCount;
    Workspace.getCurrent().returnBatch(batch);
  }
}
