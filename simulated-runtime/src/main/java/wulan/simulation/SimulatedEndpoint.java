package wulan.simulation;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Invariants;
import wulan.runtime.Nanos;
import wulan.runtime.NodeIdentity;
import wulan.runtime.codec.MessageTypes;
import wulan.runtime.network.Lane;
import wulan.runtime.network.Message;
import wulan.runtime.network.Network;
import wulan.runtime.network.NodeAddress;

/** One lane of one process on the {@link SimulatedNetwork}. */
final class SimulatedEndpoint implements Network {
  /** Stands in for the bytes of a send queue's high watermark. */
  private static final int MAX_UNREAD_MESSAGES = 256;

  /** What this endpoint knows of one peer. */
  static final class Link {
    long lastArrivalNanos;
    int inFlightCount;
    @Nullable SimulatedProcess peer;

    /** The process that received the latest message, and how many of them it has not read. */
    @Nullable SimulatedProcess reader;

    int unreadCount;
  }

  final SimulatedProcess process;
  final SimulatedLoop loop;
  final Lane.Kind lane;
  final Map<NodeAddress, Link> links = new LinkedHashMap<>();
  private final SimulatedNetwork network;
  private final Map<Class<?>, BiConsumer<NodeIdentity, Message>> handlers = new HashMap<>();
  private final List<Consumer<NodeAddress>> disconnectListeners = new CopyOnWriteArrayList<>();

  SimulatedEndpoint(
      SimulatedNetwork network, SimulatedProcess process, SimulatedLoop loop, Lane.Kind lane) {
    this.loop = loop;
    this.network = network;
    this.process = process;
    this.lane = lane;
  }

  @Override
  public void sendMessage(NodeAddress destination, Message message) {
    if (destination.equals(process.getIdentity().address())) {
      loop.executeTask(() -> dispatchMessage(process.getIdentity(), message));
    } else if (process.isAlive()) {
      network.transmitMessage(this, destination, message);
    }
  }

  @Override
  public <M extends Message> void registerHandler(
      Class<M> type, BiConsumer<NodeIdentity, M> handler) {
    for (Class<?> concreteType : MessageTypes.registerTypes(type)) {
      Object previous =
          handlers.put(
              concreteType, (sender, message) -> handler.accept(sender, type.cast(message)));
      Invariants.checkInvariant(previous == null, "%s already has a handler", concreteType);
    }
  }

  @Override
  public boolean isWritable(NodeAddress destination) {
    Link link = getLink(destination);
    // The messages that a dead process had not read are gone with its connection.
    int unreadCount = link.reader != null && link.reader.isAlive() ? link.unreadCount : 0;
    return link.inFlightCount + unreadCount < MAX_UNREAD_MESSAGES;
  }

  /** Polls, because the death of the reader's process also drains a queue, without any event. */
  @Override
  public void awaitWritable(NodeAddress destination, Runnable action) {
    if (isWritable(destination)) {
      action.run();
    } else {
      loop.scheduleTask(Nanos.ofMillis(5), () -> awaitWritable(destination, action));
    }
  }

  @Override
  public boolean hasMoved(NodeAddress address) {
    return network.hasMoved(address);
  }

  @Override
  public int getFormatVersion() {
    return process.getFormat().getVersion();
  }

  @Override
  public void addDisconnectListener(Consumer<NodeAddress> listener) {
    disconnectListeners.add(listener);
  }

  /**
   * Drops all references to the components of a stopped process, whose peers keep this endpoint.
   */
  void releaseComponents() {
    handlers.clear();
    disconnectListeners.clear();
    loop.discardTasks();
  }

  Link getLink(NodeAddress address) {
    return links.computeIfAbsent(address, _ -> new Link());
  }

  void dispatchMessage(NodeIdentity sender, Message message) {
    BiConsumer<NodeIdentity, Message> handler = handlers.get(message.getClass());
    if (handler != null) {
      handler.accept(sender, message);
    }
  }

  void notifyDisconnect(NodeAddress address) {
    links.remove(address);
    loop.runTask(() -> disconnectListeners.forEach(listener -> listener.accept(address)));
  }
}
