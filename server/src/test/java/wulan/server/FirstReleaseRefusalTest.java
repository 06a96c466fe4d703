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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;
import wulan.runtime.NodeAddress;
import wulan.server.formats.FixtureCluster;

class FirstReleaseRefusalTest {
  @TempDir Path directory;

  @Test
  void leavesDirectoryUnconvertedWhileAMasterRunsTheFirstRelease() throws IOException {
    FixtureCluster.extractArchive(
        Path.of("src/test/resources/data-directories/0.1.0.zip"), directory);
    byte[] marker = Files.readAllBytes(directory.resolve("node"));
    try (ServerSocket master = new ServerSocket(0, 5, InetAddress.getLoopbackAddress())) {
      Thread.startVirtualThread(() -> acceptOnlyFirstProtocol(master));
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
  private static void acceptOnlyFirstProtocol(ServerSocket master) {
    while (!master.isClosed()) {
      try (Socket socket = master.accept()) {
        if (socket.getInputStream().readNBytes(6)[4] == 1) {
          socket.getOutputStream().write(0);
        }
      } catch (IOException _) {
        // The test has closed the server socket.
      }
    }
  }
}
