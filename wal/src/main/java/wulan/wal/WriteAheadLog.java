package wulan.wal;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.runtime.Callback;
import wulan.runtime.Cancellable;
import wulan.runtime.Nanos;
import wulan.runtime.NodeRuntime;
import wulan.runtime.Unit;
import wulan.runtime.codec.UnsupportedFormatException;
import wulan.runtime.disk.DiskFile;
import wulan.runtime.network.Lane;
import wulan.runtime.task.BlockingExecutor;
import wulan.runtime.task.Scheduler;

/**
 * A node's append-only log of opaque records, with group commit. It belongs to the data loop,
 * except where a method says otherwise. A failed write (a full disk) is retried, which shows as a
 * stalled sync; a failed fsync halts the node. The caller bounds {@link #getPendingBytes}.
 */
public final class WriteAheadLog {
  public static final int DEFAULT_SEGMENT_BYTES = 16 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(WriteAheadLog.class);
  private static final int MAX_DELAYED_BYTES = 128 << 10;
  private static final long TIMER_TOLERANCE_NANOS = 500_000;
  private static final long WRITE_RETRY_NANOS = Nanos.ofMillis(200);

  /** Receives the log's content at startup, in order. */
  public interface Visitor {
    void onRecord(long position, byte[] record) throws IOException;

    /** Receives a valid record of a group that an earlier process discarded as a torn tail. */
    default void onDiscardedRecord(byte[] record) throws IOException {}

    /**
     * Reports that records which were durable, from {@code start} to {@code end}, are unreadable.
     */
    void onCorruption(long start, long end) throws IOException;

    /**
     * Reports, after the replay, a failed read before the last intact group. Its records were
     * reported to {@link #onCorruption}, but a later read can succeed.
     */
    default void onReadFailure(IOException failure) throws IOException {
      throw failure;
    }
  }

  private record Waiter(long position, Runnable action) {}

  private final NodeRuntime runtime;
  private final Scheduler scheduler;
  private final BlockingExecutor syncExecutor;
  private final BlockingExecutor backgroundExecutor;
  private final int segmentBytes;
  private final SegmentFiles files;
  private final Deque<Waiter> waiters = new ArrayDeque<>();

  /** Where the group after the one being written starts, and where its predecessor ends. */
  private long nextGroupPosition;

  private long sealedEndPosition;
  private long lastRecordPosition;
  private @Nullable Group openGroup;
  private @Nullable Group writingGroup;
  private @Nullable Group writtenGroup;
  private @Nullable Cancellable sealTimer;
  private boolean sealDue;
  private long sealTimerNanos;
  private long firstRetainedSegment;

  /** Whether a spare has been allocated for the first segment of this process. */
  private boolean firstSpareAllocated;

  private boolean frozen;
  private boolean recycling;
  private boolean recyclingRequested;
  private long syncCount;
  private volatile long durablePosition;
  private volatile long syncStartNanos;
  private volatile boolean writeFailing;

  /** Opens the log in the {@code wal} directory and replays it to {@code visitor}. Blocks. */
  public WriteAheadLog(NodeRuntime runtime, int segmentBytes, Visitor visitor) throws IOException {
    this.runtime = runtime;
    this.scheduler = runtime.getLane(Lane.Kind.DATA).scheduler();
    this.syncExecutor = runtime.getExecutor(NodeRuntime.Pool.SYNC, scheduler);
    this.backgroundExecutor = runtime.getExecutor(NodeRuntime.Pool.BACKGROUND, scheduler);
    this.segmentBytes = segmentBytes;
    this.files = new SegmentFiles(runtime.getDisk().openDirectory("wal"), segmentBytes);
    NavigableMap<Long, DiskFile> segments = files.getSegments();
    sealedEndPosition = replaySegments(segments, visitor);
    durablePosition = sealedEndPosition;
    // A new segment for each run, so that a torn group is never partly overwritten.
    nextGroupPosition =
        Positions.encodePosition(segments.isEmpty() ? 1 : segments.lastKey() + 1, 0);
    firstRetainedSegment = segments.isEmpty() ? 1 : segments.firstKey();
    firstSpareAllocated = files.hasSpare();
    scheduler.executeTask(this::recycleSegments);
  }

  /**
   * Adds a record, and returns its position, which only grows. Its fsync may wait up to {@code
   * syncDelayNanos} for other records. Consumes {@code record}, and does not retain it.
   */
  public long appendRecord(ByteBuffer record, long syncDelayNanos) {
    if (openGroup == null) {
      openGroup = new Group(nextGroupPosition, sealedEndPosition, writtenGroup);
      writtenGroup = null;
    }
    lastRecordPosition = openGroup.addRecord(record);
    if (!sealDue) {
      if (syncDelayNanos <= 0 || openGroup.getLength() > MAX_DELAYED_BYTES) {
        sealDue = true;
        scheduler.executeTask(this::sealOpenGroup);
      } else if (sealTimer == null
          || scheduler.getNanos() + syncDelayNanos < sealTimerNanos - TIMER_TOLERANCE_NANOS) {
        cancelSealTimer();
        sealTimerNanos = scheduler.getNanos() + syncDelayNanos;
        sealTimer =
            scheduler.scheduleTask(
                syncDelayNanos,
                () -> {
                  sealDue = true;
                  sealOpenGroup();
                });
      }
    }
    return lastRecordPosition;
  }

  /**
   * Appends a group without records, unless the log has no segment or this process has appended a
   * group. Once that is durable, no later process replays what this one took for a torn tail. It
   * has no effect without a spare, because a write to a full disk would stall {@link
   * #awaitDurable}.
   */
  public void recordReplayedEnd() {
    if (lastRecordPosition == 0 && firstSpareAllocated && !files.getSegments().isEmpty()) {
      openGroup = new Group(nextGroupPosition, sealedEndPosition, null);
      lastRecordPosition = nextGroupPosition;
      sealDue = true;
      scheduler.executeTask(this::sealOpenGroup);
    }
  }

  /**
   * Runs {@code action} once every record appended so far is durable: in call order, maybe inline.
   */
  public void awaitDurable(Runnable action) {
    if (waiters.isEmpty() && lastRecordPosition <= durablePosition) {
      action.run();
    } else {
      waiters.add(new Waiter(lastRecordPosition, action));
    }
  }

  /** Reads a durable record; fails if it is corrupt or was released. Blocks; thread-safe. */
  public byte[] readRecord(long position) throws IOException {
    DiskFile file = files.getSegments().get(Positions.getSegment(position));
    if (file == null) {
      throw new NoSuchFileException("the WAL segment of position " + position + " was released");
    }
    return Group.readRecord(file, position);
  }

  /**
   * Releases whole segments before {@code position}, except the one with the last durable record.
   * Released records can still be replayed after a crash.
   */
  public void releaseBefore(long position) {
    long segment = Positions.getSegment(Math.min(position, durablePosition));
    if (segment > firstRetainedSegment) {
      firstRetainedSegment = segment;
      recycleSegments();
    }
  }

  /**
   * Returns the position before which all is durable: at first, the end found on disk. Thread-safe.
   */
  public long getDurablePosition() {
    return durablePosition;
  }

  /**
   * Stops reporting records as durable, before a clean shutdown, and returns the final durable
   * position. Nothing after that position is ever acknowledged by this process.
   */
  public long freezeLog() {
    frozen = true;
    return durablePosition;
  }

  /** Returns the start of the oldest segment that has not been released. */
  public long getStartPosition() {
    return Positions.encodePosition(firstRetainedSegment, 0);
  }

  /** Returns the end of the oldest segment that has not been released. */
  public long getOldestSegmentEnd() {
    return Positions.encodePosition(firstRetainedSegment + 1, 0);
  }

  /** Returns the number of segments that have not been released, including the current one. */
  public int getSegmentCount() {
    return (int) (Positions.getSegment(nextGroupPosition) - firstRetainedSegment + 1);
  }

  /** Returns the number of unreleased segments that end before {@code position}. */
  public int countSegmentsBefore(long position) {
    return (int) Math.max(0, Positions.getSegment(position) - firstRetainedSegment);
  }

  /** Returns the bytes that are appended but not yet durable. */
  public long getPendingBytes() {
    return (openGroup == null ? 0L : openGroup.getLength())
        + (writingGroup == null ? 0 : writingGroup.getLength());
  }

  /** Returns how long the group being written has waited for its fsync, or 0. Thread-safe. */
  public long getOldestPendingSyncNanos() {
    long startNanos = syncStartNanos;
    return startNanos == 0 ? 0 : scheduler.getNanos() - startNanos;
  }

  /** Returns whether the last attempt to write a group has failed. Thread-safe. */
  public boolean isWriteFailing() {
    return writeFailing;
  }

  public long getSyncCount() {
    return syncCount;
  }

  /** Closes the files after the loop has stopped. Blocks. */
  public void close() throws IOException {
    files.close();
  }

  /**
   * Groups are written one fsync at a time and name their predecessor's end. So an invalid group at
   * the end is a torn tail, and a valid group that follows a gap proves corruption.
   */
  private static long replaySegments(NavigableMap<Long, DiskFile> segments, Visitor visitor)
      throws IOException {
    Group lastGroup = null;
    IOException readFailure = null;
    long unreadablePosition = -1;
    for (Map.Entry<Long, DiskFile> entry : segments.entrySet()) {
      long segmentEnd = Positions.encodePosition(entry.getKey(), entry.getValue().getSize());
      long position = Positions.encodePosition(entry.getKey(), 0);
      segmentEnd =
          Math.min(segmentEnd, findContinuedPosition(segments.tailMap(entry.getKey(), false)));
      while (position + Group.BLOCK_BYTES <= segmentEnd) {
        Group group = null;
        try {
          group = Group.readGroup(entry.getValue(), position);
        } catch (UnsupportedFormatException exception) {
          throw exception;
        } catch (IOException exception) {
          unreadablePosition = position;
          readFailure =
              new IOException(
                  "cannot read offset %d of wal/%s: %s"
                      .formatted(
                          Positions.getOffset(position),
                          SegmentFiles.formatName(entry.getKey()),
                          exception.getMessage()),
                  exception);
        }
        if (group == null) {
          position += Group.BLOCK_BYTES;
          continue;
        }
        long intactEnd =
            lastGroup != null
                ? lastGroup.getEndPosition()
                : Positions.encodePosition(segments.firstKey(), 0);
        if (group.previousEnd > intactEnd) {
          visitor.onCorruption(intactEnd, group.previousEnd);
        } else if (lastGroup != null && group.previousEnd < intactEnd) {
          visitor.onCorruption(group.previousEnd, intactEnd);
        }
        group.visitRecords(visitor::onRecord);
        lastGroup = group;
        position = group.getEndPosition();
      }
      for (Group group = findGroup(entry.getValue(), position);
          group != null;
          group = findGroup(entry.getValue(), group.getEndPosition())) {
        group.visitRecords((_, record) -> visitor.onDiscardedRecord(record));
      }
    }
    if (readFailure != null) {
      if (lastGroup == null || unreadablePosition > lastGroup.position) {
        throw readFailure; // It can hide the end of the log, which would look like a torn write.
      }
      visitor.onReadFailure(readFailure);
    }
    if (lastGroup == null) {
      return 0;
    }
    // After a kill or a failed fsync, the last group may be only in the page cache, even marked
    // clean.
    DiskFile lastFile = requireNonNull(segments.get(Positions.getSegment(lastGroup.position)));
    lastGroup.writeTo(lastFile);
    lastFile.syncFile();
    return lastGroup.getEndPosition();
  }

  /**
   * Returns the position that {@code laterSegments} continue, or {@link Long#MAX_VALUE} if none
   * names one. An earlier process has discarded what follows it as a torn tail, even if that is
   * valid now.
   */
  private static long findContinuedPosition(NavigableMap<Long, DiskFile> laterSegments) {
    for (Map.Entry<Long, DiskFile> entry : laterSegments.entrySet()) {
      Group group = findGroup(entry.getValue(), Positions.encodePosition(entry.getKey(), 0));
      if (group != null) {
        return group.previousEnd;
      }
    }
    return Long.MAX_VALUE;
  }

  /** Returns null also after a failed read, which the replay reports if it needs that position. */
  private static @Nullable Group findGroup(DiskFile file, long position) {
    try {
      return Positions.getOffset(position) + Group.BLOCK_BYTES <= file.getSize()
          ? Group.readGroup(file, position)
          : null;
    } catch (IOException _) {
      return null;
    }
  }

  private void sealOpenGroup() {
    Group group = openGroup;
    if (group == null || writingGroup != null || !sealDue) {
      return;
    }
    cancelSealTimer();
    sealDue = false;
    openGroup = null;
    writingGroup = group;
    sealedEndPosition = group.getEndPosition();
    nextGroupPosition =
        Positions.getOffset(sealedEndPosition) < segmentBytes
            ? sealedEndPosition
            : Positions.encodePosition(Positions.getSegment(sealedEndPosition) + 1, 0);
    syncStartNanos = scheduler.getNanos();
    writeGroup(group);
  }

  private void cancelSealTimer() {
    if (sealTimer != null) {
      sealTimer.cancelTask();
      sealTimer = null;
    }
  }

  private void writeGroup(Group group) {
    syncExecutor.submitTask(
        () -> {
          boolean synced = writeAndSync(group);
          if (synced) {
            // Not in the callback, or a busy loop would be reported as a stalled disk.
            syncStartNanos = 0;
          }
          return synced;
        },
        Callback.createCallback(
            synced -> {
              if (synced) {
                completeGroup(group);
              }
            },
            failure -> {
              if (!writeFailing) {
                LOG.warn("cannot write the WAL, retrying: {}", failure.getMessage());
              }
              writeFailing = true;
              scheduler.scheduleTask(WRITE_RETRY_NANOS, () -> writeGroup(group));
            }));
  }

  private boolean writeAndSync(Group group) throws IOException {
    DiskFile file = files.openSegment(Positions.getSegment(group.position));
    group.writeTo(file);
    try {
      file.syncFile();
      return true;
    } catch (IOException exception) {
      runtime.haltNode("fsync of the WAL failed: " + exception);
      return false;
    }
  }

  private void completeGroup(Group group) {
    writeFailing = false;
    if (frozen) {
      return;
    }
    writingGroup = null;
    writtenGroup = group;
    syncCount++;
    durablePosition = group.getEndPosition();
    if (Positions.getOffset(group.position) == 0) {
      recycleSegments();
    }
    while (!waiters.isEmpty() && waiters.getFirst().position < durablePosition) {
      waiters.removeFirst().action.run();
    }
    sealOpenGroup();
  }

  private void recycleSegments() {
    recyclingRequested = recycling;
    if (recycling) {
      return;
    }
    recycling = true;
    long retainedSegment = firstRetainedSegment;
    backgroundExecutor.submitTask(
        () -> {
          files.recycleSegments(retainedSegment);
          return Unit.INSTANCE;
        },
        Callback.createCallback(
            _ -> {
              firstSpareAllocated = true;
              finishRecycling();
            },
            failure -> {
              LOG.warn("cannot prepare the next WAL segment: {}", failure.getMessage());
              finishRecycling();
            }));
  }

  private void finishRecycling() {
    recycling = false;
    if (recyclingRequested) {
      recycleSegments();
    }
  }
}
