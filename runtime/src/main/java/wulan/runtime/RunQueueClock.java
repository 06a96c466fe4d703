package wulan.runtime;

import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;

/** Reads how long a thread has been runnable without a processor, whichever process had those. */
public final class RunQueueClock {
  /** The result on a system without scheduler statistics. */
  public static final long UNKNOWN = -1;

  /** Has the nanoseconds on a processor, those in a run queue, and the number of time slices. */
  private static final String STATISTICS_PATH = "/proc/thread-self/schedstat";

  private static final int MAX_STATISTICS_BYTES = 64;

  private RunQueueClock() {}

  /** Returns the calling thread's total, or {@link #UNKNOWN}. Takes about 10 microseconds. */
  public static long readWaitNanos() {
    try (InputStream input = new FileInputStream(STATISTICS_PATH)) {
      byte[] bytes = new byte[MAX_STATISTICS_BYTES];
      int length = Math.max(0, input.read(bytes));
      return parseWaitNanos(new String(bytes, 0, length, StandardCharsets.US_ASCII));
    } catch (IOException _) {
      return UNKNOWN;
    }
  }

  /** A kernel whose statistics are turned off reports no time slice. */
  static long parseWaitNanos(String statistics) {
    String[] fields = statistics.strip().split(" ", -1);
    return fields.length < 3 || fields[2].equals("0") ? UNKNOWN : Long.parseLong(fields[1]);
  }
}
