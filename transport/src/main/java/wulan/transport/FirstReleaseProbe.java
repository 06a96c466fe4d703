package wulan.transport;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.runtime.network.Lane;
import wulan.runtime.network.NodeAddress;

/**
 * Recognizes a running node of release 0.1.0, which cannot form a cluster with later releases. Such
 * a node closes a connection with today's preamble, and keeps one with protocol version 1 open.
 */
public final class FirstReleaseProbe {
  private static final Logger LOG = LoggerFactory.getLogger(FirstReleaseProbe.class);
  private static final int FIRST_PROTOCOL_VERSION = 1;
  private static final int TIMEOUT_MILLIS = 500;

  /** A later release that restarts, or a proxy that resets a connection, can pass one round. */
  private static final int ROUND_COUNT = 4;

  private FirstReleaseProbe() {}

  /**
   * Returns false if {@code address} cannot be reached, or closes no connection for {@code
   * silenceTimeoutNanos}, as a paused process of any release does. Blocks.
   */
  public static boolean isFirstRelease(NodeAddress address, long silenceTimeoutNanos) {
    long startNanos = System.nanoTime();
    boolean logged = false;
    try {
      for (int round = 0; round < ROUND_COUNT; ) {
        boolean acceptsCurrent = acceptsProtocol(address, Preamble.PROTOCOL_VERSION);
        if (!acceptsProtocol(address, FIRST_PROTOCOL_VERSION)) {
          return false;
        } else if (!acceptsCurrent) {
          round++;
        } else if (System.nanoTime() - startNanos >= silenceTimeoutNanos) {
          return false;
        } else if (!logged) {
          logged = true;
          LOG.warn(
              "the process at {} does not answer, and can run release 0.1.0; waiting before the data directory is converted",
              address);
        }
      }
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  private static boolean acceptsProtocol(NodeAddress address, int version) throws IOException {
    try (Socket socket = new Socket()) {
      socket.connect(new InetSocketAddress(address.host(), address.port()), TIMEOUT_MILLIS);
      socket.setSoTimeout(TIMEOUT_MILLIS);
      socket.getOutputStream().write(Preamble.encodePreamble(version, Lane.Kind.CONTROL).array());
      try {
        return socket.getInputStream().read() >= 0;
      } catch (SocketTimeoutException _) {
        return true; // With TLS, the accepting side waits for the handshake.
      }
    }
  }
}
