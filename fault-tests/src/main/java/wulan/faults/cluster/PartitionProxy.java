package wulan.faults.cluster;

import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import wulan.runtime.NodeIdentity;
import wulan.runtime.codec.Codec;
import wulan.runtime.codec.RecordCodec;

/**
 * Listens on each node's advertised transport port and forwards to the port that the node binds.
 * The sender's identity, which opens every connection, tells which pair of nodes a connection
 * joins.
 *
 * <p>A blocked direction delivers neither bytes nor a close, as when packets are dropped, and
 * delivers the backlog once it is unblocked. Unlike dropped packets, it triggers no TCP timeout.
 * Nodes are named by advertised port. Thread-safe.
 */
final class PartitionProxy implements AutoCloseable {
  private record Direction(int sourcePort, int destinationPort) {}

  private static final int PREAMBLE_LENGTH = 6;
  private static final int BUFFER_SIZE = 16 * 1024;
  private static final Codec<NodeIdentity> IDENTITY_CODEC =
      RecordCodec.getCodec(NodeIdentity.class);

  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final List<ServerSocket> listeners = new CopyOnWriteArrayList<>();
  private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
  private final Set<Direction> blockedDirections = new HashSet<>();
  private final Set<Integer> blockedPorts = new HashSet<>();

  void addNode(int advertisedPort, int boundPort) throws IOException {
    ServerSocket listener =
        new ServerSocket(advertisedPort, 1024, InetAddress.getLoopbackAddress());
    listeners.add(listener);
    executor.submit(
        () -> {
          while (true) {
            Socket accepted = listener.accept();
            executor.execute(() -> serveConnection(accepted, advertisedPort, boundPort));
          }
        });
  }

  synchronized void blockDirection(int sourcePort, int destinationPort) {
    blockedDirections.add(new Direction(sourcePort, destinationPort));
  }

  /** Blocks both directions of the connections that other nodes have opened to {@code port}. */
  synchronized void blockPort(int port) {
    blockedPorts.add(port);
  }

  synchronized void unblockAll() {
    blockedPorts.clear();
    blockedDirections.clear();
    notifyAll();
  }

  /** Closes every connection and discards its backlog. */
  void resetConnections() {
    sockets.forEach(PartitionProxy::closeSocket);
  }

  @Override
  public void close() {
    listeners.forEach(PartitionProxy::closeSocket);
    executor.shutdownNow();
    resetConnections();
  }

  private void serveConnection(Socket source, int advertisedPort, int boundPort) {
    Socket destination = new Socket();
    sockets.addAll(List.of(source, destination));
    try (source;
        destination) {
      DataInputStream input = new DataInputStream(source.getInputStream());
      byte[] preamble = input.readNBytes(PREAMBLE_LENGTH);
      byte[] identity = new byte[input.readInt()];
      input.readFully(identity);
      int sourcePort = IDENTITY_CODEC.decodeValue(identity).address().port();
      waitUntilUnblocked(new Direction(sourcePort, advertisedPort), advertisedPort);
      destination.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), boundPort));
      source.setTcpNoDelay(true);
      destination.setTcpNoDelay(true);
      destination
          .getOutputStream()
          .write(
              ByteBuffer.allocate(preamble.length + Integer.BYTES + identity.length)
                  .put(preamble)
                  .putInt(identity.length)
                  .put(identity)
                  .array());
      var reverse =
          executor.submit(
              () ->
                  forwardBytes(
                      destination,
                      source,
                      new Direction(advertisedPort, sourcePort),
                      advertisedPort));
      forwardBytes(source, destination, new Direction(sourcePort, advertisedPort), advertisedPort);
      reverse.get();
    } catch (IOException
        | InterruptedException
        | ExecutionException
        | RejectedExecutionException _) {
      // The sender learns of a stopped node or proxy from the closed connection.
    } finally {
      sockets.removeAll(List.of(source, destination));
    }
  }

  private void forwardBytes(
      Socket source, Socket destination, Direction direction, int listeningPort) {
    byte[] buffer = new byte[BUFFER_SIZE];
    try (destination) {
      try {
        for (int length; (length = source.getInputStream().read(buffer)) >= 0; ) {
          waitUntilUnblocked(direction, listeningPort);
          destination.getOutputStream().write(buffer, 0, length);
        }
      } finally {
        waitUntilUnblocked(direction, listeningPort);
      }
    } catch (IOException | InterruptedException _) {
      // Closing the destination passes the failure on.
    }
  }

  private synchronized void waitUntilUnblocked(Direction direction, int listeningPort)
      throws InterruptedException {
    while (blockedDirections.contains(direction) || blockedPorts.contains(listeningPort)) {
      wait();
    }
  }

  private static void closeSocket(Closeable socket) {
    try {
      socket.close();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
