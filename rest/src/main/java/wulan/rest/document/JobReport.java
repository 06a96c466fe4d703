package wulan.rest.document;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import wulan.api.document.WriteOutcome;
import wulan.api.write.WriteResult;
import wulan.coordinator.document.ScrollWriter.Summary;
import wulan.rest.cat.Quantity;
import wulan.rest.http.FailureWriter;
import wulan.rest.http.RestResponse;
import wulan.runtime.Failure;
import wulan.runtime.Json;

/**
 * What a {@link SlicedJob} has done, in OpenSearch's JSON format.
 *
 * @param startFailure set if no slice could start its search
 */
record JobReport(
    List<Summary> slices, @Nullable Failure startFailure, boolean cancelled, Format format) {
  /** {@code rate} is the documents a second of all slices together, or infinity. */
  record Format(double rate, boolean reportsCreations, boolean human) {}

  RestResponse toResponse() {
    if (startFailure != null) {
      return RestResponse.ofFailure(startFailure);
    }
    ObjectNode json = renderOutcome();
    return RestResponse.ofJson(
        json.path("failures")
            .valueStream()
            .mapToInt(failure -> failure.path("status").asInt())
            .max()
            .orElse(200),
        json);
  }

  ObjectNode renderOutcome() {
    ObjectNode json =
        Json.createObject()
            .put("took", getTookMillis())
            .put("timed_out", false)
            .setAll(renderStatus());
    ArrayNode failures = json.putArray("failures");
    for (Summary slice : slices) {
      for (WriteOutcome outcome : slice.failedWrites()) {
        addCause(
            failures.addObject().put("index", outcome.index()).put("id", outcome.id()),
            "cause",
            ((WriteResult.Failed) outcome.result()).failure());
      }
      if (slice.abortCause() != null) {
        addCause(failures.addObject(), "reason", slice.abortCause());
      }
    }
    return json;
  }

  ObjectNode renderStatus() {
    ObjectNode json = renderCounts(slices, format.rate());
    for (int i = 0; slices.size() > 1 && i < slices.size(); i++) {
      json.withArrayProperty("slices")
          .add(
              renderCounts(List.of(slices.get(i)), format.rate() / slices.size())
                  .put("slice_id", i));
    }
    return cancelled ? json.put("canceled", "by user request") : json;
  }

  long getTookMillis() {
    return slices.stream().mapToLong(Summary::tookMillis).max().orElseThrow();
  }

  private ObjectNode renderCounts(List<Summary> parts, double rate) {
    ObjectNode json = Json.createObject().put("total", sumCounts(parts, Summary::totalCount));
    if (format.reportsCreations()) {
      json.put("updated", sumCounts(parts, Summary::updatedCount))
          .put("created", sumCounts(parts, Summary::createdCount));
    }
    json.put("deleted", sumCounts(parts, Summary::deletedCount))
        .put("batches", sumCounts(parts, Summary::batchCount))
        .put("version_conflicts", sumCounts(parts, Summary::conflictCount))
        .put("noops", sumCounts(parts, Summary::noopCount));
    json.putObject("retries").put("bulk", sumCounts(parts, Summary::retryCount)).put("search", 0);
    long throttledMillis = sumCounts(parts, Summary::throttledMillis);
    long delayMillis = parts.stream().mapToLong(Summary::remainingDelayMillis).min().orElseThrow();
    json.put("throttled_millis", throttledMillis)
        .put("requests_per_second", Double.isInfinite(rate) ? -1.0 : rate)
        .put("throttled_until_millis", delayMillis);
    return format.human()
        ? json.put("throttled", Quantity.formatMillis(throttledMillis))
            .put("throttled_until", Quantity.formatMillis(delayMillis))
        : json;
  }

  private static long sumCounts(List<Summary> parts, ToLongFunction<Summary> getter) {
    return parts.stream().mapToLong(getter).sum();
  }

  private static void addCause(ObjectNode json, String key, Failure failure) {
    json.put("status", failure.status()).set(key, FailureWriter.toJson(failure));
  }
}
