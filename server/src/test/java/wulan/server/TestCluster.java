package wulan.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import picocli.CommandLine;
import wulan.runtime.Json;
import wulan.runtime.Unit;
import wulan.runtime.network.Lane;
import wulan.runtime.network.NodeAddress;
import wulan.server.launcher.NodeClient;
import wulan.server.launcher.NodeProcess;

/**
 * Nodes in this JVM, with real sockets and disks, driven over HTTP. The first node is the master.
 */
public final class TestCluster implements AutoCloseable {
  /** An HTTP response. */
  public record Response(int status, String body) {
    public JsonNode parseJson() {
      return Json.parseJson(body);
    }
  }

  private static final HttpClient CLIENT =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  private static final PortAllocator PORT_ALLOCATOR = new PortAllocator();

  private final Path directory;
  private final List<String> extraArguments;
  private final List<NodeOptions> options = new ArrayList<>();
  private final Map<Integer, Node> runningNodes = new ConcurrentHashMap<>();
  private final AtomicInteger haltCount = new AtomicInteger();

  /** Starts {@code nodeCount} data nodes and waits until they have joined. */
  public TestCluster(Path directory, int nodeCount, String... extraArguments) throws IOException {
    this.directory = directory;
    this.extraArguments = List.of(extraArguments);
    for (int i = 0; i < nodeCount; i++) {
      addNode();
    }
    sendOk("PUT", "/_cluster/settings", NodeClient.NO_DISK_WATERMARKS);
  }

  /** Starts one more data node, waits until it has joined, and returns its index. */
  public int addNode() throws IOException {
    int index = options.size();
    String transport = "127.0.0.1:" + findFreePortRange(1);
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "--name",
                "node-" + index,
                "--roles",
                index == 0 ? "master,data" : "data",
                "--data-dir",
                getDataDirectory(index).toString(),
                "--http",
                "127.0.0.1:" + findFreePortRange(1),
                "--transport",
                transport,
                "--masters",
                index == 0 ? transport : options.getFirst().transportAddress.toString()));
    arguments.addAll(extraArguments);
    NodeOptions nodeOptions = new NodeOptions();
    new CommandLine(nodeOptions)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .registerConverter(NodeAddress.class, NodeAddress::parseAddress)
        .parseArgs(arguments.toArray(String[]::new));
    options.add(nodeOptions);
    startNode(index);
    sendOk(index, "GET", "/_cluster/health?wait_for_nodes=" + runningNodes.size(), null);
    return index;
  }

  public void startNode(int index) throws IOException {
    runningNodes.put(index, new Node(options.get(index), haltCount::incrementAndGet));
  }

  /** Stops a node without a hand-over, as a kill would. */
  public void stopNode(int index) throws IOException {
    runningNodes.remove(index).close();
  }

  /** Stops nodes as a kill would, with no state version of the master on node-0 in between. */
  void stopNodesAtOnce(int... indices) throws IOException {
    CompletableFuture<Unit> blocked = new CompletableFuture<>();
    CompletableFuture<Unit> stopped = new CompletableFuture<>();
    runningNodes
        .get(0)
        .getRuntime()
        .getLane(Lane.Kind.STATE)
        .scheduler()
        .executeTask(
            () -> {
              blocked.complete(Unit.INSTANCE);
              stopped.join();
            });
    blocked.join();
    try {
      for (int index : indices) {
        stopNode(index);
      }
    } finally {
      stopped.complete(Unit.INSTANCE);
    }
  }

  /** Stops a node as SIGTERM does. */
  public void stopNodeGracefully(int index) throws IOException {
    runningNodes.get(index).stopGracefully();
    stopNode(index);
  }

  /** Returns the options with which the node starts next, which the caller can change. */
  NodeOptions getOptions(int index) {
    return options.get(index);
  }

  Node getNode(int index) {
    return runningNodes.get(index);
  }

  public Path getDataDirectory(int index) {
    return directory.resolve("node-" + index);
  }

  public URI getUri(int index) {
    return URI.create("http://" + options.get(index).httpAddress);
  }

  /** Sends a request to one node. {@code body} is JSON or NDJSON, or null. */
  public Response sendRequest(int index, String method, String path, String body) {
    return sendRequest(
        CLIENT, HttpRequest.newBuilder(URI.create(getUri(index) + path)), method, body);
  }

  static Response sendRequest(
      HttpClient client, HttpRequest.Builder builder, String method, String body) {
    HttpRequest request =
        builder
            .timeout(Duration.ofMinutes(2))
            .header("Content-Type", "application/json")
            .method(
                method,
                body == null
                    ? HttpRequest.BodyPublishers.noBody()
                    : HttpRequest.BodyPublishers.ofString(body))
            .build();
    HttpResponse<String> response =
        client.sendAsync(request, HttpResponse.BodyHandlers.ofString()).join();
    return new Response(response.statusCode(), response.body());
  }

  public Response sendRequest(String method, String path, String body) {
    return sendRequest(0, method, path, body);
  }

  /** Sends a request, asserts a 2xx status and returns the JSON response. */
  public JsonNode sendOk(int index, String method, String path, String body) {
    Response response = sendRequest(index, method, path, body);
    assertThat(response.status())
        .as("%s %s answered %s", method, path, response.body())
        .isBetween(200, 299);
    return response.parseJson();
  }

  public JsonNode sendOk(String method, String path, String body) {
    return sendOk(0, method, path, body);
  }

  /** Sends JSON in which single quotes stand for double quotes, and asserts the status. */
  public JsonNode sendExpecting(int expectedStatus, String method, String path, String body) {
    Response response = sendRequest(method, path, body == null ? null : body.replace('\'', '"'));
    assertThat(response.status()).as(response.body()).isEqualTo(expectedStatus);
    return response.parseJson();
  }

  /** Waits until all running nodes have joined and every shard copy is in sync. */
  public void waitForGreen() {
    for (int index : runningNodes.keySet()) {
      sendOk(
          index,
          "GET",
          "/_cluster/health?wait_for_status=green&timeout=90s&wait_for_nodes="
              + runningNodes.size(),
          null);
    }
  }

  @Override
  public void close() throws IOException {
    for (int index : List.copyOf(runningNodes.keySet())) {
      stopNode(index);
    }
    assertThat(haltCount).as("the number of times that a node halted itself").hasValue(0);
  }

  /** Polls {@code condition} until it holds, for at most two minutes. */
  public static void waitUntil(Callable<Boolean> condition) throws Exception {
    Instant deadline = Instant.now().plus(Duration.ofMinutes(2));
    while (!condition.call()) {
      assertThat(Instant.now())
          .as("the time at which the condition still fails")
          .isBefore(deadline);
      Thread.sleep(50);
    }
  }

  /** Like {@link #waitUntil}, but a timeout quotes the logs of {@code nodes}. */
  public static void waitUntilStarted(List<NodeProcess> nodes, Callable<Boolean> condition)
      throws Exception {
    try {
      waitUntil(condition);
    } catch (AssertionError timeout) {
      StringBuilder message = new StringBuilder("the cluster did not start");
      for (NodeProcess node : nodes) {
        message.append(
            "%nlog of %s:%n%s".formatted(node.name(), Files.readString(Path.of(node.logFile()))));
      }
      throw new AssertionError(message.toString(), timeout);
    }
  }

  /** Returns the first of {@code count} free ports, for which the ports 500 higher are free too. */
  public static int findFreePortRange(int count) throws IOException {
    return PORT_ALLOCATOR.allocateRange(count);
  }
}
