package wulan.rest.search;

import com.fasterxml.jackson.databind.node.ObjectNode;
import wulan.api.search.SearchBody;
import wulan.api.search.SearchResponse;
import wulan.coordinator.search.SearchCoordinator;
import wulan.coordinator.search.SearchRequest;
import wulan.coordinator.search.context.ContextId;
import wulan.dsl.search.SearchBodyParser;
import wulan.dsl.search.SearchBodyParser.ParsedBody;
import wulan.rest.http.RestHandler;
import wulan.rest.http.RestRequest;
import wulan.runtime.Callback;
import wulan.runtime.WulanException;

/** Serves {@code _search}, which also opens a scroll and searches a point in time. */
final class SearchHandler implements RestHandler {
  private final SearchCoordinator coordinator;
  private final DocumentLookups lookups;

  SearchHandler(SearchCoordinator coordinator, DocumentLookups lookups) {
    this.lookups = lookups;
    this.coordinator = coordinator;
  }

  @Override
  public Action prepareAction(RestRequest request) {
    String indexExpression = request.getString("index");
    if (indexExpression != null) {
      coordinator.precheckSearch(indexExpression);
    }
    ObjectNode json = SearchParameters.parseBodyWithParameters(request);
    return lookups.prepareSearch(request, json, () -> prepareSearch(request, json));
  }

  private ThreadSafeAction prepareSearch(RestRequest request, ObjectNode json) {
    SearchResponseWriter writer = SearchResponseWriter.parseParameters(request);
    boolean scroll = request.getString("scroll") != null;

    ParsedBody parsed =
        SearchBodyParser.parseBody(
            json, SearchParameters.parseUriQuery(request), writer.totalAsInteger() || scroll);
    SearchRequest search =
        SearchParameters.parseRequest(
            request, json, parsed, writer, coordinator.findPartialResultsSetting());
    if (!scroll) {
      if (json.has("slice") && parsed.pointInTimeId() == null) {
        throw SearchBodyParser.createShardsFailure(
            "`slice` cannot be used outside of a scroll context or PIT context");
      }
      return callback ->
          runSearch(coordinator, request, parsed, search, writer.toCallback(callback, "pit_id"));
    }
    checkScroll(request, parsed);
    long keepAliveNanos = request.getNanos("scroll", 0);
    return callback ->
        coordinator.openScroll(
            search,
            keepAliveNanos,
            request::isCancelled,
            writer.toCallback(callback, "_scroll_id"));
  }

  /** Searches the point in time of {@code parsed} if it has one, and otherwise the latest data. */
  static void runSearch(
      SearchCoordinator coordinator,
      RestRequest request,
      ParsedBody parsed,
      SearchRequest search,
      Callback<SearchResponse> callback) {
    if (parsed.pointInTimeId() == null) {
      coordinator.executeSearch(search, request::isCancelled, callback);
    } else {
      coordinator.searchPointInTime(
          ContextId.parseId(parsed.pointInTimeId()),
          parsed.pointInTimeKeepAliveNanos(),
          search,
          request::isCancelled,
          callback);
    }
  }

  private static void checkScroll(RestRequest request, ParsedBody parsed) {
    SearchBody body = parsed.body();
    if (body.totalHitsLimit() != SearchBody.COUNT_ALL) {
      throw WulanException.createValidationError(
          "disabling [track_total_hits] is not allowed in a scroll context");
    } else if (body.hits().from() > 0) {
      throw WulanException.createValidationError("using [from] is not allowed in a scroll context");
    } else if (body.hits().size() == 0) {
      throw WulanException.createValidationError("[size] cannot be [0] in a scroll context");
    } else if (request.getBoolean("request_cache", false)) {
      throw WulanException.createValidationError(
          "[request_cache] cannot be used in a scroll context");
    } else if (parsed.pointInTimeId() != null) {
      throw WulanException.createValidationError(
          "using [point in time] is not allowed in a scroll context");
    } else if (body.rescore() != null) {
      throw WulanException.createValidationError(
          "using [rescore] is not allowed in a scroll context");
    } else if (body.collapse() != null) {
      throw SearchBodyParser.createShardsFailure("cannot use `collapse` in a scroll context");
    } else if (body.composition() != null && body.composition().affectsPage(body)) {
      throw SearchBodyParser.createShardsFailure(
          "cannot use `hybrid`, `promote` or `cursor` in a scroll context");
    } else if (body.searchAfter() != null) {
      throw SearchBodyParser.createShardsFailure(
          "`search_after` cannot be used in a scroll context.");
    }
  }
}
