package wulan.engine.store;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Predicate;
import org.apache.lucene.util.IORunnable;
import wulan.engine.store.file.Pacer;
import wulan.engine.store.file.StoreFiles;
import wulan.engine.store.segment.SegmentList;
import wulan.engine.store.segment.SegmentView;
import wulan.engine.store.value.ValueCompaction;
import wulan.engine.store.value.ValueFile;
import wulan.engine.store.value.ValueFileSet;
import wulan.engine.store.value.ValueReference;
import wulan.engineapi.store.CorruptRecordException;

/**
 * Collects the garbage in a store's value files while operations are applied. Thread-safe; one
 * collection runs at a time.
 *
 * <p>A value is live if a live record of a checkpoint refers to it. An operation can only keep
 * values of the version that it replaces, so a dead value is never referenced again. The store's
 * estimate of its garbage decides when a collection runs, but never what it drops.
 */
final class ValueCollector {
  /** The live values of one file. */
  private static final class FileUsage {
    final ValueFile file;
    final long sizeBytes;
    long liveBytes;
    long liveCount;
    boolean hasCorruptValue;

    FileUsage(ValueFile file) {
      this.file = file;
      sizeBytes = file.getSizeBytes();
    }

    long getGarbageBytes() {
      return Math.max(0, sizeBytes - liveBytes);
    }

    double getGarbageShare() {
      return (double) getGarbageBytes() / Math.max(1, sizeBytes);
    }
  }

  private interface ValueVisitor {
    void visitValue(ValueFile file, ValueReference reference, String documentId);
  }

  /** A lower share of a store's bytes costs more writes; see journal/decisions/large-values.md. */
  private static final double MAX_GARBAGE_SHARE = 0.25;

  /** Lower than the maximum, because each collection reads the headers of all records. */
  private static final double TARGET_GARBAGE_SHARE = 0.23;

  /** A forced collection skips a file with less garbage, which its own table could exceed. */
  private static final double MIN_FORCED_GARBAGE_SHARE = 0.05;

  /** Each start of a store begins a new file. This many small files are merged. */
  private static final int MAX_SMALL_FILE_COUNT = 16;

  /** Bounds the heap of one collection, at about 150 bytes a value. */
  private static final long MAX_VALUE_COUNT = 1 << 18;

  private final StoreState state;
  private final StoreFiles files;
  private final StoreLimits limits;
  private final SegmentCompactor compactor;
  private final IORunnable replacementListener;
  private final ReentrantLock lock = new ReentrantLock();

  /** {@code replacementListener} runs after each replacement of files, and can commit the store. */
  ValueCollector(
      StoreState state,
      StoreFiles files,
      StoreLimits limits,
      SegmentCompactor compactor,
      IORunnable replacementListener) {
    this.compactor = compactor;
    this.replacementListener = replacementListener;
    this.state = state;
    this.files = files;
    this.limits = limits;
  }

  /** Returns whether {@link #collectGarbage} has work and would not wait. Never blocks. */
  boolean isCollectionDue() {
    SegmentList segments = state.peekSegments();
    long garbageBytes = state.getGarbageBytes();
    return !lock.isLocked()
        && ((garbageBytes > limits.getMinGarbageBytes()
                && garbageBytes > MAX_GARBAGE_SHARE * segments.computeSizeBytes())
            || hasManySmallFiles(segments));
  }

  /** Returns the estimate of the garbage above the share at which a collection is due. */
  long computeExcessBytes() {
    long allowedBytes = (long) (MAX_GARBAGE_SHARE * state.peekSegments().computeSizeBytes());
    return Math.max(0, state.getGarbageBytes() - allowedBytes);
  }

  /** Rewrites the files with the most garbage. Returns whether it has replaced any. */
  boolean collectGarbage(Pacer pacer) throws IOException {
    boolean mergesSmallFiles = hasManySmallFiles(state.peekSegments());
    try {
      return compactFiles(
          TARGET_GARBAGE_SHARE, usage -> mergesSmallFiles && isSmall(usage.file), false, pacer);
    } catch (CorruptRecordException exception) {
      // Any file can have a value of a corrupt header, until its document is recorded as lost.
      if (!(state.isSoleCopy() && hasCorruptHeader() && compactor.copyDamagedSegment())) {
        throw exception;
      }
      replacementListener.run();
      return true;
    }
  }

  /** Rewrites each of the current files that has more than a little garbage. */
  void forceCollection(Pacer pacer) throws IOException {
    List<ValueFile> initialFiles = state.peekSegments().getValues().getFiles();
    Predicate<FileUsage> isRequired =
        usage ->
            initialFiles.contains(usage.file) && usage.getGarbageShare() > MIN_FORCED_GARBAGE_SHARE;
    boolean replaced = !initialFiles.isEmpty();
    while (replaced) {
      replaced = compactFiles(1, isRequired, false, pacer);
    }
  }

  /**
   * Rewrites damaged files; those with a corrupt live value only if it {@code recordsLosses}.
   * Returns whether it has replaced any.
   */
  boolean rewriteDamagedFiles(boolean recordsLosses, Pacer pacer) throws IOException {
    return compactFiles(1, usage -> usage.file.getDamage() != null, recordsLosses, pacer);
  }

  /** Rewrites the files that have an unreadable range, which fails if a live value is in it. */
  void rewriteUnreadableFiles(Pacer pacer) throws IOException {
    if (state.peekSegments().getValues().getFiles().stream().anyMatch(this::hasUnreadableRange)) {
      compactFiles(1, usage -> hasUnreadableRange(usage.file), false, pacer);
    }
  }

  private boolean hasUnreadableRange(ValueFile file) {
    return files.getDirectory().getUnreadableRanges().containsFile(file.getEntry().name());
  }

  /** Returns when no file is being written. Called after the state is closed, which aborts that. */
  @SuppressWarnings("LockNotBeforeTry")
  void awaitTermination() {
    lock.lock();
    lock.unlock();
  }

  /** Compacts the files that {@code isRequired}, and more until {@code targetShare} is reached. */
  private boolean compactFiles(
      double targetShare, Predicate<FileUsage> isRequired, boolean recordsLosses, Pacer pacer)
      throws IOException {
    lock.lock();
    try {
      List<FileUsage> candidates;
      long sizeBytes;
      long estimatedBytes;
      // The store's current list retains the candidates, because only a collection removes them.
      try (Checkpoint checkpoint = state.createCheckpoint()) {
        candidates = measureFiles(checkpoint, recordsLosses, pacer);
        sizeBytes = checkpoint.segments().computeSizeBytes();
        estimatedBytes = checkpoint.garbageBytes();
      }
      long garbageBytes = candidates.stream().mapToLong(FileUsage::getGarbageBytes).sum();
      state.addGarbageBytes(garbageBytes - estimatedBytes);
      List<FileUsage> selected = new ArrayList<>();
      long valueCount = 0;
      for (FileUsage usage : candidates) {
        if (valueCount < MAX_VALUE_COUNT
            && ((garbageBytes > targetShare * sizeBytes && !hasUnreadableRange(usage.file))
                || isRequired.test(usage))) {
          selected.add(usage);
          valueCount += usage.liveCount;
          garbageBytes -= usage.getGarbageBytes();
          sizeBytes -= usage.getGarbageBytes();
        }
      }
      if (!selected.isEmpty()) {
        rewriteFiles(selected, limits.computeValueFileBytes(sizeBytes), recordsLosses, pacer);
      }
      return !selected.isEmpty();
    } catch (IOException | RuntimeException exception) {
      throw state.getHealth().classifyRewriteFailure(exception);
    } finally {
      lock.unlock();
    }
  }

  /** Returns the files that can be rewritten, in descending order of their share of garbage. */
  private List<FileUsage> measureFiles(Checkpoint checkpoint, boolean recordsLosses, Pacer pacer)
      throws IOException {
    Map<ValueFile, FileUsage> usages = new HashMap<>();
    for (ValueFile file : checkpoint.segments().getValues().getFiles()) {
      usages.put(file, new FileUsage(file));
    }
    visitLiveValues(
        checkpoint,
        pacer,
        (file, reference, _) -> {
          FileUsage usage = usages.computeIfAbsent(file, FileUsage::new);
          usage.liveBytes += reference.frameLength();
          usage.liveCount++;
          usage.hasCorruptValue |= file.isKnownCorrupt(reference);
        });
    return usages.values().stream()
        .filter(usage -> recordsLosses || !usage.hasCorruptValue)
        .sorted(Comparator.comparingDouble(FileUsage::getGarbageShare).reversed())
        .toList();
  }

  private void rewriteFiles(
      List<FileUsage> selected, long maxFileBytes, boolean recordsLosses, Pacer pacer)
      throws IOException {
    List<ValueCompaction> compactions = new ArrayList<>();
    Map<ValueFile, ValueCompaction> compactionsByInput = new HashMap<>();
    Map<ValueCompaction, Long> freedBytes = new HashMap<>();
    long liveBytes = 0;
    for (FileUsage usage : selected) {
      if (compactions.isEmpty() || liveBytes + usage.liveBytes > maxFileBytes) {
        compactions.add(new ValueCompaction(recordsLosses));
        liveBytes = 0;
      }
      liveBytes += usage.liveBytes;
      compactions.getLast().addInput(usage.file);
      compactionsByInput.put(usage.file, compactions.getLast());
      freedBytes.merge(compactions.getLast(), usage.getGarbageBytes(), Long::sum);
    }
    // Another checkpoint, because the open file can have received values since the measurement.
    // It retains every file, so it is closed before the first one is replaced.
    try (Checkpoint checkpoint = state.sealValueFiles(List.copyOf(compactionsByInput.keySet()))) {
      visitLiveValues(
          checkpoint,
          pacer,
          (file, reference, documentId) -> {
            ValueCompaction compaction = compactionsByInput.get(file);
            if (compaction != null) {
              compaction.addValue(file, reference, documentId);
            }
          });
    }
    for (ValueCompaction compaction : compactions) {
      replaceInputs(compaction, requireNonNull(freedBytes.get(compaction)), pacer);
      replacementListener.run();
    }
  }

  private void replaceInputs(ValueCompaction compaction, long freedBytes, Pacer pacer)
      throws IOException {
    ValueFile compacted = null;
    try (ValueFileSet _ = retainInputs(compaction)) {
      compacted = compaction.writeFile(files, pacer);
      state.installCompaction(compaction.getInputs(), compacted);
      state.addGarbageBytes(-freedBytes);
    } finally {
      if (compacted != null) {
        compacted.releaseReference();
      }
    }
  }

  /** Keeps the inputs open, also if the store is closed meanwhile, and retains no other file. */
  private ValueFileSet retainInputs(ValueCompaction compaction) throws IOException {
    try (SegmentList _ = state.acquireSegments()) {
      return new ValueFileSet(compaction.getInputs());
    }
  }

  private void visitLiveValues(Checkpoint checkpoint, Pacer pacer, ValueVisitor visitor)
      throws IOException {
    for (SegmentView view : checkpoint.views()) {
      view.visitLiveValues(
          (value, id) -> {
            pacer.paceWork();
            ValueReference reference = value.reference();
            visitor.visitValue(
                checkpoint.segments().getValues().getFile(reference, id), reference, id);
          });
    }
  }

  private boolean hasCorruptHeader() throws IOException {
    try (Checkpoint checkpoint = state.createCheckpoint()) {
      for (SegmentView view : checkpoint.views()) {
        view.visitLiveValues((_, _) -> {});
      }
      return false;
    } catch (CorruptRecordException _) {
      return true;
    }
  }

  private boolean hasManySmallFiles(SegmentList segments) {
    return segments.getValues().getFiles().stream().filter(this::isSmall).count()
        > MAX_SMALL_FILE_COUNT;
  }

  private boolean isSmall(ValueFile file) {
    return file.getSizeBytes() < limits.minValueFileBytes() / 4
        && file.getDamage() == null
        && !hasUnreadableRange(file);
  }
}
