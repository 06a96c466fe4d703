package wulan.replication.log;

import java.util.List;

/**
 * What a {@link RequestTable} knows of the operations that it has evicted. By ascending sequence
 * number, it knows nothing before {@link #firstTimedSeqNo}, an upper bound of the request times up
 * to {@link #horizon}, and then each request ID. Consecutive operations of a request share one
 * entry, so an import needs few.
 */
final class EvictedRequests {
  /** The fields and columns, for another copy. */
  record Snapshot(
      long firstTimedSeqNo,
      long horizon,
      long horizonTime,
      long[] requestIds,
      long[] lastSeqNos,
      long[] latestTimes) {}

  private final LongWindow requestIds = new LongWindow();
  private final LongWindow lastSeqNos = new LongWindow();

  /** For each entry, an upper bound of the request times up to it. Never decreases. */
  private final LongWindow latestTimes = new LongWindow();

  private final LongWindow arrivalNanos = new LongWindow();
  private final List<LongWindow> columns =
      List.of(requestIds, lastSeqNos, latestTimes, arrivalNanos);

  /** The last sequence number whose request ID is unknown, or -1. */
  private long horizon = -1;

  /** No operation from {@link #firstTimedSeqNo} to {@link #horizon} has a later request time. */
  private long horizonTime;

  private long firstTimedSeqNo;

  long getFirstTimedSeqNo() {
    return firstTimedSeqNo;
  }

  /** Returns an upper bound of the request times from {@link #firstTimedSeqNo} on. */
  long getLatestTime() {
    return Math.max(horizonTime, latestTimes.getLastValue());
  }

  /**
   * Returns whether an evicted operation above {@code afterSeqNo} can belong to the request with
   * {@code requestId} and {@code requestTime}, which is 0 if the request has none.
   */
  boolean mayContain(long requestId, long requestTime, long afterSeqNo) {
    if (afterSeqNo < horizon && (afterSeqNo + 1 < firstTimedSeqNo || requestTime <= horizonTime)) {
      return true;
    }
    for (long i = requestIds.getEnd() - 1;
        i >= requestIds.getStart()
            && lastSeqNos.getValue(i) > afterSeqNo
            && latestTimes.getValue(i) >= requestTime;
        i--) {
      if (requestIds.getValue(i) == requestId) {
        return true;
      }
    }
    return false;
  }

  void addOperation(long requestId, long seqNo, long latestTime, long operationNanos) {
    long lastIndex = requestIds.getEnd() - 1;
    if (lastIndex >= requestIds.getStart() && requestIds.getValue(lastIndex) == requestId) {
      columns.forEach(column -> column.removeFrom(lastIndex));
    }
    requestIds.addValue(requestId);
    lastSeqNos.addValue(seqNo);
    latestTimes.addValue(latestTime);
    arrivalNanos.addValue(operationNanos);
  }

  /** Keeps at most {@code maxSize} entries, and none from before {@code minArrivalNanos}. */
  void removeExpired(int maxSize, long minArrivalNanos) {
    long start = requestIds.getStart();
    while (start < requestIds.getEnd()
        && (requestIds.getEnd() - start > maxSize
            || arrivalNanos.getValue(start) < minArrivalNanos)) {
      horizon = lastSeqNos.getValue(start);
      horizonTime = Math.max(horizonTime, latestTimes.getValue(start++));
    }
    if (start > requestIds.getStart()) {
      for (LongWindow column : columns) {
        column.removeBefore(start);
      }
    }
  }

  /** Forgets every request ID, because the evicted operations now end at {@code lastSeqNo}. */
  void truncateAfter(long lastSeqNo) {
    horizon = lastSeqNo;
    horizonTime = getLatestTime();
    firstTimedSeqNo = Math.min(firstTimedSeqNo, lastSeqNo + 1);
    columns.forEach(column -> column.restartAt(0));
  }

  /** Knows nothing of the operations before {@code seqNo}. */
  void restartAt(long seqNo) {
    columns.forEach(column -> column.restartAt(0));
    horizon = seqNo - 1;
    horizonTime = 0;
    firstTimedSeqNo = seqNo;
  }

  /** Requires that {@code bound} reaches from before {@link #firstTimedSeqNo} at least to it. */
  void extendTimedRange(RequestTable.TimeBound bound) {
    firstTimedSeqNo = bound.firstSeqNo();
    horizonTime = Math.max(horizonTime, bound.latestTime());
  }

  Snapshot createSnapshot() {
    return new Snapshot(
        firstTimedSeqNo,
        horizon,
        horizonTime,
        requestIds.copyValues(),
        lastSeqNos.copyValues(),
        latestTimes.copyValues());
  }

  void restoreSnapshot(Snapshot snapshot, long nowNanos) {
    restartAt(snapshot.firstTimedSeqNo);
    horizon = snapshot.horizon;
    horizonTime = snapshot.horizonTime;
    for (int i = 0; i < snapshot.requestIds.length; i++) {
      addOperation(
          snapshot.requestIds[i], snapshot.lastSeqNos[i], snapshot.latestTimes[i], nowNanos);
    }
  }
}
