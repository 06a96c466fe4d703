package wulan.bench.report;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;
import wulan.bench.check.Violation;
import wulan.bench.workload.OperationKind;

/** The results of one run, or the merged results of simultaneous runs. Thread-safe. */
public final class Measurement {
  /** The limit on search p99 and write p99. */
  public static final double LATENCY_BOUND_MILLIS = 100;

  /** The generator lag above which a request counts as late. */
  static final int MAX_LAG_MILLIS = 10;

  private static final int FORMAT_VERSION = 1;
  private static final int MAX_EXAMPLE_COUNT = 10;
  private static final List<Enum<?>> DISTRIBUTIONS =
      Stream.<Enum<?>>concat(Arrays.stream(Latency.values()), Arrays.stream(OperationKind.values()))
          .toList();

  private final long[] counts = new long[Counter.values().length];
  private final Histogram[] histograms = new Histogram[DISTRIBUTIONS.size()];
  private final List<Interval> seconds = new ArrayList<>();
  private final Map<String, Double> cpuSecondsByNode = new TreeMap<>();
  private final List<String> violationExamples = new ArrayList<>();
  private final List<String> errorExamples = new ArrayList<>();
  private final double visibilityBoundMillis;
  private final @Nullable IntervalLog log;
  private double targetRate;
  private double durationSeconds;
  private double startEpochSeconds;
  private double loadSeconds;
  private double generatorCpuSeconds;

  public Measurement(Duration visibilityBound) {
    this(visibilityBound, null);
  }

  /** {@code log} also receives the operations, errors and wrong answers. */
  public Measurement(Duration visibilityBound, @Nullable IntervalLog log) {
    this.log = log;
    visibilityBoundMillis = (double) visibilityBound.toMillis();
    Arrays.setAll(histograms, _ -> Histograms.createHistogram());
  }

  /** Describes the measured interval. */
  public synchronized void setInterval(
      double rate, double startEpochSeconds, double durationSeconds) {
    this.targetRate = rate;
    this.startEpochSeconds = startEpochSeconds;
    this.durationSeconds = durationSeconds;
  }

  public synchronized void setLoad(long listingCount, double loadSeconds) {
    counts[Counter.LOADED_LISTINGS.ordinal()] = listingCount;
    this.loadSeconds = loadSeconds;
  }

  public synchronized void setCpuSeconds(
      Map<String, Double> secondsByNode, double generatorSeconds) {
    cpuSecondsByNode.putAll(secondsByNode);
    generatorCpuSeconds = generatorSeconds;
  }

  /**
   * @param outcome {@code SUCCESSFUL}, {@code REJECTED}, {@code ERRORS} or {@code PARTIAL_SEARCHES}
   * @param secondIndex the second of the measured interval in which the operation was scheduled
   */
  public synchronized void recordOperation(
      OperationKind kind, Counter outcome, int secondIndex, long latencyNanos) {
    addCount(Counter.OPERATIONS, 1);
    addCount(outcome, 1);
    updateSecond(secondIndex, second -> second.recordOperation(kind, outcome, latencyNanos));
    if (kind.isWrite()) {
      recordLatency(Latency.WRITE_WAIT, latencyNanos);
    }
    if (outcome != Counter.SUCCESSFUL) {
      return;
    }
    Histograms.recordNanos(getHistogram(kind), latencyNanos);
    if (kind != OperationKind.GET) {
      recordLatency(kind.isWrite() ? Latency.WRITE : Latency.SEARCH, latencyNanos);
    }
  }

  /** Counts a failure that {@link #recordOperation} has recorded under {@code failureKind}. */
  public synchronized void recordFailureKind(int secondIndex, String failureKind) {
    updateSecond(secondIndex, second -> second.recordFailureKind(failureKind));
  }

  /** Records the time from a request's scheduled time until the generator sent it. */
  public synchronized void recordGeneratorLag(int secondIndex, long lagNanos) {
    recordLatency(Latency.GENERATOR_LAG, lagNanos);
    if (lagNanos > TimeUnit.MILLISECONDS.toNanos(MAX_LAG_MILLIS)) {
      updateSecond(secondIndex, Interval::recordLateRequest);
    }
  }

  public synchronized void recordLatency(Latency latency, long nanos) {
    Histograms.recordNanos(getHistogram(latency), nanos);
  }

  public synchronized void addCount(Counter counter, long amount) {
    counts[counter.ordinal()] += amount;
  }

  public synchronized void recordViolation(Violation violation) {
    Counter counter =
        switch (violation.reason()) {
          case STALE_HIT -> Counter.STALE_HITS;
          case LOST_WRITE -> Counter.LOST_WRITES;
          default -> Counter.WRONG_ANSWERS;
        };
    addCount(counter, 1);
    String message = violation.reason() + ": " + violation.description();
    if (getCount(counter) <= MAX_EXAMPLE_COUNT) {
      violationExamples.add(message);
    }
    if (log != null) {
      log.recordViolation(message);
    }
  }

  /** Keeps the text of the first few errors. */
  public synchronized void recordErrorExample(Object error) {
    if (errorExamples.size() < MAX_EXAMPLE_COUNT && !errorExamples.contains(error.toString())) {
      errorExamples.add(error.toString());
    }
    if (log != null) {
      log.recordError(error);
    }
  }

  /** Adds the wrong answers of another run, such as an earlier step of a rate search. */
  public synchronized void addWrongAnswers(Measurement other) {
    addCount(Counter.WRONG_ANSWERS, other.getCount(Counter.WRONG_ANSWERS));
    if (other.getCount(Counter.WRONG_ANSWERS) > 0) {
      violationExamples.addAll(other.getViolationExamples());
    }
  }

  public synchronized long getCount(Counter counter) {
    return counts[counter.ordinal()];
  }

  public synchronized double getPercentileMillis(Latency latency, double percentile) {
    return Histograms.getPercentileMillis(getHistogram(latency), percentile);
  }

  public synchronized double getTargetRate() {
    return targetRate;
  }

  public synchronized List<String> getViolationExamples() {
    return List.copyOf(violationExamples);
  }

  /** Returns whether no answer was wrong and no acknowledged write was lost. */
  public synchronized boolean isCorrect() {
    return getCount(Counter.WRONG_ANSWERS) + getCount(Counter.LOST_WRITES) == 0;
  }

  /** Returns whether every operation succeeded, correctly and within the latency bounds. */
  public synchronized boolean isWithinBounds() {
    return isCorrect()
        && getCount(Counter.OPERATIONS) > 0
        && getCount(Counter.SUCCESSFUL) == getCount(Counter.OPERATIONS)
        && getCount(Counter.STALE_HITS) == 0
        && getPercentileMillis(Latency.SEARCH, 99) <= LATENCY_BOUND_MILLIS
        && getPercentileMillis(Latency.WRITE, 99) <= LATENCY_BOUND_MILLIS
        && Histograms.getPercentileMillis(getHistogram(OperationKind.GET), 99)
            <= LATENCY_BOUND_MILLIS
        && getPercentileMillis(Latency.SEARCHABLE, 99) <= visibilityBoundMillis;
  }

  /** Returns the headline figures. Those that were not measured are omitted. */
  public synchronized ObjectNode createSummary() {
    ObjectNode summary = JsonNodeFactory.instance.objectNode();
    long operationCount = getCount(Counter.OPERATIONS);
    if (operationCount > 0) {
      summary.put("rate", Math.round(targetRate));
      summary.put("goodput", Math.round(getCount(Counter.SUCCESSFUL) / durationSeconds));
      summary.put("within_bounds", isWithinBounds());
    }
    for (Enum<?> distribution :
        List.<Enum<?>>of(
            Latency.SEARCH,
            Latency.WRITE,
            OperationKind.GET,
            Latency.SEARCHABLE,
            Latency.SALE_GONE,
            Latency.GENERATOR_LAG)) {
      if (getHistogram(distribution).getTotalCount() > 0) {
        summary.put(
            formatName(distribution) + "_p99_ms",
            roundValue(Histograms.getPercentileMillis(getHistogram(distribution), 99)));
      }
    }
    if (getHistogram(Latency.WRITE_WAIT).getTotalCount() > 0) {
      summary.put(
          "longest_write_wait_ms", roundValue(getPercentileMillis(Latency.WRITE_WAIT, 100)));
    }
    if (operationCount > 0 && !cpuSecondsByNode.isEmpty()) {
      double cpuSeconds = cpuSecondsByNode.values().stream().mapToDouble(Double::doubleValue).sum();
      summary.put(
          "cpu_s_per_1000_ops", Math.round(cpuSeconds * 1e6 / (double) operationCount) / 1000.0);
      summary.put("server_cores", roundValue(cpuSeconds / durationSeconds));
    }
    if (operationCount > 0) {
      summary.put("generator_cores", roundValue(generatorCpuSeconds / durationSeconds));
      for (Counter counter :
          List.of(
              Counter.REJECTED,
              Counter.ERRORS,
              Counter.PARTIAL_SEARCHES,
              Counter.STALE_HITS,
              Counter.WRONG_ANSWERS,
              Counter.LOST_WRITES)) {
        summary.put(formatName(counter), getCount(counter));
      }
    }
    if (loadSeconds > 0) {
      summary.put("load_docs_per_s", Math.round(getCount(Counter.LOADED_LISTINGS) / loadSeconds));
    }
    return summary;
  }

  /** Returns every result, with the histograms that {@link #mergeJson} needs. */
  public synchronized ObjectNode toJson() {
    ObjectNode json = JsonNodeFactory.instance.objectNode().put("format_version", FORMAT_VERSION);
    json.set("summary", createSummary());
    json.put("target_rate", targetRate)
        .put("start_epoch_s", startEpochSeconds)
        .put("duration_s", durationSeconds);
    json.put("visibility_bound_ms", visibilityBoundMillis).put("load_s", loadSeconds);
    json.put("generator_cpu_s", generatorCpuSeconds);
    cpuSecondsByNode.forEach(json.putObject("cpu_s_by_node")::put);
    violationExamples.forEach(json.putArray("violation_examples")::add);
    errorExamples.forEach(json.putArray("error_examples")::add);
    ObjectNode countsJson = json.putObject("counts");
    Arrays.stream(Counter.values())
        .forEach(counter -> countsJson.put(formatName(counter), getCount(counter)));
    ObjectNode latencies = json.putObject("latencies");
    DISTRIBUTIONS.forEach(
        distribution ->
            Histograms.describeHistogram(
                latencies.putObject(formatName(distribution)), getHistogram(distribution)));
    ArrayNode series = json.putArray("seconds");
    for (Interval second : seconds) {
      second.describeInto(series.addObject().put("second", series.size() - 1));
    }
    return json;
  }

  /** Merges the {@link #toJson} results of generators that ran at the same time. */
  public static Measurement mergeJson(List<JsonNode> results) {
    Measurement merged =
        new Measurement(Duration.ofMillis(results.getFirst().path("visibility_bound_ms").asLong()));
    results.forEach(merged::addJson);
    return merged;
  }

  private synchronized void addJson(JsonNode json) {
    if (json.path("format_version").asInt() != FORMAT_VERSION) {
      throw new IllegalArgumentException(
          "format_version must be " + FORMAT_VERSION + ", but was " + json.get("format_version"));
    }
    targetRate += json.path("target_rate").asDouble();
    startEpochSeconds = Math.max(startEpochSeconds, json.path("start_epoch_s").asDouble());
    durationSeconds = Math.max(durationSeconds, json.path("duration_s").asDouble());
    loadSeconds = Math.max(loadSeconds, json.path("load_s").asDouble());
    generatorCpuSeconds += json.path("generator_cpu_s").asDouble();
    // Generators on one machine measure the same nodes.
    json.path("cpu_s_by_node")
        .forEachEntry((node, value) -> cpuSecondsByNode.merge(node, value.asDouble(), Math::max));
    json.path("violation_examples").forEach(example -> violationExamples.add(example.asText()));
    json.path("error_examples").forEach(example -> recordErrorExample(example.asText()));
    Arrays.stream(Counter.values())
        .forEach(
            counter -> addCount(counter, json.path("counts").path(formatName(counter)).asLong()));
    DISTRIBUTIONS.forEach(
        distribution ->
            Histograms.addDescription(
                getHistogram(distribution), json.path("latencies").path(formatName(distribution))));
    for (JsonNode entry : json.path("seconds")) {
      getSecond(entry.path("second").asInt()).addJson(entry);
    }
  }

  private Histogram getHistogram(Enum<?> distribution) {
    return histograms[
        distribution.ordinal() + (distribution instanceof Latency ? 0 : Latency.values().length)];
  }

  private void updateSecond(int secondIndex, Consumer<Interval> update) {
    update.accept(getSecond(secondIndex));
    if (log != null) {
      log.updateSecond(secondIndex, update);
    }
  }

  private Interval getSecond(int secondIndex) {
    while (seconds.size() <= secondIndex) {
      seconds.add(new Interval());
    }
    return seconds.get(secondIndex);
  }

  private static String formatName(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }

  private static double roundValue(double value) {
    return Math.round(value * 100) / 100.0;
  }
}
