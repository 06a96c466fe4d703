package wulan.engine.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import wulan.engine.store.segment.LargeHeadLock;
import wulan.engine.store.segment.Segment;
import wulan.engine.store.segment.SegmentView;
import wulan.engine.store.segment.StoredRecord;
import wulan.engineapi.source.ValueSelector;
import wulan.engineapi.store.CorruptRecordException;
import wulan.engineapi.store.Operation;
import wulan.engineapi.store.ShardStore;
import wulan.engineapi.store.StoreRefusedException;

/**
 * The live records of a checkpoint above one sequence number. Segments and their records ascend by
 * sequence number, so they are a suffix. In a catch-up, a write omits the values that its document
 * has had since {@code afterSeqNo} or earlier.
 */
final class StoreOperationReader implements ShardStore.OperationReader {
  /** About what an operation takes beside its ID and source. */
  private static final int OPERATION_OVERHEAD_BYTES = 32;

  /** The {@code maxCatchUpValueBytes} of a scan, whose writes have their whole sources. */
  static final long SCAN = -1;

  /** The {@code maxCatchUpValueBytes} of a scan that reads only the headers of records. */
  static final long VERSION_SCAN = -2;

  /** The {@code maxCatchUpValueBytes} of a scan whose writes omit all of their large values. */
  static final long HEAD_SCAN = -3;

  private final Checkpoint checkpoint;
  private final long afterSeqNo;
  private final long maxCatchUpValueBytes;
  private final boolean tombstonesOnly;
  private final AtomicBoolean closed = new AtomicBoolean();

  /** The view that is being read, and all later ones. */
  private List<SegmentView> remainingViews;

  private Segment.@Nullable RecordReader scanner;
  private int nextRecord;

  /**
   * Takes ownership of {@code checkpoint}.
   *
   * @param maxCatchUpValueBytes the most bytes of the head and the large values of one write, or
   *     {@link #SCAN}
   */
  StoreOperationReader(
      Checkpoint checkpoint, long afterSeqNo, long maxCatchUpValueBytes, boolean tombstonesOnly) {
    this.checkpoint = checkpoint;
    this.afterSeqNo = afterSeqNo;
    this.maxCatchUpValueBytes = maxCatchUpValueBytes;
    this.tombstonesOnly = tombstonesOnly;
    remainingViews = checkpoint.views();
  }

  @Override
  public long getLastSeqNo() {
    return checkpoint.seqNo();
  }

  @Override
  public long getDroppedSeqNo() {
    return checkpoint.droppedSeqNo();
  }

  @Override
  public List<Operation> readOperations(int maxBytes) throws IOException {
    // Its own reference keeps the files open if another thread closes the reader meanwhile.
    if (closed.get() || !checkpoint.segments().tryRetain()) {
      throw new IOException("the operation reader is closed");
    }
    try (checkpoint) {
      List<Operation> operations = new ArrayList<>();
      long byteCount = 0;
      while (!remainingViews.isEmpty() && (operations.isEmpty() || byteCount < maxBytes)) {
        Operation operation = readNextRecord();
        if (operation != null) {
          operations.add(operation);
          byte[] source = operation.source();
          byteCount +=
              OPERATION_OVERHEAD_BYTES
                  + operation.id().length()
                  + (source == null ? 0 : source.length);
        }
      }
      return operations;
    } catch (CorruptRecordException exception) {
      if (maxCatchUpValueBytes < 0) {
        throw exception;
      }
      // The refusal starts a file copy, which can transfer a lost document.
      throw new StoreRefusedException(
          "a catch-up cannot send a document: " + exception.getMessage());
    }
  }

  @Override
  public void close() {
    if (closed.compareAndSet(false, true)) {
      checkpoint.close();
    }
  }

  /** Advances by one record or one view. Returns null unless that gives a live record. */
  private @Nullable Operation readNextRecord() throws IOException {
    if (scanner == null && remainingViews.size() == checkpoint.views().size()) {
      skipOlderViews();
    }
    SegmentView view = remainingViews.getFirst();
    if (scanner == null) {
      scanner = view.segment().openScanner();
      nextRecord = findFirstRecord(view);
    }
    if (nextRecord == view.content().recordCount()) {
      remainingViews = remainingViews.subList(1, remainingViews.size());
      scanner = null;
      return null;
    }
    int record = nextRecord++;
    if (tombstonesOnly
        ? view.segment().getDoc(record) != Segment.NONE
        : !view.isRecordLive(record)) {
      return null;
    }
    try (LargeHeadLock lock = new LargeHeadLock()) {
      return convertRecord(
          record,
          maxCatchUpValueBytes == VERSION_SCAN
              ? scanner.readRecord(record, false)
              : lock.readRecord(view.segment(), scanner, record));
    }
  }

  /** Returns null for a superseded tombstone. */
  private @Nullable Operation convertRecord(int record, StoredRecord stored) throws IOException {
    Operation header = stored.getHeader();
    if (header.isDelete()) {
      return SegmentView.isSuperseded(remainingViews, record, header.id()) ? null : header;
    }
    if (maxCatchUpValueBytes == VERSION_SCAN) {
      return header;
    }
    if (maxCatchUpValueBytes < 0) {
      ValueSelector selector =
          maxCatchUpValueBytes == SCAN ? ValueSelector.ALL : ValueSelector.NONE;
      return header.withSource(
          stored.readRequestedSource(checkpoint.segments().getValues(), selector));
    }
    long valueBytes = stored.getHeadLength() + stored.sumValueLengthsAfter(afterSeqNo);
    if (valueBytes > maxCatchUpValueBytes) {
      throw new StoreRefusedException(
          "document [%s] has %d bytes in its head and new values, and a catch-up sends at most %d at a time"
              .formatted(header.id(), valueBytes, maxCatchUpValueBytes));
    }
    return header.withSource(stored.readValuesAfter(checkpoint.segments().getValues(), afterSeqNo));
  }

  /** Skips the views before the last one that has a record up to {@code afterSeqNo}. */
  private void skipOlderViews() throws IOException {
    int firstIndex = remainingViews.size() - 1;
    while (firstIndex > 0 && findFirstRecord(remainingViews.get(firstIndex)) == 0) {
      firstIndex--;
    }
    remainingViews = remainingViews.subList(firstIndex, remainingViews.size());
  }

  /** Reads no deleted record, whose corruption must not fail a catch-up or a scan. */
  private int findFirstRecord(SegmentView view) throws IOException {
    int low = 0;
    int high = view.content().recordCount();
    while (low < high) {
      int middle = (low + high) >>> 1;
      int live = middle;
      long seqNo = -1;
      while (live < high && (seqNo = findLiveSeqNo(view, live)) < 0) {
        live++;
      }
      if (live == high || seqNo > afterSeqNo) {
        high = middle;
      } else {
        low = live + 1;
      }
    }
    return low;
  }

  /**
   * Returns -1 for a deleted write or a corrupt tombstone. The index has that of a corrupt write.
   */
  private static long findLiveSeqNo(SegmentView view, int record) throws IOException {
    try {
      return view.isRecordLive(record)
          ? view.segment().readRecord(record, false).getHeader().seqNo()
          : -1;
    } catch (CorruptRecordException _) {
      int doc = view.segment().getDoc(record);
      return doc == Segment.NONE ? -1 : view.getIndexSource().getSeqNos().readValue(doc);
    }
  }
}
