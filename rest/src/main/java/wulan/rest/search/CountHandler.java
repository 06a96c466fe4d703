package wulan.rest.search;

import com.fasterxml.jackson.databind.node.ObjectNode;
import wulan.coordinator.search.SearchCoordinator;
import wulan.coordinator.search.SearchRequest;
import wulan.coordinator.search.SearchScope;
import wulan.dsl.search.SearchBodyParser;
import wulan.rest.http.RestHandler;
import wulan.rest.http.RestRequest;
import wulan.rest.http.RestResponse;

/** Serves {@code _count}. */
final class CountHandler implements RestHandler {
  private final SearchCoordinator coordinator;
  private final DocumentLookups lookups;

  CountHandler(SearchCoordinator coordinator, DocumentLookups lookups) {
    this.lookups = lookups;
    this.coordinator = coordinator;
  }

  @Override
  public Action prepareAction(RestRequest request) {
    ObjectNode json = QueryRequest.parseBody(request);
    json.put("size", 0)
        .put("min_score", request.getString("min_score"))
        .put("terminate_after", request.getString("terminate_after"));
    return lookups.prepareSearch(request, json, () -> prepareCount(request, json));
  }

  private ThreadSafeAction prepareCount(RestRequest request, ObjectNode json) {
    SearchScope scope = SearchParameters.parseScope(request);
    SearchRequest search =
        new SearchRequest(
            scope,
            SearchParameters.authorizeSearch(
                request, scope, null, SearchBodyParser.parseBody(json, null, true).body()),
            SearchRequest.getClientTimeoutNanos(),
            Boolean.TRUE.equals(
                SearchParameters.findPartialResultsChoice(
                    request,
                    SearchResponseWriter.parseParameters(request),
                    coordinator.findPartialResultsSetting())),
            false,
            json,
            SearchParameters.describeCaller(request, json),
            false);

    return callback ->
        coordinator.executeSearch(
            search,
            request::isCancelled,
            callback.onResult(
                response ->
                    callback.onSuccess(
                        RestResponse.ofJson(
                                200,
                                generator -> {
                                  generator.writeStartObject();
                                  SearchResponseWriter.writeTermination(generator, response);
                                  generator.writeNumberField("count", response.hits().totalCount());
                                  SearchResponseWriter.writeShards(
                                      generator, response.shardCount(), response.failures());
                                  generator.writeEndObject();
                                })
                            .withPartialFailure(SearchResponseWriter.describeFailures(response)))));
  }
}
