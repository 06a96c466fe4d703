package wulan.engine.store.segment;

import static java.util.Objects.requireNonNull;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Term;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;
import wulan.engine.index.Prefetcher;
import wulan.engine.index.SegmentIndex;
import wulan.engine.index.SegmentReader;
import wulan.engine.index.format.StoredIndex;
import wulan.engine.legacy.DecodedLuceneIndex;
import wulan.engine.legacy.Layout2Format;
import wulan.engine.store.MetaFields;
import wulan.engine.store.file.BlockFile;
import wulan.engine.store.file.ByteSource;
import wulan.engine.store.file.CachedFrames;
import wulan.engine.store.file.LostFrames;
import wulan.engine.store.file.ReadableFile;
import wulan.engine.store.file.RedundantRead;
import wulan.engine.store.file.ReferenceCount;
import wulan.engine.store.file.SectionEntry;
import wulan.engine.store.file.StoreFiles;
import wulan.engineapi.store.CorruptRecordException;
import wulan.engineapi.store.LostDocumentException;
import wulan.engineapi.store.Operation;
import wulan.engineapi.store.ReadFailedException;
import wulan.runtime.disk.CorruptDataException;

/**
 * A segment in one immutable file; see {@link SegmentLayout} and {@link Layout2Format}. A corrupt
 * block of a section fails the store, unless it can be restored. A corrupt record fails only the
 * reads of that record.
 */
public final class DiskSegment extends Segment {
  private static final String TOMBSTONE_REMEDY =
      "it is a tombstone, which a write of its ID replaces and a force merge drops once [index.gc_deletes] has passed";

  private final ReadableFile file;
  private final long sizeBytes;
  private final boolean layout2;
  private final SegmentLayout layout;
  private final BlockFile blocks;
  private final SegmentTables tables;
  private final CachedFrames cachedRecords;
  private final @Nullable FixedBitSet rootDocs;
  private final ReferenceCount references;
  private final Set<Long> lostRecords;
  private final int lostTombstoneCount;
  private final TombstoneParity tombstoneParity = new TombstoneParity(this);

  /** The IDs of corrupt writes by record, because finding one scans all IDs of the index. */
  private final Map<Integer, String> corruptIds = new ConcurrentHashMap<>();

  /** Null if the segment has only tombstones, or needs reindexing. */
  private final @Nullable SegmentIndex index;

  /** False while the constructor runs, which handles a corrupt block itself. */
  private volatile boolean reportsFailures;

  /** Read on first use. */
  private volatile @Nullable HeadDictionary dictionary;

  /** Why the file does not match its checksum, or null. */
  private volatile @Nullable String damage;

  private volatile int corruptRecord = NONE;

  /**
   * Opens a file. The caller holds the first reference, and checks {@link #needsReindexing}.
   *
   * @param verifiesBlocks whether to read all sections now, instead of each block on first use
   */
  public DiskSegment(StoreFiles files, String name, boolean verifiesBlocks) throws IOException {
    file = new ReadableFile(files.getDirectory(), name);
    List<Closeable> resources = new ArrayList<>(List.of(fieldLengths, file));
    // An index is rebuilt from the records only if a read of the file has already failed before.
    boolean unreadable = file.hasUnreadableRange();
    try {
      sizeBytes = file.readLength();
      Layout2Format.Contents contents = readLayout2Contents(file, unreadable).orElse(null);
      layout2 = contents != null;
      boolean indexIntact = true;
      List<SectionEntry> sections;
      if (contents != null) {
        layout = contents.layout();
        sections = contents.sections();
        indexIntact = contents.indexIntact();
      } else {
        BlockFile.Contents current = BlockFile.readContents(file);
        layout = SegmentLayout.CODEC.decodeVersioned(current.metadata(), file.toString());
        sections = current.sections();
      }
      blocks =
          new BlockFile(
              file,
              sections,
              files.getCache(),
              failure -> {
                if (reportsFailures) {
                  files.reportFailure(failure);
                }
              });
      resources.addFirst(blocks);
      if (!layout2) {
        blocks.setRebuilder(new SectionRebuilder(files.getDirectory(), file, layout, sections));
      }
      if (verifiesBlocks) {
        blocks.verifySection(SegmentTables.SECTION);
      }
      lostRecords = LostFrames.readIds(blocks);
      tables = new SegmentTables(layout, blocks.getSection(SegmentTables.SECTION), layout2);
      lostTombstoneCount = countLostTombstones();
      cachedRecords =
          new CachedFrames(
              file, tables.getRecordOffset(0), layout.recordsEndOffset(), files.getCache());
      resources.addFirst(cachedRecords);
      rootDocs = hasNestedDocs() ? readRootDocs() : null;
      index =
          layout.docCount() > 0 && indexIntact
              ? tryOpenIndex(verifiesBlocks, unreadable, resources)
              : null;
    } catch (IOException | RuntimeException exception) {
      IOUtils.closeWhileHandlingException(resources);
      throw exception;
    }
    references = files.retainOpenFile(name, resources);
    reportsFailures = true;
  }

  /** Opens a file that this store has just written, whose index must therefore be intact. */
  static DiskSegment openWrittenFile(StoreFiles files, String name) throws IOException {
    DiskSegment segment = new DiskSegment(files, name, false);
    if (segment.needsReindexing()) {
      segment.releaseReference();
      throw new IOException("the new segment " + name + " does not match its checksums");
    }
    return segment;
  }

  /**
   * Returns nothing for a file of the current layout. No checksum covers the header, so its table
   * of contents identifies such a file if the header is invalid or wrongly names layout 2.
   */
  private static Optional<Layout2Format.Contents> readLayout2Contents(
      ReadableFile file, boolean unreadable) throws IOException {
    return RedundantRead.readWithFallback(
        () ->
            SegmentLayout.FORMAT.readVersion(file) == Layout2Format.VERSION
                ? Optional.of(Layout2Format.readContents(file, unreadable))
                : Optional.empty(),
        () -> {
          BlockFile.readContents(file);
          return Optional.empty();
        });
  }

  public String getName() {
    return file.getName();
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  /** Returns whether release 0.1.0 wrote the file, so that its heads are whole sources. */
  public boolean isLayout2() {
    return layout2;
  }

  /** Returns whether the index was corrupt on opening, so that only records can be read. */
  public boolean needsReindexing() {
    return index == null && layout.docCount() > 0;
  }

  /** Reads all sections from the disk. A corrupt one fails the store. */
  public void verifySections() throws IOException {
    blocks.verifySections();
  }

  /**
   * Loads the sections and then the records, as far as the block cache has room. A corrupt section
   * fails the store.
   *
   * @param includesIndex false if searches only fetch from the segment
   */
  public void preloadBlocks(boolean includesIndex) throws IOException {
    if (!layout2) {
      blocks.preloadSections(
          name ->
              !name.equals(SegmentLayout.PADDING_SECTION)
                  && !name.equals(TombstoneParity.SECTION)
                  && (includesIndex || !name.equals(SegmentLayout.INDEX_SECTION)));
      cachedRecords.preloadFrames();
    }
  }

  /** Returns whether the segment has no index, or all of it in the block cache. */
  public boolean isIndexCached() {
    return !layout2
        && (!blocks.hasSection(SegmentLayout.INDEX_SECTION)
            || blocks.getSection(SegmentLayout.INDEX_SECTION).findMemory() != null);
  }

  /** Removes the index from the block cache if it is there whole. */
  public void evictIndex() {
    if (blocks.hasSection(SegmentLayout.INDEX_SECTION)) {
      blocks.getSection(SegmentLayout.INDEX_SECTION).evictPreloaded();
    }
  }

  /** Restores the field lengths that searches have needed from this merge's {@code inputs}. */
  void preloadFieldLengths(List<SegmentView> inputs) throws IOException {
    if (index != null) {
      for (SegmentView input : inputs) {
        for (String field : input.segment().fieldLengths.listRestoredFields()) {
          fieldLengths.preloadField(index, field);
        }
      }
    }
  }

  /** Returns whether a read of the file has failed, and no retry of it has succeeded yet. */
  public boolean hasUnreadableRange() {
    return file.hasUnreadableRange();
  }

  public @Nullable String getDamage() {
    return damage != null ? damage : blocks.getDamage();
  }

  public void setDamage(String description) {
    damage = description;
  }

  /** Returns the last record that failed its checksum, or {@link #NONE}. */
  int getCorruptRecord() {
    return corruptRecord;
  }

  /** Returns the records that are {@link LostFrames}, deleted ones included. */
  public Set<Long> getLostRecords() {
    return lostRecords;
  }

  public boolean hasLostTombstone() {
    return lostTombstoneCount > 0;
  }

  /** Returns whether a write is lost, which can be a deleted one. */
  public boolean hasLostWrite() {
    return lostRecords.size() > lostTombstoneCount;
  }

  BlockFile getBlocks() {
    return blocks;
  }

  SegmentLayout getLayout() {
    return layout;
  }

  /** Reads from the disk, because a cached copy can have been read wrongly. */
  byte[] readUnverifiedRecord(int record) throws IOException {
    return file.readBytes(tables.getRecordOffset(record), getRecordLength(record));
  }

  /** Returns whether a result of {@link #readUnverifiedRecord} matches its checksums. */
  boolean isIntactRecord(byte[] bytes) throws IOException {
    try {
      decodeRecord((_, _) -> bytes, 0, bytes.length, true, null);
      return true;
    } catch (CorruptDataException _) {
      return false;
    }
  }

  int getDictionaryPopulationCount() {
    return layout.dictionaryPopulationCount();
  }

  /** Returns null if the heads are not compressed. */
  @Nullable HeadDictionary readDictionary() throws IOException {
    if (dictionary == null && blocks.hasSection(SegmentLayout.DICTIONARY_SECTION)) {
      IndexInput input = blocks.getSection(SegmentLayout.DICTIONARY_SECTION).openInput();
      byte[] bytes = new byte[(int) input.length()];
      input.readBytes(bytes, 0, bytes.length);
      dictionary = HeadDictionary.getInstance(bytes);
    }
    return dictionary;
  }

  @Override
  public int findRecord(String id) throws IOException {
    return tables.findRecord(id, record -> hasId(record, id));
  }

  /**
   * Returns whether {@code record}, whose hash is that of {@code id}, has that ID. If its header is
   * corrupt or unreadable, the index decides for a write. The hash decides for a corrupt tombstone,
   * so that a logged operation can still replace the record.
   */
  private boolean hasId(int record, String id) throws IOException {
    try {
      return readRecord(record, false).getHeader().id().equals(id);
    } catch (CorruptRecordException | ReadFailedException exception) {
      int doc = getDoc(record);
      if (doc == NONE && exception instanceof CorruptRecordException) {
        return true;
      } else if (doc == NONE || index == null) {
        throw exception;
      }
      PostingsEnum postings =
          new SegmentReader(index, null, getDocCount()).postings(new Term(MetaFields.ID, id));
      return postings != null && postings.advance(doc) == doc;
    }
  }

  /** See {@link IndexedHeaders#readHeader}. Returns null for a tombstone. */
  public @Nullable Operation readIndexedHeader(int record, String id) throws IOException {
    int doc = getDoc(record);
    return doc == NONE || index == null ? null : IndexedHeaders.readHeader(index, doc, id);
  }

  /** Returns the ID that the index has for each write among {@code records}. */
  public Map<Integer, String> findIndexedIds(Collection<? extends Number> records)
      throws IOException {
    Set<Integer> docs = new HashSet<>();
    for (Number record : records) {
      docs.add(getDoc(record.intValue()));
    }
    docs.remove(NONE);
    Map<Integer, String> ids = new TreeMap<>();
    if (index != null && !docs.isEmpty()) {
      for (Map.Entry<Integer, String> term :
          IndexedHeaders.findTerms(index, MetaFields.ID, docs).entrySet()) {
        ids.put(getRecord(term.getKey()), term.getValue());
      }
    }
    return ids;
  }

  @Override
  String readWriteId(int record) throws IOException {
    try {
      return super.readWriteId(record);
    } catch (CorruptRecordException _) {
      return requireNonNull(findIndexedIds(List.of(record)).get(record));
    }
  }

  /** See {@link SegmentTables#readHashes}. */
  Map<Integer, Integer> readHashes(Set<Integer> records) throws IOException {
    return tables.readHashes(records);
  }

  @Override
  public StoredRecord readRecord(int record, boolean includeHead) throws IOException {
    ByteSource cached = cachedRecords.findSource();
    return readRecord(cached != null ? cached : file, record, includeHead);
  }

  @Override
  public StoredRecord readDocument(int doc) throws IOException {
    int record = getRootRecord(doc);
    // The head is copied out of the record's bytes.
    return StoredRecord.readHead(2L * getRecordLength(record), () -> readRecord(record, true));
  }

  /**
   * Queues what {@link #readDocument} reads in its dependent step {@code step}, counted from 0.
   * Returns false if there is no such step, or its data is not in memory.
   */
  public boolean prefetchDocument(int doc, int step, Prefetcher prefetcher) {
    return tables.prefetchRecord(doc, step, cachedRecords, prefetcher);
  }

  @Override
  public RecordReader openScanner() {
    ByteSource cached = cachedRecords.findSource();
    ByteSource source =
        cached != null ? cached : new ReadAheadBuffer(file, layout.recordsEndOffset());
    return (record, includeHead) -> readRecord(source, record, includeHead);
  }

  @Override
  public int getDoc(int record) throws IOException {
    return tables.getDoc(record);
  }

  @Override
  public int getRecord(int doc) throws IOException {
    return tables.getRecord(doc);
  }

  /** Reads the index, which has it also if the record is corrupt. */
  @Override
  public long readSeqNo(int record) throws IOException {
    return requireNonNull(requireNonNull(index).findColumn(MetaFields.SEQ_NO))
        .readValue(getDoc(record));
  }

  @Override
  SegmentView.Content createContent() {
    return new SegmentView.Content(
        layout.recordCount(),
        layout.tombstoneCount(),
        layout.docCount(),
        rootDocs,
        sizeBytes,
        layout.headBytes(),
        index == null ? null : new StoredIndexSource(index));
  }

  @Override
  public int getDocCount() {
    return layout.docCount();
  }

  @Override
  public int getRecordCount() {
    return layout.recordCount();
  }

  @Override
  public void retainReference() {
    references.retainReference();
  }

  @Override
  public void releaseReference() {
    references.releaseReference();
  }

  /**
   * Returns null if the index is corrupt, or if it cannot be read and the file is already known as
   * {@code unreadable}. Adds what must be closed to {@code resources}.
   */
  private @Nullable SegmentIndex tryOpenIndex(
      boolean verifiesBlocks, boolean unreadable, List<Closeable> resources) throws IOException {
    try {
      if (verifiesBlocks || unreadable) {
        blocks.verifySections();
      }
      if (!layout2) {
        return new StoredIndex(blocks.getSection(SegmentLayout.INDEX_SECTION));
      }
      DirectoryReader reader = DirectoryReader.open(new EmbeddedDirectory(blocks));
      resources.addFirst(reader);
      return new DecodedLuceneIndex(reader.leaves().getFirst().reader());
    } catch (IOException | UncheckedIOException exception) {
      // Lucene wraps some exceptions of its inputs.
      for (Throwable cause = exception; cause != null; cause = cause.getCause()) {
        if (cause instanceof CorruptDataException
            || (unreadable && cause instanceof ReadFailedException)) {
          return null;
        }
      }
      throw exception;
    }
  }

  private StoredRecord readRecord(ByteSource source, int record, boolean includeHead)
      throws IOException {
    long offset = tables.getRecordOffset(record);
    int length = getRecordLength(record);
    HeadDictionary headDictionary = includeHead ? readDictionary() : null;
    try {
      try {
        return decodeRecord(source, offset, length, includeHead, headDictionary);
      } catch (CorruptDataException | ReadFailedException exception) {
        byte[] restored = restoreTombstone(record);
        if (restored == null) {
          throw exception;
        } else if (exception instanceof CorruptDataException) {
          damage = "a tombstone is corrupt: %s in %s".formatted(exception.getMessage(), file);
        }
        return decodeRecord((_, _) -> restored, 0, length, includeHead, null);
      }
    } catch (CorruptDataException exception) {
      boolean isTombstone = getDoc(record) == NONE;
      String description = exception.getMessage() + " in " + file;
      String id = isTombstone ? null : findCorruptId(record);
      if (id != null && !description.contains("[" + id + "]")) {
        description = "document [%s] is corrupt: %s".formatted(id, description);
      }
      if (lostRecords.contains((long) record)) {
        throw isTombstone
            ? new LostDocumentException(description, TOMBSTONE_REMEDY)
            : new LostDocumentException(description);
      }
      corruptRecord = record;
      damage = description;
      throw new CorruptRecordException(
          isTombstone ? description + "; " + TOMBSTONE_REMEDY : description);
    }
  }

  /** Returns the verified bytes of {@code record} from the {@link TombstoneParity}, or null. */
  byte @Nullable [] restoreTombstone(int record) throws IOException {
    return tombstoneParity.restoreRecord(record);
  }

  /** Returns the ID that the index has for a corrupt write, or null. */
  private @Nullable String findCorruptId(int record) throws IOException {
    if (!corruptIds.containsKey(record)) {
      corruptIds.putAll(findIndexedIds(List.of(record)));
    }
    return corruptIds.get(record);
  }

  private StoredRecord decodeRecord(
      ByteSource source,
      long offset,
      int length,
      boolean includeHead,
      @Nullable HeadDictionary headDictionary)
      throws IOException {
    return layout2
        ? Layout2Format.readRecord(source, offset, length, includeHead)
        : RecordFormat.readRecord(source, offset, length, includeHead, headDictionary);
  }

  int getRecordLength(int record) throws IOException {
    return Math.toIntExact(tables.getRecordOffset(record + 1) - tables.getRecordOffset(record));
  }

  private int countLostTombstones() throws IOException {
    int count = 0;
    for (long record : lostRecords) {
      count += tables.getDoc((int) record) == NONE ? 1 : 0;
    }
    return count;
  }

  private boolean hasNestedDocs() {
    return layout.docCount() != layout.recordCount() - layout.tombstoneCount();
  }

  private FixedBitSet readRootDocs() throws IOException {
    FixedBitSet roots = new FixedBitSet(layout.docCount());
    for (int doc = 0; doc < roots.length(); doc++) {
      if (tables.getRecord(doc) != NONE) {
        roots.set(doc);
      }
    }
    return roots;
  }
}
