package wulan.engine.store;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.engine.index.format.FilterStatistics;
import wulan.engine.index.format.IndexMerger;
import wulan.engine.index.format.StoredIndex;
import wulan.engine.store.segment.DiskSegment;
import wulan.engine.store.segment.LossPolicy;
import wulan.engine.store.segment.SegmentView;
import wulan.engineapi.store.StoreRefusedException;

/**
 * Chooses adjacent segments to merge, so that sizes fall geometrically from the oldest segment to
 * the newest and deleted documents stay a bounded fraction.
 *
 * @param heapBytes the maximum size of the node's heap
 */
record MergePlanner(long heapBytes) {
  /** How far merging goes. */
  enum Goal {
    /** For many searches a write: each segment is over five times the size of all newer ones. */
    CHEAP_SEARCHES(5, 0.15),
    /** For a few searches a write, or no writes. */
    FEW_SEGMENTS(2, 1 / 3.0),
    /** For about as many searches as writes, or fewer. */
    CHEAP_WRITES(1, 0.5),
    /** For a shard that is only written: about eight segments of one size are merged at a time. */
    FEW_MERGES(1 / 7.0, 0.6);

    private final double sizeRatio;
    private final double maxDeletedFraction;

    Goal(double sizeRatio, double maxDeletedFraction) {
      this.sizeRatio = sizeRatio;
      this.maxDeletedFraction = maxDeletedFraction;
    }
  }

  /** The segments with indexes in {@code [from, to)}. */
  record Range(int from, int to) {}

  /** Upper limits of a merge's result. */
  record Limit(long docCount, long sizeBytes) {}

  /** A flush delays the release of memory, and at worst writes, so it takes only small segments. */
  static final Limit FLUSH_LIMIT = new Limit(16_384, 32L << 20);

  /** Bounds the heap and the time of one merge. */
  static final Limit MERGE_LIMIT = new Limit(1 << 20, 5L << 30);

  /** An automatic merge takes at most this part of the heap, because several can run at once. */
  private static final int HEAP_DIVISOR = 16;

  /** A node converts one segment at a time. */
  private static final int CONVERSION_HEAP_DIVISOR = 4;

  private static final Logger LOGGER = LoggerFactory.getLogger(MergePlanner.class);

  /** Segments below this size count as this size, because each costs a search a fixed time. */
  private static final int MIN_DOC_COUNT = 128;

  private static final int TOMBSTONES_PER_DOC = 8;

  /** Returns the first index of the suffix to write together with the tail, the last element. */
  int selectFlushStart(List<SegmentView> views, Goal goal) throws IOException {
    return selectStart(views, views.size(), goal, FLUSH_LIMIT);
  }

  /** Returns the next merge among sealed segments, or null if none is due. */
  @Nullable Range selectMerge(List<SegmentView> views, Goal goal) throws IOException {
    int first = views.size();
    for (int to = views.size(); to > 0; to--) {
      first = Math.min(first, to);
      while (first > 0 && isOrdinaryInput(views.get(first - 1))) {
        first--;
      }
      if (first == to) {
        continue;
      }
      int from = first + selectStart(views.subList(first, to), to - first, goal, MERGE_LIMIT);
      if (to - from > 1 || hasTooManyDeletions(views.get(from), goal)) {
        return new Range(from, to);
      }
    }
    return null;
  }

  /**
   * Returns the newest segment of layout 2 that can be converted, or null. One whose conversion
   * could exhaust the heap keeps serving as it is.
   */
  @Nullable Range selectConversion(List<SegmentView> views) throws IOException {
    for (int index = views.size() - 1; index >= 0; index--) {
      if (views.get(index).isLayout2() && isReadable(views.get(index))) {
        long requiredBytes = estimateHeapBytes(views.get(index));
        if (requiredBytes <= heapBytes / CONVERSION_HEAP_DIVISOR) {
          return new Range(index, index + 1);
        }
        LOGGER.warn(
            "{} is served without conversion until the node has a heap of {} bytes",
            ((DiskSegment) views.get(index).segment()).getName(),
            requiredBytes * CONVERSION_HEAP_DIVISOR);
      }
    }
    return null;
  }

  /** Returns the oldest segment that is ordered for other searches than today's, or null. */
  static @Nullable Range selectReordering(List<SegmentView> views, FilterStatistics statistics)
      throws IOException {
    for (int index = 0; index < views.size(); index++) {
      SegmentView view = views.get(index);
      StoredIndex stored = view.findStoredIndex();
      if (stored != null && statistics.isOrderOutdated(stored) && isOrdinaryInput(view)) {
        return new Range(index, index + 1);
      }
    }
    return null;
  }

  /** Returns whether a flush or an automatic merge can include {@code view}. */
  static boolean isOrdinaryInput(SegmentView view) throws IOException {
    return !view.isLayout2() && isReadable(view);
  }

  /** Returns false if a merge of {@code view} would probably fail on one of its records. */
  private static boolean isReadable(SegmentView view) throws IOException {
    return view.isMergeable(LossPolicy.NONE)
        && !(view.segment() instanceof DiskSegment file && file.hasUnreadableRange());
  }

  private int selectStart(List<SegmentView> views, int to, Goal goal, Limit limit)
      throws IOException {
    int start = to - 1;
    long newerSize = getLiveSize(views.get(start));
    long totalBytes = estimateLiveBytes(views.get(start));
    long requiredBytes = estimateHeapBytes(views.get(start));
    boolean includesLostTombstone = hasLostTombstone(views.get(start));
    for (int index = to - 2; index >= 0; index--) {
      SegmentView view = views.get(index);
      long size = getLiveSize(view);
      totalBytes += estimateLiveBytes(view);
      requiredBytes += estimateHeapBytes(view);
      if (newerSize + size > limit.docCount()
          || totalBytes > limit.sizeBytes()
          || requiredBytes > heapBytes / HEAP_DIVISOR
          || (includesLostTombstone && hasLostTombstone(view))) {
        break;
      }
      includesLostTombstone |= hasLostTombstone(view);
      if (size <= goal.sizeRatio * newerSize
          || size <= MIN_DOC_COUNT
          || hasTooManyDeletions(view, goal)) {
        start = index;
      }
      newerSize += size;
    }
    return start;
  }

  /** The result of a merge needs the hash seed of such an input, so it can have only one. */
  private static boolean hasLostTombstone(SegmentView view) {
    return view.segment() instanceof DiskSegment file && file.hasLostTombstone();
  }

  private static boolean hasTooManyDeletions(SegmentView view, Goal goal) {
    return view.deletedDocCount()
        > goal.maxDeletedFraction * (getLiveSize(view) + view.deletedDocCount());
  }

  private static long getLiveSize(SegmentView view) {
    return (long) view.getLiveDocCount() + view.content().tombstoneCount() / TOMBSTONES_PER_DOC;
  }

  /**
   * Refuses a requested merge of several segments, or conversion of one, that could exhaust the
   * heap.
   */
  void checkHeap(List<SegmentView> inputs) throws IOException {
    long requiredBytes = 0;
    for (SegmentView input : inputs) {
      requiredBytes += estimateHeapBytes(input);
    }
    if ((inputs.size() > 1 || inputs.getFirst().isLayout2()) && requiredBytes > heapBytes / 2) {
      throw new StoreRefusedException(
          "a merge of %d segments needs about %d bytes of heap, which is over half of %d; raise [max_num_segments]"
              .formatted(inputs.size(), requiredBytes, heapBytes));
    }
  }

  private static long estimateHeapBytes(SegmentView view) throws IOException {
    return view.getLiveDocCount() == 0 ? 0 : IndexMerger.estimateHeapBytes(view.getIndex());
  }

  static long estimateLiveBytes(SegmentView view) {
    return view.estimateLiveBytes(view.content().sizeBytes());
  }
}
