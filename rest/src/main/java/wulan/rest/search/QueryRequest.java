package wulan.rest.search;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import org.jspecify.annotations.Nullable;
import wulan.coordinator.search.SearchRequest;
import wulan.coordinator.search.SearchScope;
import wulan.dsl.search.SearchBodyParser;
import wulan.rest.http.RestRequest;
import wulan.runtime.WulanException;

/** What the endpoints share whose body has only a {@code query}. */
final class QueryRequest {
  private QueryRequest() {}

  /** Returns the body, in which the parameter {@code q} replaces the query. */
  static ObjectNode parseBody(RestRequest request) {
    ObjectNode body = request.getJsonBody();
    body.fieldNames()
        .forEachRemaining(
            key -> {
              if (!key.equals("query")) {
                throw WulanException.createParsingError("request does not support [" + key + "]");
              }
            });
    @Nullable JsonNode uriQuery = SearchParameters.convertUriQuery(request);
    return uriQuery == null ? body : body.set("query", uriQuery);
  }

  /**
   * Returns the search of {@code body}, which fails if a shard does. Checks the client's access.
   */
  static SearchRequest createSearch(RestRequest request, JsonNode body) {
    SearchScope scope = SearchParameters.parseScope(request);
    return new SearchRequest(
        scope,
        SearchParameters.authorizeSearch(
            request, scope, null, SearchBodyParser.parseBody(body, null, false).body()),
        SearchRequest.getClientTimeoutNanos(),
        false,
        false,
        body,
        SearchParameters.describeCaller(request, body),
        false);
  }
}
