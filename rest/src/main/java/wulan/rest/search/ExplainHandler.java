package wulan.rest.search;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import wulan.api.document.SourceFilter;
import wulan.api.search.HitContent;
import wulan.api.search.SearchResponse;
import wulan.coordinator.search.SearchCoordinator;
import wulan.coordinator.search.SearchRequest;
import wulan.dsl.json.JsonOptions;
import wulan.rest.document.SourceParameters;
import wulan.rest.http.RestHandler;
import wulan.rest.http.RestRequest;
import wulan.rest.http.RestResponse;
import wulan.runtime.Callback;
import wulan.runtime.Json;
import wulan.runtime.WulanException;

/**
 * Serves {@code _explain} by two searches for the document. The first finds out whether it exists,
 * and which clauses it matches. Only if it matches the query, the second explains its score.
 */
record ExplainHandler(SearchCoordinator coordinator, DocumentLookups lookups)
    implements RestHandler {
  /** Starts the names that this class gives to clauses, which no client's name may equal. */
  private static final String NAME_PREFIX = "\0explain ";

  /** The clauses after this many are not reported one by one. */
  private static final int MAX_CLAUSE_COUNT = 100;

  /** A part of the query that a document must match or, if {@code prohibited}, must not. */
  private record Clause(JsonNode query, boolean prohibited) {}

  @Override
  public Action prepareAction(RestRequest request) {
    ObjectNode body = QueryRequest.parseBody(request);
    if (!body.hasNonNull("query")) {
      throw WulanException.createValidationError("query is missing");
    }
    return lookups.prepareSearch(request, body, () -> prepareSearches(request, body.get("query")));
  }

  private ThreadSafeAction prepareSearches(RestRequest request, JsonNode query) {
    String index = request.getRequiredString("index");
    String id = request.getRequiredString("id");
    SourceFilter sourceFilter = SourceParameters.parseSourceFilter(request);
    boolean returnsSource = sourceFilter != null && sourceFilter.enabled();
    ObjectNode idFilter = Json.createObject();
    idFilter.putObject("ids").putArray("values").add(id);
    ObjectNode scoreBody = Json.createObject().put("size", 1).put("_source", false);
    scoreBody.put("explain", true).set("query", query);
    SearchRequest scoreSearch =
        QueryRequest.createSearch(request, scoreBody.set("post_filter", idFilter));
    List<Clause> clauses = new ArrayList<>(List.of(new Clause(query, false)));
    addInnerClauses(query, clauses);
    SearchRequest clauseSearch =
        QueryRequest.createSearch(request, createClauseBody(idFilter, clauses, returnsSource));

    List<Clause> wholeQuery = clauses.subList(0, 1);
    SearchRequest wholeSearch =
        clauses.size() == 1
            ? clauseSearch
            : QueryRequest.createSearch(
                request, createClauseBody(idFilter, wholeQuery, returnsSource));

    return callback -> {
      BiConsumer<List<Clause>, SearchResponse> respond =
          (searchedClauses, response) -> {
            HitContent hit = findHit(response);
            ObjectNode json = Json.createObject();
            json.put("_index", hit == null ? index : hit.index()).put("_id", id);
            json.put("matched", false);
            if (hit == null) {
              callback.onSuccess(RestResponse.ofJson(404, json));
              return;
            }
            Set<String> matchedNames = listMatchedNames(hit);
            json.set("explanation", explainMismatch(searchedClauses, matchedNames));
            if (returnsSource) {
              byte[] source =
                  requireNonNull(sourceFilter).filterSource(requireNonNull(hit.source()));
              json.putObject("get").put("found", true).set("_source", Json.parseJson(source));
            }
            if (!matchedNames.contains(NAME_PREFIX + 0)) {
              callback.onSuccess(RestResponse.ofJson(200, json));
              return;
            }
            coordinator.executeSearch(
                scoreSearch,
                request::isCancelled,
                callback.onResult(scored -> callback.onSuccess(addScore(json, findHit(scored)))));
          };
      Consumer<WulanException> retryWholeQuery =
          failure -> {
            // A clause alone can fail on the document, which another clause excludes.
            if (clauses.size() > 1 && failure.getKind().isRequestError()) {
              coordinator.executeSearch(
                  wholeSearch,
                  request::isCancelled,
                  callback.onResult(response -> respond.accept(wholeQuery, response)));
            } else {
              callback.onFailure(failure);
            }
          };
      coordinator.executeSearch(
          clauseSearch,
          request::isCancelled,
          Callback.createCallback(response -> respond.accept(clauses, response), retryWholeQuery));
    };
  }

  /** Adds the required and the prohibited clauses of {@code query}, if it is a {@code bool}. */
  private static void addInnerClauses(JsonNode query, List<Clause> clauses) {
    for (String occurrence : List.of("must", "filter", "must_not")) {
      boolean prohibited = occurrence.equals("must_not");
      for (JsonNode clause : JsonOptions.toList(query.path("bool").get(occurrence), json -> json)) {
        if (clauses.size() <= MAX_CLAUSE_COUNT && clause.isObject()) {
          clauses.add(new Clause(clause, prohibited));
        }
      }
    }
  }

  private static ObjectNode createClauseBody(
      JsonNode idFilter, List<Clause> clauses, boolean returnsSource) {
    ObjectNode body = Json.createObject().put("size", 1).put("_source", returnsSource);
    ObjectNode bool = body.putObject("query").putObject("bool").set("filter", idFilter);
    ArrayNode optionalClauses = bool.putArray("should");
    for (int index = 0; index < clauses.size(); index++) {
      JsonNode clause = clauses.get(index).query().deepCopy();
      // A search refuses two inner hits of one name, and a clause occurs twice here.
      clause
          .findParents("inner_hits")
          .forEach(parent -> ((ObjectNode) parent).remove("inner_hits"));
      optionalClauses
          .addObject()
          .putObject("bool")
          .put("_name", NAME_PREFIX + index)
          .set("must", clause);
    }
    return body;
  }

  private static @Nullable HitContent findHit(SearchResponse response) {
    return response.hits().hits().isEmpty() ? null : response.hits().hits().getFirst().content();
  }

  private static Set<String> listMatchedNames(HitContent hit) {
    Set<String> names = new HashSet<>();
    if (hit.extras() != null) {
      hit.extras().path("matched_queries").forEach(name -> names.add(name.asText()));
    }
    return names;
  }

  private static ObjectNode explainMismatch(List<Clause> clauses, Set<String> matchedNames) {
    ObjectNode explanation = createMismatch("the document does not match the query");
    for (int index = 1; index < clauses.size(); index++) {
      Clause clause = clauses.get(index);
      if (matchedNames.contains(NAME_PREFIX + index) == clause.prohibited()) {
        String problem =
            clause.prohibited() ? "match on prohibited clause " : "no match on required clause ";
        explanation.withArrayProperty("details").add(createMismatch(problem + clause.query()));
      }
    }
    return explanation;
  }

  private static ObjectNode createMismatch(String description) {
    ObjectNode explanation = Json.createObject().put("value", 0.0).put("description", description);
    explanation.putArray("details");
    return explanation;
  }

  /** {@code hit} is null if a write between the two searches has ended the match. */
  private static RestResponse addScore(ObjectNode json, @Nullable HitContent hit) {
    if (hit != null) {
      json.put("matched", true)
          .set("explanation", requireNonNull(hit.extras()).get("_explanation"));
    }
    return RestResponse.ofJson(200, json);
  }
}
