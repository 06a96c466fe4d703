package wulan.rest.search;

import com.fasterxml.jackson.databind.node.ObjectNode;
import wulan.coordinator.search.SearchCoordinator;
import wulan.coordinator.search.SearchRequest;
import wulan.rest.http.RestHandler;
import wulan.rest.http.RestRequest;
import wulan.rest.http.RestResponse;
import wulan.runtime.Callback;
import wulan.runtime.Failure;
import wulan.runtime.Json;
import wulan.runtime.WulanException;

/**
 * Serves {@code _validate/query} by a search that compiles the query and matches nothing. A query
 * is valid exactly if a search would not refuse it with a 400.
 */
record ValidateQueryHandler(SearchCoordinator coordinator, DocumentLookups lookups)
    implements RestHandler {
  @Override
  public Action prepareAction(RestRequest request) {
    boolean explains = request.getBoolean("explain", false);
    request.markReadIfEqual("rewrite", "false");
    request.getBoolean("all_shards", false); // Every shard is asked.
    SearchParameters.parseScope(request);
    try {
      ObjectNode body = QueryRequest.parseBody(request);
      return lookups.prepareSearch(request, body, () -> prepareSearch(request, body, explains));
    } catch (WulanException refusal) {
      if (!isInvalidQuery(refusal.getFailure())) {
        throw refusal;
      }
      return callback -> callback.onSuccess(createRefusal(refusal.getFailure(), explains));
    }
  }

  private ThreadSafeAction prepareSearch(RestRequest request, ObjectNode body, boolean explains) {
    ObjectNode searchBody = Json.createObject().put("size", 0).put("track_total_hits", false);
    ObjectNode bool = searchBody.putObject("query").putObject("bool");
    bool.putObject("filter").putObject("match_none");
    if (body.path("query").has("hybrid")) {
      searchBody.set("query", body.get("query")); // No other query can contain it.
    } else if (body.has("query")) {
      bool.set("must", body.get("query"));
    }
    SearchRequest search = QueryRequest.createSearch(request, searchBody);
    return callback ->
        coordinator.executeSearch(
            search,
            request::isCancelled,
            Callback.createCallback(
                response ->
                    callback.onSuccess(
                        RestResponse.ofJson(
                            200,
                            renderResult(true, response.shardCount(), response.failures().size()))),
                refusal -> {
                  if (isInvalidQuery(refusal.getFailure())) {
                    callback.onSuccess(createRefusal(refusal.getFailure(), explains));
                  } else {
                    callback.onFailure(refusal);
                  }
                }));
  }

  private static boolean isInvalidQuery(Failure failure) {
    return failure.status() == 400 && !failure.type().equals("index_closed_exception");
  }

  private static ObjectNode renderResult(boolean valid, int shardCount, int failedCount) {
    ObjectNode json = Json.createObject();
    json.putObject("_shards")
        .put("total", shardCount)
        .put("successful", shardCount - failedCount)
        .put("failed", failedCount);
    return json.put("valid", valid);
  }

  /** The first refusal decides, so the response counts no shard. */
  private static RestResponse createRefusal(Failure failure, boolean explains) {
    ObjectNode json = renderResult(false, 0, 0);
    if (explains) {
      StringBuilder error = new StringBuilder(failure.reason());
      for (Failure cause = failure.cause(); cause != null; cause = cause.cause()) {
        error.append(": ").append(cause.reason());
      }
      json.put("error", error.toString());
    }
    return RestResponse.ofJson(200, json);
  }
}
