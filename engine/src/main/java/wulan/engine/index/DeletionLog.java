package wulan.engine.index;

import java.util.Arrays;

/**
 * The latest deleted documents of a segment, in the order of their deletion, so that a statistic of
 * its live documents is corrected for new deletions instead of being computed again. A
 * <em>position</em> is the number of documents that the segment had deleted at some time. Guarded
 * by the store; its views are thread-safe.
 */
public final class DeletionLog {
  /** A statistic that is older than half of this many deletions costs less to compute again. */
  private static final int CAPACITY = 512;

  /**
   * The deletions from the position {@code start} to {@code end}. The elements of {@code docs}
   * below {@code end - start} never change.
   *
   * @param termCounts shared by all views of the segment
   */
  public record View(int[] docs, int start, int end, LiveDocCounts termCounts) {
    /** Returns whether the view has all deletions from {@code position} to its end. */
    boolean coversPosition(int position) {
      return position >= start && position <= end;
    }

    int getDoc(int position) {
      return docs[position - start];
    }
  }

  private final LiveDocCounts termCounts = new LiveDocCounts();
  private int[] docs = {};
  private int start;
  private int end;

  /** Starts a log after {@code deletedDocCount} deletions, which it does not have. */
  public DeletionLog(int deletedDocCount) {
    start = deletedDocCount;
    end = deletedDocCount;
  }

  /** Records the deletion of {@code doc}, which was live. */
  public void addDoc(int doc) {
    if (end - start == docs.length) {
      int keptCount = docs.length / 2;
      docs = Arrays.copyOfRange(docs, keptCount, keptCount + CAPACITY);
      start = end - keptCount;
    }
    docs[end++ - start] = doc;
  }

  public View createView() {
    return new View(docs, start, end, termCounts);
  }
}
