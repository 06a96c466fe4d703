package wulan.engine.store.shared;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import wulan.engine.index.SegmentIndex;
import wulan.engine.index.format.FilterStatistics;
import wulan.engine.index.format.IndexMerger;

/**
 * Chooses shared segments to merge, so that their sizes fall geometrically and deleted documents
 * stay a bounded fraction. The segments have no records, so any of them can be merged.
 */
record SharedMergePlanner(SharedLimits limits) {
  /** A segment is merged with all smaller ones unless it is this many times their size. */
  private static final double SIZE_RATIO = 1.5;

  /** The same for a flush, whose files are too small for a good order. */
  private static final double FLUSH_SIZE_RATIO = 3;

  private static final double MAX_DELETED_FRACTION = 0.25;

  /** A flush takes small files along up to this many times the size of a tail. */
  private static final int FLUSH_TAIL_COUNT = 5;

  /** The same for a merge that must not wait for an import or a large merge. */
  private static final int SMALL_MERGE_TAIL_COUNT = 64;

  private static final int MAX_SMALL_FILE_COUNT = 3;

  /** Keeps the occurrences of a term in a segment below 2^31. */
  static final long MAX_FILE_BYTES = 2L << 30;

  /**
   * Returns the sealed tails and the small files to write with them; nothing without such a tail.
   */
  List<SharedView> selectFlush(List<SharedView> views) throws IOException {
    List<SharedView> tails = views.stream().filter(view -> !isFile(view)).toList();
    return tails.isEmpty()
        ? tails
        : extendInputs(
            tails,
            sortFiles(views),
            FLUSH_SIZE_RATIO,
            (long) FLUSH_TAIL_COUNT * limits.tailDocCount());
  }

  /** Returns the size of a merge or an import that must not wait for a large one. */
  long getMaxSmallDocCount() {
    return (long) SMALL_MERGE_TAIL_COUNT * limits.tailDocCount();
  }

  List<SharedView> selectSmallMerge(List<SharedView> views) throws IOException {
    return selectMerge(views, getMaxSmallDocCount());
  }

  /** Returns a due merge of any size, or else a segment that is ordered for other searches. */
  List<SharedView> selectLargeMerge(List<SharedView> views, FilterStatistics statistics)
      throws IOException {
    List<SharedView> inputs = selectMerge(views, Integer.MAX_VALUE);
    SharedFile.OrderCheck outdated = new SharedFile.OrderCheck(statistics.getShares(), true);
    return !inputs.isEmpty()
        ? inputs
        : views.stream()
            .filter(
                view ->
                    view.getSegment() instanceof SharedFile file
                        && outdated.equals(file.orderCheck))
            .limit(1)
            .toList();
  }

  private List<SharedView> selectMerge(List<SharedView> views, long maxDocCount)
      throws IOException {
    List<SharedView> files = sortFiles(views);
    for (int first = 0; first < files.size(); first++) {
      SharedView smallest = files.get(first);
      List<SharedView> inputs =
          extendInputs(
              List.of(smallest), files.subList(first + 1, files.size()), SIZE_RATIO, maxDocCount);
      // Small files are the task of flushes, unless a larger one is due or imports have left many.
      boolean isDue =
          inputs.size() > 1
              ? inputs.size() > MAX_SMALL_FILE_COUNT
                  || countLiveDocs(inputs) > (long) FLUSH_TAIL_COUNT * limits.tailDocCount()
              : hasTooManyDeletions(smallest) && smallest.getLiveDocCount() <= maxDocCount;
      if (isDue) {
        return inputs;
      }
    }
    return List.of();
  }

  /** Returns {@code first} and the longest prefix of the ascending {@code files} that is due. */
  private List<SharedView> extendInputs(
      List<SharedView> first, List<SharedView> files, double sizeRatio, long maxDocCount)
      throws IOException {
    List<SharedView> inputs = new ArrayList<>(first);
    int dueCount = inputs.size();
    long docCount = countLiveDocs(first);
    long heapBytes = 0;
    long fileBytes = 0;
    for (SharedView view : first) {
      heapBytes += estimateHeapBytes(view);
      fileBytes += getFileBytes(view);
    }
    for (SharedView view : files) {
      heapBytes += estimateHeapBytes(view);
      fileBytes += getFileBytes(view);
      if (docCount + view.getLiveDocCount() > maxDocCount
          || heapBytes > limits.mergeHeapBytes()
          || fileBytes > MAX_FILE_BYTES) {
        break;
      }
      inputs.add(view);
      if (view.getLiveDocCount() <= sizeRatio * docCount || hasTooManyDeletions(view)) {
        dueCount = inputs.size();
      }
      docCount += view.getLiveDocCount();
    }
    return inputs.subList(0, dueCount);
  }

  private static List<SharedView> sortFiles(List<SharedView> views) {
    return views.stream()
        .filter(SharedMergePlanner::isFile)
        .sorted(Comparator.comparingInt(SharedView::getLiveDocCount))
        .toList();
  }

  private static long countLiveDocs(List<SharedView> views) {
    return views.stream().mapToLong(SharedView::getLiveDocCount).sum();
  }

  private static boolean isFile(SharedView view) {
    return view.getSegment() instanceof SharedFile;
  }

  private static boolean hasTooManyDeletions(SharedView view) {
    return view.getLiveDocCount() < (1 - MAX_DELETED_FRACTION) * view.getMaxDoc();
  }

  private static long estimateHeapBytes(SharedView view) throws IOException {
    return estimateHeapBytes(view.getContent().index(), view.getLiveDocCount());
  }

  /** A deleted document takes only an element of the merge's map. */
  static long estimateHeapBytes(SegmentIndex index, int liveDocCount) throws IOException {
    return IndexMerger.estimateHeapBytes(index) / index.getMaxDoc() * liveDocCount
        + (long) Integer.BYTES * index.getMaxDoc();
  }

  static long getFileBytes(SharedView view) {
    return view.getSegment() instanceof SharedFile file ? file.getSizeBytes() : 0;
  }
}
