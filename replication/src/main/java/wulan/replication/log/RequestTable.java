package wulan.replication.log;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import wulan.runtime.Nanos;

/**
 * The request IDs of a log's latest operations, by which a primary recognizes a retry. Every copy
 * keeps one, so that it survives a failover. It holds 40 bytes for each operation.
 */
public final class RequestTable {
  static final int MIN_SIZE = 256;
  private static final long RETENTION_NANOS = Nanos.ofSeconds(60);
  private static final long EVICTION_STEP_NANOS = Nanos.ofSeconds(10);
  private static final int MIN_BUCKET_COUNT = 16;
  private static final int EVICTED_CAPACITY_FACTOR = 4;

  /** An operation that a request has already caused. */
  public record Match(
      long seqNo,
      int itemIndex,
      boolean existed,
      long version,
      List<UnwrittenItem> unwrittenItems) {}

  private final LongWindow requestIds = new LongWindow();
  private final LongWindow items = new LongWindow();
  private final LongWindow versions = new LongWindow();
  private final LongWindow arrivalNanos = new LongWindow();

  /** Hash chains: each operation names the previous one of its bucket. */
  private final LongWindow previousSeqNos = new LongWindow();

  private long[] latestSeqNos = new long[MIN_BUCKET_COUNT];
  private final List<LongWindow> columns =
      List.of(requestIds, items, versions, arrivalNanos, previousSeqNos);

  /** By sequence number, for the few operations that have any. Each counts toward the size. */
  private final NavigableMap<Long, List<UnwrittenItem>> unwrittenItems = new TreeMap<>();

  private final EvictedRequests evictedRequests = new EvictedRequests();
  private final int capacity;
  private long unwrittenItemCount;
  private long horizonNanos;

  RequestTable(int capacity) {
    this.capacity = capacity;
    restartAt(0, 0);
  }

  /** Returns the last sequence number that is not remembered, or -1. */
  public long getHorizon() {
    return requestIds.getStart() - 1;
  }

  /**
   * Returns whether {@link #findMatches} has every operation of {@code requestId} after {@code
   * afterSeqNo}.
   */
  public boolean coversRequest(long requestId, long afterSeqNo) {
    return !evictedRequests.mayContain(requestId, afterSeqNo);
  }

  /** Returns a local time by which the operation at the horizon had been assigned. */
  public long getHorizonNanos() {
    return horizonNanos;
  }

  /** Returns the operations of {@code requestId}, latest first. */
  public List<Match> findMatches(long requestId) {
    return findMatches(requestId, -1);
  }

  /** Returns the operations of {@code requestId} after {@code afterSeqNo}, latest first. */
  public List<Match> findMatches(long requestId, long afterSeqNo) {
    List<Match> matches = new ArrayList<>();
    for (long seqNo = latestSeqNos[computeBucket(requestId)];
        seqNo > Math.max(getHorizon(), afterSeqNo);
        seqNo = previousSeqNos.getValue(seqNo)) {
      if (requestIds.getValue(seqNo) == requestId) {
        long item = items.getValue(seqNo);
        matches.add(
            new Match(
                seqNo,
                (int) (item >> 1),
                (item & 1) != 0,
                versions.getValue(seqNo),
                unwrittenItems.getOrDefault(seqNo, List.of())));
      }
    }
    return matches;
  }

  void addEntry(LogEntry entry, long nowNanos) {
    previousSeqNos.addValue(-1);
    requestIds.addValue(entry.requestId());
    items.addValue(((long) entry.itemIndex() << 1) | (entry.existed() ? 1 : 0));
    versions.addValue(entry.operation().version());
    arrivalNanos.addValue(nowNanos);
    if (!entry.unwrittenItems().isEmpty()) {
      unwrittenItems.put(entry.operation().seqNo(), entry.unwrittenItems());
      unwrittenItemCount += entry.unwrittenItems().size();
    }
    long firstUnlinked = entry.operation().seqNo();
    if (requestIds.getEnd() - requestIds.getStart() > 2L * latestSeqNos.length) {
      latestSeqNos = new long[latestSeqNos.length * 2];
      Arrays.fill(latestSeqNos, -1);
      firstUnlinked = requestIds.getStart();
    }
    for (long seqNo = firstUnlinked; seqNo < requestIds.getEnd(); seqNo++) {
      int bucket = computeBucket(requestIds.getValue(seqNo));
      previousSeqNos.setValue(seqNo, latestSeqNos[bucket]);
      latestSeqNos[bucket] = seqNo;
    }
  }

  /**
   * Evicts in large steps. A retry must name the current horizon, which it learns from a previous
   * attempt, so a horizon that moved with every operation would refuse it forever.
   */
  void evictExpired(long nowNanos) {
    evictOperations(nowNanos);
    evictedRequests.removeExpired(capacity * EVICTED_CAPACITY_FACTOR, nowNanos - RETENTION_NANOS);
  }

  private void evictOperations(long nowNanos) {
    long start = requestIds.getStart();
    if (!exceedsLimits(start, capacity, nowNanos - RETENTION_NANOS - EVICTION_STEP_NANOS)) {
      return;
    }
    while (exceedsLimits(start, capacity - capacity / 8, nowNanos - RETENTION_NANOS)) {
      removeUnwrittenItems(unwrittenItems.headMap(start, true));
      horizonNanos = arrivalNanos.getValue(start);
      evictedRequests.addOperation(requestIds.getValue(start), start, horizonNanos);
      start++;
    }
    for (LongWindow column : columns) {
      column.removeBefore(start);
    }
  }

  void truncateAfter(long lastSeqNo) {
    if (lastSeqNo <= getHorizon()) {
      restartAt(lastSeqNo + 1, horizonNanos);
      return;
    }
    for (long seqNo = requestIds.getEnd() - 1; seqNo > lastSeqNo; seqNo--) {
      latestSeqNos[computeBucket(requestIds.getValue(seqNo))] = previousSeqNos.getValue(seqNo);
    }
    columns.forEach(column -> column.removeFrom(lastSeqNo + 1));
    removeUnwrittenItems(unwrittenItems.tailMap(lastSeqNo, false));
  }

  void restartAt(long seqNo, long nowNanos) {
    columns.forEach(column -> column.restartAt(seqNo));
    evictedRequests.restartAt(seqNo);
    removeUnwrittenItems(unwrittenItems);
    Arrays.fill(latestSeqNos, -1);
    horizonNanos = nowNanos;
  }

  private void removeUnwrittenItems(Map<Long, List<UnwrittenItem>> range) {
    range.values().forEach(items -> unwrittenItemCount -= items.size());
    range.clear();
  }

  private boolean exceedsLimits(long start, int maxSize, long minArrivalNanos) {
    long size = requestIds.getEnd() - start;
    return size + unwrittenItemCount > maxSize
        || (size > MIN_SIZE && arrivalNanos.getValue(start) < minArrivalNanos);
  }

  private int computeBucket(long requestId) {
    return (int) ((requestId * 0x9E3779B97F4A7C15L) >>> Integer.SIZE) & (latestSeqNos.length - 1);
  }
}
