package wulan.engine.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.lucene.util.IOConsumer;
import org.apache.lucene.util.IORunnable;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;
import wulan.engine.document.IndexSchema;
import wulan.engine.store.file.OverflowBudget;
import wulan.engine.store.file.StoreFiles;
import wulan.engine.store.segment.DiskSegment;
import wulan.engine.store.segment.Segment;
import wulan.engine.store.segment.SegmentList;
import wulan.engine.store.segment.SegmentView;
import wulan.engine.store.segment.TailSegment;
import wulan.engine.store.shared.MemberStore;
import wulan.engine.store.shared.ShardFeed;
import wulan.engine.store.value.ValueAppender;
import wulan.engine.store.value.ValueFile;
import wulan.engine.store.value.ValueFileSet;
import wulan.engineapi.store.Operation;
import wulan.runtime.Invariants;

/**
 * The segments and value files of an open store, and the snapshot that searches see. Thread-safe:
 * changes hold the monitor and sync no file, and lookups and snapshots take no lock.
 */
@SuppressWarnings("NonAtomicVolatileUpdate") // The monitor guards the writes.
final class StoreState {
  private final StoreHealth health = new StoreHealth();
  private final ShardFeed feed = new ShardFeed();
  private final AtomicInteger nextOrigin;
  private final ValueAppender appender;
  private final OperationApplier applier;
  private volatile SegmentList segments;
  private volatile StoreSnapshot snapshot;
  private TailSegment tail = new TailSegment();
  private long droppedSeqNo;

  // Written under the monitor. Checkpoint describes them.
  private volatile long appliedSeqNo;
  private volatile long elapsedMillis;
  private volatile long garbageBytes;
  private volatile long replacedBytes;
  private volatile boolean catchingUp;
  private volatile long uncommittedValueBytes;

  private volatile boolean soleCopy;

  /** Takes its own references to {@code committed} and {@code values}. */
  StoreState(
      StoreFiles files,
      Manifest manifest,
      List<DiskSegment> committed,
      ValueFileSet values,
      StoreLimits limits,
      boolean skipsCorruptValues) {
    appliedSeqNo = manifest.seqNo();
    elapsedMillis = manifest.elapsedMillis();
    droppedSeqNo = manifest.computeDroppedSeqNo();
    nextOrigin = new AtomicInteger(manifest.nextOrigin());
    garbageBytes = manifest.garbageBytes();
    List<Segment> initial = new ArrayList<>(committed);
    initial.add(tail);
    segments = new SegmentList(initial, values);
    snapshot = createSnapshot();
    appender =
        ValueAppender.createApplying(
            files,
            nextOrigin,
            () -> limits.computeValueFileBytes(segments.getValues().computeSizeBytes()),
            file -> replaceFiles(segments.getSegments(), List.of(), List.of(file)));
    applier =
        new OperationApplier(
            () -> segments,
            files.getDirectory(),
            appender,
            skipsCorruptValues,
            () -> soleCopy,
            feed);
    files.setFailureListener(health::failStore);
  }

  StoreHealth getHealth() {
    return health;
  }

  ShardFeed getFeed() {
    return feed;
  }

  /** See {@link MemberStore#readState}. */
  synchronized void readState(IOConsumer<MemberStore.ShardState> reader) throws IOException {
    if (health.isOpen() && !catchingUp) {
      reader.accept(
          snapshot.getVisibleSeqNo() == appliedSeqNo
              ? snapshot.toShardState()
              : new MemberStore.ShardState(segments, segments.createViews(), appliedSeqNo, null));
    }
  }

  /** Returns the visible documents, deleted ones included. */
  int getMaxDoc() {
    return snapshot.getMaxDoc();
  }

  /** See {@link wulan.engineapi.store.ShardStore#setSoleCopy}. */
  void setSoleCopy(boolean newSoleCopy) {
    soleCopy = newSoleCopy;
  }

  boolean isSoleCopy() {
    return soleCopy;
  }

  /** Returns the counter of appended value files. */
  AtomicInteger getNextOrigin() {
    return nextOrigin;
  }

  long getAppliedSeqNo() {
    return appliedSeqNo;
  }

  boolean isCatchingUp() {
    return catchingUp;
  }

  long getElapsedMillis() {
    return elapsedMillis;
  }

  long getGarbageBytes() {
    return garbageBytes;
  }

  long getReplacedBytes() {
    return replacedBytes;
  }

  /** Returns how much of the open value file no commit includes. */
  long getUncommittedValueBytes() {
    return uncommittedValueBytes;
  }

  /** Returns the current list without a reference, so the caller must not read its files. */
  SegmentList peekSegments() {
    return segments;
  }

  /** Returns null if the store is closed or has failed. */
  @Nullable StoreSnapshot acquireSnapshot() {
    while (health.isOpen()) {
      StoreSnapshot current = snapshot;
      if (current.tryRetain()) {
        return current;
      }
    }
    return null;
  }

  /** Returns the current segments, with every applied operation. The caller closes the list. */
  SegmentList acquireSegments() throws IOException {
    while (true) {
      health.ensureOpen();
      SegmentList current = segments;
      if (current.tryRetain()) {
        return current;
      }
    }
  }

  /**
   * Applies {@code operations} atomically, and reports the tail's new size. They are contiguous,
   * unless they are part of a catch-up. An exception leaves the state inconsistent, so it fails the
   * store.
   */
  synchronized void applyOperations(
      List<Operation> operations, boolean isCatchUp, IndexSchema schema, TailUsage usage)
      throws IOException {
    health.ensureOpen();
    Invariants.checkInvariant(isCatchUp || !catchingUp, "a catch-up is not committed");
    long previousSeqNo = Math.max(appliedSeqNo, tail.getLastSeqNo());
    for (Operation operation : operations) {
      if (isCatchUp ? operation.seqNo() <= previousSeqNo : operation.seqNo() != previousSeqNo + 1) {
        throw new IllegalStateException(
            "seqNo must follow " + previousSeqNo + ", but was " + operation.seqNo());
      }
      previousSeqNo = operation.seqNo();
    }
    catchingUp = isCatchUp;
    if (isCatchUp) {
      feed.leaveIndex("it is catching up");
    }
    try {
      long droppedBytes = 0;
      for (Operation operation : OperationApplier.coalesceOperations(operations)) {
        droppedBytes += applier.applyOperation(operation, tail, schema);
      }
      garbageBytes += droppedBytes;
    } catch (IOException | RuntimeException exception) {
      throw health.failStore(exception);
    }
    appliedSeqNo = isCatchUp ? appliedSeqNo : previousSeqNo;
    elapsedMillis = operations.getLast().elapsedMillis();
    uncommittedValueBytes = appender.getUncommittedBytes();
    tail.setGrowthListener(usage.getGrowthListener());
    usage.updateTail(tail.getMemoryBytes() + appender.getBufferedBytes(), tail.getDocCount());
  }

  /** Returns the name of a value file that the caller is to sync now, or null. */
  synchronized @Nullable String pollDueSync() {
    return appender.pollDueSync();
  }

  /** Makes the operations of a catch-up count as applied, up to {@code seqNo}. */
  synchronized void finishCatchUp(long seqNo) throws IOException {
    health.ensureOpen();
    long lastSeqNo = Math.max(appliedSeqNo, tail.getLastSeqNo());
    Invariants.checkInvariant(seqNo >= lastSeqNo, "seqNo %s is below %s", seqNo, lastSeqNo);
    appliedSeqNo = seqNo;
    catchingUp = false;
  }

  synchronized void refreshSnapshot() throws IOException {
    health.ensureOpen();
    if (snapshot.getVisibleSeqNo() != appliedSeqNo && !catchingUp) {
      publishSnapshot();
    }
  }

  synchronized Checkpoint createCheckpoint() throws IOException {
    health.ensureOpen();
    return new Checkpoint(
        segments.retainSegments(),
        segments.createViews(),
        segments.getValues().getFiles().stream().map(ValueFile::getEntry).toList(),
        appliedSeqNo,
        elapsedMillis,
        droppedSeqNo,
        garbageBytes,
        replacedBytes,
        catchingUp);
  }

  /**
   * Like {@link #createCheckpoint}, but later operations go to a new tail if this one has any.
   *
   * @param forCommit whether the checkpoint's value file entries must cover all of its records
   */
  synchronized Checkpoint sealTail(TailUsage usage, boolean forCommit) throws IOException {
    health.ensureOpen();
    appender.writeValues();
    if (forCommit) {
      appender.prepareCommit();
      uncommittedValueBytes = 0;
    }
    return replaceTail(usage);
  }

  /** Like {@link #sealTail}, but the values that the disk has refused stay in {@code budget}. */
  synchronized Checkpoint sealTailOnHeap(TailUsage usage, OverflowBudget budget)
      throws IOException {
    health.ensureOpen();
    appender.moveToOverflow(budget);
    return replaceTail(usage);
  }

  private Checkpoint replaceTail(TailUsage usage) throws IOException {
    Checkpoint checkpoint = createCheckpoint();
    if (tail.getRecordCount() > 0) {
      tail.setReleaseListener(usage.sealTail());
      tail = new TailSegment();
      List<Segment> extended = new ArrayList<>(segments.getSegments());
      extended.add(tail);
      replaceFiles(extended, List.of(), List.of());
    }
    return checkpoint;
  }

  /** Like {@link #createCheckpoint}, but no later value is appended to {@code valueFiles}. */
  synchronized Checkpoint sealValueFiles(List<ValueFile> valueFiles) throws IOException {
    health.ensureOpen();
    ValueFile openFile = appender.getOpenFile();
    if (openFile != null && valueFiles.contains(openFile)) {
      appender.sealFile();
    }
    return createCheckpoint();
  }

  /**
   * Replaces {@code inputs} with their merge, and repeats in it the deletions made meanwhile.
   *
   * @param newValueFiles the values that the merge has taken out of segments of layout 2
   * @param mergeDroppedSeqNo the highest sequence number of a tombstone that it has dropped, or -1
   */
  synchronized void installMerge(
      List<SegmentView> inputs,
      @Nullable DiskSegment merged,
      List<ValueFile> newValueFiles,
      long mergeDroppedSeqNo)
      throws IOException {
    health.ensureOpen();
    List<Segment> replaced = new ArrayList<>(segments.getSegments());
    int from = replaced.indexOf(inputs.getFirst().segment());
    replaced.subList(from, from + inputs.size()).clear();
    if (merged != null) {
      runOrFail(() -> merged.repeatDeletions(inputs));
      replaced.add(from, merged);
    }
    droppedSeqNo = Math.max(droppedSeqNo, mergeDroppedSeqNo);
    replaceFiles(replaced, List.of(), newValueFiles);
    recordReplacement(SegmentView.sumFileBytes(inputs));
  }

  /** Replaces the segment of {@code input} with {@code copy}, which has the same documents. */
  synchronized void installCopy(SegmentView input, DiskSegment copy) throws IOException {
    health.ensureOpen();
    List<Segment> replaced = new ArrayList<>(segments.getSegments());
    copy.copyDeletions(input.segment());
    replaced.set(replaced.indexOf(input.segment()), copy);
    replaceFiles(replaced, List.of(), List.of());
    recordReplacement(input.content().sizeBytes());
  }

  /** Replaces the sealed value files {@code inputs} with one that has their live values. */
  synchronized void installCompaction(List<ValueFile> inputs, @Nullable ValueFile compacted)
      throws IOException {
    health.ensureOpen();
    replaceFiles(
        segments.getSegments(), inputs, compacted == null ? List.of() : List.of(compacted));
    recordReplacement(inputs.stream().mapToLong(ValueFile::getSizeBytes).sum());
  }

  /** Corrects the estimate of garbage, after a collection has measured or dropped some. */
  synchronized void addGarbageBytes(long byteCount) {
    garbageBytes += byteCount;
  }

  synchronized void close() {
    if (health.markClosed()) {
      feed.close();
      IOUtils.closeWhileHandlingException(appender);
      snapshot.close();
      segments.close();
    }
  }

  private void runOrFail(IORunnable change) throws IOException {
    try {
      change.run();
    } catch (IOException | RuntimeException exception) {
      throw health.failStore(exception);
    }
  }

  /** Also lets searches release the replaced files, if that reveals no operation. */
  private void recordReplacement(long byteCount) {
    replacedBytes += byteCount;
    if (snapshot.getVisibleSeqNo() == appliedSeqNo && !catchingUp) {
      publishSnapshot();
    }
  }

  private void publishSnapshot() {
    StoreSnapshot previous = snapshot;
    StoreSnapshot next = createSnapshot();
    // The shared index is never behind a snapshot that a search can acquire from the shard.
    feed.publishChanges(next.toShardState());
    snapshot = next;
    previous.close();
  }

  private StoreSnapshot createSnapshot() {
    return new StoreSnapshot(feed, segments.retainSegments(), segments.createViews(), appliedSeqNo);
  }

  private void replaceFiles(
      List<Segment> newSegments, List<ValueFile> removedValues, List<ValueFile> addedValues) {
    SegmentList previous = segments;
    try (ValueFileSet values = previous.getValues().replaceFiles(removedValues, addedValues)) {
      segments = new SegmentList(newSegments, values);
    }
    previous.close();
  }
}
