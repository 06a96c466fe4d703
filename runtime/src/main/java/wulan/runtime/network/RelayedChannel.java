package wulan.runtime.network;

import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import wulan.runtime.NodeIdentity;

/**
 * Carries the messages of a protocol that has its own retransmissions over the routes of an {@link
 * Rpc}, on its loop. A request takes the route of a call. A response takes the route of the latest
 * request from its destination. Delivery is best-effort, as that of {@link Network}.
 */
public final class RelayedChannel<M extends Message> {
  private final Network network;
  private final RelayRouter router;
  private final Class<M> type;
  private final Class<? extends M> responseType;
  private final Function<M, Object> getStreamKey;

  /** By peer, the relay of its latest request. A peer whose request was direct has no entry. */
  private final Map<NodeAddress, NodeAddress> responseRelays = new HashMap<>();

  private BiConsumer<NodeIdentity, M> handler = (_, _) -> {};

  RelayedChannel(
      Network network,
      RelayRouter router,
      Class<M> type,
      Class<? extends M> responseType,
      Function<M, Object> getStreamKey) {
    this.getStreamKey = getStreamKey;
    this.network = network;
    this.router = router;
    this.type = type;
    this.responseType = responseType;
  }

  /** Registers the one handler of this channel's requests and responses. */
  public void registerHandler(BiConsumer<NodeIdentity, M> newHandler) {
    handler = newHandler;
    network.registerHandler(type, (sender, message) -> handleMessage(sender, null, message));
  }

  public void sendMessage(NodeAddress destination, M message) {
    NodeAddress relay;
    if (responseType.isInstance(message)) {
      relay = responseRelays.isEmpty() ? null : responseRelays.get(destination);
    } else {
      relay = router.selectRelay(destination);
    }
    if (relay == null) {
      network.sendMessage(destination, message);
    } else {
      router.relayMessage(destination, relay, message, getStreamKey.apply(message));
    }
  }

  /** As {@link Network#isWritable}, for the first hop of a request to {@code destination}. */
  public boolean isWritable(NodeAddress destination) {
    NodeAddress relay = router.selectRelay(destination);
    return network.isWritable(relay == null ? destination : relay);
  }

  /** Starts the search for another route, because a response of {@code destination} is overdue. */
  public void reportSilence(NodeAddress destination) {
    router.addSuspect(destination);
  }

  /** Returns whether {@code destination} has lastingly answered only through a relay. */
  public boolean isDirectLinkBroken(NodeAddress destination) {
    return router.isDirectLinkBroken(destination);
  }

  /** Ignores a {@code message} of another type. {@code relay} is null if it arrived directly. */
  void handleMessage(NodeIdentity sender, @Nullable NodeAddress relay, Message message) {
    if (!type.isInstance(message)) {
      return;
    } else if (responseType.isInstance(message)) {
      router.recordAnswer(sender.address(), relay);
    } else if (relay != null) {
      responseRelays.put(sender.address(), relay);
    } else if (!responseRelays.isEmpty()) {
      responseRelays.remove(sender.address());
    }
    handler.accept(sender, type.cast(message));
  }
}
