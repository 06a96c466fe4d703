package wulan.rest.search;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import wulan.api.search.SearchResponse;
import wulan.coordinator.search.SearchCoordinator;
import wulan.coordinator.search.SearchRequest;
import wulan.dsl.json.JsonOptions;
import wulan.dsl.json.ShardErrors;
import wulan.dsl.json.UnknownNames;
import wulan.dsl.search.SearchBodyParser;
import wulan.dsl.search.SearchBodyParser.ParsedBody;
import wulan.rest.http.FailureWriter;
import wulan.rest.http.PartialFailure;
import wulan.rest.http.RestHandler;
import wulan.rest.http.RestRequest;
import wulan.rest.http.RestResponse;
import wulan.runtime.Callback;
import wulan.runtime.FailureKind;
import wulan.runtime.Json;
import wulan.runtime.Nanos;
import wulan.runtime.WildcardLimits;
import wulan.runtime.WulanException;
import wulan.runtime.memory.ResponseBudget;

/** Serves {@code _msearch}: pairs of a header line and a body line, answered independently. */
final class MultiSearchHandler implements RestHandler {
  private static final int MAX_SEARCH_COUNT = 10_000;
  private static final int MAX_CONCURRENT_SEARCHES = 32;

  private static final List<String> FAILURE_PATHS =
      List.of("responses.status", "responses.error.type", "responses.error.reason");

  /** The URL parameters that a header line can also set. */
  private static final List<String> HEADER_KEYS =
      List.of(
          "index",
          "search_type",
          "routing",
          "preference",
          "request_cache",
          "allow_partial_search_results",
          "ignore_unavailable",
          "allow_no_indices",
          "expand_wildcards",
          "ignore_throttled",
          "ccs_minimize_roundtrips");

  private sealed interface Item {}

  private record ParsedItem(ParsedBody parsed, SearchRequest search) implements Item {}

  /** A search whose body is invalid, or whose document lookup has failed. */
  private record FailedItem(WulanException failure) implements Item {}

  private final SearchCoordinator coordinator;
  private final DocumentLookups lookups;

  MultiSearchHandler(SearchCoordinator coordinator, DocumentLookups lookups) {
    this.lookups = lookups;
    this.coordinator = coordinator;
  }

  @Override
  public Action prepareAction(RestRequest request) {
    List<JsonNode> lines = parseLines(request.getBody());
    request.reserveParametersForItems(lines.size() / 2);
    List<RestRequest> headers = new ArrayList<>();
    List<DocumentLookups.Search> searches = new ArrayList<>();
    String pipelineName = request.getString("search_pipeline");
    for (int i = 0; i + 1 < lines.size(); i += 2) {
      if (pipelineName != null
          && lines.get(i + 1) instanceof ObjectNode body
          && !body.hasNonNull("search_pipeline")) {
        body.put("search_pipeline", pipelineName);
      }
      RestRequest header = applyHeader(request, lines.get(i));
      headers.add(header);
      searches.add(new DocumentLookups.Search(lines.get(i + 1), header));
    }
    if (searches.isEmpty()) {
      throw WulanException.createValidationError("no requests added");
    } else if (lines.size() % 2 == 1 && !lines.getLast().isEmpty()) {
      throw WulanException.createIllegalArgument(
          "the last header line of the msearch request has no body line");
    }
    WildcardLimits.checkTotal(
        "_msearch", headers.stream().map(header -> header.getList("index")).toList());
    return lookups.prepareSearches(
        request, searches, () -> prepareSearches(request, headers, searches));
  }

  private ThreadSafeAction prepareSearches(
      RestRequest request, List<RestRequest> headers, List<DocumentLookups.Search> searches) {
    SearchResponseWriter writer = SearchResponseWriter.parseParameters(request, "responses");
    SearchParameters.checkExecutionHints(request);
    int concurrency = request.getInt("max_concurrent_searches", MAX_CONCURRENT_SEARCHES);
    if (concurrency < 1) {
      throw WulanException.createIllegalArgument(
          "[max_concurrent_searches] must be positive, but was " + concurrency);
    }

    List<Item> items = new ArrayList<>();
    for (int i = 0; i < searches.size(); i++) {
      items.add(parseItem(headers.get(i), searches.get(i), writer));
    }
    return callback ->
        coordinator
            .getSearchLoop()
            .executeTask(
                () ->
                    new Execution(request, items, writer, callback)
                        .startSearches(Math.min(concurrency, MAX_CONCURRENT_SEARCHES)));
  }

  private Item parseItem(
      RestRequest header, DocumentLookups.Search search, SearchResponseWriter writer) {
    try {
      JsonNode body = search.getBody();
      ParsedBody parsed = SearchBodyParser.parseBody(body, null, writer.totalAsInteger());
      return new ParsedItem(
          parsed,
          SearchParameters.parseRequest(
              header, body, parsed, writer, coordinator.findPartialResultsSetting()));
    } catch (WulanException failure) {
      if (!search.hasFailed() && failsWholeRequest(failure)) {
        throw failure;
      }
      return new FailedItem(failure);
    }
  }

  /**
   * Returns whether the parser's {@code failure} concerns the calling program instead of the values
   * of one search. OpenSearch fails the whole request in each of these cases too.
   */
  private static boolean failsWholeRequest(WulanException failure) {
    return failure.getKind() != FailureKind.INVALID_REQUEST
        || failure.hasType("action_request_validation_exception")
        || SearchBodyParser.isInexactTotalFailure(failure.getFailure())
        || (UnknownNames.hasUnknownName(failure.getFailure())
            && !ShardErrors.isShardError(failure));
  }

  /** Parses each line; a blank line is an empty object, except at the start and the end. */
  private static List<JsonNode> parseLines(byte[] body) {

    if (body.length > 0 && body[body.length - 1] != '\n') {
      throw WulanException.createIllegalArgument(
          "The msearch request must be terminated by a newline [\\n]");
    }
    int length = body.length;
    while (length > 0 && Character.isWhitespace(body[length - 1])) {
      length--;
    }
    List<JsonNode> lines = new ArrayList<>();
    for (int start = 0; start < length; ) {
      int end = start;
      while (body[end] != '\n') {
        end++;
      }
      JsonNode line = Json.parseRequest(body, start, end - start);
      lines.add(line.isMissingNode() ? Json.createObject() : line);
      if (lines.size() > 2 * MAX_SEARCH_COUNT) {
        throw WulanException.createIllegalArgument(
            "an msearch request can have at most " + MAX_SEARCH_COUNT + " searches");
      }
      start = end + 1;
    }
    if (lines.size() % 2 == 1 && body[0] == '\n') {
      lines.removeFirst();
    }
    return lines;
  }

  /**
   * Returns a request whose parameters are those of {@code request}, overridden by {@code header}.
   */
  private static RestRequest applyHeader(RestRequest request, JsonNode header) {
    JsonOptions options = new JsonOptions("msearch header", header, "illegal_argument_exception");
    Map<String, String> parameters = new HashMap<>();
    for (String key : HEADER_KEYS) {
      String defaultValue = request.getString(key);
      String value =
          options.findNode(key) == null ? defaultValue : String.join(",", options.getTexts(key));
      if (value != null) {
        parameters.put(key, value);
      }
    }
    options.checkFullyRead();
    return new RestRequest(
            request.getMethod(),
            "/_msearch",
            parameters,
            new byte[0],
            request.getAuthorizer(),
            request::isCancelled)
        .withOpaqueId(request.getOpaqueId());
  }

  /** The searches of one request. Search loop only. */
  private final class Execution {
    private final RestRequest request;
    private final List<Item> items;
    private final SearchResponseWriter writer;
    private final Callback<RestResponse> callback;
    private final RestResponse.JsonWriter[] responses;
    private final long startNanos = System.nanoTime();
    private final ResponseBudget budget = coordinator.getMemory().createResponseBudget();
    private long admittedBytes;
    private int startedCount;
    private int completedCount;
    private int freeSlotCount;
    private boolean starting;
    private final List<Integer> failedStatuses = new ArrayList<>();
    private int partialCount;

    Execution(
        RestRequest request,
        List<Item> items,
        SearchResponseWriter writer,
        Callback<RestResponse> callback) {
      this.request = request;
      this.items = items;
      this.writer = writer;
      this.callback = budget.closeBefore(callback);
      this.responses = new RestResponse.JsonWriter[items.size()];
    }

    /** Starts searches in a loop and not by recursion, since a search can fail inline. */
    void startSearches(int newSlotCount) {
      freeSlotCount += newSlotCount;
      if (starting) {
        return;
      }
      starting = true;
      while (freeSlotCount > 0 && startedCount < items.size()) {
        freeSlotCount--;
        int index = startedCount++;
        if (request.isCancelled()) {
          failSearch(index, RestRequest.createCancellation());
          continue;
        }
        switch (items.get(index)) {
          case FailedItem(WulanException failure) -> failSearch(index, failure);
          case ParsedItem(ParsedBody parsed, SearchRequest search) ->
              SearchHandler.runSearch(
                  coordinator,
                  request,
                  parsed,
                  search,
                  Callback.createCallback(
                      response -> acceptResponse(index, response),
                      failure -> failSearch(index, failure)));
        }
      }
      starting = false;
    }

    private void acceptResponse(int index, SearchResponse response) {
      try {
        long byteCount = response.estimateContentBytes();
        budget.reserveBytes(byteCount);
        admittedBytes += byteCount;
      } catch (WulanException failure) {
        failSearch(index, failure);
        return;
      }
      partialCount += SearchResponseWriter.describeFailures(response).partialSearchCount();
      completeSearch(
          index,
          generator -> {
            generator.writeStartObject();
            writer.writeFields(generator, response, "pit_id");
            generator.writeNumberField("status", 200);
            generator.writeEndObject();
          });
    }

    private void failSearch(int index, WulanException failure) {
      failedStatuses.add(failure.getFailure().status());
      completeSearch(
          index, generator -> FailureWriter.writeErrorResponse(generator, failure.getFailure()));
    }

    private void completeSearch(int index, RestResponse.JsonWriter response) {
      responses[index] = response;
      if (++completedCount < items.size()) {
        startSearches(1);
        return;
      }
      long tookMillis = Nanos.toMillis(System.nanoTime() - startNanos);
      callback.onSuccess(
          RestResponse.ofJson(
                  200,
                  generator -> {
                    generator.writeStartObject();
                    generator.writeNumberField("took", tookMillis);
                    generator.writeArrayFieldStart("responses");
                    for (RestResponse.JsonWriter item : responses) {
                      item.writeJson(generator);
                    }
                    generator.writeEndArray();
                    generator.writeEndObject();
                  })
              .withAdmittedBytes(admittedBytes)
              .withFailurePaths(failedStatuses.isEmpty() ? List.of() : FAILURE_PATHS)
              .withPartialFailure(new PartialFailure(failedStatuses, partialCount)));
    }
  }
}
