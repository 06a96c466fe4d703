package wulan.runtime.network;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Recognizes calls that the network delivers twice. A sender's call IDs increase, so a call in
 * order takes one comparison. A call that too many later ones have overtaken is dropped as if lost,
 * unless it is reserved.
 */
final class RepeatedCallFilter {
  static final int WINDOW_SIZE = 64;
  private static final int MAX_SENDER_COUNT = 4096;
  private static final int MAX_RESERVATION_COUNT = 4096;

  private record Reservation(long senderBootId, long callId) {}

  private static final class Window {
    final long[] callIds = new long[WINDOW_SIZE];
    int nextSlot;
    long highestId;
    long highestEvictedId;
  }

  /** In the order of last use, so that stopped processes are forgotten first. */
  private final LinkedHashMap<Long, Window> windowsByBootId = new LinkedHashMap<>(16, 0.75f, true);

  /** The calls that their windows count as seen, but that have not arrived. */
  private final SequencedSet<Reservation> reservations = new LinkedHashSet<>();

  /** Makes {@link #acceptCall} accept {@code callId} once, however late that is. */
  void reserveCall(long senderBootId, long callId) {
    if (recordCall(senderBootId, callId)) {
      reservations.add(new Reservation(senderBootId, callId));
      if (reservations.size() > MAX_RESERVATION_COUNT) {
        reservations.removeFirst();
      }
    }
  }

  /** Returns whether this is certainly the first delivery of {@code callId}, which is positive. */
  boolean acceptCall(long senderBootId, long callId) {
    return (!reservations.isEmpty() && reservations.remove(new Reservation(senderBootId, callId)))
        || recordCall(senderBootId, callId);
  }

  private boolean recordCall(long senderBootId, long callId) {
    Window window = windowsByBootId.computeIfAbsent(senderBootId, _ -> new Window());
    if (windowsByBootId.size() > MAX_SENDER_COUNT) {
      windowsByBootId.pollFirstEntry();
    }
    if (callId <= window.highestId
        && (callId <= window.highestEvictedId
            || Arrays.stream(window.callIds).anyMatch(id -> id == callId))) {
      return false;
    }
    window.highestId = Math.max(window.highestId, callId);
    window.highestEvictedId = Math.max(window.highestEvictedId, window.callIds[window.nextSlot]);
    window.callIds[window.nextSlot] = callId;
    window.nextSlot = (window.nextSlot + 1) % WINDOW_SIZE;
    return true;
  }
}
