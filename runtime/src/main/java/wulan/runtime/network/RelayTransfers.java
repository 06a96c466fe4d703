package wulan.runtime.network;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Cancellable;
import wulan.runtime.Nanos;
import wulan.runtime.NodeIdentity;
import wulan.runtime.codec.EncodedMessage;
import wulan.runtime.codec.MessageTypes;
import wulan.runtime.codec.Since;
import wulan.runtime.codec.TypeId;
import wulan.runtime.task.Scheduler;

/**
 * Sends messages through relays, a large one as a <em>transfer</em> of fragments. The destination
 * acknowledges each fragment before the next is sent, so a relay holds {@link #FRAGMENT_BYTES} of a
 * transfer, whatever its size. Later messages of the same route wait for the transfer, as they
 * would on a connection. Same loop as the network.
 */
final class RelayTransfers {
  private static final int FRAGMENT_BYTES = 256 << 10;

  /** Beyond this many bytes in the queue of a route, further messages are dropped. */
  private static final long MAX_QUEUED_BYTES = Runtime.getRuntime().maxMemory() / 4;

  /** A larger transfer is dropped by its destination, as a frame of that size is. */
  private static final long MAX_RECEIVED_BYTES = Runtime.getRuntime().maxMemory() / 2;

  private static final long RESEND_NANOS = Nanos.ofMillis(500);

  /** A transfer is dropped once one fragment has been sent this often without a reply. */
  private static final int MAX_SEND_COUNT = 6;

  private static final int INITIAL_CAPACITY = 512;

  /** A message between the two ends of a transfer. The relay does not decode it. */
  sealed interface TransferMessage extends Message {}

  /** The bytes from {@code offset} of an {@link EncodedMessage} of {@code totalLength} bytes. */
  @TypeId(170)
  @Since(4)
  record Fragment(long transferId, int totalLength, int offset, byte[] bytes)
      implements TransferMessage {}

  /** Asks for the fragment at {@code nextOffset}. The total length ends the transfer. */
  @TypeId(171)
  @Since(4)
  record FragmentAck(long receiverBootId, long transferId, int nextOffset)
      implements TransferMessage {}

  private record Route(NodeAddress peer, NodeAddress relay) {}

  /** The queue of a route. Its first message is the running transfer. */
  private static final class Outbox {
    final Deque<EncodedMessage> messages = new ArrayDeque<>();

    /** What runs when a message leaves the queue. */
    final IdentityHashMap<EncodedMessage, List<Runnable>> listenersByMessage =
        new IdentityHashMap<>(0);

    long queuedBytes;
    long transferId;
    int offset;
    int sendCount;
    Cancellable resendTimer = () -> {};
  }

  /** The received prefix of a transfer. */
  private static final class Assembly {
    final long senderBootId;
    final long transferId;
    final byte[] bytes;
    int length;
    Cancellable expiryTimer = () -> {};

    Assembly(long senderBootId, Fragment first) {
      this.senderBootId = senderBootId;
      this.transferId = first.transferId;
      this.bytes = new byte[first.totalLength];
    }
  }

  private final Network network;
  private final Scheduler scheduler;
  private final long bootId;
  private final Map<Route, Outbox> outboxes = new LinkedHashMap<>();
  private final Map<Route, Assembly> assemblies = new HashMap<>();
  private long nextTransferId;

  RelayTransfers(Network network, Scheduler scheduler, long bootId) {
    this.network = network;
    this.scheduler = scheduler;
    this.bootId = bootId;
    MessageTypes.registerTypes(TransferMessage.class);
  }

  /** Delivery is best-effort. Throws a 400 if the format version cannot encode {@code message}. */
  void sendMessage(NodeAddress destination, NodeAddress relay, Message message) {
    Route route = new Route(destination, relay);
    EncodedMessage encoded = encodeMessage(message);
    Outbox outbox = outboxes.get(route);
    if (outbox == null) {
      outbox = new Outbox();
      outbox.messages.add(encoded);
      outbox.queuedBytes = encoded.getEncodedSize();
      outboxes.put(route, outbox);
      sendQueuedMessages(route, outbox);
    } else if (outbox.queuedBytes <= MAX_QUEUED_BYTES) {
      outbox.messages.add(encoded);
      outbox.queuedBytes += encoded.getEncodedSize();
    }
  }

  /**
   * Runs {@code action} once the messages that are now queued for {@code destination} have left.
   */
  void awaitSent(NodeAddress destination, Runnable action) {
    List<Outbox> queues =
        outboxes.entrySet().stream()
            .filter(entry -> entry.getKey().peer.equals(destination))
            .map(Map.Entry::getValue)
            .toList();
    AtomicInteger pendingCount = new AtomicInteger(queues.size() + 1);
    Runnable countDown =
        () -> {
          if (pendingCount.decrementAndGet() == 0) {
            action.run();
          }
        };
    for (Outbox outbox : queues) {
      outbox
          .listenersByMessage
          .computeIfAbsent(outbox.messages.getLast(), _ -> new ArrayList<>(1))
          .add(countDown);
    }
    countDown.run();
  }

  /** Returns the transferred message if {@code message} is its last fragment, or else null. */
  @Nullable EncodedMessage handleMessage(
      NodeIdentity origin, NodeAddress relay, TransferMessage message) {
    Route route = new Route(origin.address(), relay);
    return switch (message) {
      case Fragment fragment -> handleFragment(route, origin.bootId(), fragment);
      case FragmentAck ack -> {
        handleAck(route, ack);
        yield null;
      }
    };
  }

  /** Sends the small messages at the head of {@code outbox}, and starts the next transfer. */
  private void sendQueuedMessages(Route route, Outbox outbox) {
    while (!outbox.messages.isEmpty()) {
      if (outbox.messages.getFirst().getEncodedSize() > FRAGMENT_BYTES) {
        outbox.transferId = nextTransferId++;
        outbox.offset = 0;
        outbox.sendCount = 0;
        sendFragment(route, outbox);
        return;
      }
      sendToRelay(route, removeFirstMessage(outbox));
    }
    outboxes.remove(route);
  }

  private EncodedMessage removeFirstMessage(Outbox outbox) {
    EncodedMessage message = outbox.messages.removeFirst();
    outbox.queuedBytes -= message.getEncodedSize();
    List<Runnable> listeners = outbox.listenersByMessage.remove(message);
    if (listeners != null) {
      listeners.forEach(scheduler::executeTask);
    }
    return message;
  }

  /** Sends the fragment at the offset of {@code outbox}, or ends its transfer. */
  private void sendFragment(Route route, Outbox outbox) {
    EncodedMessage message = outbox.messages.getFirst();
    int totalLength = message.getEncodedSize();
    if (outbox.offset >= totalLength || outbox.sendCount++ == MAX_SEND_COUNT) {
      removeFirstMessage(outbox);
      sendQueuedMessages(route, outbox);
      return;
    }
    byte[] bytes =
        message.copyBytes(outbox.offset, Math.min(FRAGMENT_BYTES, totalLength - outbox.offset));
    sendToRelay(
        route, encodeMessage(new Fragment(outbox.transferId, totalLength, outbox.offset, bytes)));
    outbox.resendTimer = scheduler.scheduleTask(RESEND_NANOS, () -> sendFragment(route, outbox));
  }

  private void handleAck(Route route, FragmentAck ack) {
    Outbox outbox = outboxes.get(route);
    if (outbox != null
        && ack.receiverBootId == bootId
        && ack.transferId == outbox.transferId
        && ack.nextOffset > outbox.offset) {
      outbox.resendTimer.cancelTask();
      outbox.offset = ack.nextOffset;
      outbox.sendCount = 0;
      sendFragment(route, outbox);
    }
  }

  private @Nullable EncodedMessage handleFragment(
      Route route, long senderBootId, Fragment fragment) {
    Assembly assembly = findOrStartAssembly(route, senderBootId, fragment);
    if (assembly != null && fragment.offset == assembly.length) {
      int length = Math.min(fragment.bytes.length, assembly.bytes.length - assembly.length);
      System.arraycopy(fragment.bytes, 0, assembly.bytes, assembly.length, length);
      assembly.length += length;
    }
    // Without an assembly, the transfer is complete, expired or too large, so the sender ends it.
    int nextOffset = assembly == null ? fragment.totalLength : assembly.length;
    sendToRelay(
        route, encodeMessage(new FragmentAck(senderBootId, fragment.transferId, nextOffset)));
    if (assembly == null) {
      return null;
    }
    assembly.expiryTimer.cancelTask();
    if (assembly.length == assembly.bytes.length) {
      assemblies.remove(route);
      return EncodedMessage.wrapBytes(assembly.bytes);
    }
    assembly.expiryTimer =
        scheduler.scheduleTask(
            2 * MAX_SEND_COUNT * RESEND_NANOS, () -> assemblies.remove(route, assembly));
    return null;
  }

  /** A repeated first fragment of an earlier transfer does not replace the current assembly. */
  private @Nullable Assembly findOrStartAssembly(
      Route route, long senderBootId, Fragment fragment) {
    Assembly current = assemblies.get(route);
    if (current != null
        && current.senderBootId == senderBootId
        && current.transferId >= fragment.transferId) {
      return current.transferId == fragment.transferId ? current : null;
    } else if (fragment.offset != 0
        || fragment.totalLength < 0
        || fragment.totalLength > MAX_RECEIVED_BYTES) {
      return null;
    }
    if (current != null) {
      current.expiryTimer.cancelTask();
    }
    Assembly started = new Assembly(senderBootId, fragment);
    assemblies.put(route, started);
    return started;
  }

  private EncodedMessage encodeMessage(Message message) {
    MessageTypes.registerTypes(message.getClass());
    return EncodedMessage.encodeNow(message, network.getFormatVersion(), INITIAL_CAPACITY);
  }

  private void sendToRelay(Route route, EncodedMessage message) {
    network.sendMessage(route.relay, new RelayRouter.Forward(route.peer, message));
  }
}
