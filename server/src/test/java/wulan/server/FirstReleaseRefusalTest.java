package wulan.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;
import wulan.runtime.network.NodeAddress;
import wulan.server.formats.FixtureCluster;

class FirstReleaseRefusalTest {
  @TempDir Path directory;

  @Test
  void probesNoNodeForADirectoryThatItCannotOpen() throws IOException {
    Files.writeString(directory.resolve("node"), "no record of any release");
    NodeOptions options = new NodeOptions();
    options.dataDirectory = directory;
    options.masterAddresses = List.of(new NodeAddress("127.0.0.1", 1));
    Set<NodeAddress> probed = ConcurrentHashMap.newKeySet();

    FirstReleaseCheck.checkNoNodeRuns(options, (address, _) -> probed.add(address));

    assertThat(probed).isEmpty();
  }

  @Test
  void masterProbesTheDataNodesInItsLog() throws IOException {
    FixtureCluster.extractArchive(
        Path.of("src/test/resources/data-directories/0.1.0-cluster-killed.zip"), directory);
    NodeOptions options = new NodeOptions();
    options.dataDirectory = directory.resolve("master-0/data");
    options.masterAddresses = List.of();
    byte[] log = Files.readAllBytes(options.dataDirectory.resolve("raft/log"));
    Set<NodeAddress> probed = ConcurrentHashMap.newKeySet();

    assertThatThrownBy(
            () -> FirstReleaseCheck.checkNoNodeRuns(options, (address, _) -> probed.add(address)))
        .hasMessageContainingAll("the data nodes at", "run release 0.1.0");

    assertThat(probed).hasSize(2);
    assertThat(options.dataDirectory.resolve("raft/log")).hasBinaryContent(log);
    FirstReleaseCheck.checkNoNodeRuns(options, (_, _) -> false);
  }

  /**
   * The master leaves its first {@code silentConnectionCount} connections unanswered, as if paused.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, 4})
  void leavesDirectoryUnconvertedWhileAMasterRunsTheFirstRelease(int silentConnectionCount)
      throws IOException {
    FixtureCluster.extractArchive(
        Path.of("src/test/resources/data-directories/0.1.0.zip"), directory);
    byte[] marker = Files.readAllBytes(directory.resolve("node"));
    try (ServerSocket master = new ServerSocket(0, 5, InetAddress.getLoopbackAddress())) {
      Thread.startVirtualThread(() -> acceptOnlyFirstProtocol(master, silentConnectionCount));
      NodeOptions options = new NodeOptions();
      new CommandLine(options)
          .setCaseInsensitiveEnumValuesAllowed(true)
          .registerConverter(NodeAddress.class, NodeAddress::parseAddress)
          .parseArgs("--roles", "master,data");
      options.dataDirectory = directory;
      options.masterAddresses =
          List.of(options.transportAddress, new NodeAddress("127.0.0.1", master.getLocalPort()));
      assertThatThrownBy(() -> new Node(options, () -> {}))
          .hasMessageContaining(master.getLocalPort() + "] run release 0.1.0");
    }
    assertThat(directory.resolve("node")).hasBinaryContent(marker);
  }

  /** Answers as release 0.1.0 does: with data for protocol version 1, and otherwise by closing. */
  private static void acceptOnlyFirstProtocol(ServerSocket master, int silentConnectionCount) {
    for (int number = 0; !master.isClosed(); number++) {
      try (Socket socket = master.accept()) {
        if (number < silentConnectionCount) {
          socket.getInputStream().readAllBytes();
        } else if (socket.getInputStream().readNBytes(6)[4] == 1) {
          socket.getOutputStream().write(0);
        }
      } catch (IOException _) {
        // The test has closed the server socket.
      }
    }
  }
}
