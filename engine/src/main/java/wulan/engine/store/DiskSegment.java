package wulan.engine.store;

import static java.util.Objects.requireNonNull;

import java.io.EOFException;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.store.DataAccessHint;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;
import wulan.engine.index.SegmentIndex;
import wulan.engine.index.SegmentReader;
import wulan.engine.store.tail.DecodedLuceneIndex;
import wulan.replication.CorruptRecordException;
import wulan.replication.Operation;
import wulan.runtime.CorruptDataException;
import wulan.runtime.Invariants;

/** A segment in one immutable, memory-mapped file; see {@link SegmentLayout}. */
final class DiskSegment extends Segment {
  /** A smaller file is read ahead as a whole, and stays one memory mapping. */
  private static final long MIN_RANDOM_ACCESS_BYTES = 2 << 20;

  private final String name;
  private final SegmentFiles files;
  private final AtomicInteger referenceCount = new AtomicInteger(1);

  /** Only its clones are positioned, so that threads share no state. */
  private final IndexInput input;

  private final SegmentLayout layout;
  private final CheckedTables tables;
  private final long slotsOffset;
  private final long recordOffsetsOffset;
  private final long seqNosByDocOffset;
  private final long docsByRecordOffset;
  private final long recordsByDocOffset;

  /** Null if the segment has only tombstones, or needs reindexing. */
  private final @Nullable DirectoryReader reader;

  private final @Nullable FixedBitSet rootDocs;

  /** Why the file does not match its checksum, or null. */
  private volatile @Nullable String damage;

  private volatile int corruptRecord = NONE;

  /**
   * Opens a file. The caller holds the first reference; the last one releases the file. Unless the
   * file {@code isNew}, its Lucene files are verified, and the caller checks {@link
   * #needsReindexing}.
   */
  DiskSegment(SegmentFiles files, String name, boolean isNew) throws IOException {
    this.files = files;
    this.name = name;
    input = files.openInput(name);
    try {
      disableReadAhead();
      SegmentLayout.Located located = SegmentLayout.readLayout(input);
      layout = located.layout();
      slotsOffset = located.tablesOffset();
      recordOffsetsOffset = slotsOffset + (long) Long.BYTES * layout.slotCount();
      seqNosByDocOffset = recordOffsetsOffset + (long) Long.BYTES * layout.recordCount();
      docsByRecordOffset = seqNosByDocOffset + (long) Long.BYTES * layout.docCount();
      recordsByDocOffset = docsByRecordOffset + (long) Integer.BYTES * layout.recordCount();
      tables =
          new CheckedTables(
              input, slotsOffset, recordsByDocOffset + (long) Integer.BYTES * layout.docCount());
      rootDocs = hasNestedDocs() ? readRootDocs() : null;
      reader =
          layout.docCount() == 0 || !(isNew || areLuceneFilesIntact())
              ? null
              : DirectoryReader.open(new EmbeddedDirectory(input, layout.luceneFiles()));
    } catch (IOException | RuntimeException exception) {
      IOUtils.closeWhileHandlingException(input);
      throw exception;
    }
    files.retainFile(name);
  }

  String getName() {
    return name;
  }

  /** Returns whether the Lucene files were corrupt on opening, so only records can be read. */
  boolean needsReindexing() {
    return reader == null && layout.docCount() > 0;
  }

  /** Verifies the tables and the Lucene files, which are read without checksums. */
  void verifyIndex() throws IOException {
    SegmentLayout.readLayout(seekTo(0));
    if (!areLuceneFilesIntact()) {
      throw new CorruptDataException("a Lucene file fails its checksum in " + input);
    }
  }

  private boolean areLuceneFilesIntact() throws IOException {
    try {
      for (SegmentLayout.LuceneFile file : layout.luceneFiles()) {
        CodecUtil.checksumEntireFile(input.slice(file.name(), file.offset(), file.length()));
      }
      return true;
    } catch (CorruptIndexException _) {
      return false;
    }
  }

  @Nullable String getDamage() {
    return damage;
  }

  void setDamage(String description) {
    damage = description;
  }

  /** Returns the last record that failed its checksum, or {@link #NONE}. */
  int getCorruptRecord() {
    return corruptRecord;
  }

  /** Otherwise, a page fault on one record reads up to megabytes and evicts as much. */
  private void disableReadAhead() throws IOException {
    if (input.length() >= MIN_RANDOM_ACCESS_BYTES) {
      long offset = Math.clamp(SegmentLayout.readHeader(seekTo(0)), 0, input.length());
      input.slice(
          "records",
          offset,
          input.length() - offset,
          IOContext.DEFAULT.withHints(DataAccessHint.RANDOM));
    }
  }

  /** Returns an input with read-ahead, for the calling thread only. */
  private IndexInput openSequentialInput() throws IOException {
    return input.length() >= MIN_RANDOM_ACCESS_BYTES
        ? files.getDirectory().openInput(name, IOContext.READONCE)
        : input.slice(name, 0, input.length());
  }

  @Override
  void readRecords(FixedBitSet records, RecordConsumer consumer) throws IOException {
    try (IndexInput sequential = openSequentialInput()) {
      records.forEach(
          0,
          records.length(),
          0,
          record -> consumer.acceptRecord(record, readRecord(sequential, record, true)));
    }
  }

  private boolean hasNestedDocs() {
    return layout.docCount() != layout.recordCount() - layout.tombstoneCount();
  }

  private FixedBitSet readRootDocs() throws IOException {
    FixedBitSet roots = new FixedBitSet(layout.docCount());
    IndexInput table = seekTo(recordsByDocOffset);
    for (int doc = 0; doc < roots.length(); doc++) {
      if (table.readInt() != NONE) {
        roots.set(doc);
      }
    }
    return roots;
  }

  @Override
  int findRecord(String id) throws IOException {
    int hash = layout.computeHash(id);

    for (int slot = layout.getFirstSlot(hash); ; slot = layout.getNextSlot(slot)) {
      long entry = tables.readLong(slotsOffset + (long) Long.BYTES * slot);
      int record = (int) entry - 1;
      if (record == NONE
          || ((int) (entry >>> Integer.SIZE) == hash
              && readRecord(record, false).id().equals(id))) {
        return record;
      }
    }
  }

  @Override
  Operation readRecord(int record, boolean includeSource) throws IOException {
    return readRecord(input.clone(), record, includeSource);
  }

  private Operation readRecord(IndexInput cursor, int record, boolean includeSource)
      throws IOException {
    cursor.seek(tables.readLong(recordOffsetsOffset + (long) Long.BYTES * record));
    try {
      return RecordFormat.readRecord(cursor, includeSource);
    } catch (CorruptRecordException | EOFException exception) {
      String description = String.valueOf(exception.getMessage());
      corruptRecord = record;
      damage = description;
      throw new CorruptRecordException(description);
    }
  }

  @Override
  int getDoc(int record) throws IOException {
    return tables.readInt(docsByRecordOffset + (long) Integer.BYTES * record);
  }

  @Override
  int getRecord(int doc) throws IOException {
    return tables.readInt(recordsByDocOffset + (long) Integer.BYTES * doc);
  }

  @Override
  long getSeqNo(int doc) throws IOException {
    return tables.readLong(seqNosByDocOffset + (long) Long.BYTES * doc);
  }

  private IndexInput seekTo(long offset) throws IOException {
    IndexInput cursor = input.clone();
    cursor.seek(offset);
    return cursor;
  }

  @Override
  SegmentView.Content createContent() {
    SegmentIndex index =
        reader == null ? null : new DecodedLuceneIndex(reader.leaves().getFirst().reader());
    return new SegmentView.Content(
        layout.recordCount(),
        layout.tombstoneCount(),
        layout.docCount(),
        rootDocs,
        input.length(),
        (liveDocs, liveCount) -> new SegmentReader(requireNonNull(index), liveDocs, liveCount));
  }

  @Override
  int getDocCount() {
    return layout.docCount();
  }

  @Override
  int getRecordCount() {
    return layout.recordCount();
  }

  @Override
  void retainReference() {
    Invariants.checkInvariant(referenceCount.getAndIncrement() > 0, "segment %s is closed", name);
  }

  @Override
  void releaseReference() {
    if (referenceCount.decrementAndGet() == 0) {
      files.closeLater(() -> IOUtils.close(reader, input, () -> files.releaseFile(name)));
    }
  }
}
