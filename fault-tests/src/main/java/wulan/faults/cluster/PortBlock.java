package wulan.faults.cluster;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;

/**
 * The ports of one cluster. Listening on the last port reserves the block against other runs on
 * this machine. {@code -Dwulan.first_port} moves the range that is searched.
 */
record PortBlock(int firstPort, ServerSocket reservation) implements AutoCloseable {
  static final int MAX_NODE_COUNT = 9;

  private static final int FIRST_PORT = Integer.getInteger("wulan.first_port", 19100);
  private static final int BLOCK_SIZE = 2 * MAX_NODE_COUNT + 1;
  private static final int BLOCK_COUNT = 21;

  static PortBlock reservePorts() throws IOException {
    for (int blockIndex = 0; blockIndex < BLOCK_COUNT; blockIndex++) {
      int firstPort = FIRST_PORT + blockIndex * BLOCK_SIZE;
      try {
        return new PortBlock(
            firstPort,
            new ServerSocket(firstPort + BLOCK_SIZE - 1, 1, InetAddress.getLoopbackAddress()));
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

  @Override
  public void close() throws IOException {
    reservation.close();
  }
}
