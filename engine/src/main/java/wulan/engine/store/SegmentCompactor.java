package wulan.engine.store;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.lucene.util.IOConsumer;
import org.apache.lucene.util.IORunnable;
import org.jspecify.annotations.Nullable;
import wulan.engine.index.format.OrderGoal;
import wulan.engine.store.Manifest.SegmentEntry;
import wulan.engine.store.MergePlanner.Goal;
import wulan.engine.store.MergePlanner.Range;
import wulan.engine.store.file.OverflowBudget;
import wulan.engine.store.file.Pacer;
import wulan.engine.store.file.StoreFiles;
import wulan.engine.store.segment.DictionarySelector;
import wulan.engine.store.segment.DiskSegment;
import wulan.engine.store.segment.LossPolicy;
import wulan.engine.store.segment.Segment;
import wulan.engine.store.segment.SegmentCopier;
import wulan.engine.store.segment.SegmentList;
import wulan.engine.store.segment.SegmentView;
import wulan.engine.store.segment.SegmentWriter;
import wulan.engine.store.segment.SegmentWriter.TombstoneExpiry;
import wulan.engine.store.segment.TailSegment;
import wulan.engine.store.tail.TailIndex;
import wulan.engine.store.value.ValueAppender;
import wulan.engine.store.value.ValueFile;
import wulan.engineapi.store.CorruptRecordException;
import wulan.engineapi.store.ReadFailedException;

/**
 * Flushes a store's tail and merges its segments while operations are applied. One flush and one
 * merge run at a time, on different segments. One that cannot write its result is refused, and
 * leaves the store as it was. Thread-safe; every method blocks.
 *
 * <p>A merge drops documents that operations up to its checkpoint have deleted, so only commits at
 * or past that checkpoint may refer to its result. That holds because a commit takes its files and
 * its sequence number from one checkpoint.
 */
final class SegmentCompactor {
  /** Chooses the inputs of a merge among the segment files. */
  interface RangeSelector {
    @Nullable Range selectRange(List<SegmentView> views) throws IOException;
  }

  /**
   * Files that hold exactly the operations of {@code checkpoint}, and are kept until this is
   * closed.
   *
   * @param replacedBytes the bytes of the segment files that the flush has merged with the tail
   */
  record FlushedFiles(
      StoreFiles files,
      Checkpoint checkpoint,
      List<SegmentEntry> segments,
      long droppedSeqNo,
      long replacedBytes)
      implements AutoCloseable {
    FlushedFiles {
      segments.forEach(entry -> files.retainFile(entry.name()));
    }

    @Override
    public void close() {
      segments.forEach(entry -> files.releaseFile(entry.name()));
      checkpoint.close();
    }
  }

  private interface RangeRewriter {
    void rewriteRange(Checkpoint checkpoint, Range range) throws IOException;
  }

  private record MergeResult(@Nullable DiskSegment segment, long droppedSeqNo)
      implements AutoCloseable {
    @Override
    public void close() {
      if (segment != null) {
        segment.releaseReference();
      }
    }
  }

  private final StoreState state;
  private final StoreFiles files;
  private final TailUsage usage;
  private final StoreLimits limits;
  private final MergePlanner planner;
  private final LongFunction<TombstoneExpiry> expiryFunction;
  private final Supplier<OrderGoal> orderSupplier;
  private final DictionarySelector dictionaries;
  private final IOConsumer<DiskSegment> preloader;

  /** Taken before {@link #flushLock} where both are held. */
  private final ReentrantLock mergeLock = new ReentrantLock();

  /** Held during a flush, and while a merge chooses its inputs. */
  private final ReentrantLock flushLock = new ReentrantLock();

  /** The inputs of the running merge, until after its result is installed. */
  private volatile List<Segment> mergingSegments = List.of();

  /**
   * {@code expiryFunction} gives the droppable tombstones at a time of the shard's clock. {@code
   * preloader} loads what searches need of a segment into the block cache.
   */
  SegmentCompactor(
      StoreState state,
      StoreFiles files,
      TailUsage usage,
      StoreLimits limits,
      LongFunction<TombstoneExpiry> expiryFunction,
      Supplier<OrderGoal> orderSupplier,
      DictionarySelector dictionaries,
      IOConsumer<DiskSegment> preloader) {
    this.preloader = preloader;
    this.dictionaries = dictionaries;
    this.orderSupplier = orderSupplier;
    this.state = state;
    this.files = files;
    this.usage = usage;
    this.limits = limits;
    planner = new MergePlanner(limits.heapBytes());
    this.expiryFunction = expiryFunction;
  }

  /** Flushes the tail, unless {@code isDue} is false once a running flush has ended. */
  void flushTail(Goal goal, BooleanSupplier isDue, IORunnable abortCheck) throws IOException {
    flushLock.lock();
    try {
      if (isDue.getAsBoolean()) {
        flushFiles(goal, false, abortCheck).close();
      }
    } finally {
      flushLock.unlock();
    }
  }

  /**
   * Replaces the tails by a segment on the heap, which is several times smaller. The next commit
   * writes it to the disk.
   */
  void flushTailToHeap(OverflowBudget overflow) throws IOException {
    flushLock.lock();
    try (Checkpoint checkpoint = state.sealTailOnHeap(usage, overflow)) {
      Range range = new Range(checkpoint.listDiskViews().size(), findTailEnd(checkpoint.views()));
      if (range.from() < range.to()) {
        mergeRange(checkpoint, range, LossPolicy.NONE, state.getHealth()::ensureOpen, overflow)
            .close();
      }
      usage.releaseSealed();
    } finally {
      flushLock.unlock();
    }
  }

  /** Writes the tail, with any small segments before it. The caller closes the result. */
  FlushedFiles flushFiles(Goal goal, boolean forCommit, IORunnable abortCheck) throws IOException {
    flushLock.lock();
    try {
      // Checked first, so that the retries on a full disk do not each seal a tail.
      files.checkFreeSpace(usage.getUnflushedBytes(), "a flush");
      // Read before the checkpoint, so that it covers every merge input that the checkpoint has.
      List<Segment> unavailable = mergingSegments;
      Checkpoint checkpoint = state.sealTail(usage, forCommit);
      try {
        FlushedFiles flushed = flushCheckpoint(checkpoint, unavailable, goal, abortCheck);
        usage.releaseSealed();
        return flushed;
      } catch (IOException | RuntimeException exception) {
        checkpoint.close();
        throw exception;
      }
    } finally {
      flushLock.unlock();
    }
  }

  /** Runs the merge that {@code selector} picks; returns false if it picks none. */
  boolean mergeSegments(RangeSelector selector) throws IOException {
    return mergeSegments(LossPolicy.NONE, selector);
  }

  boolean mergeSegments(LossPolicy lossPolicy, RangeSelector selector) throws IOException {
    return mergeSegments(null, lossPolicy, selector);
  }

  /** {@code pacer} is null for a merge that is outside the background budget. */
  boolean mergeSegments(@Nullable Pacer pacer, LossPolicy lossPolicy, RangeSelector selector)
      throws IOException {
    return rewriteSegments(
        selector,
        (checkpoint, range) -> {
          List<SegmentView> inputs = checkpoint.views().subList(range.from(), range.to());
          checkFreeSpace(inputs);
          planner.checkHeap(inputs);
          if (pacer == null) {
            mergeRange(checkpoint, range, lossPolicy).close();
          } else {
            mergeRange(checkpoint, range, lossPolicy, pacer::paceWork, null).close();
            pacer.chargeBytes(SegmentView.sumFileBytes(inputs));
          }
        });
  }

  private boolean rewriteSegments(RangeSelector selector, RangeRewriter rewriter)
      throws IOException {
    mergeLock.lock();
    flushLock.lock();
    try (Checkpoint checkpoint = state.createCheckpoint()) {
      Range range = selector.selectRange(checkpoint.listDiskViews());
      if (range == null) {
        return false;
      }
      mergingSegments = checkpoint.segments().getSegments().subList(range.from(), range.to());
      flushLock.unlock();
      rewriter.rewriteRange(checkpoint, range);
      return true;
    } finally {
      mergingSegments = List.of();
      if (flushLock.isHeldByCurrentThread()) {
        flushLock.unlock();
      }
      mergeLock.unlock();
    }
  }

  /** Replaces one damaged segment; see {@link SegmentCopier}. Returns false if there is none. */
  boolean copyDamagedSegment() throws IOException {
    return rewriteSegments(
        SegmentCompactor::selectDamagedSegment,
        (checkpoint, range) -> {
          SegmentView input = checkpoint.views().get(range.from());
          files.checkFreeSpace(input.content().sizeBytes() / 4 * 5, "a copy of a segment");
          try (MergeResult copy =
              new MergeResult(
                  SegmentCopier.copySegment((DiskSegment) input.segment(), files), -1)) {
            state.installCopy(input, requireNonNull(copy.segment()));
          } catch (IOException | RuntimeException exception) {
            throw state.getHealth().classifyRewriteFailure(exception);
          }
        });
  }

  private static @Nullable Range selectDamagedSegment(List<SegmentView> views) {
    for (int index = 0; index < views.size(); index++) {
      DiskSegment segment = (DiskSegment) views.get(index).segment();
      if (segment.getDamage() != null && !segment.isLayout2()) {
        return new Range(index, index + 1);
      }
    }
    return null;
  }

  /** Runs the merge that {@code goal} makes due; returns false if there is none. */
  boolean mergeDueSegments(Goal goal, Pacer pacer) throws IOException {
    return mergeSegments(pacer, LossPolicy.NONE, views -> planner.selectMerge(views, goal));
  }

  /** Loads the segment files into the block cache, as far as it has room. */
  void preloadSegments() throws IOException {
    try (SegmentList segments = state.acquireSegments()) {
      for (DiskSegment segment : segments.listDiskSegments().reversed()) {
        state.getHealth().ensureOpen();
        preloader.accept(segment);
      }
    }
  }

  int getSegmentCount() {
    return state.peekSegments().getSegments().size();
  }

  /** Returns whether a file of the store is known to fail a checksum. */
  boolean hasDamage() {
    return state.peekSegments().findDamage() != null;
  }

  /** Returns whether a thread waits for the running flush. */
  boolean isFlushAwaited() {
    return flushLock.hasQueuedThreads();
  }

  /** Returns whether a merge is running, so that another one would wait. */
  boolean isMerging() {
    return mergeLock.isLocked();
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
            List.copyOf(views),
            requireNonNull(viewsByIsTail.get(true)),
            orderSupplier.get(),
            dictionaries,
            TombstoneExpiry.ALL);
    flushLock.lock();
    try {
      state.getHealth().ensureOpen();
      SegmentWriter writer =
          new SegmentWriter(task, LossPolicy.NONE, null, state.getHealth()::ensureOpen);
      try (MergeResult copy = new MergeResult(writer.writeSegment(files), -1)) {
        if (copy.segment() != null) {
          views.add(copy.segment().createView());
        }
        return new StoreSnapshot(
            source.getFeed(),
            new SegmentList(views.stream().map(SegmentView::segment).toList(), source.getValues()),
            views,
            source.getVisibleSeqNo());
      }
    } finally {
      flushLock.unlock();
    }
  }

  /** Returns when no file is being written. Called after the state is closed, which aborts them. */
  @SuppressWarnings("LockNotBeforeTry")
  void awaitTermination() {
    for (ReentrantLock lock : List.of(mergeLock, flushLock)) {
      lock.lock();
      lock.unlock();
    }
  }

  private FlushedFiles flushCheckpoint(
      Checkpoint checkpoint, List<Segment> unavailable, Goal goal, IORunnable abortCheck)
      throws IOException {
    List<SegmentView> views = checkpoint.views();
    int firstTail = checkpoint.listDiskViews().size();
    int end = findTailEnd(views);
    if (firstTail == end) {
      return describeFiles(checkpoint, firstTail, new MergeResult(null, -1));
    }
    for (SegmentView tail : views.subList(firstTail, end)) {
      if (tail.getLiveDocCount() > 0) {
        TailIndex.invertFields(tail.getIndex(), abortCheck);
      }
    }
    int start = firstTail;
    while (start > 0
        && !unavailable.contains(views.get(start - 1).segment())
        && MergePlanner.isOrdinaryInput(views.get(start - 1))) {
      start--;
    }
    start = Math.min(firstTail, start + planner.selectFlushStart(views.subList(start, end), goal));
    try (MergeResult result =
        mergeRange(checkpoint, new Range(start, end), LossPolicy.NONE, abortCheck, null)) {
      return describeFiles(checkpoint, start, result);
    } catch (CorruptRecordException | ReadFailedException _) {
      try (MergeResult result =
          mergeRange(checkpoint, new Range(firstTail, end), LossPolicy.NONE, abortCheck, null)) {
        return describeFiles(checkpoint, firstTail, result);
      }
    }
  }

  /** Returns the index after the last of {@code views}, unless that is an empty tail. */
  private static int findTailEnd(List<SegmentView> views) {
    return views.getLast().content().recordCount() > 0 ? views.size() : views.size() - 1;
  }

  /** {@code flushed} has replaced the views of {@code checkpoint} from {@code start} on. */
  private FlushedFiles describeFiles(Checkpoint checkpoint, int start, MergeResult flushed) {
    List<SegmentEntry> entries = new ArrayList<>();
    for (SegmentView view : checkpoint.views().subList(0, start)) {
      entries.add(
          SegmentEntry.describeSegment(((DiskSegment) view.segment()).getName(), view.liveDocs()));
    }
    if (flushed.segment() != null) {
      entries.add(SegmentEntry.describeSegment(flushed.segment().getName(), null));
    }
    return new FlushedFiles(
        files,
        checkpoint,
        entries,
        Math.max(checkpoint.droppedSeqNo(), flushed.droppedSeqNo()),
        SegmentView.sumFileBytes(checkpoint.views().subList(start, checkpoint.views().size())));
  }

  /** Requires a quarter more than the result can take, so that the WAL can still grow. */
  private void checkFreeSpace(List<SegmentView> inputs) throws IOException {
    files.checkFreeSpace(
        inputs.stream().mapToLong(MergePlanner::estimateLiveBytes).sum() / 4 * 5, "a merge");
  }

  private MergeResult mergeRange(Checkpoint checkpoint, Range range, LossPolicy lossPolicy)
      throws IOException {
    return mergeRange(checkpoint, range, lossPolicy, state.getHealth()::ensureOpen, null);
  }

  /** Returns the installed result, which the caller closes. */
  private MergeResult mergeRange(
      Checkpoint checkpoint,
      Range range,
      LossPolicy lossPolicy,
      IORunnable abortCheck,
      @Nullable OverflowBudget overflow)
      throws IOException {
    List<SegmentView> inputs = checkpoint.views().subList(range.from(), range.to());
    SegmentWriter.Task task =
        new SegmentWriter.Task(
            checkpoint.views().subList(0, range.from()),
            inputs,
            orderSupplier.get(),
            dictionaries,
            expiryFunction.apply(checkpoint.elapsedMillis()));
    List<ValueFile> valueFiles = new ArrayList<>();
    DiskSegment merged = null;
    try (ValueAppender appender =
        ValueAppender.createCollecting(
            files, state.getNextOrigin(), limits.getMaxValueFileBytes(), valueFiles)) {
      SegmentWriter writer = new SegmentWriter(task, lossPolicy, appender, abortCheck);
      merged = writer.writeSegment(files, overflow);
      appender.sealFile();
      if (merged != null) {
        preloader.accept(merged);
      }
      state.installMerge(inputs, merged, valueFiles, writer.getDroppedSeqNo());
      return new MergeResult(merged, writer.getDroppedSeqNo());
    } catch (IOException | RuntimeException exception) {
      new MergeResult(merged, -1).close();
      throw state.getHealth().classifyRewriteFailure(exception);
    } finally {
      valueFiles.forEach(ValueFile::releaseReference);
    }
  }
}
