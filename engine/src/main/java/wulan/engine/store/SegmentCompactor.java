package wulan.engine.store;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import wulan.engine.store.CommitLog.SegmentEntry;
import wulan.engine.store.MergePlanner.Goal;
import wulan.engine.store.MergePlanner.Range;
import wulan.engine.store.StoreState.Checkpoint;
import wulan.replication.CorruptRecordException;
import wulan.replication.StoreRefusedException;

/**
 * Flushes a store's tail and merges its segments while operations are applied. One flush and one
 * merge run at a time, on different segments. Thread-safe; every method blocks.
 *
 * <p>A merge drops documents that operations up to its checkpoint have deleted, so only commits at
 * or past that checkpoint may refer to its result. That holds because a commit takes its segments
 * and its sequence number from one checkpoint.
 */
final class SegmentCompactor {
  /** Segment files that hold exactly the operations up to {@code seqNo}. */
  record FlushedFiles(long seqNo, long elapsedMillis, List<SegmentEntry> segments) {}

  /** Chooses the inputs of a merge among the sealed segments. */
  interface RangeSelector {
    @Nullable Range selectRange(List<SegmentView> views) throws IOException;
  }

  private final StoreState state;
  private final SegmentFiles files;
  private final TailUsage usage;
  private final LongUnaryOperator expiryFunction;

  /** Taken before {@link #flushLock} where both are held. */
  private final ReentrantLock mergeLock = new ReentrantLock();

  /** Held during a flush, and while a merge chooses its inputs. */
  private final ReentrantLock flushLock = new ReentrantLock();

  /** The inputs of the running merge, until after its result is installed. */
  private volatile List<Segment> mergingSegments = List.of();

  SegmentCompactor(
      StoreState state, SegmentFiles files, TailUsage usage, LongUnaryOperator expiryFunction) {
    this.state = state;
    this.files = files;
    this.usage = usage;
    this.expiryFunction = expiryFunction;
  }

  /** Flushes the tail, unless {@code isDue} is false once a running flush has ended. */
  void flushTail(Goal goal, BooleanSupplier isDue) throws IOException {
    flushLock.lock();
    try {
      if (isDue.getAsBoolean()) {
        releaseFiles(flushAndRetainFiles(goal));
      }
    } finally {
      flushLock.unlock();
    }
  }

  /**
   * Writes the tail, with any small segments before it. Pass the result to {@link #releaseFiles}.
   */
  FlushedFiles flushAndRetainFiles(Goal goal) throws IOException {
    flushLock.lock();
    // Read before the checkpoint, so that it covers every merge input that the checkpoint has.
    List<Segment> unavailable = mergingSegments;
    try (Checkpoint checkpoint = state.sealTail(usage)) {
      List<SegmentView> views = checkpoint.views();
      int start = views.size() - 1;
      List<SegmentEntry> entries = new ArrayList<>();
      DiskSegment flushed = null;
      if (views.getLast().content().recordCount() > 0) {
        while (start > 0
            && !unavailable.contains(views.get(start - 1).segment())
            && views.get(start - 1).isMergeable()) {
          start--;
        }
        start += MergePlanner.selectFlushStart(views.subList(start, views.size()), goal);
        try {
          flushed = mergeRange(checkpoint, new Range(start, views.size()));
        } catch (CorruptRecordException _) {
          start = views.size() - 1;
          flushed = mergeRange(checkpoint, new Range(start, views.size()));
        }
      }
      for (SegmentView view : views.subList(0, start)) {
        entries.add(
            SegmentEntry.describeSegment(
                ((DiskSegment) view.segment()).getName(), view.liveDocs()));
      }
      if (flushed != null) {
        entries.add(SegmentEntry.describeSegment(flushed.getName(), null));
      }
      entries.forEach(entry -> files.retainFile(entry.name()));
      releaseSegment(flushed);
      return new FlushedFiles(checkpoint.seqNo(), checkpoint.elapsedMillis(), entries);
    } catch (IOException exception) {
      // The sealed tail can be neither dropped nor committed.
      throw state.failStore(exception);
    } finally {
      usage.releaseSealed();
      flushLock.unlock();
    }
  }

  void releaseFiles(FlushedFiles flushed) {
    flushed.segments().forEach(entry -> files.releaseFile(entry.name()));
  }

  /**
   * Runs the merge that {@code selector} picks among the sealed segments; false if it picks none.
   */
  boolean mergeSegments(RangeSelector selector) throws IOException {
    mergeLock.lock();
    try {
      Checkpoint checkpoint;
      Range range;
      flushLock.lock();
      try {
        checkpoint = state.createCheckpoint();
        range = selector.selectRange(checkpoint.views().subList(0, checkpoint.views().size() - 1));
        if (range != null) {
          mergingSegments = checkpoint.segments().getSegments().subList(range.from(), range.to());
        }
      } finally {
        flushLock.unlock();
      }
      try (checkpoint) {
        if (range != null) {
          checkDiskSpace(checkpoint.views().subList(range.from(), range.to()));
          releaseSegment(mergeRange(checkpoint, range));
        }
        return range != null;
      }
    } finally {
      mergingSegments = List.of();
      mergeLock.unlock();
    }
  }

  /**
   * Returns a new snapshot in which a file, deleted with it, replaces the tails of {@code source}.
   */
  StoreSnapshot copyTails(StoreSnapshot source) throws IOException {
    Map<Boolean, List<SegmentView>> viewsByIsTail =
        source.getViews().stream()
            .collect(Collectors.partitioningBy(view -> view.segment() instanceof TailSegment));
    List<SegmentView> views = new ArrayList<>(requireNonNull(viewsByIsTail.get(false)));
    SegmentWriter.Task task =
        new SegmentWriter.Task(
            List.of(), requireNonNull(viewsByIsTail.get(true)), state.getSort(), Long.MAX_VALUE);
    DiskSegment copy = null;
    flushLock.lock();
    try {
      state.ensureOpen();
      copy = new SegmentWriter(task, state::ensureOpen).writeSegment(files);
      if (copy != null) {
        views.add(copy.createView());
      }
      SegmentList segments = new SegmentList(views.stream().map(SegmentView::segment).toList());
      return new StoreSnapshot(segments, views, source.getVisibleSeqNo(), source.isInSeqNoOrder());
    } finally {
      releaseSegment(copy);
      flushLock.unlock();
    }
  }

  boolean isClosed() {
    return state.isClosed();
  }

  /** Returns when no file is being written. Called after the state is closed, which aborts them. */
  @SuppressWarnings("LockNotBeforeTry")
  void awaitTermination() {
    for (ReentrantLock lock : List.of(mergeLock, flushLock)) {
      lock.lock();
      lock.unlock();
    }
  }

  /** Keeps a merge from filling the disk that the WAL needs. Lucene's files are written twice. */
  private void checkDiskSpace(List<SegmentView> inputs) throws IOException {
    long requiredBytes = 2 * inputs.stream().mapToLong(MergePlanner::estimateLiveBytes).sum();
    long usableBytes = files.getUsableBytes();
    if (usableBytes < requiredBytes) {
      throw new StoreRefusedException(
          "a merge in %s needs %d bytes, but %d are free"
              .formatted(files.getPath(), requiredBytes, usableBytes));
    }
  }

  /**
   * Returns the installed result with a reference for the caller. A corrupt index fails the store;
   * a corrupt record or a failure to write leaves it unchanged.
   */
  private @Nullable DiskSegment mergeRange(Checkpoint checkpoint, Range range) throws IOException {
    List<SegmentView> inputs = checkpoint.views().subList(range.from(), range.to());
    SegmentWriter.Task task =
        new SegmentWriter.Task(
            checkpoint.views().subList(0, range.from()),
            inputs,
            state.getSort(),
            expiryFunction.applyAsLong(checkpoint.elapsedMillis()));
    DiskSegment merged = null;
    try {
      merged = new SegmentWriter(task, state::ensureOpen).writeSegment(files);
      state.installMerge(inputs, merged);
      return merged;
    } catch (IOException | RuntimeException exception) {
      releaseSegment(merged);
      if (merged == null
          && exception instanceof IOException ioException
          && (ioException instanceof CorruptRecordException
              || !StoreState.isCorruption(ioException))) {
        throw ioException;
      }
      throw state.failStore(exception);
    }
  }

  private static void releaseSegment(@Nullable DiskSegment segment) {
    if (segment != null) {
      segment.releaseReference();
    }
  }
}
