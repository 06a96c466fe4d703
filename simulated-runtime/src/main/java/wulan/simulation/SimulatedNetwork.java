package wulan.simulation;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import wulan.runtime.Cancellable;
import wulan.runtime.Nanos;
import wulan.runtime.NodeIdentity;
import wulan.runtime.codec.MessageTypes;
import wulan.runtime.disk.BootRecord;
import wulan.runtime.network.Lane;
import wulan.runtime.network.Message;
import wulan.runtime.network.NodeAddress;
import wulan.runtime.network.RelayRouter;

/** Carries messages between machines, with partitions, delay, loss, repetition and reordering. */
public final class SimulatedNetwork {
  /** Sees every message between machines when it is sent. */
  @FunctionalInterface
  public interface Filter {
    /** Returns false to lose the message. */
    boolean acceptsMessage(NodeAddress source, NodeAddress destination, Message message);
  }

  /**
   * Random faults of all links; each probability is per message. A reordered message is held for up
   * to 50 times {@code maxDelayNanos}.
   */
  public record Conditions(
      long maxDelayNanos,
      double lossProbability,
      double repeatProbability,
      double reorderProbability) {
    public static final Conditions RELIABLE = new Conditions(Nanos.ofMillis(1), 0, 0, 0);
  }

  /** Chooses messages to hold while later ones pass them. */
  @FunctionalInterface
  public interface DelayRule {
    /** Returns how much later than usual {@code message} arrives. */
    long computeDelayNanos(NodeAddress source, NodeAddress destination, Message message);
  }

  private record Direction(NodeAddress source, NodeAddress destination) {}

  private final Set<NodeAddress> movedAddresses = new TreeSet<>();
  private final Simulation simulation;
  private final Set<Direction> blockedDirections = new HashSet<>();
  private final List<Filter> filters = new ArrayList<>();
  private final List<DelayRule> delayRules = new ArrayList<>();
  private final List<DelayRule> retransmissionRules = new ArrayList<>();
  private Conditions conditions = Conditions.RELIABLE;
  private boolean encodingMessages = true;
  private long lastArrivalNanos;

  SimulatedNetwork(Simulation simulation) {
    this.simulation = simulation;
  }

  /** Makes every process see the host name of {@code address} at a new IP address. */
  public void moveHostName(NodeAddress address) {
    movedAddresses.add(address);
  }

  boolean hasMoved(NodeAddress address) {
    return movedAddresses.contains(address);
  }

  public void setConditions(Conditions newConditions) {
    conditions = newConditions;
  }

  /** Chooses whether each message passes through its codec, as it does by default. */
  public void setEncodingMessages(boolean enabled) {
    encodingMessages = enabled;
  }

  /** Adds {@code filter} until the result is cancelled. */
  public Cancellable addFilter(Filter filter) {
    filters.add(filter);
    return () -> filters.remove(filter);
  }

  /** Adds {@code rule}, which each repetition of a message passes separately, until cancelled. */
  public Cancellable addDelayRule(DelayRule rule) {
    delayRules.add(rule);
    return () -> delayRules.remove(rule);
  }

  /**
   * As {@link #addDelayRule}, but a delayed message also holds the later ones of its connection, as
   * a TCP retransmission does.
   */
  public Cancellable addRetransmissionRule(DelayRule rule) {
    retransmissionRules.add(rule);
    return () -> retransmissionRules.remove(rule);
  }

  /** Silently loses what {@code source} sends to {@code destination}. */
  public void blockOneWay(NodeAddress source, NodeAddress destination) {
    blockedDirections.add(new Direction(source, destination));
  }

  /** Silently loses everything between the two sides. */
  public void partitionNetwork(
      Collection<NodeAddress> firstSide, Collection<NodeAddress> secondSide) {
    for (NodeAddress first : firstSide) {
      for (NodeAddress second : secondSide) {
        blockOneWay(first, second);
        blockOneWay(second, first);
      }
    }
  }

  /** Silently loses every message to a relay, so that no route avoids a partition. */
  public Cancellable blockRelays() {
    return addFilter((_, _, message) -> !(message instanceof RelayRouter.Forward));
  }

  /** Returns the time by which every message sent so far has arrived. */
  public long getLastArrivalNanos() {
    return lastArrivalNanos;
  }

  /** Ends all partitions. Filters and conditions stay. */
  public void healPartitions() {
    blockedDirections.clear();
  }

  /** Tells {@code source} that its connection has failed. The messages in flight still arrive. */
  public void resetConnection(NodeAddress source, NodeAddress destination, Lane.Kind lane) {
    SimulatedMachine machine = simulation.findMachine(source);
    SimulatedProcess process = machine == null ? null : machine.getProcess();
    if (process != null) {
      sendReset(destination, process.getEndpoint(lane));
    }
  }

  void transmitMessage(SimulatedEndpoint source, NodeAddress destination, Message message) {
    NodeAddress sourceAddress = source.process.getIdentity().address();
    for (int i = 0; i < filters.size(); i++) {
      if (!filters.get(i).acceptsMessage(sourceAddress, destination, message)) {
        return;
      }
    }
    if (isBlocked(sourceAddress, destination) || drawEvent(conditions.lossProbability)) {
      return;
    }
    SimulatedEndpoint.Link link = source.getLink(destination);
    BootRecord senderFormat = source.process.getFormat().getBootRecord();
    for (int copyCount = drawEvent(conditions.repeatProbability) ? 2 : 1;
        copyCount > 0;
        copyCount--) {
      long arrivalNanos = simulation.getNanos() + drawDelay();
      for (int i = 0; i < retransmissionRules.size(); i++) {
        arrivalNanos +=
            retransmissionRules.get(i).computeDelayNanos(sourceAddress, destination, message);
      }
      link.lastArrivalNanos = Math.max(link.lastArrivalNanos, arrivalNanos);
      long heldNanos = drawEvent(conditions.reorderProbability) ? 50 * drawDelay() : 0;
      for (int i = 0; i < delayRules.size(); i++) {
        heldNanos += delayRules.get(i).computeDelayNanos(sourceAddress, destination, message);
      }
      link.inFlightCount++;
      lastArrivalNanos = Math.max(lastArrivalNanos, link.lastArrivalNanos + heldNanos);
      simulation.scheduleEvent(
          link.lastArrivalNanos + heldNanos - simulation.getNanos(),
          () -> deliverMessage(source, link, destination, message, senderFormat));
    }
  }

  /**
   * Tells every peer that has exchanged messages with {@code process} that the connection failed.
   */
  void resetConnections(SimulatedProcess process) {
    NodeAddress address = process.getIdentity().address();
    for (Lane.Kind lane : Lane.Kind.values()) {
      for (SimulatedEndpoint.Link link : process.getEndpoint(lane).links.values()) {
        if (link.peer != null) {
          sendReset(address, link.peer.getEndpoint(lane));
          if (process.isAlive()) {
            sendReset(link.peer.getIdentity().address(), process.getEndpoint(lane));
          }
        }
      }
    }
  }

  private void deliverMessage(
      SimulatedEndpoint source,
      SimulatedEndpoint.Link link,
      NodeAddress destination,
      Message message,
      BootRecord senderFormat) {
    NodeIdentity sender = source.process.getIdentity();
    SimulatedMachine machine = simulation.findMachine(destination);
    SimulatedProcess receiver = machine == null ? null : machine.getProcess();
    link.inFlightCount--;
    if (receiver == null) {
      if (machine == null || !machine.isPoweredOff()) {
        sendReset(destination, source);
      }
      return;
    }
    SimulatedEndpoint endpoint = receiver.getEndpoint(source.lane);
    if (link.peer != null && link.peer != receiver) {
      sendReset(destination, source);
    }
    link.peer = receiver;
    link.unreadCount = link.reader == receiver ? link.unreadCount + 1 : 1;
    link.reader = receiver;
    endpoint.getLink(sender.address()).peer = source.process;
    endpoint.loop.runTask(
        () -> {
          link.unreadCount--;
          int version = senderFormat.formatVersion();
          if (!receiver.raiseFormatVersion(senderFormat.formatClusterUuid(), version)) {
            return;
          }
          endpoint.dispatchMessage(
              sender, encodingMessages ? copyThroughCodec(message, version) : message);
        });
  }

  private static Message copyThroughCodec(Message message, int formatVersion) {
    MessageTypes.registerTypes(message.getClass());
    return MessageTypes.CODEC.decodeValue(
        MessageTypes.CODEC.encodeValue(message, formatVersion), formatVersion);
  }

  private void sendReset(NodeAddress source, SimulatedEndpoint destination) {
    if (!isBlocked(source, destination.process.getIdentity().address())) {
      simulation.scheduleEvent(drawDelay(), () -> destination.notifyDisconnect(source));
    }
  }

  private boolean isBlocked(NodeAddress source, NodeAddress destination) {
    return !blockedDirections.isEmpty()
        && blockedDirections.contains(new Direction(source, destination));
  }

  private long drawDelay() {
    return simulation
        .getRandom()
        .nextLong(conditions.maxDelayNanos / 10, conditions.maxDelayNanos + 1);
  }

  private boolean drawEvent(double probability) {
    return probability > 0 && simulation.getRandom().nextDouble() < probability;
  }
}
