package wulan.runtime.network;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import wulan.runtime.NodeIdentity;
import wulan.runtime.WulanException;
import wulan.runtime.codec.EncodedMessage;
import wulan.runtime.codec.Feature;
import wulan.runtime.codec.TypeId;
import wulan.runtime.task.Scheduler;

/**
 * Carries {@link Rpc}'s messages around a broken or lossy link, through a third node. It probes
 * each destination whose answers are overdue, and a {@link PeerRoute} chooses the route from the
 * results. Same loop as the network.
 */
public final class RelayRouter {
  /** Receives a message that came through {@code relay}, or directly if that is null. */
  interface Receiver {
    void handleMessage(NodeIdentity sender, @Nullable NodeAddress relay, Message message);
  }

  /** Creates the probe for one route. */
  interface ProbeFactory {
    /** {@code relay} is null for the direct link. */
    Message createProbe(NodeAddress destination, @Nullable NodeAddress relay, PeerRoute route);
  }

  /** To a relay. The message stays encoded, because the relay may not know its type. */
  @TypeId(101)
  public record Forward(NodeAddress destination, EncodedMessage message) implements Message {}

  /** From a relay. */
  @TypeId(102)
  record Forwarded(NodeIdentity origin, EncodedMessage message) implements Message {}

  private final Network network;
  private final Scheduler scheduler;
  private final Runnable onSuspicion;
  private final Receiver receiver;
  private final RelayTransfers transfers;

  /** In the order of their last probes. A destination that answers on time has no entry. */
  private final SequencedMap<NodeAddress, PeerRoute> routes = new LinkedHashMap<>();

  private final ProbeBudget budget = new ProbeBudget();

  private Supplier<List<NodeAddress>> candidateSupplier = List::of;
  private boolean relaysOnlyBrokenLinks;

  /** The other online nodes, in the latest tick that had a suspect. */
  private List<NodeAddress> candidates = List.of();

  /** The same nodes as {@link #candidates}. */
  private Set<NodeAddress> onlineAddresses = Set.of();

  private long nextCandidateIndex;

  /** After {@code onSuspicion}, {@link #probeSuspects} must run until there is no suspect. */
  RelayRouter(
      Network network, Scheduler scheduler, long bootId, Receiver receiver, Runnable onSuspicion) {
    this.onSuspicion = onSuspicion;
    this.network = network;
    this.scheduler = scheduler;
    this.nextCandidateIndex = bootId;
    this.receiver = receiver;
    this.transfers = new RelayTransfers(network, scheduler, bootId);
    network.registerHandler(
        Forward.class,
        (sender, forward) -> {
          if (network.isWritable(forward.destination())) {
            network.sendMessage(forward.destination(), new Forwarded(sender, forward.message()));
          }
        });
    network.registerHandler(
        Forwarded.class,
        (relay, forwarded) ->
            handleRelayedMessage(forwarded.origin(), relay.address(), forwarded.message()));
  }

  private void handleRelayedMessage(
      NodeIdentity origin, NodeAddress relay, EncodedMessage encoded) {
    Message message;
    try {
      message = encoded.decodeMessage(Message.class);
    } catch (WulanException failure) {
      // The transport also drops any other undecodable message. A probe reports its call as lost.
      message = Rpc.replaceUndecodableReply(encoded.createReader(), failure);
      if (message == null) {
        return;
      }
    }
    if (message instanceof RelayTransfers.TransferMessage part) {
      // Probes and their replies can be queued behind a transfer, so its progress verifies the
      // relay.
      recordAnswer(origin.address(), relay);
      EncodedMessage assembled = transfers.handleMessage(origin, relay, part);
      if (assembled != null) {
        handleRelayedMessage(origin, relay, assembled);
      }
    } else {
      receiver.handleMessage(origin, relay, message);
    }
  }

  void setCandidateSupplier(Supplier<List<NodeAddress>> supplier, boolean onlyBrokenLinks) {
    candidateSupplier = supplier;
    relaysOnlyBrokenLinks = onlyBrokenLinks;
  }

  boolean hasSuspects() {
    return !routes.isEmpty();
  }

  /** Returns the relay for a new call to {@code destination}, or null for the direct connection. */
  @Nullable NodeAddress selectRelay(NodeAddress destination) {
    PeerRoute route = findRoute(destination);
    if (route == null) {
      return null;
    }
    route.recordUse();
    return relaysOnlyBrokenLinks && !route.isDirectLinkBroken() ? null : route.getActiveRelay();
  }

  boolean isDirectLinkBroken(NodeAddress destination) {
    PeerRoute route = findRoute(destination);
    return route != null && route.isDirectLinkBroken();
  }

  /** See {@link Rpc#awaitSent}. */
  void awaitSent(NodeAddress destination, Runnable action) {
    transfers.awaitSent(destination, () -> network.awaitWritable(destination, action));
  }

  /** Sends a message of {@link Rpc}. {@code relay} is null for the direct link. */
  void sendMessage(NodeAddress destination, @Nullable NodeAddress relay, Message message) {
    if (relay == null) {
      network.sendMessage(destination, message);
      return;
    }
    boolean callsOvertake = Feature.CALL_RESERVATIONS.isEnabled(network.getFormatVersion());
    // A probe and its answer overtake nothing that they could report as lost.
    RelayTransfers.Order order =
        switch (message) {
          case Rpc.Call _ -> new RelayTransfers.Order(Rpc.Call.class, callsOvertake);
          case Rpc.Reply _, Rpc.UsageReport _ -> new RelayTransfers.Order(Rpc.Reply.class, true);
          case Rpc.ProbeReply _ -> new RelayTransfers.Order(Rpc.Reply.class, false);
          default -> new RelayTransfers.Order(Rpc.Call.class, false);
        };
    boolean queued = transfers.sendMessage(destination, relay, message, order);
    if (queued && callsOvertake && message instanceof Rpc.Call call) {
      transfers.sendMessage(destination, relay, new Rpc.Reservation(call.callId()), order);
    } else if (message instanceof Rpc.Reply(_, ByteChunk chunk, _)) {
      chunk.releaseBuffer(); // The transfer has a copy.
    }
  }

  /** Sends {@code message} through {@code relay}, after those with an equal {@code queueKey}. */
  void relayMessage(NodeAddress destination, NodeAddress relay, Message message, Object queueKey) {
    transfers.sendMessage(destination, relay, message, new RelayTransfers.Order(queueKey, false));
  }

  /**
   * Returns whether a message that came through {@code relay} can have overtaken earlier ones of
   * {@code sender}, because the direct connection is still delivering.
   */
  boolean mayHaveOvertaken(NodeAddress sender, @Nullable NodeAddress relay) {
    return relay != null && network.isReceivingMessage(sender);
  }

  void addSuspect(NodeAddress destination) {
    routes.computeIfAbsent(destination, _ -> new PeerRoute()).recordSuspicion();
    onSuspicion.run();
  }

  /** Records an answer from {@code destination}; {@code relay} is null if it arrived directly. */
  void recordAnswer(NodeAddress destination, @Nullable NodeAddress relay) {
    PeerRoute route = findRoute(destination);
    if (route == null) {
      return;
    } else if (relay == null) {
      route.recordDirectAnswer(scheduler.getNanos());
    } else {
      route.recordRelayedAnswer(relay, scheduler.getNanos());
    }
  }

  /**
   * Advances one tick, and sends the probes that are due. The routes that have waited longest get
   * the budget first, and those to nodes that are not online last.
   *
   * @param callTicks the age of the oldest overdue call to a destination, or 0
   */
  void probeSuspects(ToLongFunction<NodeAddress> callTicks, ProbeFactory probeFactory) {
    routes.values().removeIf(PeerRoute::isExpired);
    List<NodeAddress> currentCandidates = routes.isEmpty() ? candidates : candidateSupplier.get();
    if (!currentCandidates.equals(candidates)) {
      onlineAddresses = new HashSet<>(currentCandidates);
    }
    candidates = currentCandidates;
    budget.countTick(candidates.size());
    for (NodeAddress destination : sortDestinations(callTicks)) {
      PeerRoute route = requireNonNull(routes.get(destination));
      PeerRoute.Probes probes = route.countTick(budget);
      if (!probes.isEmpty()) {
        routes.putLast(destination, route);
      }
      // The route counts its first probe as unanswered, so that one joins even a full queue.
      if (probes.first() || (probes.direct() && network.isWritable(destination))) {
        sendMessage(destination, null, probeFactory.createProbe(destination, null, route));
      }
      for (NodeAddress relay : listRelays(destination, probes)) {
        if (network.isWritable(relay)) {
          sendMessage(destination, relay, probeFactory.createProbe(destination, relay, route));
        }
      }
    }
  }

  private List<NodeAddress> sortDestinations(ToLongFunction<NodeAddress> callTicks) {
    if (routes.size() < 2) {
      return List.copyOf(routes.keySet());
    }
    Map<NodeAddress, Long> waitTicks = new HashMap<>();
    routes.forEach(
        (destination, route) ->
            waitTicks.put(
                destination,
                onlineAddresses.contains(destination)
                    ? route.computeWaitTicks(callTicks.applyAsLong(destination))
                    : -1));
    return routes.keySet().stream()
        .sorted(Comparator.<NodeAddress, Long>comparing(waitTicks::get).reversed())
        .toList();
  }

  private List<NodeAddress> listRelays(NodeAddress destination, PeerRoute.Probes probes) {
    List<NodeAddress> relays = new ArrayList<>();
    if (probes.relay() != null) {
      relays.add(probes.relay());
    }
    if (probes.candidateCount() > 0) {
      List<NodeAddress> untried =
          candidates.stream()
              .filter(address -> !address.equals(destination) && !address.equals(probes.relay()))
              .toList();
      for (int i = 0; i < Math.min(probes.candidateCount(), untried.size()); i++) {
        relays.add(untried.get(Math.floorMod(nextCandidateIndex++, untried.size())));
      }
    }
    return relays;
  }

  private @Nullable PeerRoute findRoute(NodeAddress destination) {
    return routes.isEmpty() ? null : routes.get(destination);
  }
}
