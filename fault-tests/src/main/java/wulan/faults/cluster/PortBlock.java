package wulan.faults.cluster;

import java.io.IOException;
import wulan.server.PortAllocator;

/** The ports of one cluster, which no other test on this machine takes until {@link #close}. */
public record PortBlock(int firstPort, PortAllocator allocator) implements AutoCloseable {
  static final int MAX_NODE_COUNT = 9;

  public static PortBlock reservePorts() throws IOException {
    PortAllocator allocator = new PortAllocator();
    return new PortBlock(allocator.allocateRange(2 * MAX_NODE_COUNT), allocator);
  }

  /** Returns the port that a node's transport binds, behind the proxy. */
  int getBoundTransportPort(int nodeIndex) {
    return firstPort + MAX_NODE_COUNT + nodeIndex;
  }

  @Override
  public void close() throws IOException {
    allocator.close();
  }
}
