package wulan.replication.log;

import java.util.List;

/**
 * The IDs of the requests whose operations a {@link RequestTable} has evicted. It has one entry for
 * consecutive operations of a request, so an import needs few.
 */
final class EvictedRequests {
  private final LongWindow requestIds = new LongWindow();
  private final LongWindow lastSeqNos = new LongWindow();
  private final LongWindow arrivalNanos = new LongWindow();
  private final List<LongWindow> columns = List.of(requestIds, lastSeqNos, arrivalNanos);

  /** The last sequence number whose request ID is unknown, or -1. */
  private long horizon = -1;

  /**
   * Returns whether an evicted operation above {@code afterSeqNo} can belong to {@code requestId}.
   */
  boolean mayContain(long requestId, long afterSeqNo) {
    if (afterSeqNo < horizon) {
      return true;
    }
    for (long i = requestIds.getEnd() - 1;
        i >= requestIds.getStart() && lastSeqNos.getValue(i) > afterSeqNo;
        i--) {
      if (requestIds.getValue(i) == requestId) {
        return true;
      }
    }
    return false;
  }

  void addOperation(long requestId, long seqNo, long operationNanos) {
    long lastIndex = requestIds.getEnd() - 1;
    if (lastIndex >= requestIds.getStart() && requestIds.getValue(lastIndex) == requestId) {
      lastSeqNos.setValue(lastIndex, seqNo);
      arrivalNanos.setValue(lastIndex, operationNanos);
    } else {
      requestIds.addValue(requestId);
      lastSeqNos.addValue(seqNo);
      arrivalNanos.addValue(operationNanos);
    }
  }

  /** Keeps at most {@code maxSize} entries, and none from before {@code minArrivalNanos}. */
  void removeExpired(int maxSize, long minArrivalNanos) {
    long start = requestIds.getStart();
    while (start < requestIds.getEnd()
        && (requestIds.getEnd() - start > maxSize
            || arrivalNanos.getValue(start) < minArrivalNanos)) {
      horizon = lastSeqNos.getValue(start++);
    }
    if (start > requestIds.getStart()) {
      for (LongWindow column : columns) {
        column.removeBefore(start);
      }
    }
  }

  void restartAt(long seqNo) {
    columns.forEach(column -> column.restartAt(0));
    horizon = seqNo - 1;
  }
}
