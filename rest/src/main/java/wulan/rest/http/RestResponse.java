package wulan.rest.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Failure;
import wulan.runtime.memory.ResponseBudget;

/** An HTTP response. Its body is rendered later, on any thread, so it captures immutable values. */
public sealed interface RestResponse {
  int status();

  /**
   * Returns the size of the hits or documents that a {@link ResponseBudget} has admitted for the
   * body.
   */
  default long admittedBytes() {
    return 0;
  }

  default PartialFailure partialFailure() {
    return PartialFailure.NONE;
  }

  /** Writes one JSON value. */
  @FunctionalInterface
  interface JsonWriter {
    void writeJson(JsonGenerator generator) throws IOException;
  }

  /**
   * A JSON body, to which the server applies {@code pretty} and {@code filter_path}.
   *
   * @param location the URL of a document that the request has created, or null
   * @param failurePaths see {@link #withFailurePaths}
   */
  record JsonBody(
      int status,
      JsonWriter writer,
      long admittedBytes,
      @Nullable String location,
      List<String> failurePaths,
      PartialFailure partialFailure)
      implements RestResponse {
    public JsonBody(int status, JsonWriter writer, long admittedBytes, @Nullable String location) {
      this(status, writer, admittedBytes, location, List.of(), PartialFailure.NONE);
    }
  }

  /** A body that is sent as it is. */
  record RawBody(int status, String contentType, byte[] body) implements RestResponse {}

  static RestResponse ofJson(int status, JsonWriter writer) {
    return new JsonBody(status, writer, 0, null);
  }

  default RestResponse withAdmittedBytes(long byteCount) {
    return this instanceof JsonBody body
        ? new JsonBody(
            status(),
            body.writer(),
            byteCount,
            body.location(),
            body.failurePaths(),
            body.partialFailure())
        : this;
  }

  /**
   * Marks a response in which an item has failed. It is not filtered unless {@code filter_path}
   * keeps one of the dotted {@code paths}, each of which shows the failure. Empty if none has.
   */
  default RestResponse withFailurePaths(List<String> paths) {
    return this instanceof JsonBody body
        ? new JsonBody(
            status(),
            body.writer(),
            body.admittedBytes(),
            body.location(),
            paths,
            body.partialFailure())
        : this;
  }

  default RestResponse withPartialFailure(PartialFailure failure) {
    return this instanceof JsonBody body
        ? new JsonBody(
            status(),
            body.writer(),
            body.admittedBytes(),
            body.location(),
            body.failurePaths(),
            failure)
        : this;
  }

  static RestResponse ofJson(int status, JsonNode body) {
    return ofJson(status, generator -> generator.writeTree(body));
  }

  static RestResponse ofText(int status, String body) {
    return new RawBody(status, "text/plain; charset=UTF-8", body.getBytes(UTF_8));
  }

  static RestResponse ofFailure(Failure failure) {
    return ofJson(
        failure.status(), generator -> FailureWriter.writeErrorResponse(generator, failure));
  }
}
