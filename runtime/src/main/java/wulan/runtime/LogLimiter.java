package wulan.runtime;

import com.fasterxml.jackson.databind.node.TextNode;

/** Bounds the lines that clients can cause in a log, and their length. Thread-safe. */
public final class LogLimiter {
  public static final int MAX_TEXT_LENGTH = 1_000;
  private static final int MAX_LINES_PER_SECOND = 10;

  private long windowStartNanos;
  private int windowLineCount;
  private long suppressedCount;

  /**
   * Returns the number of lines that were suppressed since the last one, or -1 to suppress this
   * line.
   */
  public synchronized long acquireLine(long nowNanos) {
    if (windowLineCount == 0 || nowNanos - windowStartNanos >= Nanos.ofSeconds(1)) {
      windowStartNanos = nowNanos;
      windowLineCount = 0;
    }
    if (windowLineCount == MAX_LINES_PER_SECOND) {
      suppressedCount++;
      return -1;
    }
    windowLineCount++;
    long earlierCount = suppressedCount;
    suppressedCount = 0;
    return earlierCount;
  }

  /**
   * Returns the start of {@code text} as a JSON string, so that it cannot forge a line or a field.
   */
  public static String quoteText(String text) {
    return TextNode.valueOf(text.substring(0, Math.min(text.length(), MAX_TEXT_LENGTH))).toString();
  }
}
