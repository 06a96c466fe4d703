package wulan.faults.cluster;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.stream.IntStream;

/**
 * The ports of one cluster. Listening on the last port reserves the block against other runs on
 * this machine, and a block in which another process listens is skipped. {@code -Dwulan.first_port}
 * moves the range that is searched.
 */
public record PortBlock(int firstPort, ServerSocket reservation) implements AutoCloseable {
  static final int MAX_NODE_COUNT = 9;

  private static final int FIRST_PORT = Integer.getInteger("wulan.first_port", 19100);
  private static final int BLOCK_SIZE = 2 * MAX_NODE_COUNT + 1;
  private static final int BLOCK_COUNT = 21;

  /** The first port after all blocks. */
  public static final int END_PORT = FIRST_PORT + BLOCK_COUNT * BLOCK_SIZE;

  static PortBlock reservePorts() throws IOException {
    for (int blockIndex = 0; blockIndex < BLOCK_COUNT; blockIndex++) {
      int firstPort = FIRST_PORT + blockIndex * BLOCK_SIZE;
      try {
        ServerSocket reservation = bindPort(firstPort + BLOCK_SIZE - 1);
        if (IntStream.range(firstPort, firstPort + BLOCK_SIZE - 1)
            .allMatch(PortBlock::isPortFree)) {
          return new PortBlock(firstPort, reservation);
        }
        reservation.close();
      } catch (BindException _) {
        // Another cluster has this block.
      }
    }
    throw new BindException(
        "all " + BLOCK_COUNT + " port blocks from " + FIRST_PORT + " are in use");
  }

  /** Returns the port that a node's transport binds, behind the proxy. */
  int getBoundTransportPort(int nodeIndex) {
    return firstPort + MAX_NODE_COUNT + nodeIndex;
  }

  public static boolean isPortFree(int port) {
    try (ServerSocket _ = bindPort(port)) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  private static ServerSocket bindPort(int port) throws IOException {
    return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
  }

  @Override
  public void close() throws IOException {
    reservation.close();
  }
}
