package wulan.engine.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.lucene.search.Sort;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.IORunnable;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;
import wulan.replication.Operation;

/** Writes the live records of adjacent segments into one new segment file. Used once. */
final class SegmentWriter {
  /**
   * What to merge.
   *
   * @param olderSegments every segment of the store that precedes {@code inputs}
   * @param inputs segments that receive no more records, unless the result is only searched
   * @param expiryMillis tombstones with an earlier wall time can be dropped
   */
  record Task(
      List<SegmentView> olderSegments,
      List<SegmentView> inputs,
      @Nullable Sort sort,
      long expiryMillis) {}

  private static final long MIN_SYNCED_INPUT_BYTES = 48 << 20;

  private final Task task;
  private final IORunnable abortCheck;
  private final List<FixedBitSet> keptRecords = new ArrayList<>();
  private int recordCount;
  private int tombstoneCount;
  private int docCount;
  private int writtenRecordCount;
  private int writtenDocCount;

  /** {@code abortCheck} is called regularly, and throws to stop the merge. */
  SegmentWriter(Task task, IORunnable abortCheck) {
    this.task = task;
    this.abortCheck = abortCheck;
  }

  /** Returns the open segment, which is not yet durable, or null if no record is kept. */
  @Nullable DiskSegment writeSegment(SegmentFiles files) throws IOException {
    long inputBytes = 0;
    for (int index = 0; index < task.inputs().size(); index++) {
      if (task.inputs().get(index).segment() instanceof DiskSegment input) {
        // The result gets new checksums, which would hide corrupt tables.
        input.verifyIndex();
      }
      keptRecords.add(selectRecords(index));
      inputBytes += task.inputs().get(index).content().sizeBytes();
    }
    if (recordCount == 0) {
      return null;
    }
    String name = SegmentFiles.createSegmentName();
    try {
      try (LuceneMerge merge =
              new LuceneMerge(
                  files.getPath().resolve("temporary-" + name), inputBytes, abortCheck);
          IndexOutput output = createOutput(files, name, inputBytes)) {
        merge.mergeSegments(task.inputs(), task.sort());
        writeFile(output, merge);
      }
      return new DiskSegment(files, name, true);
    } catch (IOException | RuntimeException exception) {
      IOUtils.deleteFilesIgnoringExceptions(files.getDirectory(), name);
      throw exception;
    }
  }

  /**
   * A large file outlives the page cache's writeback delay anyway. Syncing it in steps keeps that
   * writeback, or the next commit, from delaying the WAL's fsync by the whole file at once.
   */
  private static IndexOutput createOutput(SegmentFiles files, String name, long inputBytes)
      throws IOException {
    Directory directory = files.getDirectory();
    IndexOutput output = directory.createOutput(name, IOContext.DEFAULT);
    return inputBytes < MIN_SYNCED_INPUT_BYTES
        ? output
        : WriteProgress.observeOutput(
            output, SegmentFiles.SYNC_INTERVAL_BYTES, () -> directory.sync(List.of(name)));
  }

  private FixedBitSet selectRecords(int inputIndex) throws IOException {
    SegmentView input = task.inputs().get(inputIndex);
    FixedBitSet kept = new FixedBitSet(input.content().recordCount());
    for (int record = 0; record < kept.length(); record++) {
      int doc = input.segment().getDoc(record);
      if (doc == Segment.NONE ? isTombstoneNeeded(inputIndex, record) : input.isLive(doc)) {
        kept.set(record);
        recordCount++;
        tombstoneCount += doc == Segment.NONE ? 1 : 0;
      }
    }
    docCount += input.getLiveDocCount();
    return kept;
  }

  /**
   * A lookup returns the newest record of an ID without consulting deletions, so an expired
   * tombstone stays as long as an older segment has a record that it hides.
   */
  private boolean isTombstoneNeeded(int inputIndex, int record) throws IOException {
    Segment segment = task.inputs().get(inputIndex).segment();
    Operation tombstone = segment.readRecord(record, false);
    String id = tombstone.id();
    List<SegmentView> newerInputs = task.inputs().subList(inputIndex + 1, task.inputs().size());
    return segment.findRecord(id) == record
        && !containsId(newerInputs, id)
        && (tombstone.elapsedMillis() >= task.expiryMillis()
            || containsId(task.olderSegments(), id));
  }

  private static boolean containsId(List<SegmentView> views, String id) throws IOException {
    for (SegmentView view : views) {
      if (view.segment().findRecord(id) != Segment.NONE) {
        return true;
      }
    }
    return false;
  }

  private void writeFile(IndexOutput output, LuceneMerge merge) throws IOException {
    SegmentLayout.writeHeader(output, merge.computeSizeBytes());
    SegmentLayout layout =
        new SegmentLayout(
            recordCount,
            tombstoneCount,
            docCount,
            recordCount + recordCount / 2 + 1,
            ThreadLocalRandom.current().nextInt(),
            merge.copyFiles(output));
    long[] seqNosByDoc =
        task.sort() != null && docCount > 0 ? merge.readSeqNos() : new long[docCount];
    Tables tables = new Tables(layout, seqNosByDoc);
    long[] seqNos = new long[task.sort() == null ? 0 : recordCount];
    for (int index = 0; index < keptRecords.size(); index++) {
      SegmentView input = task.inputs().get(index);
      input
          .segment()
          .readRecords(
              keptRecords.get(index),
              (record, operation) -> {
                abortCheck.run();
                int newRecord = writtenRecordCount++;
                tables.addRecord(newRecord, operation.id(), output.getFilePointer());
                RecordFormat.writeRecord(output, operation);
                if (task.sort() != null) {
                  seqNos[newRecord] = operation.seqNo();
                } else if (!operation.isDelete()) {
                  writtenDocCount +=
                      input.content().rootDocs() == null
                          ? 1
                          : getBlockLength(input.segment(), record);
                  tables.linkDocument(newRecord, writtenDocCount - 1);
                  seqNosByDoc[writtenDocCount - 1] = operation.seqNo();
                }
              });
    }
    if (task.sort() != null) {
      // A sorted index has no nested documents.

      for (int doc = 0; doc < docCount; doc++) {
        tables.linkDocument(Arrays.binarySearch(seqNos, seqNosByDoc[doc]), doc);
      }
    }
    layout.finishFile(output, tables);
  }

  private static int getBlockLength(Segment segment, int record) throws IOException {
    int rootDoc = segment.getDoc(record);
    return rootDoc + 1 - segment.findBlockStart(rootDoc);
  }

  private static final class Tables implements SegmentLayout.TableWriter {
    private final SegmentLayout layout;
    private final long[] slots;
    private final long[] recordOffsets;
    private final long[] seqNosByDoc;
    private final int[] docsByRecord;
    private final int[] recordsByDoc;

    Tables(SegmentLayout layout, long[] seqNosByDoc) {
      this.seqNosByDoc = seqNosByDoc;
      this.layout = layout;
      slots = new long[layout.slotCount()];
      recordOffsets = new long[layout.recordCount()];
      docsByRecord = new int[layout.recordCount()];
      recordsByDoc = new int[layout.docCount()];
      Arrays.fill(docsByRecord, Segment.NONE);
      Arrays.fill(recordsByDoc, Segment.NONE);
    }

    void addRecord(int record, String id, long offset) {
      recordOffsets[record] = offset;
      int hash = layout.computeHash(id);
      int slot = layout.getFirstSlot(hash);
      while (slots[slot] != 0) {
        slot = layout.getNextSlot(slot);
      }
      slots[slot] = (long) hash << Integer.SIZE | (record + 1);
    }

    void linkDocument(int record, int rootDoc) {
      docsByRecord[record] = rootDoc;
      recordsByDoc[rootDoc] = record;
    }

    @Override
    public void writeTables(IndexOutput output) throws IOException {
      for (long[] table : List.of(slots, recordOffsets, seqNosByDoc)) {
        for (long value : table) {
          output.writeLong(value);
        }
      }
      for (int[] table : List.of(docsByRecord, recordsByDoc)) {
        for (int value : table) {
          output.writeInt(value);
        }
      }
    }
  }
}
