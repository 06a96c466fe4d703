package wulan.jobs;

import java.util.Arrays;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import wulan.replication.protocol.ScanRequest.WriteLimit;
import wulan.runtime.Nanos;

/**
 * Measures how far a live reindex is behind its source, and limits the source's writes if the job
 * does not catch up. A pass copies the operations that each shard had at its first batch, so it
 * ends at any rate of writes, and the job catches up if its passes become shorter. Data loop only.
 */
final class CatchUpTracker {
  /** After a shorter pass, the job can hold the writes for its last one. */
  private static final long MIN_STALLED_PASS_NANOS = Nanos.ofSeconds(1);

  /** A pass makes progress if it takes at most this part of the previous one's time. */
  private static final double MAX_SHRINK_RATIO = 0.75;

  /** A fault prolongs a single pass, which must not slow any client. */
  private static final int MAX_STALLED_PASS_COUNT = 2;

  /** A pass also makes progress if it creates this part of the documents that preceded the job. */
  private static final double MIN_CREATED_RATIO = 0.01;

  private static final double MIN_WRITE_RATE = 10;
  private static final long UNKNOWN = -2;

  private final LongSupplier clock;
  private final long totalCount;
  private final long[] startSeqNos;
  private final long[] copiedSeqNos;
  private final long[] lastSeqNos;
  private final long[] passStartSeqNos;
  private final long[] passEndSeqNos;
  private long passStartNanos;

  /** Every write that was acknowledged before this time is in the destination. */
  private long copiedNanos;

  /** Fewer writes cannot shorten a pass in which each stream has a single batch. */
  private boolean hasSecondBatch;

  private boolean copiesFirstVersions = true;
  private long lastCreatedCount;
  private long lastPassNanos;
  private double shrinkRatio = Double.POSITIVE_INFINITY;
  private int stalledPassCount;
  private @Nullable WriteLimit writeLimit;

  /** The job started at {@code startNanos} of {@code clock}, with {@code totalCount} documents. */
  CatchUpTracker(
      List<DocumentJob.JobStream> streams, long totalCount, long startNanos, LongSupplier clock) {
    this.clock = clock;
    this.totalCount = totalCount;
    startSeqNos = streams.stream().mapToLong(DocumentJob.JobStream::startSeqNo).toArray();
    copiedSeqNos = new long[startSeqNos.length];
    Arrays.fill(copiedSeqNos, -1);
    lastSeqNos = startSeqNos.clone();
    passStartSeqNos = copiedSeqNos.clone();
    passEndSeqNos = new long[startSeqNos.length];
    copiedNanos = startNanos;
  }

  void startPass() {
    passStartNanos = clock.getAsLong();
    System.arraycopy(copiedSeqNos, 0, passStartSeqNos, 0, copiedSeqNos.length);
    Arrays.fill(passEndSeqNos, UNKNOWN);
    hasSecondBatch = false;
  }

  /**
   * Returns whether the stream has completed the pass.
   *
   * @param lastSeqNo the end of the shard when the batch was read
   */
  boolean recordBatch(int streamIndex, long copiedSeqNo, long lastSeqNo) {
    copiedSeqNos[streamIndex] = copiedSeqNo;

    lastSeqNos[streamIndex] = lastSeqNo;
    if (passEndSeqNos[streamIndex] == UNKNOWN) {
      passEndSeqNos[streamIndex] = lastSeqNo;
    } else {
      hasSecondBatch = true;
    }
    return copiedSeqNo >= passEndSeqNos[streamIndex];
  }

  /**
   * Ends a pass that every stream has completed. After stalled passes, it limits each shard to half
   * of the rate at which the fastest stream has advanced, so the next pass takes half as long.
   *
   * @param throttled whether the client has limited the job, which then slows no writes
   * @param createdCount the documents that the job has created so far
   */
  void finishPass(boolean throttled, long createdCount) {
    long passNanos = Math.max(1, clock.getAsLong() - passStartNanos);
    shrinkRatio = (double) passNanos / lastPassNanos;
    boolean stalled =
        lastPassNanos > 0
            && passNanos > MIN_STALLED_PASS_NANOS
            && shrinkRatio > MAX_SHRINK_RATIO
            && hasSecondBatch;
    copiesFirstVersions =
        lastCreatedCount < totalCount
            && createdCount - lastCreatedCount >= MIN_CREATED_RATIO * totalCount;
    lastCreatedCount = createdCount;
    stalledPassCount = stalled && !copiesFirstVersions && !throttled ? stalledPassCount + 1 : 0;
    lastPassNanos = passNanos;
    copiedNanos = passStartNanos;
    double rate = writeLimit == null || throttled ? 0 : writeLimit.operationsPerSecond();
    if (stalledPassCount >= MAX_STALLED_PASS_COUNT) {
      long maxAdvance = 0;
      for (int i = 0; i < copiedSeqNos.length; i++) {
        maxAdvance = Math.max(maxAdvance, copiedSeqNos[i] - passStartSeqNos[i]);
      }
      rate = Math.max(MIN_WRITE_RATE, maxAdvance * 1e9 / passNanos / 2);
      // The next pass still copies the writes from before this limit.
      stalledPassCount = 0;
    }
    writeLimit =
        rate == 0 ? null : new WriteLimit(rate, 4 * Math.max(passNanos, MIN_STALLED_PASS_NANOS));
  }

  /** Returns whether the job is still creating the documents that preceded it. */
  boolean copiesFirstVersions() {
    return copiesFirstVersions;
  }

  @Nullable WriteLimit findWriteLimit() {
    return writeLimit;
  }

  /** Returns the lag as of each stream's last batch. */
  JobProgress.Lag computeLag() {
    long operationCount = 0;
    for (int i = 0; i < lastSeqNos.length; i++) {
      operationCount += Math.max(0, lastSeqNos[i] - Math.max(startSeqNos[i], copiedSeqNos[i]));
    }
    return new JobProgress.Lag(
        operationCount,
        Nanos.toMillis(clock.getAsLong() - copiedNanos),
        writeLimit == null ? 0 : Math.round(writeLimit.operationsPerSecond()));
  }

  /** Returns the sum of the coming passes if they go on shrinking, or -1 if they do not shrink. */
  long estimateRemainingMillis() {
    if (shrinkRatio > MAX_SHRINK_RATIO) {
      return -1;
    }
    long totalNanos = (long) (lastPassNanos * shrinkRatio / (1 - shrinkRatio));
    long remainingNanos = totalNanos - (clock.getAsLong() - copiedNanos - lastPassNanos);
    return remainingNanos <= 0 ? -1 : Nanos.toMillis(remainingNanos);
  }
}
