package wulan.runtime.network;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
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
 * acknowledges each fragment, so a relay holds {@link #WINDOW_BYTES} of a transfer, whatever its
 * size. A route runs one transfer at a time, and takes them from its queues in turn. A small
 * message waits only for the queue that its {@link Order} names. Same loop as the network.
 */
final class RelayTransfers {
  private static final int FRAGMENT_BYTES = 256 << 10;

  /** The unacknowledged part of a transfer. A relay drops messages once it has queued 1 MiB. */
  private static final int WINDOW_BYTES = 3 * FRAGMENT_BYTES;

  /** Beyond this many bytes in the queues of a route, further messages are dropped. */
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

  /**
   * The messages with an equal {@code queueKey} keep their order, except for a small one that
   * {@code mayOvertake}.
   */
  record Order(Object queueKey, boolean mayOvertake) {}

  private record Route(NodeAddress peer, NodeAddress relay) {}

  /** The queues of a route. Each starts with a large message, and the first one is being sent. */
  private static final class Outbox {
    final SequencedMap<Object, Deque<EncodedMessage>> queues = new LinkedHashMap<>();

    /** What runs when a message leaves the queue. */
    final IdentityHashMap<EncodedMessage, List<Runnable>> listenersByMessage =
        new IdentityHashMap<>(0);

    long queuedBytes;
    long transferId;
    int acknowledgedOffset;
    int sentOffset;

    /** How often the fragment at {@link #acknowledgedOffset} has timed out. */
    int timeoutCount;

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

  /**
   * Returns whether later messages can overtake {@code message}. Delivery is best-effort. Throws a
   * 400 if the format version cannot encode the message.
   */
  boolean sendMessage(NodeAddress destination, NodeAddress relay, Message message, Order order) {
    Route route = new Route(destination, relay);
    EncodedMessage encoded = encodeMessage(message);
    Outbox running = outboxes.get(route);
    if (!isLarge(encoded)
        && (running == null || order.mayOvertake || !running.queues.containsKey(order.queueKey))) {
      sendToRelay(route, encoded);
      return false;
    } else if (running != null && running.queuedBytes > MAX_QUEUED_BYTES) {
      return false;
    }
    Outbox outbox = outboxes.computeIfAbsent(route, _ -> new Outbox());
    outbox.queues.computeIfAbsent(order.queueKey, _ -> new ArrayDeque<>()).add(encoded);
    outbox.queuedBytes += encoded.getEncodedSize();
    if (running == null) {
      startTransfer(route, outbox);
    }
    return true;
  }

  /**
   * Runs {@code action} once the messages that are now queued for {@code destination} have left.
   */
  void awaitSent(NodeAddress destination, Runnable action) {
    AtomicInteger pendingCount = new AtomicInteger(1);
    Runnable countDown =
        () -> {
          if (pendingCount.decrementAndGet() == 0) {
            action.run();
          }
        };
    outboxes.forEach(
        (route, outbox) -> {
          if (route.peer.equals(destination)) {
            for (Deque<EncodedMessage> queue : outbox.queues.values()) {
              pendingCount.incrementAndGet();
              outbox
                  .listenersByMessage
                  .computeIfAbsent(queue.getLast(), _ -> new ArrayList<>(1))
                  .add(countDown);
            }
          }
        });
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

  private static boolean isLarge(EncodedMessage message) {
    return message.getEncodedSize() > FRAGMENT_BYTES;
  }

  private void startTransfer(Route route, Outbox outbox) {
    outbox.transferId = nextTransferId++;
    outbox.acknowledgedOffset = 0;
    outbox.sentOffset = 0;
    outbox.timeoutCount = 0;
    sendFragments(route, outbox);
  }

  /** Sends the small messages that have waited for the transfer, and starts the next queue's. */
  private void endTransfer(Route route, Outbox outbox) {
    Map.Entry<Object, Deque<EncodedMessage>> entry = outbox.queues.pollFirstEntry();
    Deque<EncodedMessage> queue = entry.getValue();
    removeFirstMessage(outbox, queue);
    while (!queue.isEmpty() && !isLarge(queue.getFirst())) {
      sendToRelay(route, removeFirstMessage(outbox, queue));
    }
    if (!queue.isEmpty()) {
      outbox.queues.putLast(entry.getKey(), queue);
    }
    if (outbox.queues.isEmpty()) {
      outboxes.remove(route);
    } else {
      startTransfer(route, outbox);
    }
  }

  private EncodedMessage removeFirstMessage(Outbox outbox, Deque<EncodedMessage> queue) {
    EncodedMessage message = queue.removeFirst();
    outbox.queuedBytes -= message.getEncodedSize();
    List<Runnable> listeners = outbox.listenersByMessage.remove(message);
    if (listeners != null) {
      listeners.forEach(scheduler::executeTask);
    }
    return message;
  }

  /**
   * Fills the window of the running transfer, or ends it. The first fragment goes alone, because
   * the destination ends a transfer of which a later one arrives first.
   */
  private void sendFragments(Route route, Outbox outbox) {
    EncodedMessage message = outbox.queues.firstEntry().getValue().getFirst();
    int totalLength = message.getEncodedSize();
    if (outbox.acknowledgedOffset >= totalLength || outbox.timeoutCount == MAX_SEND_COUNT) {
      endTransfer(route, outbox);
      return;
    }
    int windowBytes = outbox.acknowledgedOffset == 0 ? FRAGMENT_BYTES : WINDOW_BYTES;
    while (outbox.sentOffset < totalLength
        && outbox.sentOffset - outbox.acknowledgedOffset < windowBytes) {
      int offset = outbox.sentOffset;
      byte[] bytes = message.copyBytes(offset, Math.min(FRAGMENT_BYTES, totalLength - offset));
      sendToRelay(
          route, encodeMessage(new Fragment(outbox.transferId, totalLength, offset, bytes)));
      outbox.sentOffset += bytes.length;
    }
    outbox.resendTimer =
        scheduler.scheduleTask(
            RESEND_NANOS,
            () -> {
              outbox.timeoutCount++;
              outbox.sentOffset = outbox.acknowledgedOffset;
              sendFragments(route, outbox);
            });
  }

  private void handleAck(Route route, FragmentAck ack) {
    Outbox outbox = outboxes.get(route);
    if (outbox != null
        && ack.receiverBootId == bootId
        && ack.transferId == outbox.transferId
        && ack.nextOffset > outbox.acknowledgedOffset) {
      outbox.resendTimer.cancelTask();
      outbox.acknowledgedOffset = ack.nextOffset;
      outbox.sentOffset = Math.max(outbox.sentOffset, ack.nextOffset);
      outbox.timeoutCount = 0;
      sendFragments(route, outbox);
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
