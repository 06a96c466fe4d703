package wulan.engine.store.segment;

import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import wulan.engine.document.IndexSchema;
import wulan.engine.index.format.OrderGoal;
import wulan.engine.store.file.StoreFiles;
import wulan.engine.store.value.ValueAppender;
import wulan.engine.store.value.ValueFile;
import wulan.engine.store.value.ValueFileSet;
import wulan.engineapi.store.Operation;

/**
 * Replaces a segment whose index is corrupt, by indexing its records again.
 *
 * @param valueFiles the files that the records refer to, to which {@code appender} adds its own
 * @param appender receives the values of a segment of layout 2
 */
public record SegmentReindexer(
    StoreFiles files,
    IndexSchema schema,
    OrderGoal order,
    DictionarySelector dictionaries,
    List<ValueFile> valueFiles,
    ValueAppender appender,
    boolean skipsCorruptValues) {
  private static final long MAX_TAIL_BYTES = 8 << 20;

  /**
   * Passes to {@code output}, which releases them, new segments with the tombstones and the live
   * writes of {@code input}, in order.
   */
  public void reindexSegment(DiskSegment input, Consumer<DiskSegment> output) throws IOException {
    SegmentView view = input.createView();
    Segment.RecordReader scanner = input.openScanner();
    TailSegment tail = new TailSegment();
    for (int record = 0; record < input.getRecordCount(); record++) {
      if (view.isRecordLive(record)) {
        addRecord(tail, scanner.readRecord(record, true));
      }
      if (tail.getMemoryBytes() > MAX_TAIL_BYTES || record == input.getRecordCount() - 1) {
        writeTail(tail, output);
        tail = new TailSegment();
      }
    }
  }

  private void addRecord(TailSegment tail, StoredRecord record) throws IOException {
    Operation header = record.getHeader();
    if (header.mappingVersion() > schema.getMapping().version()) {
      throw new IOException(
          "reindexing needs mapping version %d, but this node has %d"
              .formatted(header.mappingVersion(), schema.getMapping().version()));
    }
    if (header.isDelete()) {
      tail.addTombstone(record);
      return;
    }
    // In a segment of layout 2, the head still has the large values.
    StoredRecord split =
        StoredRecord.storeSource(header, record.decodeHead(), record.getValues(), appender);
    try (ValueFileSet values = new ValueFileSet(valueFiles)) {
      tail.addWrite(
          split,
          new IndexedSourceReader(schema, values, skipsCorruptValues, UnchangedVectors.NONE));
    }
  }

  private void writeTail(TailSegment tail, Consumer<DiskSegment> output) throws IOException {
    SegmentWriter.Task task =
        new SegmentWriter.Task(
            List.of(),
            List.of(tail.createView()),
            order,
            dictionaries,
            SegmentWriter.TombstoneExpiry.NONE);
    DiskSegment written =
        new SegmentWriter(task, LossPolicy.NONE, null, () -> {}).writeSegment(files);
    if (written != null) {
      output.accept(written);
    }
  }
}
