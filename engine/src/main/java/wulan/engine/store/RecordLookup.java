package wulan.engine.store;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.engine.store.segment.CorruptTombstones;
import wulan.engine.store.segment.DiskSegment;
import wulan.engine.store.segment.Segment;
import wulan.engine.store.segment.SegmentList;
import wulan.engine.store.segment.SegmentView;
import wulan.engine.store.segment.StoredRecord;
import wulan.engineapi.source.ValueSelector;
import wulan.engineapi.store.CorruptRecordException;
import wulan.engineapi.store.LostDocumentException;
import wulan.engineapi.store.Operation;
import wulan.engineapi.store.ReadFailedException;
import wulan.engineapi.store.ShardStore;
import wulan.engineapi.store.StoredDocument;

/** Reads the latest record of an ID, whether or not a refresh has published it. Thread-safe. */
record RecordLookup(StoreState state) {
  /** See {@link ShardStore#getDocument}. */
  @Nullable StoredDocument getDocument(String id, boolean includeSource) throws IOException {
    Operation operation = readLatest(id, includeSource ? ValueSelector.ALL : null);
    return operation == null ? null : StoredDocument.fromOperation(operation, includeSource);
  }

  /** See {@link ShardStore#findReplacedVersion}. */
  @Nullable StoredDocument findReplacedVersion(String id) throws IOException {
    try {
      return getDocument(id, false);
    } catch (CorruptRecordException | ReadFailedException exception) {
      try (SegmentList segments = state.acquireSegments()) {
        SegmentList.Location location =
            state.isSoleCopy() || exception instanceof LostDocumentException
                ? segments.findRecord(id)
                : null;
        Operation header =
            location != null && location.segment() instanceof DiskSegment file
                ? file.readIndexedHeader(location.record(), id)
                : null;
        if (header == null) {
          throw exception;
        }
        return StoredDocument.fromOperation(header, false);
      }
    }
  }

  /** See {@link ShardStore#findMaxDeleteMillis}. */
  long findMaxDeleteMillis(String id) throws IOException {
    try (Checkpoint checkpoint = state.createCheckpoint()) {
      SegmentList.Location location = checkpoint.segments().findRecord(id);
      if (location == null || !location.isTombstone()) {
        return Long.MAX_VALUE;
      }
      List<SegmentView> views = checkpoint.views();
      int viewIndex = checkpoint.segments().getSegments().indexOf(location.segment());
      Operation next =
          CorruptTombstones.findNextHeader(
              views.subList(viewIndex, views.size()), location.record());
      return next != null ? next.elapsedMillis() : checkpoint.elapsedMillis();
    }
  }

  /** {@code selector} is null if the source is not requested. */
  @Nullable Operation readLatest(String id, @Nullable ValueSelector selector) throws IOException {
    try {
      return readLatestRecord(id, selector);
    } catch (ReadFailedException exception) {
      throw new ReadFailedException(
          "document [%s] is unreadable: %s".formatted(id, exception.getMessage()), exception);
    }
  }

  private @Nullable Operation readLatestRecord(String id, @Nullable ValueSelector selector)
      throws IOException {
    while (true) {
      try (SegmentList segments = state.acquireSegments()) {
        SegmentList.Location location = segments.findRecord(id);
        if (location == null) {
          return null;
        }
        int doc = selector == null ? Segment.NONE : location.segment().getDoc(location.record());
        StoredRecord record =
            doc == Segment.NONE ? location.readRecord(false) : location.segment().readDocument(doc);
        Operation header = record.getHeader();
        if (selector == null || header.isDelete()) {
          return header;
        }
        // The tail can have received the record, and a new file its values, after the acquisition.
        if (record.hasValuesIn(segments.getValues()) || segments == state.peekSegments()) {
          return header.withSource(record.readRequestedSource(segments.getValues(), selector));
        }
      }
    }
  }
}
