package wulan.wal;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.OptionalLong;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.runtime.Callback;
import wulan.runtime.Nanos;
import wulan.runtime.NodeRuntime;
import wulan.runtime.Unit;
import wulan.runtime.codec.Feature;
import wulan.runtime.disk.Disk;
import wulan.runtime.disk.DiskFile;
import wulan.runtime.network.Lane;
import wulan.runtime.task.BlockingExecutor;
import wulan.runtime.task.Scheduler;
import wulan.wal.EndFile.ReplayedEnd;

/**
 * A node's append-only log of opaque records, with group commit. It belongs to the data loop,
 * except where a method says otherwise. A failed write (a full disk) is retried, which shows as a
 * stalled sync; a failed fsync halts the node. The caller bounds {@link #getPendingBytes}.
 */
public final class WriteAheadLog {
  public static final int DEFAULT_SEGMENT_BYTES = 16 << 20;

  /** The ID of a node's first log, and of one that began in an earlier format version. */
  public static final long NO_LOG_ID = 0;

  private static final Logger LOG = LoggerFactory.getLogger(WriteAheadLog.class);

  /** Two groups with parity. With one, the record of each release would fill another segment. */
  private static final int MIN_SEGMENT_BYTES = 4 * Group.BLOCK_BYTES;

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
  private final EndFile endFile;
  private final ReplayedEnd replayedEnd;
  private final Deque<Waiter> waiters = new ArrayDeque<>();

  /** The segments that have not been released, including that of {@link #nextGroupPosition}. */
  private final NavigableSet<Long> retainedSegments = new TreeSet<>();

  /** Where the group after the one being written starts, and where its predecessor ends. */
  private long nextGroupPosition;

  private long sealedEndPosition;
  private long lastRecordPosition;
  private @Nullable Group openGroup;
  private @Nullable Group writingGroup;
  private @Nullable Group writtenGroup;
  private boolean frozen;
  private boolean recycling;
  private boolean recyclingRequested;
  private long syncCount;
  private long syncedBytes;
  private final AtomicLong totalSyncNanos = new AtomicLong();
  private volatile long durablePosition;
  private volatile long syncStartNanos;
  private volatile boolean writeFailing;

  /** Whether {@link #recordReplayedEnd} has failed, so that the background task repeats it. */
  private volatile boolean endPending;

  /** Opens the log in the {@code wal} directory and replays it to {@code visitor}. Blocks. */
  public WriteAheadLog(NodeRuntime runtime, int segmentBytes, Visitor visitor) throws IOException {
    this.runtime = runtime;
    this.scheduler = runtime.getLane(Lane.Kind.DATA).scheduler();
    this.syncExecutor = runtime.getExecutor(NodeRuntime.Pool.SYNC, scheduler);
    this.backgroundExecutor = runtime.getExecutor(NodeRuntime.Pool.BACKGROUND, scheduler);
    this.segmentBytes = Math.max(segmentBytes, MIN_SEGMENT_BYTES);
    Disk directory = runtime.getDisk().openDirectory("wal");
    files = new SegmentFiles(directory, this.segmentBytes);
    endFile = new EndFile(directory);
    long logId = identifyLog();
    NavigableMap<Long, DiskFile> segments = files.getSegments();
    ReplayedEnd storedEnd = endFile.findEnd();
    sealedEndPosition =
        new SegmentReplay(
                segments,
                logId,
                storedEnd != null && storedEnd.logId() == logId ? storedEnd : null,
                visitor)
            .replaySegments();
    durablePosition = sealedEndPosition;
    // A new segment for each process, so that a torn group is never partly overwritten.
    long lastSegment =
        Math.max(
            segments.isEmpty() ? 0 : segments.lastKey(), Positions.getSegment(durablePosition));
    nextGroupPosition = Positions.encodePosition(lastSegment + 1, 0);
    replayedEnd = new ReplayedEnd(logId, lastSegment + 1, durablePosition);
    retainedSegments.addAll(segments.keySet());
    retainedSegments.add(lastSegment + 1);
    scheduler.executeTask(this::recycleSegments);
  }

  /**
   * A log without a segment is new. Its ID starts with the boot count, so later logs have higher
   * IDs.
   */
  private long identifyLog() throws IOException {
    OptionalLong storedId = files.selectOldestLog();
    if (storedId.isPresent()) {
      return storedId.getAsLong();
    } else if (!files.getSegments().isEmpty()) {
      ReplayedEnd storedEnd = endFile.findEnd();
      return storedEnd == null ? NO_LOG_ID : storedEnd.logId();
    } else if (!runtime.getFormat().isFinalized()) {
      return NO_LOG_ID;
    }
    return (runtime.getFormat().getBootRecord().bootCount() << Integer.SIZE)
        | Integer.toUnsignedLong((int) runtime.getIdentity().bootId());
  }

  /**
   * Returns the ID that every group of this log has. It differs for a log that began in an empty
   * directory, whose positions are not comparable with those of the previous log. Thread-safe.
   */
  public long getLogId() {
    return replayedEnd.logId();
  }

  /**
   * Adds a record, and returns its position, which only grows. Consumes {@code record}, and does
   * not retain it.
   */
  public long appendRecord(ByteBuffer record) {
    if (openGroup == null) {
      boolean hasParity = Feature.LOG_REDUNDANCY.isEnabled(runtime.getFormat().getVersion());
      openGroup =
          new Group(getLogId(), nextGroupPosition, sealedEndPosition, hasParity, writtenGroup);
      writtenGroup = null;
      scheduler.executeTask(this::sealOpenGroup);
    }
    lastRecordPosition = openGroup.addRecord(record);
    return lastRecordPosition;
  }

  /**
   * Durably records the end of the replay, so that no later process replays a group that this one
   * has discarded as a torn tail. Call it at startup, before the replayed state is used. Blocks.
   */
  public void recordReplayedEnd() throws IOException {
    try {
      endFile.storeEnd(replayedEnd);
    } catch (IOException exception) {
      if (!files.getSegments().isEmpty()) {
        throw new IOException("cannot write wal/end: " + exception.getMessage(), exception);
      }
      // A log without a segment has discarded nothing, and can be on an unwritable mount point.
      LOG.warn("cannot write wal/end: {}", exception.toString());
      endPending = true;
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
    try {
      return Group.readRecord(file, position);
    } catch (IOException exception) {
      byte[] restored = Group.restoreRecord(file, position);
      if (restored == null) {
        throw exception;
      }
      LOG.error("a WAL record is restored from its parity: {}", exception.getMessage());
      return restored;
    }
  }

  /**
   * Releases the whole segments from that of {@code start} to {@code end}, except the one with the
   * last durable record. Released records can still be replayed after a crash. If earlier segments
   * remain, a replay reports the range to {@link Visitor#onCorruption}.
   */
  public void releaseRange(long start, long end) {
    long endSegment = Positions.getSegment(Math.min(end, durablePosition));
    if (retainedSegments.removeIf(
        segment -> segment >= Positions.getSegment(start) && segment < endSegment)) {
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
    return Positions.encodePosition(retainedSegments.first(), 0);
  }

  /**
   * Returns the start of the unreleased segment that follows the oldest one at or after {@code
   * start}.
   */
  public long findOldestSegmentEnd(long start) {
    long segment =
        retainedSegments.tailSet(Positions.getSegment(start)).stream()
            .skip(1)
            .findFirst()
            .orElse(retainedSegments.last() + 1);
    return Positions.encodePosition(segment, 0);
  }

  /** Returns the number of segments that have not been released, including the current one. */
  public int getSegmentCount() {
    return retainedSegments.size();
  }

  /** Returns the number of unreleased segments that end before {@code position}. */
  public int countSegmentsBefore(long position) {
    return retainedSegments.headSet(Positions.getSegment(position)).size();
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

  /** Returns the time that all groups have waited for their write and fsync. */
  public long getTotalSyncNanos() {
    return totalSyncNanos.get();
  }

  public long getSyncCount() {
    return syncCount;
  }

  /** Returns the padded length of all groups that this process has made durable. */
  public long getSyncedBytes() {
    return syncedBytes;
  }

  /** Closes the files after the loop has stopped. Blocks. */
  public void close() throws IOException {
    files.close();
  }

  private void sealOpenGroup() {
    Group group = openGroup;
    if (group == null || writingGroup != null) {
      return;
    }
    openGroup = null;
    writingGroup = group;
    sealedEndPosition = group.getEndPosition();
    nextGroupPosition =
        Positions.getOffset(sealedEndPosition) < segmentBytes
            ? sealedEndPosition
            : Positions.encodePosition(Positions.getSegment(sealedEndPosition) + 1, 0);
    retainedSegments.add(Positions.getSegment(nextGroupPosition));
    syncStartNanos = scheduler.getNanos();
    writeGroup(group);
  }

  private void writeGroup(Group group) {
    syncExecutor.submitTask(
        () -> {
          boolean synced = writeAndSync(group);
          if (synced) {
            // Not in the callback, or a busy loop would be reported as a stalled disk.
            long syncNanos = getOldestPendingSyncNanos();
            syncStartNanos = 0;
            totalSyncNanos.addAndGet(syncNanos);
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
    syncedBytes += group.getEndPosition() - group.position;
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
    NavigableSet<Long> retained = new TreeSet<>(retainedSegments);
    backgroundExecutor.submitTask(
        () -> {
          files.recycleSegments(retained);
          if (endPending) {
            // Allocates the file before a later start needs it on a full disk.
            endFile.storeEnd(replayedEnd);
            endPending = false;
          }
          return Unit.INSTANCE;
        },
        Callback.createCallback(
            _ -> finishRecycling(),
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
