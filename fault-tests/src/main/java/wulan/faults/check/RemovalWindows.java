package wulan.faults.check;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import wulan.faults.history.Call;
import wulan.faults.history.Event.StatePoll;
import wulan.faults.history.History;

/**
 * The periods in which a copy that has left the in-sync set may still answer searches, and miss
 * acknowledged writes. They are derived from the state polls of all nodes, and are never too short.
 */
final class RemovalWindows {
  /** One state lease plus clock drift. */
  private static final long LEASE_MICROS = 5_625_000;

  private record Window(long startMicros, long endMicros) {}

  private final List<Window> windows = new ArrayList<>();
  private final Collection<List<StatePoll>> pollsByNode;

  /** The nodes that have held an active copy, which is a lower bound of the data node count. */
  private final int dataNodeCount;

  RemovalWindows(History history) {
    List<StatePoll> polls =
        history.selectEvents(StatePoll.class).stream()
            .filter(poll -> poll.succeeded() && poll.version() > 0)
            .toList();
    pollsByNode =
        polls.stream().collect(Collectors.groupingBy(poll -> poll.call().node())).values();
    Map<Long, StatePoll> pollsByVersion = new TreeMap<>();
    polls.forEach(poll -> pollsByVersion.putIfAbsent(poll.version(), poll));
    dataNodeCount =
        (int)
            pollsByVersion.values().stream()
                .flatMap(poll -> poll.nodesByActiveCopy().values().stream())
                .distinct()
                .count();
    StatePoll previous = null;
    for (StatePoll poll : pollsByVersion.values()) {
      // A version that no poll has seen may have removed a copy that the next one added again.
      if (previous != null
          && (poll.version() > previous.version() + 1
              || !poll.nodesByActiveCopy()
                  .keySet()
                  .containsAll(previous.nodesByActiveCopy().keySet()))) {
        windows.add(new Window(findStart(previous.version()), findEnd(poll.version())));
      }
      previous = poll;
    }
  }

  /** Returns whether a removed copy may have answered the search {@code call}. */
  boolean containsSearch(Call call) {
    return windows.stream()
        .anyMatch(
            window ->
                window.startMicros <= call.startMicros() && call.startMicros() <= window.endMicros);
  }

  /** Returns a time until which no node had applied a version after {@code version}. */
  private long findStart(long version) {
    return pollsByNode.stream()
        .mapToLong(
            polls ->
                polls.stream()
                    .filter(poll -> poll.version() <= version)
                    .mapToLong(poll -> poll.call().startMicros())
                    .max()
                    .orElse(0))
        .min()
        .orElse(0);
  }

  /**
   * Returns when all nodes had applied {@code version}, or a lease after half of the data nodes.
   */
  private long findEnd(long version) {
    long[] applyTimes =
        pollsByNode.stream()
            .mapToLong(
                polls ->
                    polls.stream()
                        .filter(poll -> poll.version() >= version)
                        .mapToLong(poll -> poll.call().endMicros())
                        .min()
                        .orElse(Long.MAX_VALUE - LEASE_MICROS))
            .sorted()
            .toArray();
    int lastIndex = applyTimes.length - 1;
    return Math.min(
        applyTimes[lastIndex],
        applyTimes[Math.max(0, lastIndex - dataNodeCount / 2)] + LEASE_MICROS);
  }
}
