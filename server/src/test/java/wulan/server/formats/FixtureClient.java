package wulan.server.formats;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import wulan.runtime.Json;
import wulan.server.launcher.NodeClient;

/**
 * Sends requests to the cluster of a fixture. An exchange is a request with its expected response,
 * as a fixture's {@code expected.json} stores it.
 */
@FunctionalInterface
interface FixtureClient {
  /** {@code body} is JSON, or null. */
  record Request(String method, String path, String body) {
    ObjectNode createExchange(NodeClient.Response response) {
      return Json.createObject()
          .put("method", method)
          .put("path", path)
          .put("body", body)
          .put("status", response.status())
          .set("response", response.body());
    }
  }

  NodeClient.Response sendRequest(String method, String path, String body)
      throws IOException, InterruptedException;

  default JsonNode sendOk(String method, String path, String body)
      throws IOException, InterruptedException {
    NodeClient.Response response = sendRequest(method, path, body);
    assertThat(response.status())
        .as("%s %s answered %s", method, path, response.body())
        .isBetween(200, 299);
    return response.body();
  }

  default ObjectNode recordExchange(Request request) throws IOException, InterruptedException {
    return request.createExchange(sendRequest(request.method(), request.path(), request.body()));
  }

  /** Sends the request of {@code exchange} with {@code pathSuffix}, and expects its response. */
  default void checkExchange(JsonNode exchange, String pathSuffix)
      throws IOException, InterruptedException {
    String path = exchange.path("path").asText() + pathSuffix;
    String body = exchange.path("body").textValue();
    assertThat(sendRequest(exchange.path("method").asText(), path, body))
        .as("%s %s", path, body)
        .isEqualTo(
            new NodeClient.Response(exchange.path("status").asInt(), exchange.path("response")));
  }
}
