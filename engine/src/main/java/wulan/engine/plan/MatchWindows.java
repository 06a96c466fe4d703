package wulan.engine.plan;

import java.io.IOException;
import wulan.engine.index.DocSet;

/**
 * Divides a segment's span into consecutive windows, and skips the blocks between them that the
 * plan rules out. Matches are clustered in a sorted segment, so a window's length does not bound
 * its work: the caller can end a window early, once it knows the candidates. Used by one thread.
 */
public final class MatchWindows {
  private static final int BLOCKS_PER_LINE = 8;

  private final QueryPlan plan;
  private int end;
  private int windowStart;
  private int nextStart;

  /** The blocks before the first window, which follow the end of the span. */
  private int skippedStart;

  private final int skippedEnd;

  /**
   * The span of {@code span} has been narrowed by {@code plan}. The windows start at {@code
   * firstBlock} if that is in the span.
   */
  MatchWindows(QueryPlan plan, DocSet span, int firstBlock) {
    this.plan = plan;
    windowStart = span.getStart();
    end = span.getEnd();
    nextStart = firstBlock < end ? Math.max(firstBlock, windowStart) : windowStart;
    skippedStart = windowStart;
    skippedEnd = nextStart;
  }

  /** Returns the length of a window whose sets stay in the processor's cache between passes. */
  public static int computeMaxLength(double docsPerBlock) {
    return (int) (DocSet.MAX_WINDOW_LENGTH / Math.clamp(BLOCKS_PER_LINE * docsPerBlock, 0.01, 1));
  }

  public boolean hasNext() {
    return nextStart < end || skippedStart < skippedEnd;
  }

  /** Makes {@code docs} empty, with the next at most {@code maxLength} blocks as its span. */
  public void openNext(DocSet docs, long maxLength) throws IOException {
    if (nextStart == end) {
      nextStart = skippedStart;
      end = skippedEnd;
      skippedStart = skippedEnd;
    }
    docs.resetSpan(nextStart, end);
    if (nextStart != windowStart) {
      plan.narrowSpan(docs);
    }
    windowStart = docs.getStart();
    if (docs.getEnd() - windowStart <= maxLength) {
      nextStart = end;
    } else {
      nextStart = (int) (windowStart + maxLength);
      docs.narrowSpan(windowStart, nextStart);
      plan.narrowSpan(docs);
    }
  }

  /**
   * Leaves all but about the first {@code docCount} {@code candidates} to the next window, and
   * returns whether there are others.
   */
  public boolean truncateWindow(DocSet candidates, int docCount) {
    int oldEnd = candidates.getEnd();
    boolean isTruncated = candidates.truncateDocs(docCount) && candidates.getEnd() < oldEnd;
    nextStart = isTruncated ? candidates.getEnd() : nextStart;
    return isTruncated;
  }

  /** Returns the number of blocks from the start of the window to that of the next one. */
  public int getLength() {
    return nextStart - windowStart;
  }
}
