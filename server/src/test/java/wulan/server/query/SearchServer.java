package wulan.server.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import wulan.engine.cases.SearchSummary;

/** A Wulan Search or OpenSearch node that tests load and search over HTTP. */
record SearchServer(URI uri) {
  /** Names an OpenSearch 3.5 node, on which tests recreate the indices {@code wulan-test-*}. */
  static final String PEER_PROPERTY = "wulan.peer.url";

  /** Accepts duplicate keys, which keyed buckets have if their format is ambiguous. */
  private static final ObjectMapper MAPPER = new ObjectMapper();

  private static final int BULK_SIZE = 5000;
  private static final HttpClient CLIENT =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  /** Recreates an index with documents whose IDs are in the field {@code id}. */
  void loadIndex(String index, String definition, List<? extends JsonNode> documents) {
    sendRequest("DELETE", "/" + index, "");
    assertThat(sendRequest("PUT", "/" + index, definition).path("error").toString()).isEmpty();
    for (int start = 0; start < documents.size(); start += BULK_SIZE) {
      StringBuilder bulk = new StringBuilder();
      for (JsonNode document :
          documents.subList(start, Math.min(documents.size(), start + BULK_SIZE))) {
        bulk.append("{\"index\":{\"_id\":")
            .append(document.get("id"))
            .append("}}\n")
            .append(document)
            .append('\n');
      }
      assertThat(
              sendRequest("POST", "/" + index + "/_bulk?refresh=true", bulk.toString())
                  .path("errors")
                  .asBoolean(true))
          .isFalse();
    }
  }

  /** Returns the {@link SearchSummary} of a search. */
  JsonNode summarizeSearch(String index, JsonNode body, boolean usesGlobalStatistics) {
    String searchType = usesGlobalStatistics ? "dfs_query_then_fetch" : "query_then_fetch";
    return SearchSummary.summarizeResponse(
        sendRequest(
            "POST",
            "/" + index + "/_search?typed_keys=true&search_type=" + searchType,
            body.toString()));
  }

  record Response(int status, JsonNode body) {}

  JsonNode sendRequest(String method, String path, String body) {
    return fetchResponse(method, path, body).body();
  }

  Response fetchResponse(String method, String path, String body) {
    HttpRequest request =
        HttpRequest.newBuilder(uri.resolve(path))
            .header("Content-Type", "application/json")
            .method(method, HttpRequest.BodyPublishers.ofString(body))
            .build();
    try {
      HttpResponse<String> response = CLIENT.send(request, HttpResponse.BodyHandlers.ofString());
      return new Response(response.statusCode(), MAPPER.readTree(response.body()));
    } catch (IOException | InterruptedException exception) {
      throw new IllegalStateException(method + " " + path + " failed on " + uri, exception);
    }
  }
}
