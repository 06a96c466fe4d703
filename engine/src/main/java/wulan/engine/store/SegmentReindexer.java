package wulan.engine.store;

import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import wulan.engine.document.IndexSchema;
import wulan.replication.Operation;

/** Replaces a segment whose Lucene files are corrupt, by indexing its records again. */
record SegmentReindexer(SegmentFiles files, IndexSchema schema, long mappingVersion) {
  private static final long MAX_TAIL_BYTES = 8 << 20;

  /**
   * Passes to {@code output}, which releases them, new segments with the tombstones and the live
   * writes of {@code input}, in order.
   */
  void reindexSegment(DiskSegment input, Consumer<DiskSegment> output) throws IOException {
    SegmentView view = input.createView();
    TailSegment tail = new TailSegment();
    for (int record = 0; record < input.getRecordCount(); record++) {
      if (view.isRecordLive(record)) {
        Operation operation = input.readRecord(record, true);
        if (operation.mappingVersion() > mappingVersion) {
          throw new IOException(
              "reindexing needs mapping version %d, but this node has %d"
                  .formatted(operation.mappingVersion(), mappingVersion));
        }
        tail.addOperation(operation, schema);
      }
      if (tail.getMemoryBytes() > MAX_TAIL_BYTES || record == input.getRecordCount() - 1) {
        writeTail(tail, output);
        tail = new TailSegment();
      }
    }
  }

  private void writeTail(TailSegment tail, Consumer<DiskSegment> output) throws IOException {
    SegmentWriter.Task task =
        new SegmentWriter.Task(
            List.of(),
            List.of(tail.createView()),
            StoreState.appendSeqNo(schema.getIndexSort()),
            Long.MIN_VALUE);
    DiskSegment written = new SegmentWriter(task, () -> {}).writeSegment(files);
    if (written != null) {
      output.accept(written);
    }
  }
}
