package wulan.bench.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * The outcome of an {@link HttpCall}.
 *
 * @param status the HTTP status, {@link #NOT_SENT} or {@link #NO_RESPONSE}
 * @param body the response body, or the cause as text if there was no response
 */
public record HttpResult(int status, byte[] body) {
  /** No byte of the request left the client, so the server did not execute it. */
  public static final int NOT_SENT = -1;

  /** The request timed out or its connection closed. The server may execute it at any time. */
  public static final int NO_RESPONSE = -2;

  private static final ObjectMapper MAPPER = new ObjectMapper();
  private static final int MAX_DESCRIPTION_BYTES = 400;

  static HttpResult createFailure(int status, String cause) {
    return new HttpResult(status, cause.getBytes(UTF_8));
  }

  public boolean isSuccess() {
    return status >= 200 && status < 300;
  }

  /** Returns whether the same request may succeed later. */
  public boolean isTransientFailure() {
    return status < 0 || status == 408 || status == 429 || status >= 500;
  }

  public JsonNode parseJson() {
    try {
      return MAPPER.readTree(body);
    } catch (IOException e) {
      throw new UncheckedIOException("the response body is not JSON: " + this, e);
    }
  }

  @Override
  public String toString() {
    String text = new String(body, 0, Math.min(body.length, MAX_DESCRIPTION_BYTES), UTF_8);
    return status < 0 ? text : "HTTP " + status + " " + text;
  }
}
