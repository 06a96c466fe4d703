package wulan.engine.store.segment;

import static java.util.Objects.requireNonNull;

import com.github.luben.zstd.ZstdCompressCtx;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.IORunnable;
import org.jspecify.annotations.Nullable;
import wulan.engine.index.format.IndexMerger;
import wulan.engine.index.format.OrderGoal;
import wulan.engine.store.file.BlockFileWriter;
import wulan.engine.store.file.OverflowBudget;
import wulan.engine.store.file.StoreFiles;
import wulan.engine.store.value.ValueAppender;
import wulan.engineapi.store.CorruptRecordException;
import wulan.engineapi.store.JobRecordIds;
import wulan.engineapi.store.Operation;
import wulan.runtime.codec.Feature;
import wulan.runtime.codec.FormatVersions;

/**
 * Writes the live records of adjacent segments into one new segment file. It reads and writes large
 * values only to take them out of a segment of layout 2. Used once.
 */
public final class SegmentWriter {
  /**
   * What to merge.
   *
   * @param olderSegments every segment of the store that precedes {@code inputs}
   * @param inputs segments that receive no more records, unless the result is only searched
   */
  public record Task(
      List<SegmentView> olderSegments,
      List<SegmentView> inputs,
      OrderGoal order,
      DictionarySelector dictionaries,
      TombstoneExpiry expiry) {}

  /**
   * A tombstone can be dropped if it is before {@code elapsedMillis} and up to {@code seqNo},
   * unless it is a record of job cursors. The record of a skip stays a week longer, so that it
   * outlasts its job in an index that keeps no tombstones.
   */
  public record TombstoneExpiry(long elapsedMillis, long seqNo) {
    private static final long SKIP_RETENTION_MILLIS = TimeUnit.DAYS.toMillis(7);

    public static final TombstoneExpiry NONE = new TombstoneExpiry(Long.MIN_VALUE, -1);
    public static final TombstoneExpiry ALL = new TombstoneExpiry(Long.MAX_VALUE, Long.MAX_VALUE);

    boolean coversTombstone(Operation tombstone) {
      return coversPosition(tombstone)
          && (tombstone.id().startsWith(JobRecordIds.SKIP_ID_PREFIX)
              ? tombstone.elapsedMillis() + SKIP_RETENTION_MILLIS < elapsedMillis
              : !JobRecordIds.isRecordId(tombstone.id()));
    }

    boolean coversPosition(Operation operation) {
      return operation.elapsedMillis() < elapsedMillis && operation.seqNo() <= seqNo;
    }
  }

  private final Task task;
  private final @Nullable ValueAppender appender;
  private final IORunnable abortCheck;
  private final LostRecordMerger lostRecords;
  private final List<FixedBitSet> keptRecords = new ArrayList<>();
  private int recordCount;
  private int tombstoneCount;
  private int docCount;
  private long headBytes;
  private long droppedSeqNo = -1;

  /**
   * Creates a writer.
   *
   * @param appender receives the values of inputs of layout 2; null if there is no such input
   * @param abortCheck called regularly, and throws to stop the merge
   */
  public SegmentWriter(
      Task task, LossPolicy lossPolicy, @Nullable ValueAppender appender, IORunnable abortCheck) {
    this.task = task;
    this.lostRecords = new LostRecordMerger(task, lossPolicy);
    this.appender = appender;
    this.abortCheck = abortCheck;
  }

  /** Returns the open segment, which is not yet durable, or null if no record is kept. */
  public @Nullable DiskSegment writeSegment(StoreFiles files) throws IOException {
    return writeSegment(files, null);
  }

  /** Like {@link #writeSegment(StoreFiles)}, but on the heap unless {@code overflow} is null. */
  public @Nullable DiskSegment writeSegment(StoreFiles files, @Nullable OverflowBudget overflow)
      throws IOException {
    for (int index = 0; index < task.inputs().size(); index++) {
      keptRecords.add(selectRecords(index));
    }
    if (recordCount == 0) {
      return null;
    }
    DictionarySelector.Selection selection =
        task.dictionaries().selectDictionary(task.olderSegments(), task.inputs());
    String name = StoreFiles.createFileName("segment");
    if (overflow != null) {
      files.getDirectory().addHeapFile(name, overflow);
    }
    try (BlockFileWriter writer =
        new BlockFileWriter(files.getDirectory(), name, SegmentLayout.FORMAT)) {
      int[][] docMaps = writeIndex(writer);
      if (docCount > 0 && Feature.ALIGNED_RECORDS.isEnabled(task.order().formatVersion())) {
        // A corrupt index is rebuilt from the records, so no sector may have a part of both.
        writer.padToSector(SegmentLayout.PADDING_SECTION);
      }
      SegmentTables.Builder tables =
          new SegmentTables.Builder(recordCount, docCount, lostRecords.selectHashSeed());
      TombstoneParity.Writer parity =
          tombstoneCount > 0 && Feature.TOMBSTONE_PARITY.isEnabled(task.order().formatVersion())
              ? new TombstoneParity.Writer(writer)
              : null;
      writeRecords(
          writer.getFrameOutput(),
          parity == null ? writer.getFrameOutput() : parity,
          docMaps,
          tables,
          selection == null ? null : selection.dictionary());
      SegmentLayout layout =
          new SegmentLayout(
              recordCount,
              tombstoneCount,
              docCount,
              tables.getSlotCount(),
              tables.getHashSeed(),
              writer.getFrameOutput().getFilePointer(),
              headBytes,
              selection == null ? 0 : selection.populationCount());
      lostRecords.finishRecords(tables, writer);
      if (parity != null) {
        parity.writeSection();
      }
      try (IndexOutput section = writer.createSectionWithParity(SegmentTables.SECTION)) {
        tables.writeTables(section);
      }
      if (selection != null) {
        byte[] dictionary = selection.dictionary().getBytes();
        try (IndexOutput section =
            writer.createSectionWithParity(SegmentLayout.DICTIONARY_SECTION)) {
          section.writeBytes(dictionary, dictionary.length);
        }
      }
      return writer.finishFile(
          SegmentLayout.CODEC.encodeVersioned(layout, FormatVersions.BASE),
          _ -> openWrittenSegment(files, name));
    }
  }

  /** Returns the highest sequence number of an expired tombstone that was dropped, or -1. */
  public long getDroppedSeqNo() {
    return Math.max(droppedSeqNo, lostRecords.getDroppedSeqNo());
  }

  private DiskSegment openWrittenSegment(StoreFiles files, String name) throws IOException {
    DiskSegment segment = new DiskSegment(files, name, false);
    try {
      if (segment.needsReindexing()) {
        throw new IOException("the new segment " + name + " does not match its checksums");
      }
      segment.preloadFieldLengths(task.inputs());
    } catch (IOException | RuntimeException exception) {
      segment.releaseReference();
      throw exception;
    }
    return segment;
  }

  private FixedBitSet selectRecords(int inputIndex) throws IOException {
    SegmentView input = task.inputs().get(inputIndex);
    FixedBitSet kept = new FixedBitSet(input.content().recordCount());
    List<Integer> corruptTombstones = new ArrayList<>();
    for (int record = 0; record < kept.length(); record++) {
      int doc = input.segment().getDoc(record);
      try {
        if (doc == Segment.NONE ? isTombstoneNeeded(inputIndex, record) : input.isLive(doc)) {
          kept.set(record);
          tombstoneCount += doc == Segment.NONE ? 1 : 0;
        }
      } catch (CorruptRecordException exception) {
        lostRecords.checkPolicy(input, record, exception);
        corruptTombstones.add(record);
      }
    }
    for (int record : lostRecords.selectTombstones(inputIndex, corruptTombstones)) {
      kept.set(record);
      tombstoneCount++;
    }
    recordCount += kept.cardinality();
    docCount += input.getLiveDocCount();
    return kept;
  }

  /**
   * A lookup returns the newest record of an ID without consulting deletions, so an expired
   * tombstone stays as long as an older segment has a record that it hides.
   */
  private boolean isTombstoneNeeded(int inputIndex, int record) throws IOException {
    List<SegmentView> views = task.inputs().subList(inputIndex, task.inputs().size());
    Operation tombstone = views.getFirst().segment().readRecord(record, false).getHeader();
    if (SegmentView.isSuperseded(views, record, tombstone.id())) {
      return false;
    }
    if (!task.expiry().coversTombstone(tombstone)
        || SegmentView.containsId(task.olderSegments(), tombstone.id())) {
      return true;
    }
    droppedSeqNo = Math.max(droppedSeqNo, tombstone.seqNo());
    return false;
  }

  /** Returns for each input the new doc ID of each of its live documents. */
  private int[][] writeIndex(BlockFileWriter writer) throws IOException {
    int[][] docMaps = new int[task.inputs().size()][];
    List<IndexMerger.Input> inputs =
        task.inputs().stream()
            .filter(view -> view.getLiveDocCount() > 0)
            .map(
                view ->
                    new IndexMerger.Input(
                        view.getIndex(), view.liveDocs(), view.content().rootDocs()))
            .toList();
    if (!inputs.isEmpty()) {
      try (IndexOutput section = writer.createSection(SegmentLayout.INDEX_SECTION)) {
        Iterator<int[]> results =
            List.of(IndexMerger.writeIndex(inputs, task.order(), section, abortCheck)).iterator();
        Arrays.setAll(
            docMaps,
            index -> task.inputs().get(index).getLiveDocCount() > 0 ? results.next() : new int[0]);
      }
    }
    return docMaps;
  }

  private void writeRecords(
      IndexOutput output,
      DataOutput tombstoneOutput,
      int[][] docMaps,
      SegmentTables.Builder tables,
      @Nullable HeadDictionary dictionary)
      throws IOException {
    try (ZstdCompressCtx compressor = dictionary == null ? null : dictionary.createCompressor()) {
      for (int inputIndex = 0; inputIndex < keptRecords.size(); inputIndex++) {
        SegmentView input = task.inputs().get(inputIndex);
        Segment.RecordReader scanner = input.segment().openScanner();
        FixedBitSet kept = keptRecords.get(inputIndex);
        for (int record = 0; record < kept.length(); record++) {
          if (!kept.get(record)) {
            continue;
          }
          abortCheck.run();
          int doc = input.segment().getDoc(record);
          int resultRecord =
              tables.addRecord(
                  output.getFilePointer(), doc == Segment.NONE ? doc : docMaps[inputIndex][doc]);
          DataOutput recordOutput = doc == Segment.NONE ? tombstoneOutput : output;
          try (LargeHeadLock lock = new LargeHeadLock()) {
            StoredRecord stored = lock.readRecord(input.segment(), scanner, record);
            tables.addId(stored.getHeader().id(), resultRecord);
            RecordFormat.writeRecord(
                recordOutput,
                stored.getHeader().isDelete()
                    ? stored
                    : convertWrite(input, stored, dictionary, compressor));
          } catch (CorruptRecordException exception) {
            lostRecords.copyRecord(input, record, resultRecord, exception, recordOutput);
          }
        }
      }
    }
  }

  /** Returns a write of {@code input} as the new segment stores it, and counts its head. */
  private StoredRecord convertWrite(
      SegmentView input,
      StoredRecord write,
      @Nullable HeadDictionary dictionary,
      @Nullable ZstdCompressCtx compressor)
      throws IOException {
    StoredRecord split =
        input.isLayout2()
            ? StoredRecord.storeSource(
                write.getHeader(), write.decodeHead(), List.of(), requireNonNull(appender))
            : write;
    Head head = requireNonNull(split.getHead());
    headBytes += head.length();
    return dictionary == null
        ? split.decompressHead()
        : split.withHead(dictionary.compressHead(requireNonNull(compressor), head));
  }
}
