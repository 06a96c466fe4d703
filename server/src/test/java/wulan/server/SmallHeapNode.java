package wulan.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CompletionException;
import wulan.runtime.Nanos;
import wulan.server.TestCluster.Response;
import wulan.server.launcher.ClusterLauncher;
import wulan.server.launcher.ClusterOptions;
import wulan.server.launcher.NodeClient;
import wulan.server.launcher.NodeProcess;
import wulan.server.security.CertificateAuthority;
import wulan.server.security.SecurityDirectory;

/** A node process with a heap of 256 MB and TLS, and the requests that it has failed. */
public final class SmallHeapNode implements AutoCloseable {
  private static final int QUOTED_LOG_LENGTH = 600;

  private final NodeProcess process;
  private final HttpClient client;
  private final String credential;
  private final List<String> failures = new ArrayList<>();

  /** The node's {@code --repository-path} is the subdirectory {@code repositories}. */
  public SmallHeapNode(Path directory) throws Exception {
    CertificateAuthority authority = new CertificateAuthority(directory.resolve("certificates"));
    credential =
        "admin:" + authority.createFiles(List.of("127.0.0.1"), Duration.ofDays(1)).orElseThrow();
    client =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .sslContext(
                SecurityDirectory.createClientContext(
                    authority.getNodeDirectory().getCaCertificate()))
            .build();
    ClusterOptions options = new ClusterOptions();
    options.directory = directory;
    options.masterCount = 0;
    options.dataNodeCount = 1;
    options.heapSize = "256m";
    options.processorCount = 2;
    options.nodeOptions =
        "--repository-path " + Files.createDirectories(directory.resolve("repositories"));
    options.firstHttpPort = TestCluster.findFreePortRange(1);
    options.securityDirectory = authority.getNodeDirectory().path();
    options.noWait = true;
    process = ClusterLauncher.startCluster(options).nodes().getFirst();
    waitUntilReady();
    sendOk("PUT", "/_cluster/settings", NodeClient.NO_DISK_WATERMARKS);
  }

  /** {@code body} is JSON or NDJSON, or null. */
  public Response sendRequest(String method, String path, String body) {
    return TestCluster.sendRequest(
        client,
        HttpRequest.newBuilder(URI.create(process.http() + path))
            .header(
                "Authorization",
                "Basic " + Base64.getEncoder().encodeToString(credential.getBytes(UTF_8))),
        method,
        body);
  }

  /** Sends a request, asserts a 2xx status and returns the JSON response. */
  public JsonNode sendOk(String method, String path, String body) {
    Response response = sendRequest(method, path, body);
    assertThat(response.status())
        .as("%s %s answered %.500s", method, path, response.body())
        .isBetween(200, 299);
    return response.parseJson();
  }

  /**
   * Sends a request, records a failure if it causes a 5xx, and returns its status. Throws if it
   * gets no response. The test's output has the status and duration of each request.
   */
  public int checkRequest(String description, String method, String path, String body) {
    String request = "%s %.80s with %.100s".formatted(method, path, description);
    long startNanos = System.nanoTime();
    Response response;
    try {
      response = sendRequest(method, path, body);
    } catch (CompletionException exception) {
      throw new AssertionError(
          "%s got no response; the log ends with: %s".formatted(request, readLogEnd()), exception);
    }
    System.out.printf(
        "%d in %d ms: %s: %.200s%n",
        response.status(),
        Nanos.toMillis(System.nanoTime() - startNanos),
        request,
        response.body());
    if (response.status() >= 500 || response.body().contains("\"internal_error\"")) {
      failures.add("%s: %.300s".formatted(request, response.body()));
    }
    return response.status();
  }

  /** Kills the node, which must then open and search all that it has accepted. */
  public void assertNoFailureAndRestart() throws Exception {
    assertThat(failures).isEmpty();
    assertThat(process.findProcess()).as("the log ends with: %s", readLogEnd()).isPresent();
    process.killProcess();
    process.startProcess();
    waitUntilReady();
    sendOk("GET", "/_cluster/health?wait_for_status=yellow&timeout=100s", null);
    assertThat(sendOk("GET", "/_search?size=0", null).at("/_shards/failed").asInt()).isZero();
  }

  @Override
  public void close() {
    process.killProcess();
  }

  private void waitUntilReady() throws Exception {
    NodeClient nodeClient = process.createClient();
    TestCluster.waitUntilStarted(List.of(process), () -> nodeClient.checkReadiness(process));
  }

  private String readLogEnd() {
    try {
      String log = Files.readString(Path.of(process.logFile()));
      return log.substring(Math.max(0, log.length() - QUOTED_LOG_LENGTH));
    } catch (IOException exception) {
      return exception.toString();
    }
  }
}
