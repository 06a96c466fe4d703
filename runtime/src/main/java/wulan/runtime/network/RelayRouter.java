package wulan.runtime.network;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import wulan.runtime.NodeIdentity;
import wulan.runtime.WulanException;
import wulan.runtime.codec.EncodedMessage;
import wulan.runtime.codec.TypeId;

/**
 * Carries {@link Rpc}'s messages around a partial partition. A destination whose calls are overdue
 * is probed. If it stays silent but answers through a third node, messages go through that relay
 * until it answers directly again. Same loop as the network.
 */
final class RelayRouter {
  /** Receives a message that came through {@code relay}, or directly if that is null. */
  interface Receiver {
    void handleMessage(NodeIdentity sender, @Nullable NodeAddress relay, Message message);
  }

  /** To a relay. The message stays encoded, because the relay may not know its type. */
  @TypeId(101)
  record Forward(NodeAddress destination, EncodedMessage message) implements Message {}

  /** From a relay. */
  @TypeId(102)
  record Forwarded(NodeIdentity origin, EncodedMessage message) implements Message {}

  private static final int SILENCE_TICKS = 3;
  private static final int UNUSED_TICKS = 20;
  private static final int CANDIDATES_PER_TICK = 3;

  /** A destination that has not answered directly since a call to it was overdue or failed. */
  private static final class Suspect {
    int silentTicks;
    int unusedTicks;
    int relaySilentTicks;
    @Nullable NodeAddress relay;
  }

  private final Network network;
  private final Map<NodeAddress, Suspect> suspects = new LinkedHashMap<>();
  private Supplier<List<NodeAddress>> candidateSupplier = List::of;
  private long nextCandidateIndex;

  RelayRouter(Network network, long firstCandidateIndex, Receiver receiver) {
    this.network = network;
    this.nextCandidateIndex = firstCandidateIndex;
    network.registerHandler(
        Forward.class,
        (sender, forward) -> {
          if (network.isWritable(forward.destination())) {
            network.sendMessage(forward.destination(), new Forwarded(sender, forward.message()));
          }
        });
    network.registerHandler(
        Forwarded.class,
        (relay, forwarded) -> {
          Message message;
          try {
            message = forwarded.message().decodeMessage(Message.class);
          } catch (WulanException _) {
            // The transport also drops an undecodable message. A probe reports the call as lost.
            return;
          }
          receiver.handleMessage(forwarded.origin(), relay.address(), message);
        });
  }

  void setCandidateSupplier(Supplier<List<NodeAddress>> supplier) {
    candidateSupplier = supplier;
  }

  boolean hasSuspects() {
    return !suspects.isEmpty();
  }

  /** Returns the relay for a new call to {@code destination}, or null for the direct connection. */
  @Nullable NodeAddress selectRelay(NodeAddress destination) {
    Suspect suspect = suspects.isEmpty() ? null : suspects.get(destination);
    if (suspect == null) {
      return null;
    }
    suspect.unusedTicks = 0;
    return suspect.relay;
  }

  void sendMessage(NodeAddress destination, @Nullable NodeAddress relay, Message message) {
    if (relay == null) {
      network.sendMessage(destination, message);
    } else {
      network.sendMessage(relay, new Forward(destination, EncodedMessage.encodeMessage(message)));
    }
  }

  /**
   * Returns whether a message that came through {@code relay} can have overtaken earlier ones of
   * {@code sender}, because the direct connection is still delivering.
   */
  boolean mayHaveOvertaken(NodeAddress sender, @Nullable NodeAddress relay) {
    return relay != null && network.isReceivingMessage(sender);
  }

  void addSuspect(NodeAddress destination) {
    suspects.computeIfAbsent(destination, _ -> new Suspect()).unusedTicks = 0;
  }

  /** Records an answer from {@code destination}. The first relay that carries one is selected. */
  void recordAnswer(NodeAddress destination, @Nullable NodeAddress relay) {
    Suspect suspect = suspects.isEmpty() ? null : suspects.get(destination);
    if (suspect == null) {
      return;
    }
    if (relay == null) {
      suspects.remove(destination);
    } else if (suspect.relay == null
        ? suspect.silentTicks > SILENCE_TICKS
        : relay.equals(suspect.relay)) {
      suspect.relay = relay;
      suspect.relaySilentTicks = 0;
    }
  }

  /** Advances one tick, and sends each suspect its probe. */
  void probeSuspects(Function<NodeAddress, Message> probeFactory) {
    suspects.values().removeIf(suspect -> ++suspect.unusedTicks > UNUSED_TICKS);
    suspects.forEach(
        (destination, suspect) -> {
          Message probe = probeFactory.apply(destination);
          sendProbe(destination, null, probe);
          suspect.silentTicks++;
          if (suspect.relay != null && ++suspect.relaySilentTicks <= SILENCE_TICKS) {
            sendProbe(destination, suspect.relay, probe);
          } else if (suspect.silentTicks > SILENCE_TICKS) {
            suspect.relay = null;
            List<NodeAddress> candidates =
                candidateSupplier.get().stream()
                    .filter(address -> !address.equals(destination))
                    .toList();
            for (int i = 0; i < Math.min(CANDIDATES_PER_TICK, candidates.size()); i++) {
              sendProbe(
                  destination,
                  candidates.get(Math.floorMod(nextCandidateIndex++, candidates.size())),
                  probe);
            }
          }
        });
  }

  private void sendProbe(NodeAddress destination, @Nullable NodeAddress relay, Message probe) {
    if (network.isWritable(relay == null ? destination : relay)) {
      sendMessage(destination, relay, probe);
    }
  }
}
