package wulan.server.formats;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.util.RawValue;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import wulan.runtime.Json;
import wulan.server.TestCluster;
import wulan.server.launcher.ClusterLauncher;
import wulan.server.launcher.ClusterOptions;
import wulan.server.launcher.Manifest;
import wulan.server.launcher.NodeClient;
import wulan.server.launcher.NodeProcess;
import wulan.server.security.CertificateAuthority;

/**
 * Three masters and two data nodes, each its own process. Their ports are fixed, because a fixture
 * stores the masters' addresses, so a file lock makes concurrent test runs take turns.
 */
public final class FixtureCluster implements FixtureClient, AutoCloseable {
  private static final int FIRST_HTTP_PORT = 18_300;

  private final ClusterOptions options = new ClusterOptions();
  private final Path caCertificate;
  private final NodeClient client;
  private final FileChannel portLock;

  FixtureCluster(Path directory, String classPath) throws IOException {
    options.directory = directory;
    options.classPath = classPath;
    options.dataNodeCount = 2;
    options.firstHttpPort = FIRST_HTTP_PORT;
    options.heapSize = "512m";
    options.processorCount = 2;
    options.javaOptions = "-XX:TieredStopAtLevel=1";
    options.noWait = true;
    options.nodeOptions =
        "--repository-path " + Files.createDirectories(directory.resolve("repositories"));
    // Only a cluster with a security directory serves the credentials of its state.
    CertificateAuthority authority = new CertificateAuthority(directory.resolve("certificates"));
    String secret = authority.createFiles(List.of(options.host), Duration.ofDays(1)).orElseThrow();
    options.securityDirectory = authority.getNodeDirectory().path();
    caCertificate = authority.getNodeDirectory().getCaCertificate();
    client = new NodeClient(caCertificate, "admin:" + secret);
    portLock =
        FileChannel.open(
            Path.of(System.getProperty("java.io.tmpdir"), "wulan-fixture-ports.lock"),
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE);
    portLock.lock();
  }

  static void copyTree(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Path copy = target.resolve(source.relativize(path).toString());
        if (Files.isDirectory(path)) {
          Files.createDirectories(copy);
        } else {
          Files.copy(path, copy);
        }
      }
    }
  }

  public static void extractArchive(Path archivePath, Path directory) throws IOException {
    try (FileSystem archive = FileSystems.newFileSystem(archivePath)) {
      copyTree(archive.getPath("/"), directory);
    }
  }

  /** Writes the stopped nodes' data directories and {@code expected.json} to a new archive. */
  void writeArchive(Path archivePath, JsonNode expected) throws IOException {
    assertThat(archivePath).doesNotExist();
    try (FileSystem archive = FileSystems.newFileSystem(archivePath, Map.of("create", true))) {
      for (NodeProcess node : listNodes()) {
        copyTree(Path.of(node.dataDirectory()), archive.getPath(node.name(), "data"));
      }
      Files.write(archive.getPath("expected.json"), Json.toBytes(expected));
    }
  }

  List<NodeProcess> listNodes() {
    return Manifest.planCluster(options).nodes();
  }

  List<NodeProcess> listDataNodes() {
    return listNodes().stream().filter(node -> node.roles().contains("data")).toList();
  }

  /** Starts all nodes, and waits until they have joined and every copy is in sync. */
  void startNodes() throws Exception {
    ClusterLauncher.startCluster(options);
    TestCluster.waitUntilStarted(
        listNodes(), () -> client.fetchHealth(listNodes().getFirst()).isPresent());
    awaitGreenHealth();
  }

  /**
   * Starts all nodes but {@code excludedNode}, and waits until only that node blocks the
   * finalization.
   */
  void startNodesExcept(NodeProcess excludedNode) throws Exception {
    List<NodeProcess> nodes =
        listNodes().stream().filter(node -> !node.equals(excludedNode)).toList();
    for (NodeProcess node : nodes) {
      node.startProcess();
    }
    String blocker = "the nodes [" + excludedNode.name() + "]";
    TestCluster.waitUntilStarted(
        nodes,
        () ->
            client
                .fetchHealth(nodes.getFirst())
                .filter(health -> health.path("waiting_for").toString().contains(blocker))
                .isPresent());
  }

  void awaitGreenHealth() throws Exception {
    client.disableDiskWatermarks(listNodes().getFirst().http());
    sendOk("GET", "/_cluster/health?wait_for_status=green&wait_for_nodes=5&timeout=110s", null);
  }

  void killNodes() {
    Manifest.planCluster(options).killAll();
  }

  /** Sends SIGTERM to the data nodes and then to the masters, one at a time. */
  void stopNodes() {
    for (NodeProcess node : listNodes().reversed()) {
      node.findProcess().ifPresent(ProcessHandle::destroy);
      node.awaitExit();
    }
  }

  /** Returns a client that authenticates with {@code credential}, which is NAME:SECRET. */
  FixtureClient createClient(String credential) throws IOException {
    NodeClient otherClient = new NodeClient(caCertificate, credential);
    return (method, path, body) -> sendRequest(otherClient, method, path, body);
  }

  @Override
  public NodeClient.Response sendRequest(String method, String path, String body)
      throws IOException, InterruptedException {
    return sendRequest(client, method, path, body);
  }

  private NodeClient.Response sendRequest(
      NodeClient sender, String method, String path, String body)
      throws IOException, InterruptedException {
    return sender.sendRequest(
        method,
        listNodes().getFirst().http() + path,
        // A parsed body would lose the digits of its numbers.
        body == null ? null : Json.createObject().rawValueNode(new RawValue(body)),
        Duration.ofMinutes(2));
  }

  @Override
  public void close() throws IOException {
    killNodes();
    portLock.close();
  }
}
