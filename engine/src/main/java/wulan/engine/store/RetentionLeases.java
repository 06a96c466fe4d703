package wulan.engine.store;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import wulan.engineapi.store.ShardStore.RetentionLease;

/** The sequence numbers above which a store's merges keep every tombstone. Thread-safe. */
final class RetentionLeases {
  private final Map<Object, Long> seqNosByLease = new ConcurrentHashMap<>();

  RetentionLease acquireLease(long afterSeqNo) {
    Object key = new Object();
    seqNosByLease.put(key, afterSeqNo);
    return () -> seqNosByLease.remove(key);
  }

  /** Returns the highest sequence number of a tombstone that no lease retains. */
  long getMaxDroppableSeqNo() {
    return seqNosByLease.values().stream().mapToLong(Long::longValue).min().orElse(Long.MAX_VALUE);
  }
}
