package wulan.rest.search;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import wulan.api.document.SourceFilter;
import wulan.api.query.Query;
import wulan.api.search.SearchBody;
import wulan.api.search.SortKey;
import wulan.coordinator.search.SearchCaller;
import wulan.coordinator.search.SearchRequest;
import wulan.coordinator.search.SearchScope;
import wulan.coordinator.search.context.ContextId;
import wulan.coordinator.search.routing.Preference;
import wulan.dsl.json.JsonOptions;
import wulan.dsl.query.QueryParser;
import wulan.dsl.search.SearchBodyParser.ParsedBody;
import wulan.dsl.search.SortParser;
import wulan.rest.document.SourceParameters;
import wulan.rest.http.Access;
import wulan.rest.http.Authorizer;
import wulan.rest.http.RestRequest;
import wulan.rest.indices.IndexParameters;
import wulan.runtime.Json;
import wulan.runtime.WulanException;
import wulan.state.index.IndexOptions;

/** Parses the URL parameters of a search, which {@code _msearch} takes from each header line. */
public final class SearchParameters {
  /** The parameters that replace the body's key of the same name. */
  private static final List<String> SCALAR_BODY_KEYS =
      List.of("from", "size", "timeout", "terminate_after", "track_total_hits");

  private static final List<String> BOOLEAN_BODY_KEYS =
      List.of(
          "explain",
          "version",
          "seq_no_primary_term",
          "track_scores",
          "include_named_queries_score");
  private static final List<String> LIST_BODY_KEYS =
      List.of("stored_fields", "docvalue_fields", "stats");

  private SearchParameters() {}

  /**
   * Returns the body, in which parameters replace keys, and {@code sort} adds further sort keys.
   */
  static ObjectNode parseBodyWithParameters(RestRequest request) {
    ObjectNode body = request.getJsonBody();
    ObjectNode overrides = Json.createObject();
    for (String key : SCALAR_BODY_KEYS) {
      String value = request.getString(key);
      if (value != null) {
        overrides.put(key, value);
      }
    }
    for (String key : BOOLEAN_BODY_KEYS) {
      if (request.getString(key) != null) {
        overrides.put(key, request.getBoolean(key, false));
      }
    }
    for (String key : LIST_BODY_KEYS) {
      if (request.getString(key) != null) {
        request.getList(key).forEach(overrides.putArray(key)::add);
      }
    }
    String pipelineName = request.getString("search_pipeline");
    if (pipelineName != null && body.path("search_pipeline").isObject()) {
      throw WulanException.createIllegalArgument(
          "Both named and inline search pipeline were specified. Please only specify one or the other.");
    } else if (pipelineName != null) {
      overrides.put("search_pipeline", pipelineName);
    }
    List<String> sort = request.getList("sort");
    if (!sort.isEmpty()) {
      overrides
          .putArray("sort")
          .addAll(JsonOptions.toList(body.hasNonNull("sort") ? body.get("sort") : null, key -> key))
          .addAll(SortParser.convertParameter(sort));
    }
    SourceFilter source = SourceParameters.parseSourceFilter(request);
    if (source != null) {
      overrides.set(
          "_source",
          Json.MAPPER.valueToTree(
              source.enabled()
                  ? Map.of("includes", source.includes(), "excludes", source.excludes())
                  : false));
    }
    String suggestField = request.getString("suggest_field");
    if (suggestField != null) {
      overrides
          .putObject("suggest")
          .putObject(suggestField)
          .put("text", request.getString("suggest_text"))
          .putObject("term")
          .put("field", suggestField)
          .put("size", request.getString("suggest_size"))
          .put("suggest_mode", request.getString("suggest_mode"));
    }
    return body.setAll(overrides);
  }

  public static SearchScope parseScope(RestRequest request) {
    return new SearchScope(
        request.getList("index"),
        IndexParameters.parseOptions(request, IndexOptions.DEFAULT),
        request.getValues("routing"),
        Preference.parsePreference(request.getString("preference")));
  }

  /**
   * Checks the client's access, and returns {@code body}, confined if the client may read only the
   * documents of an alias's filter. A search that can depend on other documents needs more access.
   */
  static SearchBody authorizeSearch(
      RestRequest request, SearchScope scope, @Nullable ContextId pointInTimeId, SearchBody body) {
    Authorizer authorizer = request.getAuthorizer();
    String expression =
        pointInTimeId != null ? pointInTimeId.indexExpression() : scope.toIndexExpression();
    authorizer.authorizeRequest(Access.SEARCH, expression);
    if (!authorizer.isRevocable()) {
      return body;
    }
    List<String> expressions = new ArrayList<>(List.of(expression));
    if (pointInTimeId != null) {
      expressions.addAll(pointInTimeId.listFilteredIndices());
    }
    SearchBody maskedBody = TermDisclosure.replaceDocOrder(body, request.hasParameter("scroll"));
    if (TermDisclosure.revealsUnmatchedDocuments(maskedBody)) {
      expressions.forEach(indices -> authorizer.authorizeRequest(Access.READ, indices));
      return body;
    }
    return expressions.stream().allMatch(indices -> authorizer.permitsRequest(Access.READ, indices))
        ? body
        : maskedBody.toConfined();
  }

  /** Combines {@code parsed} with the parameters, and checks the client's access to the indices. */
  static SearchRequest parseRequest(
      RestRequest request,
      JsonNode json,
      ParsedBody parsed,
      SearchResponseWriter writer,
      @Nullable Boolean partialResultsSetting) {
    SearchScope scope = parseScope(request);
    ContextId pointInTimeId =
        parsed.pointInTimeId() == null ? null : ContextId.parseId(parsed.pointInTimeId());
    if (pointInTimeId != null && !scope.equals(SearchScope.createScope(List.of()))) {
      throw WulanException.createValidationError(
          "[indices], [indicesOptions], [routing] and [preference] cannot be used with point in time");
    }
    SearchBody body = authorizeSearch(request, scope, pointInTimeId, parsed.body());
    for (SortKey key : parsed.body().hits().sort()) {
      if (pointInTimeId == null && key instanceof SortKey.ShardDoc) {
        throw WulanException.createValidationError(
            "_shard_doc is only supported with point-in-time (PIT). Add a PIT or remove _shard_doc.");
      }
    }
    checkExecutionHints(request);
    boolean useGlobalStatistics =
        switch (request.getString("search_type", "query_then_fetch")) {
          case "query_then_fetch" -> false;
          case "dfs_query_then_fetch" -> true;
          default ->
              throw WulanException.createIllegalArgument(
                  "Unsupported search type [" + request.getString("search_type") + "]");
        };
    Boolean allowsPartialResults = findPartialResultsChoice(request, writer, partialResultsSetting);
    return new SearchRequest(
        scope,
        body,
        parsed.timeoutNanos() > 0 ? parsed.timeoutNanos() : SearchRequest.getClientTimeoutNanos(),
        Boolean.TRUE.equals(allowsPartialResults),
        useGlobalStatistics,
        getSource(request, json),
        describeCaller(request, json),
        allowsPartialResults == null && parsed.timeoutNanos() > 0);
  }

  /**
   * Returns whether the response may lack shards, or null if neither the request nor the cluster's
   * {@code setting} decides that. Then only a search's own {@code timeout} can leave it partial.
   */
  static @Nullable Boolean findPartialResultsChoice(
      RestRequest request, SearchResponseWriter writer, @Nullable Boolean setting) {
    String name = "allow_partial_search_results";
    Boolean choice = setting;
    if (request.getString(name) != null) {
      choice = request.getBoolean(name, false);
    }
    return writer.hidesFailures() ? Boolean.FALSE : choice;
  }

  /** {@code json} is a valid body. */
  static SearchCaller describeCaller(RestRequest request, JsonNode json) {
    JsonNode stats = json.path("stats");
    return new SearchCaller(
        request.getAuthorizer().getClientName(),
        request.getOpaqueId(),
        stats.isArray()
            ? stats.valueStream().map(JsonNode::asText).collect(Collectors.joining(","))
            : stats.asText(""),
        json.path("profile").asBoolean());
  }

  /** Returns the body for the slow-query log, with the parameter {@code q} if there is one. */
  static JsonNode getSource(RestRequest request, JsonNode json) {
    String uriQuery = request.getString("q");
    return uriQuery == null ? json : Json.createObject().put("q", uriQuery).set("body", json);
  }

  /**
   * Validates OpenSearch's tuning parameters, which cannot change a result and which clients send.
   */
  static void checkExecutionHints(RestRequest request) {
    request.getBoolean("request_cache", true);
    request.getBoolean("ccs_minimize_roundtrips", true);
    request.markReadIfEqual("phase_took", "false");
    checkMinimum(request, "batched_reduce_size", "batchedReduceSize", 2);
    checkMinimum(request, "max_concurrent_shard_requests", "maxConcurrentShardRequests", 1);
    checkMinimum(request, "pre_filter_shard_size", "preFilterShardSize", 1);
  }

  private static void checkMinimum(RestRequest request, String name, String label, int minimum) {
    int value = request.getInt(name, minimum);
    if (value < minimum) {
      throw WulanException.createIllegalArgument(
          "%s must be >= %d, but [%s] was %d".formatted(label, minimum, name, value));
    }
  }

  /** Parses {@code q} and its companion URL parameters; returns null without {@code q}. */
  public static @Nullable Query parseUriQuery(RestRequest request) {
    JsonNode json = convertUriQuery(request);
    return json == null ? null : QueryParser.parseQuery(json);
  }

  /** As {@link #parseUriQuery}, but returns the equivalent JSON. */
  static @Nullable JsonNode convertUriQuery(RestRequest request) {
    String text = request.getString("q");
    if (text == null) {
      return null;
    }
    ObjectNode options = Json.createObject().put("query", text);
    options.put("default_field", request.getString("df"));
    options.put("analyzer", request.getString("analyzer"));
    options.put("default_operator", request.getString("default_operator"));
    options.put("analyze_wildcard", request.getBoolean("analyze_wildcard", false));
    if (request.getString("lenient") != null) {
      options.put("lenient", request.getBoolean("lenient", false));
    }
    return Json.createObject().set("query_string", options);
  }
}
