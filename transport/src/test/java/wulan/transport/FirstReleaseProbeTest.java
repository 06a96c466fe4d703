package wulan.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import org.junit.jupiter.api.Test;
import wulan.runtime.network.NodeAddress;

class FirstReleaseProbeTest {
  @Test
  void doesNotMistakeOneClosedConnectionForTheFirstRelease() throws IOException {
    try (ServerSocket peer = new ServerSocket(0, 5, InetAddress.getLoopbackAddress())) {
      // Later connections wait in the backlog, as they do at a node that is still starting.
      Thread.startVirtualThread(() -> closeOneConnection(peer));
      assertThat(
              FirstReleaseProbe.isFirstRelease(
                  new NodeAddress("127.0.0.1", peer.getLocalPort()), 0))
          .isFalse();
    }
  }

  private static void closeOneConnection(ServerSocket peer) {
    try (Socket socket = peer.accept()) {
      socket.getInputStream().readNBytes(6);
    } catch (IOException _) {
      // The test has closed the server socket.
    }
  }
}
