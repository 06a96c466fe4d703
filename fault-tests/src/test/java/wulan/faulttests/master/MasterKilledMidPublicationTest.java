package wulan.faulttests.master;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import wulan.faults.cluster.PortBlock;
import wulan.faults.cluster.TestJvm;
import wulan.runtime.Json;
import wulan.server.launcher.ClusterLauncher;
import wulan.server.launcher.ClusterOptions;
import wulan.server.launcher.Manifest;
import wulan.server.launcher.NodeClient;
import wulan.server.launcher.NodeProcess;

/** S3 and scenario 1 with real processes. {@code -Dwulan.rounds} sets the kills of each test. */
class MasterKilledMidPublicationTest {
  private static final int ROUND_COUNT = Integer.getInteger("wulan.rounds", 10);
  private static final int MASTER_COUNT = 3;
  private static final int DATA_NODE_COUNT = 4;
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private record LocalState(
      long version, String hash, String masterName, int onlineNodeCount, Set<String> fields) {}

  @TempDir private Path directory;
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final Map<Long, String> hashes = new HashMap<>();
  private final Map<NodeProcess, Long> versions = new HashMap<>();

  /** The fields that any node has applied, which includes the acknowledged ones. */
  private final Set<String> appliedFields = new HashSet<>();

  private PortBlock ports;
  private Manifest manifest;
  private NodeClient client;
  private List<NodeProcess> dataNodes;

  @BeforeEach
  void startCluster() throws Exception {
    ClusterOptions options = new ClusterOptions();
    TestJvm.configureNodes(options);
    options.directory = directory;
    options.masterCount = MASTER_COUNT;
    options.dataNodeCount = DATA_NODE_COUNT;
    ports = PortBlock.reservePorts();
    options.firstHttpPort = ports.firstPort();

    manifest = ClusterLauncher.startCluster(options);
    dataNodes = manifest.nodes().subList(MASTER_COUNT, MASTER_COUNT + DATA_NODE_COUNT);
    client = dataNodes.getFirst().createClient();
    assertThat(
            client
                .sendRequest("PUT", dataNodes.getFirst().http() + "/listings", null, TIMEOUT)
                .status())
        .isEqualTo(200);
  }

  @AfterEach
  void stopCluster() throws Exception {
    if (manifest != null) {
      manifest.killAll();
    }
    if (ports != null) {
      ports.close();
    }
    executor.shutdownNow();
  }

  /**
   * A node has one unanswered publication at most. So a frozen node gets the first of two changes
   * in its socket, and never the second.
   */
  @Test
  void convergesWhenHalfOfTheNodesHaveTheLastVersion() throws Exception {
    List<NodeProcess> upToDateNodes = dataNodes.subList(0, 2);
    List<NodeProcess> laggingNodes = dataNodes.subList(2, 4);
    int splitCount = 0;
    for (int round = 0; round < ROUND_COUNT; round++) {
      NodeProcess master = acknowledgeFieldAndConverge("acknowledged" + round);
      String lastField = "second" + round;
      sendSignal("STOP", laggingNodes);
      for (String field : List.of("first" + round, lastField)) {
        executor.execute(() -> tryAddField(master, field));
        waitUntil(
            () ->
                fetchStates(upToDateNodes).stream()
                    .allMatch(state -> state.fields().contains(field)));
      }
      // Frozen followers hold off the election until the split has been observed.
      sendSignal("STOP", listFollowers(master));
      master.killProcess();
      sendSignal("CONT", laggingNodes);
      splitCount +=
          fetchStates(laggingNodes).stream().noneMatch(state -> state.fields().contains(lastField))
              ? 1
              : 0;
      sendSignal("CONT", listFollowers(master));
      waitUntil(
          () ->
              fetchStates(dataNodes).stream()
                  .allMatch(
                      state ->
                          !state.masterName().equals(master.name())
                              && state.fields().contains(lastField)));
      restartNode(master);
    }
    acknowledgeFieldAndConverge("last");
    System.out.println(
        "rounds with the last version on half of the nodes: " + splitCount + " of " + ROUND_COUNT);
    assertThat(splitCount).isPositive();
  }

  @Test
  void convergesWhenOnlyTheMasterHasTheLastVersion() throws Exception {
    int splitCount = 0;
    for (int round = 0; round < ROUND_COUNT; round++) {
      NodeProcess master = acknowledgeFieldAndConverge("acknowledged" + round);
      String field = "uncommitted" + round;
      Path logFile = Path.of(master.dataDirectory(), "raft", "log");
      sendSignal("STOP", listFollowers(master));
      Future<Boolean> acknowledgement = executor.submit(() -> tryAddField(master, field));
      // On a slow machine the master can lose its quorum before it has logged the change.
      waitUntil(() -> containsText(logFile, field) || acknowledgement.isDone());
      master.killProcess();
      // The followers die with the entry unread in their sockets.
      listFollowers(master).forEach(NodeProcess::killProcess);
      splitCount += containsText(logFile, field) ? 1 : 0;
      assertThat(acknowledgement.get()).isFalse();
      for (NodeProcess follower : listFollowers(master)) {
        restartNode(follower);
      }
      waitUntil(
          () ->
              fetchStates(dataNodes).stream()
                  .noneMatch(state -> state.masterName().equals(master.name())));
      restartNode(master);
    }
    acknowledgeFieldAndConverge("last");
    System.out.println(
        "rounds with the last version on the master alone: " + splitCount + " of " + ROUND_COUNT);
    assertThat(appliedFields).noneMatch(field -> field.startsWith("uncommitted"));
    assertThat(splitCount).isPositive();
  }

  /** Checks that all nodes reach one hash with every field ever applied, and returns the master. */
  private NodeProcess acknowledgeFieldAndConverge(String field) throws Exception {
    waitUntil(this::isConverged);
    assertThat(tryAddField(dataNodes.getFirst(), field)).isTrue();
    appliedFields.add(field);
    waitUntil(this::isConverged);
    LocalState state = fetchState(dataNodes.getFirst());
    assertThat(state.fields()).containsAll(appliedFields);
    return manifest.nodes().stream()
        .filter(node -> node.name().equals(state.masterName()))
        .findFirst()
        .orElseThrow();
  }

  private boolean isConverged() throws IOException, InterruptedException {
    List<LocalState> states = fetchStates(manifest.nodes());
    return states.stream().distinct().count() == 1
        && states.getFirst().onlineNodeCount() == manifest.nodes().size();
  }

  private List<LocalState> fetchStates(List<NodeProcess> nodes)
      throws IOException, InterruptedException {
    List<LocalState> states = new ArrayList<>();
    for (NodeProcess node : nodes) {
      states.add(fetchState(node));
    }
    return states;
  }

  /** Also checks that the node has not gone back, and that its version has one hash everywhere. */
  private LocalState fetchState(NodeProcess node) throws IOException, InterruptedException {
    NodeClient.Response response =
        client.sendRequest(
            "GET",
            node.http() + "/_cluster/state/version,master_node,nodes,metadata?local=true",
            null,
            TIMEOUT);
    if (response.status() != 200) {
      throw new IOException(node.name() + " answered " + response.body());
    }
    JsonNode json = response.body();
    Set<String> fields = new TreeSet<>();
    json.path("metadata").findPath("properties").fieldNames().forEachRemaining(fields::add);
    String masterId = json.path("master_node").asText();
    LocalState state =
        new LocalState(
            json.path("version").asLong(),
            json.path("state_uuid").asText(),
            json.findPath(masterId).path("name").asText(),
            json.path("nodes").size(),
            fields);
    assertThat(state.version()).isGreaterThanOrEqualTo(versions.getOrDefault(node, 0L));
    assertThat(hashes.computeIfAbsent(state.version(), _ -> state.hash())).isEqualTo(state.hash());
    versions.put(node, state.version());
    appliedFields.addAll(fields);
    return state;
  }

  /** Returns whether the change was acknowledged. */
  private boolean tryAddField(NodeProcess node, String field) {
    ObjectNode mapping = Json.createObject();
    mapping.putObject("properties").putObject(field).put("type", "long");
    try {
      return client
          .sendRequest("PUT", node.http() + "/listings/_mapping", mapping, TIMEOUT)
          .body()
          .path("acknowledged")
          .asBoolean();
    } catch (IOException | InterruptedException _) {
      return false;
    }
  }

  private void restartNode(NodeProcess node) throws IOException {
    versions.remove(node);
    node.startProcess();
  }

  private List<NodeProcess> listFollowers(NodeProcess master) {
    return manifest.nodes().subList(0, MASTER_COUNT).stream()
        .filter(node -> !node.equals(master))
        .toList();
  }

  private static boolean containsText(Path file, String text) throws IOException {
    return Files.readString(file, StandardCharsets.ISO_8859_1).contains(text);
  }

  private static void sendSignal(String signal, List<NodeProcess> nodes)
      throws IOException, InterruptedException {
    String pids =
        nodes.stream()
            .map(node -> Long.toString(node.findProcess().orElseThrow().pid()))
            .collect(Collectors.joining(" "));
    assertThat(new ProcessBuilder("sh", "-c", "kill -" + signal + " " + pids).start().waitFor())
        .isZero();
  }

  /** Polls {@code condition}; an {@link IOException} means that a node is still starting. */
  private static void waitUntil(Callable<Boolean> condition) throws Exception {
    Instant deadline = Instant.now().plus(TIMEOUT);
    IOException lastFailure = null;
    while (Instant.now().isBefore(deadline)) {
      try {
        if (condition.call()) {
          return;
        }
      } catch (IOException failure) {
        lastFailure = failure;
      }
      Thread.sleep(20);
    }
    throw new AssertionError("the condition did not hold within " + TIMEOUT, lastFailure);
  }
}
