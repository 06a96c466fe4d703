package wulan.bench.report;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Prints the JSON form of a {@link Measurement} as text. */
public final class TextReport {
  private TextReport() {}

  /** Formats an object as {@code key=value} pairs on one line. */
  public static String formatPairs(JsonNode object) {
    return object
        .propertyStream()
        .map(entry -> entry.getKey() + "=" + entry.getValue().asText())
        .collect(Collectors.joining(" "));
  }

  /** Prints the report. Its last line starts with {@code RESULT}. */
  public static void printReport(JsonNode result, boolean includesTimeSeries, PrintWriter output) {
    if (includesTimeSeries) {
      printTimeSeries(result.path("seconds"), output);
    }
    if (result.at("/counts/operations").asLong() > 0) {
      printLatencies(result.path("latencies"), output);
      output.println(formatPairs(result.path("counts")));
    }
    printFailureKinds(result.path("seconds"), output);
    result.path("error_examples").forEach(example -> output.println("ERROR " + example.asText()));
    result
        .path("violation_examples")
        .forEach(example -> output.println("VIOLATION " + example.asText()));
    double lagMillis = result.at("/summary/generator_lag_p99_ms").asDouble();
    if (lagMillis > Measurement.MAX_LAG_MILLIS) {
      output.println(
          "WARNING the generator's p99 lag of "
              + lagMillis
              + " ms is part of every latency; give it more cores or --threads");
    }
    output.println("RESULT " + formatPairs(result.path("summary")));
    output.flush();
  }

  /** Prints one row for each result of {@link IntervalLog#mergeWindows}. */
  public static void printWindows(List<? extends JsonNode> windows, PrintWriter output) {
    output.println(
        "   epoch_s operations failures rejected violations late_requests search_p50 search_p99"
            + " search_max  write_p50  write_p99 write_wait");
    for (JsonNode window : windows) {
      output.printf(
          Locale.ROOT,
          "%10d %10d %8d %8d %10d %13d %10.1f %10.1f %10.1f %10.1f %10.1f %10.1f%n",
          window.path("epoch_s").asLong(),
          window.path("operations").asLong(),
          window.path("failures").asLong(),
          window.path("rejected").asLong(),
          window.path("violations").asLong(),
          window.path("late_requests").asLong(),
          window.at("/search/p50_ms").asDouble(),
          window.at("/search/p99_ms").asDouble(),
          window.at("/search/max_ms").asDouble(),
          window.at("/write/p50_ms").asDouble(),
          window.at("/write/p99_ms").asDouble(),
          window.path("longest_write_wait_ms").asDouble());
    }
    printFailureKinds(windows, output);
    output.flush();
  }

  private static void printFailureKinds(
      Iterable<? extends JsonNode> intervals, PrintWriter output) {
    Map<String, Long> countsByKind = new TreeMap<>();
    for (JsonNode interval : intervals) {
      interval
          .path("failure_kinds")
          .forEachEntry((kind, count) -> countsByKind.merge(kind, count.asLong(), Long::sum));
    }
    countsByKind.forEach((kind, count) -> output.println("FAILURES " + count + " " + kind));
  }

  private static void printLatencies(JsonNode latencies, PrintWriter output) {
    output.printf(
        "%-16s %10s %9s %9s %9s %9s %9s%n",
        "latency (ms)", "count", "p50", "p90", "p99", "p99.9", "max");
    latencies.forEachEntry(
        (name, histogram) -> {
          if (histogram.path("count").asLong() > 0) {
            output.printf(Locale.ROOT, "%-16s %10d", name, histogram.path("count").asLong());
            for (String field : new String[] {"p50_ms", "p90_ms", "p99_ms", "p999_ms", "max_ms"}) {
              output.printf(Locale.ROOT, " %9.1f", histogram.path(field).asDouble());
            }
            output.println();
          }
        });
  }

  private static void printTimeSeries(JsonNode seconds, PrintWriter output) {
    output.println("second operations failures search_p99 search_max  write_p99  write_max");
    for (JsonNode second : seconds) {
      output.printf(
          Locale.ROOT,
          "%6d %10d %8d %10.1f %10.1f %10.1f %10.1f%n",
          second.path("second").asInt(),
          second.path("operations").asLong(),
          second.path("failures").asLong(),
          second.at("/search/p99_ms").asDouble(),
          second.at("/search/max_ms").asDouble(),
          second.at("/write/p99_ms").asDouble(),
          second.at("/write/max_ms").asDouble());
    }
  }
}
