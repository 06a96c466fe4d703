package wulan.transport;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import wulan.runtime.NodeIdentity;
import wulan.runtime.network.Message;
import wulan.runtime.network.Network;
import wulan.runtime.network.NodeAddress;
import wulan.runtime.task.Scheduler;

/**
 * Lets one loop use a lane whose encoding, decoding, TLS and socket calls run on another, so that
 * large messages do not delay the former.
 */
public final class CrossLoopNetwork implements Network {
  private final LaneNetwork network;
  private final Scheduler callerLoop;
  private final Set<NodeAddress> unwritableDestinations = ConcurrentHashMap.newKeySet();

  public CrossLoopNetwork(LaneNetwork network, Scheduler callerLoop) {
    this.network = network;
    this.callerLoop = callerLoop;
  }

  @Override
  public void sendMessage(NodeAddress destination, Message message) {
    network.scheduler.executeTask(() -> network.sendMessage(destination, message));
  }

  @Override
  public <M extends Message> void registerHandler(
      Class<M> type, BiConsumer<NodeIdentity, M> handler) {
    network.registerHandler(
        type, (sender, message) -> callerLoop.executeTask(() -> handler.accept(sender, message)));
  }

  /** Returns the state of the queue as of the previous call. */
  @Override
  public boolean isWritable(NodeAddress destination) {
    network.scheduler.executeTask(
        () -> {
          if (network.isWritable(destination)) {
            unwritableDestinations.remove(destination);
          } else {
            unwritableDestinations.add(destination);
          }
        });
    return !unwritableDestinations.contains(destination);
  }

  /** Never runs {@code action} inline. */
  @Override
  public void awaitWritable(NodeAddress destination, Runnable action) {
    network.scheduler.executeTask(
        () -> network.awaitWritable(destination, () -> callerLoop.executeTask(action)));
  }

  @Override
  public boolean isReceivingMessage(NodeAddress source) {
    return network.isReceivingMessage(source);
  }

  @Override
  public void registerPeer(NodeIdentity peer) {
    network.registerPeer(peer);
  }

  @Override
  public void unregisterAddress(NodeAddress address) {
    network.unregisterAddress(address);
  }

  @Override
  public boolean hasMoved(NodeAddress address) {
    return network.hasMoved(address);
  }

  @Override
  public int getFormatVersion() {
    return network.getFormatVersion();
  }

  @Override
  public void addDisconnectListener(Consumer<NodeAddress> listener) {
    network.addDisconnectListener(
        address -> callerLoop.executeTask(() -> listener.accept(address)));
  }
}
