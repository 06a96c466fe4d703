package wulan.server;

import static wulan.server.launcher.ClusterOptions.TRANSPORT_PORT_OFFSET;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.stream.IntStream;

/**
 * Allocates ports that stay free until a node binds them, and while that node is stopped. They are
 * below Linux's ephemeral range, so no outgoing connection takes one. Listening on the first port
 * of a block reserves that block against other test JVMs.
 */
public final class PortAllocator implements AutoCloseable {
  private static final int FIRST_PORT = 20_000;
  private static final int END_PORT = 32_000;
  private static final int BLOCK_SIZE = 50;

  /** Leaves out the blocks that hold the transport ports of others. */
  private static final int[] BLOCK_FIRST_PORTS =
      IntStream.iterate(FIRST_PORT, port -> port < END_PORT, port -> port + BLOCK_SIZE)
          .filter(port -> (port - FIRST_PORT) / TRANSPORT_PORT_OFFSET % 2 == 0)
          .toArray();

  /** A cluster's ports can span the current block and the two before it. */
  private static final int MAX_RESERVATION_COUNT = 3;

  private final Deque<ServerSocket> reservations = new ArrayDeque<>();
  private int nextBlockIndex;
  private int nextPort;
  private int blockEndPort;

  /** Returns the first of {@code count} free ports, whose transport ports are free too. */
  public synchronized int allocateRange(int count) throws IOException {
    while (true) {
      if (nextPort + count > blockEndPort) {
        reserveBlock();
      }
      int firstPort = nextPort;
      nextPort += count;
      if (IntStream.range(firstPort, nextPort)
          .allMatch(port -> isPortFree(port) && isPortFree(port + TRANSPORT_PORT_OFFSET))) {
        return firstPort;
      }
    }
  }

  @Override
  public synchronized void close() throws IOException {
    while (!reservations.isEmpty()) {
      reservations.removeFirst().close();
    }
  }

  private void reserveBlock() throws IOException {
    for (int attempt = 0; attempt < BLOCK_FIRST_PORTS.length; attempt++) {
      int firstPort = BLOCK_FIRST_PORTS[nextBlockIndex++ % BLOCK_FIRST_PORTS.length];
      try {
        reservations.add(bindPort(firstPort));
      } catch (BindException _) {
        continue;
      }
      if (reservations.size() > MAX_RESERVATION_COUNT) {
        reservations.removeFirst().close();
      }
      nextPort = firstPort + 1;
      blockEndPort = firstPort + BLOCK_SIZE;
      return;
    }
    throw new BindException(
        "all port blocks from " + FIRST_PORT + " to " + END_PORT + " are reserved");
  }

  private static boolean isPortFree(int port) {
    try (ServerSocket _ = bindPort(port)) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  private static ServerSocket bindPort(int port) throws IOException {
    return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
  }
}
