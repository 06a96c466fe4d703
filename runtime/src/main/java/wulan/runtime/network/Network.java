package wulan.runtime.network;

import java.util.function.BiConsumer;
import java.util.function.Consumer;
import wulan.runtime.NodeIdentity;
import wulan.runtime.task.Scheduler;

/**
 * Best-effort messaging, bound to one {@link Scheduler}: call it on that loop, and handlers run on
 * it. Messages can be lost, delayed, repeated or reordered, and can reach a later process at the
 * same address. Messages sent in one loop iteration to one node share a frame.
 */
public interface Network {
  /** Sends {@code message}, connecting on demand. A message to the local node is not encoded. */
  void sendMessage(NodeAddress destination, Message message);

  /** Registers the one handler of {@code type} and, if it is sealed, of all its subtypes. */
  <M extends Message> void registerHandler(Class<M> type, BiConsumer<NodeIdentity, M> handler);

  /**
   * Returns false while the send queue to {@code destination} is above its high watermark. A queue
   * that keeps growing is dropped and reported as a disconnect.
   */
  boolean isWritable(NodeAddress destination);

  /**
   * Runs {@code action} once the send queue to {@code destination} has drained or is dropped, and
   * inline if {@link #isWritable} holds.
   */
  void awaitWritable(NodeAddress destination, Runnable action);

  /**
   * Returns whether a message from {@code source} has partly arrived, and has advanced within the
   * last second. Later messages from there can then be queued behind it.
   */
  default boolean isReceivingMessage(NodeAddress source) {
    return false;
  }

  /**
   * Announces a process of the cluster, so that it stays reachable on every lane if the name server
   * fails before the first connection to it.
   */
  default void registerPeer(NodeIdentity peer) {}

  /** Announces that no node of the cluster has {@code address}, so it can become an alias. */
  default void unregisterAddress(NodeAddress address) {}

  /** Returns whether this process has seen the host name of {@code address} at two IP addresses. */
  boolean hasMoved(NodeAddress address);

  /** Returns the format version in which this node encodes messages. */
  int getFormatVersion();

  /** Adds a listener for refused, reset and closed connections. Silence is not reported. */
  void addDisconnectListener(Consumer<NodeAddress> listener);
}
