package wulan.dsl.query;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Base64;
import org.jspecify.annotations.Nullable;
import wulan.dsl.json.JsonOptions;
import wulan.runtime.Json;
import wulan.runtime.WulanException;

/** Decodes the {@code query} option of a {@code wrapper} query. */
public final class WrappedQueries {
  private WrappedQueries() {}

  /** Returns the query in {@code wrapper}, or null if it has none, as with a field of that name. */
  public static @Nullable JsonNode findQuery(JsonNode wrapper) {
    if (!wrapper.path("query").isTextual()) {
      return null;
    }
    try {
      return decodeQuery(new JsonOptions("wrapper", wrapper));
    } catch (WulanException _) {
      return null;
    }
  }

  static JsonNode decodeQuery(JsonOptions options) {
    byte[] json;
    try {
      json = Base64.getDecoder().decode(options.getText("query"));
    } catch (IllegalArgumentException exception) {
      throw options.createFailure("[query] is not valid Base64: " + exception.getMessage());
    }
    JsonNode query = Json.parseRequest(json, 0, json.length);
    // Nested wrappers would multiply the limit on JSON depth.
    if (query.findValue("wrapper") != null) {
      throw options.createFailure("[query] cannot contain another [wrapper]");
    }
    return query;
  }
}
