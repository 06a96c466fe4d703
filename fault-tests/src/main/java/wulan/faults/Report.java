package wulan.faults;

import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import wulan.faults.check.Violation;
import wulan.faults.history.Event;
import wulan.faults.history.Event.Write;
import wulan.faults.history.History;
import wulan.faults.history.Statistics;

/** Formats the result of a history check. */
final class Report {
  private static final int MAX_VIOLATIONS_PER_RULE = 3;
  private static final int MAX_ERROR_COUNT = 10;

  private Report() {}

  /** Prints the statistics of the requests that started in each window. */
  static void printWindows(PrintWriter output, History history, Duration window) {
    output.println(
        "second  requests  failed  partial  longest_write_ms  longest_refresh_ms  search_p99_ms");
    long windowMicros = window.toNanos() / 1000;
    history.events().stream()
        .collect(
            Collectors.groupingBy(
                event -> event.call().startMicros() / windowMicros,
                TreeMap::new,
                Collectors.toList()))
        .forEach(
            (windowIndex, events) -> {
              Statistics statistics = Statistics.computeStatistics(new History(events));
              output.printf(
                  "%6d  %8d  %6d  %7d  %16d  %18d  %13d%n",
                  windowIndex * window.toSeconds(),
                  statistics.requestCount(),
                  statistics.failures().size(),
                  statistics.partialSearchCount(),
                  statistics.longestWriteMicros() / 1000,
                  statistics.longestRefreshMicros() / 1000,
                  statistics.searchP99Micros() / 1000);
            });
  }

  /** Prints the commonest errors, the first violations of each rule, and the summary. */
  static void printResult(PrintWriter output, History history, List<Violation> violations) {
    Statistics statistics = Statistics.computeStatistics(history);
    countBy(
            statistics.failures(),
            event ->
                event.getClass().getSimpleName()
                    + " "
                    + event.call().status()
                    + " "
                    + event.call().error().split(": ", 2)[0])
        .entrySet()
        .stream()
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .limit(MAX_ERROR_COUNT)
        .forEach(entry -> output.printf("failed: %7d  %s%n", entry.getValue(), entry.getKey()));
    for (Violation.Rule rule : Violation.Rule.values()) {
      violations.stream()
          .filter(violation -> violation.rule() == rule)
          .limit(MAX_VIOLATIONS_PER_RULE)
          .forEach(output::println);
    }
    output.println(
        "succeeded: "
            + countBy(
                history.events().stream().filter(Event::succeeded).toList(),
                event -> event.getClass().getSimpleName()));
    output.println("write outcomes: " + countBy(history.selectEvents(Write.class), Write::outcome));
    output.printf(
        "requests: %d, failed: %d, longest write: %d ms, search p99: %d ms%n",
        statistics.requestCount(),
        statistics.failures().size(),
        statistics.longestWriteMicros() / 1000,
        statistics.searchP99Micros() / 1000);
    output.println(
        violations.isEmpty()
            ? "PASS: no violation"
            : "FAIL: " + countBy(violations, Violation::rule));
    output.flush();
  }

  private static <T, K> Map<K, Long> countBy(List<T> values, Function<T, K> classifier) {
    return values.stream()
        .collect(Collectors.groupingBy(classifier, TreeMap::new, Collectors.counting()));
  }
}
