package wulan.server.launcher;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.Base64;
import java.util.Optional;
import java.util.function.Consumer;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Json;
import wulan.runtime.WulanException;
import wulan.server.security.SecurityDirectory;

/**
 * Sends the commands' requests to nodes. The credential is {@code NAME:SECRET} from {@code
 * WULAN_CREDENTIAL}.
 */
public final class NodeClient {
  /** A status with its JSON body. */
  public record Response(int status, JsonNode body) {}

  /** A body for {@code PUT /_cluster/settings}. */
  public static final String NO_DISK_WATERMARKS =
      "{\"transient\":{\"cluster.routing.allocation.disk.threshold_enabled\":false}}";

  private final HttpClient client;
  private final @Nullable String credential;

  public NodeClient(@Nullable Path caCertificate) throws IOException {
    this(caCertificate, System.getenv("WULAN_CREDENTIAL"));
  }

  public NodeClient(@Nullable Path caCertificate, @Nullable String credential) throws IOException {
    HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
    if (caCertificate != null) {
      builder.sslContext(SecurityDirectory.createClientContext(caCertificate));
    }
    this.client = builder.build();
    this.credential = credential;
  }

  public Response sendRequest(String method, String url, @Nullable JsonNode body, Duration timeout)
      throws IOException, InterruptedException {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(url))
            .timeout(timeout)
            .header("Content-Type", "application/json")
            .method(
                method,
                body == null
                    ? HttpRequest.BodyPublishers.noBody()
                    : HttpRequest.BodyPublishers.ofByteArray(Json.toBytes(body)));
    if (credential != null) {
      request.header(
          "Authorization",
          "Basic " + Base64.getEncoder().encodeToString(credential.strip().getBytes(UTF_8)));
    }
    try {
      HttpResponse<byte[]> response =
          client.send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
      return new Response(response.statusCode(), Json.parseJson(response.body()));
    } catch (IOException | WulanException exception) {
      throw new IOException(
          method + " " + url + " failed: " + describeFailure(exception), exception);
    }
  }

  private static String describeFailure(Exception exception) {
    return switch (exception) {
      case ConnectException _ -> "cannot connect; check that a node listens at that address";
      case SSLHandshakeException _ ->
          "the TLS handshake failed; check --ca-certificate, and that the node certificate's --hosts has this host ("
              + exception.getMessage()
              + ")";
      case HttpTimeoutException _ -> exception.toString();
      default ->
          "no valid response; check that this is a node's HTTP port, with https:// if it has a --security-dir ("
              + exception
              + ")";
    };
  }

  /** Lets a temporary cluster recover and move copies however full the machine's disk is. */
  public void disableDiskWatermarks(String url) throws IOException, InterruptedException {
    Response response =
        sendRequest(
            "PUT",
            url + "/_cluster/settings",
            Json.parseJson(NO_DISK_WATERMARKS),
            Duration.ofSeconds(90));
    if (response.status != 200) {
      throw new IOException("cannot disable the disk watermarks: " + response.body);
    }
  }

  /** Returns whether the node answers {@code /_ready} with 200. */
  public boolean checkReadiness(NodeProcess node) throws InterruptedException {
    try {
      return sendRequest("GET", node.http() + "/_ready", null, Duration.ofSeconds(2)).status == 200;
    } catch (IOException _) {
      return false;
    }
  }

  /**
   * Returns the node's view of cluster health, or nothing while it cannot answer. Throws if its
   * certificate or the credential is refused, which no retry changes.
   */
  public Optional<JsonNode> fetchHealth(NodeProcess node) throws IOException, InterruptedException {
    return fetchHealth(node, _ -> {});
  }

  /** As {@link #fetchHealth(NodeProcess)}; {@code onUnavailable} gets why there is no result. */
  Optional<JsonNode> fetchHealth(NodeProcess node, Consumer<String> onUnavailable)
      throws IOException, InterruptedException {
    Response response;
    try {
      response =
          sendRequest(
              "GET", node.http() + "/_cluster/health?timeout=1s", null, Duration.ofSeconds(2));
    } catch (IOException exception) {
      if (isCertificateFailure(exception)) {
        throw exception;
      }
      onUnavailable.accept(String.valueOf(exception.getMessage()));
      return Optional.empty();
    }
    if (response.status == 401 || response.status == 403) {
      throw new IOException(
          node.name() + " refuses the credential; set WULAN_CREDENTIAL to admin:SECRET");
    }
    if (response.status != 200) {
      onUnavailable.accept(response.body.at("/error/reason").asText("status " + response.status));
      return Optional.empty();
    }
    return Optional.of(response.body);
  }

  /** A handshake also fails when a node exits, so its exception type alone is not final. */
  private static boolean isCertificateFailure(@Nullable Throwable failure) {
    return failure != null
        && (failure instanceof CertificateException || isCertificateFailure(failure.getCause()));
  }
}
