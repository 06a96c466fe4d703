package wulan.replication.log;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import wulan.runtime.Nanos;

/**
 * The request IDs of a log's latest operations, by which a primary recognizes a retry. Every copy
 * keeps one, so that it survives a failover. It holds 48 bytes for each operation.
 *
 * <p>Invariant: {@link #coversRequest} is false if an operation of the request is in the log, but
 * not in the table. Request times are only compared with each other, so that holds for any clocks.
 */
public final class RequestTable {
  static final int MIN_SIZE = 256;
  private static final long RETENTION_NANOS = Nanos.ofSeconds(60);
  private static final long EVICTION_STEP_NANOS = Nanos.ofSeconds(10);
  private static final int MIN_BUCKET_COUNT = 16;
  private static final int EVICTED_CAPACITY_FACTOR = 4;

  /**
   * Marks a delete in {@link #items}, above the index of the item and the bit for {@code existed}.
   */
  private static final long DELETE_BIT = 1L << 40;

  /** An operation that a request has already caused. */
  public record Match(
      long seqNo,
      int itemIndex,
      boolean existed,
      boolean deleted,
      long version,
      List<UnwrittenItem> unwrittenItems) {}

  /**
   * No operation from {@code firstSeqNo} to {@code lastSeqNo} has a time above {@code latestTime}.
   */
  record TimeBound(long firstSeqNo, long lastSeqNo, long latestTime) {}

  /** A table's content from {@code firstSeqNo} on, for a copy that has recovered from a store. */
  public record Snapshot(
      long firstSeqNo,
      long[] requestIds,
      long[] items,
      long[] versions,
      long[] latestTimes,
      SortedMap<Long, List<UnwrittenItem>> unwrittenItems,
      EvictedRequests.Snapshot evicted,
      long latestTime) {}

  private final LongWindow requestIds = new LongWindow();
  private final LongWindow items = new LongWindow();
  private final LongWindow versions = new LongWindow();
  private final LongWindow arrivalNanos = new LongWindow();

  /** For each operation, the value of {@link #latestTime} after its addition. */
  private final LongWindow latestTimes = new LongWindow();

  /** Hash chains: each operation names the previous one of its bucket. */
  private final LongWindow previousSeqNos = new LongWindow();

  private long[] latestSeqNos = new long[MIN_BUCKET_COUNT];
  private final List<LongWindow> columns =
      List.of(requestIds, items, versions, arrivalNanos, latestTimes, previousSeqNos);

  /** By sequence number, for the few operations that have any. Each counts toward the size. */
  private final NavigableMap<Long, List<UnwrittenItem>> unwrittenItems = new TreeMap<>();

  private final EvictedRequests evictedRequests = new EvictedRequests();
  private final int capacity;
  private long unwrittenItemCount;

  /** The highest request time that the table has seen. Never decreases. */
  private long latestTime;

  /** Whether a snapshot has been restored since the last {@link #restartAt}. */
  private boolean restored;

  RequestTable(int capacity) {
    this.capacity = capacity;
    restartAt(0);
  }

  /** Returns the last sequence number that is not remembered, or -1. */
  public long getHorizon() {
    return requestIds.getStart() - 1;
  }

  /**
   * Returns whether {@link #findMatches} has every operation of {@code requestId} after {@code
   * afterSeqNo}. {@code requestTime} is that of the request's operations, or 0.
   */
  public boolean coversRequest(long requestId, long requestTime, long afterSeqNo) {
    return !evictedRequests.mayContain(requestId, requestTime, afterSeqNo);
  }

  /** Returns whether {@code seqNo} has reached half of the table's capacity or retention time. */
  public boolean isNearEviction(long seqNo, long nowNanos) {
    return seqNo <= getHorizon()
        || (seqNo < requestIds.getEnd()
            && exceedsLimits(seqNo, capacity / 2, nowNanos - RETENTION_NANOS / 2));
  }

  public long getLatestTime() {
    return latestTime;
  }

  /**
   * Returns whether the primary's table can verify retries that this one cannot, because the log
   * continues a commit of whose operations this table knows nothing.
   */
  public boolean needsSnapshot() {
    return !restored && evictedRequests.getFirstTimedSeqNo() > 0;
  }

  public Snapshot createSnapshot() {
    return new Snapshot(
        requestIds.getStart(),
        requestIds.copyValues(),
        items.copyValues(),
        versions.copyValues(),
        latestTimes.copyValues(),
        new TreeMap<>(unwrittenItems),
        evictedRequests.createSnapshot(),
        latestTime);
  }

  /**
   * Replaces the content by the part of {@code snapshot} that this table's log has. That log must
   * be a prefix of the snapshot's. Does nothing if the snapshot was taken before the log's end.
   */
  public void restoreSnapshot(Snapshot snapshot, long nowNanos) {
    long lastSeqNo = requestIds.getEnd() - 1;
    if (snapshot.firstSeqNo + snapshot.requestIds.length <= lastSeqNo) {
      return;
    }
    restartAt(snapshot.firstSeqNo);
    evictedRequests.restoreSnapshot(snapshot.evicted, nowNanos);
    for (int i = 0; i < snapshot.requestIds.length; i++) {
      addOperation(
          snapshot.requestIds[i],
          snapshot.items[i],
          snapshot.versions[i],
          snapshot.latestTimes[i],
          snapshot.unwrittenItems.getOrDefault(snapshot.firstSeqNo + i, List.of()),
          nowNanos);
    }
    latestTime = Math.max(latestTime, snapshot.latestTime);
    truncateAfter(lastSeqNo);
    restored = true;
  }

  /** Requires that the table's log reaches {@code lastSeqNo}. */
  TimeBound computeTimeBound(long lastSeqNo) {
    return new TimeBound(
        evictedRequests.getFirstTimedSeqNo(),
        lastSeqNo,
        Math.max(
            evictedRequests.getLatestTime(),
            lastSeqNo > getHorizon() ? latestTimes.getValue(lastSeqNo) : 0));
  }

  /** Records {@code bound} if it extends the operations whose times are known without a gap. */
  void addTimeBound(TimeBound bound) {
    long firstTimedSeqNo = evictedRequests.getFirstTimedSeqNo();
    if (bound.firstSeqNo < firstTimedSeqNo && bound.lastSeqNo + 1 >= firstTimedSeqNo) {
      evictedRequests.extendTimedRange(bound);
      latestTime = Math.max(latestTime, bound.latestTime);
    }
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
                (item & DELETE_BIT) != 0,
                versions.getValue(seqNo),
                unwrittenItems.getOrDefault(seqNo, List.of())));
      }
    }
    return matches;
  }

  void addEntry(LogEntry entry, long nowNanos) {
    latestTime = Math.max(latestTime, entry.requestTime());
    addOperation(
        entry.requestId(),
        ((long) entry.itemIndex() << 1)
            | (entry.existed() ? 1 : 0)
            | (entry.operation().isDelete() ? DELETE_BIT : 0),
        entry.operation().version(),
        latestTime,
        entry.unwrittenItems(),
        nowNanos);
  }

  private void addOperation(
      long requestId,
      long item,
      long version,
      long timeBound,
      List<UnwrittenItem> unwritten,
      long nowNanos) {
    long firstUnlinked = requestIds.getEnd();
    previousSeqNos.addValue(-1);
    requestIds.addValue(requestId);
    items.addValue(item);
    versions.addValue(version);
    latestTimes.addValue(timeBound);
    arrivalNanos.addValue(nowNanos);
    if (!unwritten.isEmpty()) {
      unwrittenItems.put(firstUnlinked, unwritten);
      unwrittenItemCount += unwritten.size();
    }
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

  /** Evicts operations in steps of an eighth of the capacity, or of 10 s. */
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
      evictedRequests.addOperation(
          requestIds.getValue(start),
          start,
          latestTimes.getValue(start),
          arrivalNanos.getValue(start));
      start++;
    }
    for (LongWindow column : columns) {
      column.removeBefore(start);
    }
  }

  void truncateAfter(long lastSeqNo) {
    if (lastSeqNo < getHorizon()) {
      removeOperations(lastSeqNo + 1);
      evictedRequests.truncateAfter(lastSeqNo);
      return;
    }
    for (long seqNo = requestIds.getEnd() - 1; seqNo > lastSeqNo; seqNo--) {
      latestSeqNos[computeBucket(requestIds.getValue(seqNo))] = previousSeqNos.getValue(seqNo);
    }
    columns.forEach(column -> column.removeFrom(lastSeqNo + 1));
    removeUnwrittenItems(unwrittenItems.tailMap(lastSeqNo, false));
  }

  /** Forgets everything about the operations before {@code seqNo}, which is the next one. */
  void restartAt(long seqNo) {
    removeOperations(seqNo);
    evictedRequests.restartAt(seqNo);
    restored = false;
  }

  private void removeOperations(long nextSeqNo) {
    columns.forEach(column -> column.restartAt(nextSeqNo));
    removeUnwrittenItems(unwrittenItems);
    Arrays.fill(latestSeqNos, -1);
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
