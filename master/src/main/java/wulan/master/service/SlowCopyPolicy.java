package wulan.master.service;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import wulan.runtime.Nanos;

/**
 * Decides which slow nodes lose their copies at once. A rebuild adds load and scatters the search
 * groups, which pays off only if the lateness lasts. So only the first few slow hosts are taken as
 * defective, and only while the other nodes have spare CPU time. Further ones indicate noise that
 * moves between hosts, and keep their copies until they have been late for {@link
 * #LASTING_LATENESS_NANOS}. See journal/decisions/noisy-hosts.md.
 */
final class SlowCopyPolicy {
  /** The time by which the late periods since a mark must exceed the timely ones. */
  static final long LASTING_LATENESS_NANOS = Nanos.ofSeconds(120);

  private static final int MAX_RECENT_HOST_COUNT = 2;
  private static final long MARK_MEMORY_NANOS = Nanos.ofSeconds(600);

  /** The cluster is starved while over a quarter of the nodes on other hosts have this delay. */
  private static final long STARVED_DELAY_NANOS = Nanos.ofMillis(50);

  /** The time of the latest mark on each host that has had one within the memory. */
  private final Map<String, Long> markNanosByHost = new HashMap<>();

  /**
   * Records a mark on {@code host}, and returns how long the node must stay late for a rebuild.
   *
   * @param otherDelays the delays of the data nodes on other hosts that are not slow, in
   *     nanoseconds
   */
  long recordMark(String host, long[] otherDelays, long nowNanos) {
    markNanosByHost.values().removeIf(markNanos -> nowNanos - markNanos > MARK_MEMORY_NANOS);
    markNanosByHost.put(host, nowNanos);
    long starvedCount =
        Arrays.stream(otherDelays).filter(nanos -> nanos >= STARVED_DELAY_NANOS).count();
    return markNanosByHost.size() > MAX_RECENT_HOST_COUNT || 4 * starvedCount > otherDelays.length
        ? LASTING_LATENESS_NANOS
        : 0;
  }
}
