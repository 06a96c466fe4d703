package wulan.engine.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import wulan.engine.store.file.StoreDirectory;
import wulan.engine.store.segment.DiskSegment;
import wulan.engine.store.segment.LargeHeadLock;
import wulan.engine.store.segment.Segment;
import wulan.engine.store.segment.SegmentList;
import wulan.engine.store.segment.SegmentView;
import wulan.engine.store.segment.StoredRecord;
import wulan.engine.store.segment.StoredValue;
import wulan.engine.store.value.ValueFile;
import wulan.engine.store.value.ValueFileSet;
import wulan.engineapi.store.CorruptRecordException;
import wulan.engineapi.store.ReadFailedException;

/**
 * Finds the live documents that cannot be read, by scanning the files with a fault. Thread-safe.
 */
record DamagedDocuments(StoreState state, StoreDirectory directory) {
  /** Returns the sequence numbers of those documents and of {@code lostIds}. */
  SortedMap<String, Long> listDocuments(List<String> lostIds) throws IOException {
    try (Checkpoint checkpoint = state.createCheckpoint()) {
      SegmentList segments = checkpoint.segments();
      List<String> ids = new ArrayList<>(lostIds);
      for (SegmentView view : checkpoint.views()) {
        ids.addAll(scanSegment(view, segments.getValues()));
      }
      SortedMap<String, Long> seqNosById = new TreeMap<>();
      for (String id : ids) {
        SegmentList.Location location = segments.findRecord(id);
        if (location != null && !location.isTombstone()) {
          seqNosById.put(id, readSeqNo(location));
        }
      }
      return seqNosById;
    }
  }

  private static long readSeqNo(SegmentList.Location location) throws IOException {
    return location.segment() instanceof DiskSegment file
        ? file.readSeqNo(location.record())
        : location.readRecord(false).getHeader().seqNo();
  }

  private List<String> scanSegment(SegmentView view, ValueFileSet values) throws IOException {
    Segment segment = view.segment();
    boolean hasFault =
        segment instanceof DiskSegment file
            && (file.getDamage() != null || file.hasUnreadableRange());
    List<String> ids = new ArrayList<>();
    if (!hasFault && values.getFiles().stream().noneMatch(this::hasFault)) {
      return ids;
    }
    List<Integer> damagedRecords = new ArrayList<>();
    Segment.RecordReader scanner = segment.openScanner();
    for (int record = 0; record < view.content().recordCount(); record++) {
      state.getHealth().ensureOpen();
      if (view.isLiveWrite(record)) {
        try (LargeHeadLock lock = new LargeHeadLock()) {
          StoredRecord stored =
              hasFault
                  ? lock.readRecord(segment, scanner, record)
                  : scanner.readRecord(record, false);
          if (hasDamagedValue(stored, values)) {
            ids.add(stored.getHeader().id());
          }
        } catch (CorruptRecordException | ReadFailedException _) {
          damagedRecords.add(record);
        }
      }
    }
    if (segment instanceof DiskSegment file) {
      ids.addAll(file.findIndexedIds(damagedRecords).values());
    }
    return ids;
  }

  private boolean hasDamagedValue(StoredRecord stored, ValueFileSet values) throws IOException {
    String id = stored.getHeader().id();
    try {
      for (StoredValue value : stored.getValues()) {
        ValueFile file = values.getFile(value.reference(), id);
        if (hasFault(file)) {
          file.readFrames(List.of(value.reference()), id);
        }
      }
      return false;
    } catch (CorruptRecordException | ReadFailedException _) {
      return true;
    }
  }

  private boolean hasFault(ValueFile file) {
    return file.getDamage() != null
        || directory.getUnreadableRanges().containsFile(file.getEntry().name());
  }
}
