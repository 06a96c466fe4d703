package wulan.engine.store;

import static java.util.Objects.requireNonNull;

import java.io.EOFException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.index.IndexNotFoundException;
import org.apache.lucene.search.Sort;
import org.apache.lucene.search.SortField;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.engine.document.IndexSchema;
import wulan.replication.CorruptRecordException;
import wulan.replication.Operation;
import wulan.replication.ShardStore;
import wulan.runtime.CorruptDataException;

/**
 * The segments of an open store and the snapshot that searches see. Thread-safe: changes hold the
 * monitor and write no files, and lookups and snapshots take no lock.
 */
final class StoreState {
  /** Every segment as of one sequence number. Closing it releases them. */
  record Checkpoint(SegmentList segments, List<SegmentView> views, long seqNo, long elapsedMillis)
      implements AutoCloseable {
    @Override
    public void close() {
      segments.close();
    }
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(StoreState.class);

  private final @Nullable Sort sort;
  private volatile @Nullable Exception failure;
  private volatile SegmentList segments;
  private volatile StoreSnapshot snapshot;
  private volatile boolean closed;
  private TailSegment tail = new TailSegment();
  private long appliedSeqNo;
  private volatile long elapsedMillis;

  /** Takes its own references to {@code committed}. */
  StoreState(
      List<DiskSegment> committed, long seqNo, long elapsedMillis, @Nullable Sort indexSort) {
    appliedSeqNo = seqNo;
    this.elapsedMillis = elapsedMillis;
    sort = appendSeqNo(indexSort);
    List<Segment> initial = new ArrayList<>(committed);
    initial.add(tail);
    segments = new SegmentList(initial);
    snapshot =
        new StoreSnapshot(segments.retainSegments(), createViews(segments), seqNo, sort == null);
  }

  static @Nullable Sort appendSeqNo(@Nullable Sort indexSort) {
    if (indexSort == null) {
      return null;
    }
    SortField[] fields = Arrays.copyOf(indexSort.getSort(), indexSort.getSort().length + 1);
    fields[fields.length - 1] = new SortField(MetaFields.SEQ_NO, SortField.Type.LONG);
    return new Sort(fields);
  }

  /** Returns the order of the documents in a sealed segment, or null for sequence number order. */
  @Nullable Sort getSort() {
    return sort;
  }

  /** Returns null if the state is closed. */
  @Nullable StoreSnapshot acquireSnapshot() {
    while (!closed) {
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
      ensureOpen();
      SegmentList current = segments;
      if (current.tryRetain()) {
        return current;
      }
    }
  }

  /**
   * Applies contiguous operations, skipping those that a later one of them supersedes, and reports
   * the tail's new size. After an exception the state is inconsistent, so it is closed.
   */
  synchronized void applyOperations(List<Operation> operations, IndexSchema schema, TailUsage usage)
      throws IOException {
    ensureOpen();
    Map<String, Operation> latestOperations = HashMap.newHashMap(operations.size());
    long expectedSeqNo = appliedSeqNo + 1;
    for (Operation operation : operations) {
      if (operation.seqNo() != expectedSeqNo) {
        throw new IllegalStateException(
            "seqNo must be " + expectedSeqNo + ", but was " + operation.seqNo());
      }
      latestOperations.put(operation.id(), operation);
      expectedSeqNo++;
    }
    try {
      for (Operation operation : operations) {
        if (latestOperations.get(operation.id()) == operation) {
          SegmentList.Location previous = segments.findRecord(operation.id());
          tail.addOperation(operation, schema);
          if (previous != null) {
            previous.segment().deleteRecord(previous.record());
          }
        }
        appliedSeqNo = operation.seqNo();
        elapsedMillis = operation.elapsedMillis();
      }
    } catch (IOException | RuntimeException exception) {
      throw failStore(exception);
    }
    usage.updateTail(tail.getMemoryBytes(), tail.getDocCount());
  }

  long getElapsedMillis() {
    return elapsedMillis;
  }

  synchronized void refreshSnapshot() throws IOException {
    ensureOpen();
    if (snapshot.getVisibleSeqNo() != appliedSeqNo) {
      publishSnapshot();
    }
  }

  /** Returns the sealed segments, and the tail as the last view. */
  synchronized Checkpoint createCheckpoint() throws IOException {
    ensureOpen();
    return new Checkpoint(
        segments.retainSegments(), createViews(segments), appliedSeqNo, elapsedMillis);
  }

  /** Like {@link #createCheckpoint}, but later operations go to a new tail if this one has any. */
  synchronized Checkpoint sealTail(TailUsage usage) throws IOException {
    Checkpoint checkpoint = createCheckpoint();
    if (tail.getRecordCount() > 0) {
      tail.setReleaseListener(usage.sealTail());
      tail = new TailSegment();
      List<Segment> extended = new ArrayList<>(segments.getSegments());
      extended.add(tail);
      replaceSegmentList(extended);
    }
    return checkpoint;
  }

  /** Replaces {@code inputs} with their merge, and repeats in it the deletions made meanwhile. */
  synchronized void installMerge(List<SegmentView> inputs, @Nullable DiskSegment merged)
      throws IOException {
    ensureOpen();
    List<Segment> replaced = new ArrayList<>(segments.getSegments());
    int from = replaced.indexOf(inputs.getFirst().segment());
    replaced.subList(from, from + inputs.size()).clear();
    if (merged != null) {
      for (SegmentView input : inputs) {
        repeatDeletions(input, merged);
      }
      replaced.add(from, merged);
    }
    replaceSegmentList(replaced);
    if (snapshot.getVisibleSeqNo() == appliedSeqNo) {
      publishSnapshot();
    }
  }

  private static void repeatDeletions(SegmentView input, DiskSegment merged) throws IOException {
    Segment segment = input.segment();
    SegmentView current = segment.createView();
    if (current.deletedDocCount() == input.deletedDocCount()) {
      return;
    }
    FixedBitSet newlyDeleted = requireNonNull(current.liveDocs()).clone();
    newlyDeleted.flip(0, newlyDeleted.length());
    if (input.liveDocs() != null) {
      newlyDeleted.and(input.liveDocs());
    }
    newlyDeleted.forEach(
        0,
        newlyDeleted.length(),
        0,
        doc -> {
          int record = segment.getRecord(doc);
          if (record != Segment.NONE) {
            merged.deleteRecord(merged.findRecord(segment.readRecord(record, false).id()));
          }
        });
  }

  synchronized void close() {
    if (!closed) {
      closed = true;
      snapshot.close();
      segments.close();
    }
  }

  void ensureOpen() throws IOException {
    if (closed) {
      throw createClosedException();
    }
  }

  /** Closes the state because of {@code cause}, and returns the exception that callers now get. */
  synchronized IOException failStore(Exception cause) {
    if (!closed) {
      LOGGER.error("a shard store has failed", cause);
      failure = cause;
      close();
    }
    return createClosedException();
  }

  synchronized long getAppliedSeqNo() {
    return appliedSeqNo;
  }

  ShardStore.@Nullable Fault findFault() {
    Exception cause = failure;
    if (cause != null) {
      return new ShardStore.Fault(
          cause.toString(),
          cause instanceof IOException exception && isCorruption(exception)
              ? ShardStore.Fault.Kind.CORRUPT
              : ShardStore.Fault.Kind.TRANSIENT);
    }
    for (Segment segment : segments.getSegments()) {
      String damage = segment instanceof DiskSegment file ? file.getDamage() : null;
      if (damage != null) {
        return new ShardStore.Fault(damage, ShardStore.Fault.Kind.CORRUPT_RECORDS);
      }
    }
    return null;
  }

  boolean isClosed() {
    return closed;
  }

  /** A format that is too old or too new is not corruption: another release can read it. */
  static boolean isCorruption(IOException exception) {
    return exception instanceof CorruptDataException
        || exception instanceof CorruptRecordException
        || exception instanceof CorruptIndexException
        || exception instanceof IndexNotFoundException
        || exception instanceof NoSuchFileException
        || exception instanceof EOFException;
  }

  IOException createClosedException() {
    Exception cause = failure;
    return cause == null
        ? new IOException("the store is closed")
        : new IOException("the store has failed: " + cause, cause);
  }

  private void publishSnapshot() {
    StoreSnapshot previous = snapshot;
    snapshot =
        new StoreSnapshot(
            segments.retainSegments(), createViews(segments), appliedSeqNo, sort == null);
    previous.close();
  }

  private void replaceSegmentList(List<Segment> replacement) {
    SegmentList previous = segments;
    segments = new SegmentList(replacement);
    previous.close();
  }

  private static List<SegmentView> createViews(SegmentList list) {
    List<SegmentView> views = new ArrayList<>(list.getSegments().size());
    for (Segment segment : list.getSegments()) {
      views.add(segment.createView());
    }
    return views;
  }
}
