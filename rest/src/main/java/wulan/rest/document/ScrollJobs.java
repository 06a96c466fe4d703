package wulan.rest.document;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import wulan.api.document.CopyTarget;
import wulan.api.document.SourceFilter;
import wulan.api.query.Query;
import wulan.api.search.HitsRequest;
import wulan.api.search.SearchBody;
import wulan.coordinator.document.DocumentCoordinator;
import wulan.coordinator.document.HitConverter;
import wulan.coordinator.document.ScrollWriter;
import wulan.coordinator.document.TombstoneCopier;
import wulan.coordinator.search.SearchCoordinator;
import wulan.coordinator.search.SearchRequest;
import wulan.coordinator.search.SearchScope;
import wulan.rest.http.RestHandler;
import wulan.rest.http.RestRequest;
import wulan.rest.http.RestResponse;
import wulan.rest.query.JsonOptions;
import wulan.rest.search.SortParser;
import wulan.runtime.Json;
import wulan.runtime.Nanos;
import wulan.runtime.Scheduler;
import wulan.runtime.WulanException;

/** The parameters and execution that reindexing and the writes by query share. */
record ScrollJobs(
    Scheduler scheduler,
    SearchCoordinator searchCoordinator,
    DocumentCoordinator documentCoordinator,
    TaskRegistry tasks) {
  static final int DEFAULT_BATCH_SIZE = 1000;
  private static final int MAX_SLICE_COUNT = 128;

  /**
   * Reads the shared parameters of the URL and of {@code body}, which must have no others left.
   * {@code target} is the index expression that is written to.
   */
  RestHandler.Action prepareJob(
      RestRequest request,
      JsonOptions body,
      SearchRequest search,
      Supplier<HitConverter> converters,
      @Nullable CopyTarget copyTarget,
      String action,
      String target) {
    boolean waits = request.getBoolean("wait_for_completion", true);
    // One slice already searches and writes all shards in parallel.
    int sliceCount = "auto".equals(request.getString("slices")) ? 1 : request.getInt("slices", 1);
    if (sliceCount < 1 || sliceCount > MAX_SLICE_COUNT) {
      throw WulanException.createIllegalArgument(
          "[slices] must be a positive integer or the string \"auto\", and at most "
              + MAX_SLICE_COUNT
              + ", but was ["
              + sliceCount
              + "]");
    }
    String conflicts =
        WriteSpec.parseChoice(
            "conflicts",
            request.getString("conflicts", body.getString("conflicts", "abort")),
            "abort",
            "proceed");
    long maxDocumentCount = parseMaxDocumentCount(request, body, sliceCount);
    body.checkFullyRead();
    double rate = parseRate(request.getString("requests_per_second", "-1"));
    TombstoneCopier tombstoneCopier =
        copyTarget == null
            ? null
            : new TombstoneCopier(
                scheduler,
                searchCoordinator,
                documentCoordinator,
                copyTarget,
                WriteParameters.parseOptions(request),
                search,
                sliceCount);
    List<ScrollWriter.Job> slices = new ArrayList<>();
    for (int i = 0; i < sliceCount; i++) {
      slices.add(
          new ScrollWriter.Job(
              sliceCount == 1 ? search : restrictToSlice(search, new Query.Slice(i, sliceCount)),
              converters.get(),
              WriteParameters.parseOptions(request),
              Math.max(0, request.getNanos("scroll", Nanos.ofSeconds(300))),
              maxDocumentCount / sliceCount,
              conflicts.equals("proceed"),
              rate / sliceCount,
              tombstoneCopier));
    }
    JobReport.Format format =
        new JobReport.Format(
            rate, !action.startsWith("delete"), request.getBoolean("human", false));
    return callback -> {
      SlicedJob job = new SlicedJob(this, slices, format);
      if (waits) {
        job.startJob(() -> callback.onSuccess(job.createReport().toResponse()));
      } else {
        callback.onSuccess(
            RestResponse.ofJson(
                200, Json.createObject().put("task", tasks.startTask(job, action, target))));
      }
    };
  }

  private static long parseMaxDocumentCount(RestRequest request, JsonOptions body, int sliceCount) {
    List<String> values =
        Stream.of(
                body.findString("max_docs"), body.findString("size"), request.getString("max_docs"))
            .filter(Objects::nonNull)
            .distinct()
            .toList();
    if (values.size() > 1) {
      throw WulanException.createIllegalArgument(
          "[max_docs] set to two different values ["
              + values.get(0)
              + "] and ["
              + values.get(1)
              + "]");
    }
    long count =
        values.isEmpty() ? Long.MAX_VALUE : WriteSpec.parseLong("max_docs", values.getFirst());
    if (count < sliceCount) {
      throw WulanException.createValidationError(
          "max_docs must be greater than 0 and at least [slices], but was [" + count + "]");
    }
    return count;
  }

  private static SearchRequest restrictToSlice(SearchRequest search, Query.Slice slice) {
    return new SearchRequest(
        search.scope(),
        SearchBody.createBody(
            Query.Bool.createFiltered(search.body().query(), slice), search.body().hits()),
        search.timeoutNanos(),
        false,
        false);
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
}
