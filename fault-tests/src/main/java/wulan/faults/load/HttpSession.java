package wulan.faults.load;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import wulan.faults.history.Call;

/**
 * Sends one thread's requests to one node. The JDK's client repeats only GET requests by itself.
 */
public final class HttpSession {
  /** A call and its body, which is a missing node if there was no response. */
  public record Response(Call call, JsonNode json) {
    public boolean isOk() {
      return call.status() == 200;
    }
  }

  /** Longer than every server-side timeout that the workload requests. */
  private static final Duration TIMEOUT = Duration.ofSeconds(40);

  private static final ObjectMapper MAPPER = new ObjectMapper();

  final Recording recording;
  private final String node;
  private long scheduledMicros;
  private Semaphore permits;

  /** The latency of the first request counts from {@code scheduledMicros}. */
  HttpSession(Recording recording, String node, long scheduledMicros) {
    this.recording = recording;
    this.node = node;
    this.permits = recording.getPermits(node);
    this.scheduledMicros = scheduledMicros;
  }

  public HttpSession(Recording recording, String node) {
    this(recording, node, Long.MAX_VALUE);
  }

  /** Returns a session for a test's own requests, which are sent even if the load's are stalled. */
  public static HttpSession createProbe(Recording recording, String node) {
    HttpSession session = new HttpSession(recording, node);
    session.permits = new Semaphore(1);
    return session;
  }

  public Response sendGet(String path) {
    return sendRequest("GET", path, "");
  }

  public Response sendRequest(String method, String path, String body) {
    long startMicros = recording.getTimeMicros();
    int status = Call.NOT_SENT;
    String error = "the client's limit of requests in flight is reached";
    JsonNode json = MissingNode.getInstance();
    if (permits.tryAcquire()) {
      // HttpRequest.timeout does not cover the body, during which a node may be paused.
      var future =
          recording.httpClient.sendAsync(
              HttpRequest.newBuilder(URI.create(node + path))
                  .header("Content-Type", "application/json")
                  .method(method, HttpRequest.BodyPublishers.ofString(body))
                  .build(),
              HttpResponse.BodyHandlers.ofByteArray());
      try {
        HttpResponse<byte[]> response = future.get(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
        json = MAPPER.readTree(response.body());
        status = response.statusCode();
        error = describeError(json);
      } catch (IOException exception) {
        status = Call.MALFORMED;
        error = exception.toString();
      } catch (ExecutionException | TimeoutException | InterruptedException exception) {
        future.cancel(true);
        Throwable cause = Objects.requireNonNullElse(exception.getCause(), exception);
        status =
            cause instanceof ConnectException || cause instanceof HttpConnectTimeoutException
                ? Call.NOT_SENT
                : Call.NO_RESPONSE;
        error = cause.toString();
        if (exception instanceof InterruptedException) {
          Thread.currentThread().interrupt();
        }
      } finally {
        permits.release();
      }
    }
    Call call =
        new Call(
            node,
            Math.min(scheduledMicros, startMicros),
            startMicros,
            recording.getTimeMicros(),
            status,
            error);
    scheduledMicros = Long.MAX_VALUE;
    return new Response(call, json);
  }

  /** Returns the error of a response or item, or else its first shard failure, or else "". */
  static String describeError(JsonNode json) {
    JsonNode error = json.has("error") ? json.path("error") : json.at("/_shards/failures/0/reason");
    return error.isMissingNode()
        ? ""
        : error.path("type").asText() + ": " + error.path("reason").asText();
  }
}
