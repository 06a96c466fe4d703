package wulan.rest.document;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.io.IOException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import wulan.api.document.DocumentWrite;
import wulan.api.document.SourceFilter;
import wulan.api.document.WriteOutcome;
import wulan.api.query.Query;
import wulan.api.search.Hit;
import wulan.api.search.HitsRequest;
import wulan.api.search.SearchBody;
import wulan.api.write.WriteResult;
import wulan.coordinator.document.DocumentCoordinator;
import wulan.coordinator.document.ScrollWriter;
import wulan.coordinator.search.SearchCoordinator;
import wulan.coordinator.search.SearchRequest;
import wulan.coordinator.search.SearchScope;
import wulan.rest.http.FailureWriter;
import wulan.rest.http.RestHandler;
import wulan.rest.http.RestRequest;
import wulan.rest.http.RestResponse;
import wulan.rest.query.JsonOptions;
import wulan.rest.search.SortParser;
import wulan.runtime.Failure;
import wulan.runtime.Nanos;
import wulan.runtime.Scheduler;
import wulan.runtime.WulanException;

/** The parameters, execution and response that reindexing and the writes by query share. */
record ScrollJobs(
    Scheduler scheduler,
    SearchCoordinator searchCoordinator,
    DocumentCoordinator documentCoordinator) {
  static final int DEFAULT_BATCH_SIZE = 1000;

  /** Reads the shared parameters of the URL and of {@code body}, which must have no others left. */
  RestHandler.Action prepareJob(
      RestRequest request,
      JsonOptions body,
      SearchRequest search,
      Function<Hit, DocumentWrite> converter,
      boolean reportsCreations) {
    if (!request.getBoolean("wait_for_completion", true)) {
      throw WulanException.createIllegalArgument(
          "[wait_for_completion=false] is not supported: there is no tasks API");
    }
    // Every shard is already searched and written in parallel, so slices change nothing.
    if (!request.getString("slices", "1").matches("auto|[1-9]\\d*")) {
      throw WulanException.createIllegalArgument(
          "[slices] must be a positive integer or the string \"auto\", but was ["
              + request.getString("slices")
              + "]");
    }
    String conflicts =
        WriteSpec.parseChoice(
            "conflicts",
            request.getString("conflicts", body.getString("conflicts", "abort")),
            "abort",
            "proceed");
    String maxDocuments =
        request.getString(
            "max_docs",
            body.getString("max_docs", body.getString("size", Long.toString(Long.MAX_VALUE))));
    long maxDocumentCount = WriteSpec.parseLong("max_docs", maxDocuments);
    if (maxDocumentCount <= 0) {
      throw WulanException.createValidationError(
          "max_docs must be greater than 0, but was [" + maxDocumentCount + "]");
    }
    body.checkFullyRead();
    double rate = parseRate(request.getString("requests_per_second", "-1"));
    ScrollWriter.Job job =
        new ScrollWriter.Job(
            search,
            converter,
            WriteParameters.parseOptions(request),
            Math.max(0, request.getNanos("scroll", Nanos.ofSeconds(300))),
            maxDocumentCount,
            conflicts.equals("proceed"),
            rate);
    return callback ->
        new ScrollWriter(
                scheduler,
                searchCoordinator,
                documentCoordinator,
                job,
                callback.onResult(
                    summary ->
                        callback.onSuccess(
                            RestResponse.ofJson(
                                getStatus(summary),
                                generator ->
                                    writeSummary(generator, summary, rate, reportsCreations)))))
            .startScroll();
  }

  /** Returns a search that fails unless every shard answers. {@code sort} is in JSON form. */
  static SearchRequest createSearch(
      SearchScope scope, Query query, @Nullable JsonNode sort, int batchSize, SourceFilter source) {
    if (batchSize < 1) {
      throw WulanException.createValidationError(
          "the batch size must be at least 1, but was [" + batchSize + "]");
    }
    HitsRequest hits =
        new HitsRequest(
            0,
            batchSize,
            SortParser.parseSort(sort == null ? TextNode.valueOf("_doc") : sort),
            false,
            ScrollWriter.createFetchOptions(source));
    return new SearchRequest(
        scope,
        SearchBody.createBody(query, hits),
        SearchRequest.DEFAULT_TIMEOUT_NANOS,
        false,
        false);
  }

  private static double parseRate(String text) {
    double rate = text.matches("\\d{1,15}(\\.\\d{1,15})?") ? Double.parseDouble(text) : 0;
    if (rate == 0 && !text.matches("-1(\\.0+)?")) {
      throw WulanException.createIllegalArgument(
          "[requests_per_second] must be a number greater than 0, or -1 to disable throttling, but was ["
              + text
              + "]");
    }
    return rate == 0 ? Double.POSITIVE_INFINITY : rate;
  }

  private static int getStatus(ScrollWriter.Summary summary) {
    int status = summary.abortCause() == null ? 200 : summary.abortCause().status();
    for (WriteOutcome outcome : summary.failedWrites()) {
      status = Math.max(status, WriteResponses.getStatus(outcome.result()));
    }
    return status;
  }

  private static void writeSummary(
      JsonGenerator generator, ScrollWriter.Summary summary, double rate, boolean reportsCreations)
      throws IOException {
    generator.writeStartObject();
    generator.writeNumberField("took", summary.tookMillis());
    generator.writeBooleanField("timed_out", false);
    generator.writeNumberField("total", summary.totalCount());
    if (reportsCreations) {
      generator.writeNumberField("updated", summary.updatedCount());
      generator.writeNumberField("created", summary.createdCount());
    }
    generator.writeNumberField("deleted", summary.deletedCount());
    generator.writeNumberField("batches", summary.batchCount());
    generator.writeNumberField("version_conflicts", summary.conflictCount());
    generator.writeNumberField("noops", 0);
    generator.writeObjectFieldStart("retries");
    generator.writeNumberField("bulk", summary.retryCount());
    generator.writeNumberField("search", 0);
    generator.writeEndObject();
    generator.writeNumberField("throttled_millis", summary.throttledMillis());
    generator.writeNumberField("requests_per_second", Double.isInfinite(rate) ? -1.0 : rate);
    generator.writeNumberField("throttled_until_millis", 0);
    generator.writeArrayFieldStart("failures");
    for (WriteOutcome outcome : summary.failedWrites()) {
      generator.writeStartObject();
      generator.writeStringField("index", outcome.index());
      generator.writeStringField("id", outcome.id());
      writeCause(generator, "cause", ((WriteResult.Failed) outcome.result()).failure());
      generator.writeEndObject();
    }
    if (summary.abortCause() != null) {
      generator.writeStartObject();
      writeCause(generator, "reason", summary.abortCause());
      generator.writeEndObject();
    }
    generator.writeEndArray();
    generator.writeEndObject();
  }

  private static void writeCause(JsonGenerator generator, String key, Failure failure)
      throws IOException {
    generator.writeFieldName(key);
    FailureWriter.writeFailure(generator, failure);
    generator.writeNumberField("status", failure.status());
  }
}
