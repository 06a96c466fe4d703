package wulan.rest.job;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.api.job.ItemFailure;
import wulan.api.job.JobCounts;
import wulan.jobs.JobSummary;
import wulan.rest.cat.Quantity;
import wulan.rest.http.FailureWriter;
import wulan.rest.http.RestResponse;
import wulan.runtime.Failure;
import wulan.runtime.Json;
import wulan.state.job.Job;

/** What a job has done, in OpenSearch's JSON format. */
record JobReport(Job job, JobSummary summary, boolean human) {
  /** Returns the failure that kept the job from starting, or null. */
  @Nullable Failure findStartFailure() {
    return summary.started() ? null : summary.abortCause();
  }

  RestResponse toResponse() {
    Failure startFailure = findStartFailure();
    if (startFailure != null) {
      return RestResponse.ofFailure(startFailure);
    }
    ObjectNode json = renderOutcome();
    int status =
        json.path("failures")
            .valueStream()
            .mapToInt(failure -> failure.path("status").asInt())
            .max()
            .orElse(200);
    // A client library would repeat the request, and so apply the job's script twice. The counts
    // cannot rule that out, because they lack a batch that timed out.
    return RestResponse.ofJson(
        status == 429 || status > 500 ? Failure.CONTINUING_STATUS : status, json);
  }

  ObjectNode renderOutcome() {
    ObjectNode json =
        Json.createObject()
            .put("took", summary.tookMillis())
            .put("timed_out", false)
            .setAll(renderStatus());
    ArrayNode failures = json.putArray("failures");
    for (ItemFailure item : summary.failures()) {
      addCause(
          failures.addObject().put("index", item.index()).put("id", item.id()),
          "cause",
          item.failure());
    }
    if (summary.abortCause() != null) {
      addCause(failures.addObject(), "reason", summary.abortCause());
    }
    return json;
  }

  ObjectNode renderStatus() {
    List<JobCounts> slices = summary.slices();
    ObjectNode json = renderCounts(slices, summary.totalCount(), summary.retryCount());
    for (int i = 0; slices.size() > 1 && i < slices.size(); i++) {
      json.withArrayProperty("slices")
          .add(
              renderCounts(List.of(slices.get(i)), slices.get(i).countProcessed(), 0)
                  .put("slice_id", i));
    }
    if (job.header().swap() != null) {
      json.put("alias_swapped", summary.swapped());
    }
    return job.cancelled() ? json.put("canceled", "by user request") : json;
  }

  private ObjectNode renderCounts(List<JobCounts> slices, long totalCount, int retryCount) {
    JobCounts counts = slices.stream().reduce(JobCounts.ZERO, JobCounts::addCounts);
    ObjectNode json = Json.createObject().put("total", totalCount);
    if (!job.header().action().endsWith("delete/byquery")) {
      json.put("updated", counts.updatedCount()).put("created", counts.createdCount());
    }
    json.put("deleted", counts.deletedCount())
        .put(
            "batches",
            slices.stream()
                .mapToLong(slice -> Math.ceilDiv(slice.countProcessed(), summary.batchSize()))
                .sum())
        .put("version_conflicts", counts.conflictCount())
        .put("noops", counts.noopCount());
    json.putObject("retries").put("bulk", retryCount).put("search", 0);
    json.put("throttled_millis", summary.throttledMillis())
        .put(
            "requests_per_second",
            Double.isInfinite(job.rate())
                ? -1.0
                : job.rate() * slices.size() / summary.slices().size())
        .put("throttled_until_millis", summary.delayMillis());
    return human
        ? json.put("throttled", Quantity.formatMillis(summary.throttledMillis()))
            .put("throttled_until", Quantity.formatMillis(summary.delayMillis()))
        : json;
  }

  private static void addCause(ObjectNode json, String key, Failure failure) {
    json.put("status", failure.status()).set(key, FailureWriter.toJson(failure));
  }
}
