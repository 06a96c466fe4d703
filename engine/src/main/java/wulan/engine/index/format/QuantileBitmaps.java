package wulan.engine.index.format;

import java.lang.ref.SoftReference;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import wulan.engine.index.Cancellation;
import wulan.engine.index.DocSet;
import wulan.engine.index.ValueOrder;
import wulan.engine.index.Workspace;

/**
 * Filters many candidates by any range of one column's values, with 2 bits for each document
 * instead of its code. The column's order is divided into {@link #BUCKET_COUNT} <em>buckets</em> of
 * equal size, and bitmap {@code n} has the half of them that starts at bucket {@code n}. Any range
 * of buckets is an intersection or a union of two such halves. The documents between an end of the
 * range and the nearest bucket boundary are read from the order.
 *
 * <p>The bitmaps take 4 bytes of heap for each document, which the garbage collector can discard.
 * They are built once the filters without them have cost as much. Thread-safe: a lost update only
 * delays a build.
 */
final class QuantileBitmaps {
  /** The codes of a smaller column are in the processor's cache, or cost a search little. */
  static final int MIN_DOC_COUNT = 16_384;

  private static final int BUCKET_COUNT = 64;
  private static final int HALF_COUNT = BUCKET_COUNT / 2;

  /** Comparing the codes of one block costs as much as intersecting this many with the bitmaps. */
  private static final int SPAN_BLOCKS_PER_CODE_BLOCK = 14;

  /** It also costs as much as reading this many documents of the order. */
  private static final int ORDER_DOCS_PER_CODE_BLOCK = 12;

  /** It also costs as much as building the bitmaps of this many documents. */
  private static final int BUILT_DOCS_PER_CODE_BLOCK = 4;

  private final StoredValueOrder order;
  private final PackedArray values;
  private final AtomicBoolean isBuilding = new AtomicBoolean();
  private volatile SoftReference<long @Nullable [][]> bitmaps = new SoftReference<>(null);

  /** The blocks whose codes were compared because the bitmaps were missing. */
  private long comparedBlockCount;

  /** {@code values} has an element for each document of the segment's blocks. */
  QuantileBitmaps(StoredValueOrder order, PackedArray values) {
    this.order = order;
    this.values = values;
  }

  /** See {@link wulan.engine.index.Column#tryRetainLargeRange}. */
  boolean tryRetainRange(DocSet docs, long min, long max) {
    int spanLength = docs.getEnd() - docs.getStart();
    // On average, each end of a range is a quarter of a bucket from a boundary.
    int minBlockCount =
        order.docs().length() / (2 * BUCKET_COUNT) / ORDER_DOCS_PER_CODE_BLOCK
            + spanLength / SPAN_BLOCKS_PER_CODE_BLOCK;
    int blockCount = spanLength <= minBlockCount ? 0 : docs.listBlocks();
    long[][] halves = blockCount <= minBlockCount ? null : findBitmaps(blockCount);
    if (halves == null) {
      return false;
    }
    int fromRun = order.findFirstRun(min, 0, order.getRunCount());
    int toRun = order.findEndRun(max, fromRun, order.getRunCount());
    retainRuns(halves, docs, fromRun, toRun);
    if (fromRun < toRun) {
      removeOutside(docs, fromRun, min, max);
      removeOutside(docs, toRun - 1, min, max);
    }
    return true;
  }

  /** Builds the bitmaps now if {@code predecessor} has them. */
  void inheritBitmaps(QuantileBitmaps predecessor) {
    if (predecessor.bitmaps.get() != null) {
      bitmaps = new SoftReference<>(buildBitmaps());
    }
  }

  private void retainRuns(long[][] halves, DocSet docs, int fromRun, int toRun) {
    int fromBucket = findNearestBoundary(fromRun);
    int toBucket = findNearestBoundary(toRun);
    int bucketsFrom = getFirstRun(fromBucket);
    int bucketsTo = getFirstRun(toBucket);
    DocSet outerDocs = Workspace.getCurrent().acquireEmptySet(docs);
    order.addMembers(fromRun, Math.min(toRun, bucketsFrom), docs, outerDocs);
    order.addMembers(Math.max(fromRun, bucketsTo), toRun, docs, outerDocs);
    retainBuckets(halves, docs, fromBucket, toBucket);
    order.removeDocs(bucketsFrom, Math.min(fromRun, bucketsTo), docs);
    order.removeDocs(Math.max(toRun, bucketsFrom), bucketsTo, docs);
    docs.unionSet(outerDocs);
    Workspace.getCurrent().returnSet(outerDocs);
  }

  /** The half from a bucket of the upper half wraps around, and is the complement of a bitmap. */
  private static void retainBuckets(long[][] halves, DocSet docs, int fromBucket, int toBucket) {
    int first = fromBucket % BUCKET_COUNT;
    int second = (toBucket + HALF_COUNT) % BUCKET_COUNT;
    // A union is the complement of the intersection of the complements.
    long unionInversion = toBucket - fromBucket > HALF_COUNT ? -1 : 0;
    long firstInversion = unionInversion ^ -(first / HALF_COUNT);
    long secondInversion = unionInversion ^ -(second / HALF_COUNT);
    long[] firstWords = halves[first % HALF_COUNT];
    long[] secondWords = halves[second % HALF_COUNT];
    long[] words = docs.getWords();
    for (int block = docs.getStart(), end = docs.getEnd(); block < end; block++) {
      words[block] &=
          ((firstWords[block] ^ firstInversion) & (secondWords[block] ^ secondInversion))
              ^ unionInversion;
    }
  }

  /** Removes the documents of one run whose values are outside the inclusive range. */
  private void removeOutside(DocSet docs, int run, long min, long max) {
    int end = Math.min(order.docs().length(), (run + 1) * ValueOrder.RUN_LENGTH);
    for (int index = run * ValueOrder.RUN_LENGTH; index < end; index++) {
      int doc = (int) order.docs().readElement(order.section(), index);
      if (docs.containsDoc(doc)) {
        long value = order.minValue() + values.readElement(order.section(), doc);
        if (value < min || value > max) {
          docs.removeDoc(doc);
        }
      }
    }
  }

  private int getFirstRun(int bucket) {
    return (int) ((long) order.getRunCount() * bucket / BUCKET_COUNT);
  }

  private int findNearestBoundary(int run) {
    return (int) Math.round((double) run * BUCKET_COUNT / order.getRunCount());
  }

  private long @Nullable [][] findBitmaps(int blockCount) {
    long[][] halves = bitmaps.get();
    if (halves != null) {
      return halves;
    }
    comparedBlockCount += blockCount;
    if (comparedBlockCount < order.docs().length() / BUILT_DOCS_PER_CODE_BLOCK
        || !isBuilding.compareAndSet(false, true)) {
      return null;
    }
    try {
      comparedBlockCount = 0;
      halves = buildBitmaps();
      bitmaps = new SoftReference<>(halves);
      return halves;
    } finally {
      isBuilding.set(false);
    }
  }

  private long[][] buildBitmaps() {
    int blockCount = DocSet.countBlocks(values.length());
    DocSet half = new DocSet();
    half.resetSpan(0, blockCount);
    half.expectDocs(order.docs().length());
    order.addDocs(0, getFirstRun(HALF_COUNT), half);
    long[][] halves = new long[HALF_COUNT][];
    for (int bucket = 0; bucket < HALF_COUNT; bucket++) {
      Cancellation.getCurrent().countSteps(blockCount);
      halves[bucket] = Arrays.copyOf(half.getWords(), blockCount);
      order.removeDocs(getFirstRun(bucket), getFirstRun(bucket + 1), half);
      order.addDocs(getFirstRun(bucket + HALF_COUNT), getFirstRun(bucket + HALF_COUNT + 1), half);
    }
    return halves;
  }
}
