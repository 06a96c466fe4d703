package wulan.bench.run;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;
import wulan.bench.http.HttpResult;
import wulan.bench.workload.OperationKind;

/**
 * Names the failures in one response, such as {@code write/503/unavailable_shards_exception}. The
 * body is parsed at the first failure. Not thread-safe.
 */
final class FailureKinds {
  private final HttpResult result;
  private @Nullable JsonNode body;

  FailureKinds(HttpResult result) {
    this.result = result;
  }

  /** {@code itemIndex} is the operation's index in a bulk request, and otherwise 0. */
  String describeFailure(OperationKind kind, int itemIndex) {
    String prefix = kind.isWrite() ? "write/" : kind == OperationKind.GET ? "get/" : "search/";
    if (result.status() < 0) {
      return prefix + (result.status() == HttpResult.NOT_SENT ? "not_sent" : "no_response");
    }
    JsonNode response = parseBody();
    if (result.isSuccess() && response.has("hits")) {
      return prefix + "partial/" + response.at("/_shards/failures/0/reason/type").asText("unknown");
    }
    JsonNode outcome =
        response.path("items").path(itemIndex).valueStream().findFirst().orElse(response);
    return prefix
        + outcome.path("status").asInt(result.status())
        + "/"
        + outcome.at("/error/type").asText("unknown");
  }

  private JsonNode parseBody() {
    if (body == null) {
      try {
        body = result.parseJson();
      } catch (UncheckedIOException e) {
        // The error page of a proxy is not JSON.
        body = MissingNode.getInstance();
      }
    }
    return body;
  }
}
