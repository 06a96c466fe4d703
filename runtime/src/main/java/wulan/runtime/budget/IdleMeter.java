package wulan.runtime.budget;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;

/** Measures the part of this process's processors that nothing has used. Not thread-safe. */
final class IdleMeter {
  private static final String AFFINITY_PREFIX = "Cpus_allowed_list:";

  // The fields of a processor's line in /proc/stat, after its name.
  private static final int IDLE_FIELD = 4;
  private static final int IO_WAIT_FIELD = 5;
  private static final int STEAL_FIELD = 8;

  /** The clock ticks of some processors since the machine's start. */
  record Ticks(long idleCount, long totalCount) {}

  private Ticks ticks = new Ticks(0, 0);
  private long sampleNanos;
  private long processCpuNanos;

  /**
   * Returns the share since the previous call, or NaN at the first. It is the lower of two: that of
   * the processors on which the process may run, which other processes and the hypervisor also
   * take, and that of the process's quota, which a container's limit can make smaller.
   */
  double measureIdleShare() {
    long nowNanos = System.nanoTime();
    long newCpuNanos =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime();
    Ticks newTicks = readTicks();
    double usedCount = (double) (newCpuNanos - processCpuNanos) / (nowNanos - sampleNanos);
    double share = 1 - usedCount / Runtime.getRuntime().availableProcessors();
    if (newTicks.totalCount > ticks.totalCount) {
      double idleCount = (double) (newTicks.idleCount - ticks.idleCount);
      share = Math.min(share, idleCount / (newTicks.totalCount - ticks.totalCount));
    }
    boolean isFirst = sampleNanos == 0;
    ticks = newTicks;
    sampleNanos = nowNanos;
    processCpuNanos = newCpuNanos;
    return isFirst ? Double.NaN : Math.clamp(share, 0, 1);
  }

  private static Ticks readTicks() {
    try {
      return sumTicks(readLines("/proc/self/status"), readLines("/proc/stat"));
    } catch (IOException | NumberFormatException _) {
      return new Ticks(0, 0); // Without Linux's statistics, only the quota counts.
    }
  }

  private static List<String> readLines(String path) throws IOException {
    return Files.readAllLines(Path.of(path), StandardCharsets.ISO_8859_1);
  }

  /** Sums the {@code statLines} of the processors that {@code statusLines} allow. */
  static Ticks sumTicks(List<String> statusLines, List<String> statLines) {
    BitSet processors = new BitSet();
    for (String line : statusLines) {
      if (line.startsWith(AFFINITY_PREFIX)) {
        for (String range : line.substring(AFFINITY_PREFIX.length()).strip().split(",", -1)) {
          String[] ends = range.split("-", -1);
          processors.set(Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]) + 1);
        }
      }
    }
    long idleCount = 0;
    long totalCount = 0;
    for (String line : statLines) {
      if (line.startsWith("cpu") && !line.startsWith("cpu ")) {
        String[] fields = line.substring("cpu".length()).split(" ", -1);
        if (fields.length > STEAL_FIELD && processors.get(Integer.parseInt(fields[0]))) {
          for (int field = 1; field <= STEAL_FIELD; field++) {
            long count = Long.parseLong(fields[field]);
            totalCount += count;
            idleCount += field == IDLE_FIELD || field == IO_WAIT_FIELD ? count : 0;
          }
        }
      }
    }
    return new Ticks(idleCount, totalCount);
  }
}
