package wulan.replication.store;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import wulan.replication.ReplicationContext;
import wulan.replication.log.ShardLog;
import wulan.replication.protocol.CopyStats;
import wulan.replication.shard.LocalCopy;
import wulan.replication.shard.Primary;
import wulan.wal.Positions;
import wulan.wal.WriteAheadLog;

/**
 * Keeps the node's WAL at its length: releases the oldest segment, after committing or rewriting
 * what the copies still need of it. Data loop only.
 */
public final class WalTrimmer {
  /** Recoveries can make the WAL this many times as long as it otherwise is. */
  private static final int MAX_LEASED_FACTOR = 4;

  /** At the flood stage, the space of older segments is worth more than a catch-up from them. */
  private static final int FLOOD_STAGE_SEGMENT_COUNT = 2;

  /** The commits of fewer copies are a short burst. */
  private static final int MIN_STAGGERED_COPY_COUNT = 8;

  /** Every copy has its turn within this part of the WAL's length, before a trim needs it. */
  private static final double STAGGERED_WAL_SHARE = 7 / 8.0;

  private final ReplicationContext context;
  private final WriteAheadLog wal;
  private final Collection<LocalCopy> copies;

  /** {@link WriteAheadLog#getSyncedBytes} at the last turn of {@link #staggerCommits}. */
  private long lastTurnBytes;

  /** {@code copies} is a live view of the node's copies. */
  public WalTrimmer(ReplicationContext context, Collection<LocalCopy> copies) {
    this.context = context;
    this.wal = context.nodeLog.getWal();
    this.copies = copies;
  }

  /**
   * Commits the copy with the oldest unflushed entry whenever the WAL has grown by one copy's share
   * of its length. Copies that are written evenly would otherwise all need a commit at once.
   */
  public void staggerCommits() {
    List<LocalCopy> candidates = copies.stream().filter(WalTrimmer::isCommittable).toList();
    double roundBytes =
        STAGGERED_WAL_SHARE
            * context.options.retainedSegmentCount()
            * context.options.segmentBytes();
    if (candidates.size() >= MIN_STAGGERED_COPY_COUNT
        && wal.getSyncedBytes() - lastTurnBytes >= roundBytes / candidates.size()) {
      lastTurnBytes = wal.getSyncedBytes();
      candidates.stream()
          .filter(copy -> !requireNonNull(copy.getStore()).isFlushPending())
          .min(Comparator.comparingLong(copy -> copy.log.findUnflushedPosition()))
          .ifPresent(copy -> requireNonNull(copy.getStore()).requestFlush());
    }
  }

  private static boolean isCommittable(LocalCopy copy) {
    return copy.getStore() != null && copy.log.getCommitPoint() > copy.log.getFlushedSeqNo();
  }

  public void trimWal() {
    boolean floodStage = context.diskMonitor.isAtFloodStage();
    int retainedCount =
        floodStage ? FLOOD_STAGE_SEGMENT_COUNT : context.options.retainedSegmentCount();
    long heldEnd = findHeldEnd();
    int segmentCount = wal.getSegmentCount() - wal.countSegmentsBefore(heldEnd);
    int excessCount = segmentCount - retainedCount;
    if (excessCount <= 0) {
      return;
    }
    // Committing all copies at once would delay requests, so they take turns while the WAL allows.
    int commitQuota = excessCount * excessCount;
    boolean leasesApply = !floodStage && segmentCount <= MAX_LEASED_FACTOR * retainedCount;
    long position = wal.findOldestSegmentEnd(heldEnd);
    // A rewrite cannot free what earlier ones fill, or a long one would make the next due at once.
    int reclaimableCount = excessCount - context.nodeLog.countRewriteSegments();
    boolean pinned = false;
    for (LocalCopy copy : copies) {
      Primary primary = copy.getPrimary();
      pinned |= leasesApply && primary != null && primary.recoveries.retainsLogBefore(position);
      // Files that are not assigned keep their log too, because it can hold acknowledged writes.
      if (holdsSegments(copy) || !copy.log.isUnflushedBefore(position)) {
        continue;
      }
      pinned = true;
      boolean committable = isCommittable(copy);
      if (committable && commitQuota-- > 0) {
        requireNonNull(copy.getStore()).requestFlush();
      }
      if (!floodStage && reclaimableCount > 0) {
        rewriteLog(copy, committable, reclaimableCount > retainedCount);
      }
    }
    if (!pinned) {
      context.nodeLog.releaseOldestSegment(heldEnd, this::trimWal);
    }
  }

  /** Returns whether the entries of {@code copy} can be neither committed nor rewritten. */
  private static boolean holdsSegments(LocalCopy copy) {
    return copy.log.isDamaged() || (copy.getStore() == null && !copy.log.isRewritable());
  }

  /**
   * Returns the end of the segments that stay until the damaged logs are repaired or discarded, or
   * 0. The later segments are released without them.
   */
  private long findHeldEnd() {
    long position =
        copies.stream()
            .filter(WalTrimmer::holdsSegments)
            .mapToLong(copy -> copy.log.findLastUnflushedPosition())
            .max()
            .orElse(-1);
    return position < 0 ? 0 : Positions.encodePosition(Positions.getSegment(position) + 1, 0);
  }

  /** Moves the entries that no commit will take soon to the head of the WAL. */
  private void rewriteLog(LocalCopy copy, boolean commitExpected, boolean overdue) {
    ShardLog log = copy.log;
    if (commitExpected || copy.getPhase() == CopyStats.Phase.OPENING) {
      if (overdue) {
        // A rewrite lengthens the WAL, so a large log waits for its commit.
        log.rewriteUnflushed(context.nodeLog.getRewriteBatchBytes(), context.backgroundExecutor);
      }
    } else if (copy.getStore() != null || overdue) {
      log.rewriteUnflushed(Long.MAX_VALUE, context.backgroundExecutor);
    }
  }
}
