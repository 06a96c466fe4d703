package wulan.faults.history;

import java.util.List;
import wulan.faults.history.Event.Get;
import wulan.faults.history.Event.Refresh;
import wulan.faults.history.Event.Search;
import wulan.faults.history.Event.Write;

/**
 * Latency and failures of the writes, gets and searches of a history. Latencies cover the requests
 * that a node answered, with an error or not, and those that reached the client's timeout.
 *
 * @param failures the requests without a definite and complete answer; partial searches included
 * @param longestRefreshMicros of the refreshes and the writes with {@code refresh}, which wait for
 *     the state lease of a removed copy and do not count as writes
 */
public record Statistics(
    int requestCount,
    List<Event> failures,
    long longestWriteMicros,
    long longestRefreshMicros,
    long searchP99Micros,
    long partialSearchCount) {
  public static Statistics computeStatistics(History history) {
    List<Event> requests =
        history.events().stream()
            .filter(
                event -> event instanceof Write || event instanceof Get || event instanceof Search)
            .toList();
    long[] writeLatencies =
        sortLatencies(
            history.selectEvents(Write.class).stream()
                .filter(write -> !write.refreshed())
                .toList());
    long[] refreshLatencies =
        sortLatencies(
            history.events().stream()
                .filter(
                    event ->
                        event instanceof Refresh
                            || (event instanceof Write write && write.refreshed()))
                .toList());
    long[] searchLatencies = sortLatencies(history.selectEvents(Search.class));
    return new Statistics(
        requests.size(),
        requests.stream().filter(event -> !event.succeeded()).toList(),
        getPercentile(writeLatencies, 1),
        getPercentile(refreshLatencies, 1),
        getPercentile(searchLatencies, 0.99),
        history.selectEvents(Search.class).stream()
            .filter(search -> search.call().status() == 200 && !search.succeeded())
            .count());
  }

  private static long[] sortLatencies(List<? extends Event> events) {
    return events.stream()
        .map(Event::call)
        .filter(call -> call.status() != Call.NOT_SENT)
        .mapToLong(Call::getLatencyMicros)
        .sorted()
        .toArray();
  }

  private static long getPercentile(long[] sorted, double fraction) {
    return sorted.length == 0 ? 0 : sorted[(int) Math.ceil(sorted.length * fraction) - 1];
  }
}
