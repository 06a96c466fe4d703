package wulan.replication.write;

import java.util.LinkedHashMap;
import wulan.runtime.ShardId;

/**
 * Keeps a node's primaries from executing an attempt of a write after they have begun a later
 * attempt of the same request, whose results the client can already have. Data loop only.
 *
 * <p>The table is bounded, and what it forgets becomes a wider refusal. In place of a forgotten
 * retry, it refuses every earlier call of that retry's sender. In place of a forgotten sender, it
 * refuses every call that was sent in a state up to that sender's. A coordinator that still waits
 * for a refused attempt sends a new one, which is later than both.
 */
public final class AttemptTable {
  /**
   * When an attempt was sent. Neither {@code callId} nor {@code stateVersion} falls from one
   * attempt of a request to the next.
   */
  public record Origin(long senderBootId, long callId, long stateVersion) {
    private Origin selectLater(Origin other) {
      return callId >= other.callId ? this : other;
    }
  }

  private record Key(long requestId, ShardId shardId) {}

  private record Retry(int attempt, Origin origin) {}

  private final int maxRetryCount;
  private final int maxSenderCount;
  private final LinkedHashMap<Key, Retry> retries = new LinkedHashMap<>();

  /** For each sender, the latest of its retries that {@link #retries} has evicted. */
  private final LinkedHashMap<Long, Origin> evictedByBootId = new LinkedHashMap<>();

  private long minStateVersion;

  public AttemptTable(int requestTableSize) {
    maxRetryCount = Math.ceilDiv(requestTableSize, 4);
    maxSenderCount = Math.ceilDiv(requestTableSize, 8);
  }

  /**
   * Returns false if a later attempt of {@code write} has begun, or may have. Otherwise no earlier
   * attempt is admitted from now on. {@code stateVersion} is the version of this node's state.
   */
  boolean admitAttempt(PendingWrite write, long stateVersion) {
    Origin origin = write.call.origin;
    Key key = new Key(write.call.requestId, write.request.shardId());
    Retry latest = retries.get(key);
    Origin evicted = evictedByBootId.get(origin.senderBootId);
    if ((latest != null && latest.attempt > write.request.attempt())
        || (evicted != null && evicted.callId > origin.callId)
        || minStateVersion > origin.stateVersion) {
      return false;
    }
    // Unless this is a retry, the coordinator has received the refusal of each earlier attempt.
    if (write.request.retry()) {
      retries.putLast(key, new Retry(write.request.attempt(), origin));
      evictOldest(stateVersion);
    }
    return true;
  }

  /** A sender of the current state stays, because no call could be sent in a later state. */
  private void evictOldest(long stateVersion) {
    if (retries.size() > maxRetryCount) {
      Origin origin = retries.pollFirstEntry().getValue().origin;
      evictedByBootId.putLast(
          origin.senderBootId,
          origin.selectLater(evictedByBootId.getOrDefault(origin.senderBootId, origin)));
    }
    while (evictedByBootId.size() > maxSenderCount
        && evictedByBootId.firstEntry().getValue().stateVersion < stateVersion) {
      minStateVersion =
          Math.max(minStateVersion, evictedByBootId.pollFirstEntry().getValue().stateVersion + 1);
    }
  }
}
