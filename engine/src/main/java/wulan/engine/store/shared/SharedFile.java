package wulan.engine.store.shared;

import static java.util.Objects.requireNonNull;

import java.io.Closeable;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.IORunnable;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;
import wulan.engine.index.Cancellation;
import wulan.engine.index.Column;
import wulan.engine.index.format.IndexMerger;
import wulan.engine.index.format.OrderGoal;
import wulan.engine.index.format.StoredIndex;
import wulan.engine.store.MetaFields;
import wulan.engine.store.file.BlockFile;
import wulan.engine.store.file.BlockFileWriter;
import wulan.engine.store.file.FileFormat;
import wulan.engine.store.file.ReadableFile;
import wulan.engine.store.file.ReferenceCount;
import wulan.engine.store.file.Section;
import wulan.engine.store.file.StoreFiles;
import wulan.runtime.memory.MemoryBudget;

/**
 * A shared segment in a file that has only an index section, and always the latest format. The file
 * is not synced and records no deletion, so a later process can use a document only after a {@link
 * ShardComparison}.
 */
final class SharedFile extends SharedSegment {
  /** A file of another version is discarded, so any change of its fields raises the version. */
  private static final FileFormat FORMAT = new FileFormat("WulanSharedSegment", 2);

  private static final String SECTION = "index";

  /** {@code docMaps} has for each input the new doc ID of each of its documents. */
  record WriteResult(SharedFile file, int[][] docMaps) {
    /** Deletes the documents that the {@code input}th has lost between two of its views. */
    void repeatDeletions(int input, SharedView older, SharedView newer) {
      int[] log = newer.getSegment().deletedDocs.getLog();
      for (int position = older.getDeletions().position();
          position < newer.getDeletions().position();
          position++) {
        file.deletedDocs.addDoc(docMaps[input][log[position]]);
      }
    }
  }

  /** Whether a rewrite for the filter {@code shares} would select other sort fields. */
  record OrderCheck(Map<String, Float> shares, boolean needsRewrite) {}

  private final Section section;
  private final StoredIndex index;
  private final Column keys;
  private final Content content;
  private final ReferenceCount references;
  private final MemoryBudget.Reservation termCountMemory;

  /** The lowest and the highest key of each slot, alternately. */
  private final long[] keyRanges = new long[2 * SharedFields.SLOT_COUNT];

  private volatile boolean trackingTerms;

  /** Null until the shares of the searches differ from those that the file was ordered for. */
  volatile @Nullable OrderCheck orderCheck;

  /**
   * Opens a complete file. The caller holds its first reference.
   *
   * @param failureListener is called when a block is corrupt or unreadable, once this has returned
   */
  SharedFile(SharedIndexes node, String name, Consumer<IOException> failureListener)
      throws IOException {
    StoreFiles files = node.getFiles();
    termCountMemory = node.termCountBudget.createReservation();
    ReadableFile file = new ReadableFile(files.getDirectory(), name);
    Closeable resource = file;
    AtomicBoolean opened = new AtomicBoolean();
    try {
      int version = FORMAT.readVersion(file);
      if (version != FORMAT.version()) {
        throw new IOException(
            "the version of %s must be %d, but was %d".formatted(file, FORMAT.version(), version));
      }
      BlockFile blocks =
          new BlockFile(
              file,
              BlockFile.readContents(file).sections(),
              files.getCache(),
              failure -> {
                if (opened.get()) {
                  failureListener.accept(failure);
                }
              });
      resource = blocks;
      section = blocks.getSection(SECTION);
      section.preloadBlocks();
      index = new StoredIndex(section);
      keys = requireNonNull(index.findColumn(MetaFields.SHARED_KEY));
      content = readContent();
      statistics.prepareCounts(createView());
    } catch (IOException | RuntimeException exception) {
      IOUtils.closeWhileHandlingException(resource);
      throw exception;
    }
    opened.set(true);
    references = files.retainOpenFile(name, List.of(resource, termCountMemory::close));
  }

  /**
   * Writes the live documents of {@code inputs}, of which there is at least one. The caller holds
   * the result's first reference.
   *
   * @param abortCheck is called regularly, and throws to stop the merge
   * @param failureListener is called when a block of the file is corrupt or unreadable
   */
  static WriteResult writeFile(
      SharedIndexes node,
      String name,
      List<IndexMerger.Input> inputs,
      OrderGoal goal,
      IORunnable abortCheck,
      Consumer<IOException> failureListener)
      throws IOException {
    try (BlockFileWriter writer =
        new BlockFileWriter(node.getFiles().getDirectory(), name, FORMAT)) {
      int[][] docMaps;
      try (IndexOutput output = writer.createSection(SECTION)) {
        docMaps = IndexMerger.writeIndex(inputs, goal, output, abortCheck);
      }
      SharedFile file =
          writer.finishFile(new byte[0], _ -> new SharedFile(node, name, failureListener));
      try {
        file.trackTerms(abortCheck);
      } catch (IOException | RuntimeException exception) {
        file.releaseReference();
        throw exception;
      }
      return new WriteResult(file, docMaps);
    }
  }

  /** Also fills {@link #keyRanges}. A block is a run of one key, and ends with its top level. */
  private Content readContent() throws IOException {
    Arrays.setAll(keyRanges, i -> i % 2 == 0 ? Long.MAX_VALUE : Long.MIN_VALUE);
    Column slots = requireNonNull(index.findColumn(SharedFields.SLOT));
    FixedBitSet nestedDocs = new FixedBitSet(index.getMaxDoc());
    long previousKey = -1;
    for (int doc = 0; doc < index.getMaxDoc(); doc++) {
      int slot = (int) slots.readValue(doc);
      long key = keys.readValue(doc);
      keyRanges[2 * slot] = Math.min(keyRanges[2 * slot], key);
      keyRanges[2 * slot + 1] = Math.max(keyRanges[2 * slot + 1], key);
      if (key == previousKey) {
        nestedDocs.set(doc - 1);
      }
      previousKey = key;
    }
    BitSet slotSet = new BitSet();
    for (int slot = 0; slot < SharedFields.SLOT_COUNT; slot++) {
      slotSet.set(slot, getMaxKey(slot) != Long.MIN_VALUE);
    }
    if (nestedDocs.scanIsEmpty()) {
      return new Content(index, null, slotSet);
    }
    nestedDocs.flip(0, nestedDocs.length());
    return new Content(index, nestedDocs, slotSet);
  }

  /** Returns the highest key of {@code slot}, whose documents in one file are all of one shard. */
  @Override
  long getMaxKey(int slot) {
    return keyRanges[2 * slot + 1];
  }

  /** Returns whether {@link #trackTerms} has run. A restored file serves before that. */
  boolean isTrackingTerms() {
    return trackingTerms;
  }

  /** See {@link SlotStatistics#trackTerms}. */
  void trackTerms(IORunnable abortCheck) throws IOException {
    abortCheck.run();
    Cancellation.runPaced(
        abortCheck,
        () -> {
          statistics.trackTerms(content, termCountMemory);
          trackingTerms = true;
          return true;
        });
  }

  /**
   * Does the one-time work of the first searches. Precedes the file's installation, and follows
   * most of the deletions that were made while it was written.
   *
   * @param predecessor the largest file among its inputs, whose searches it will serve
   */
  void prepareSearches(@Nullable SharedFile predecessor, IORunnable abortCheck) throws IOException {
    Cancellation.runPaced(
        abortCheck,
        () -> {
          if (predecessor != null) {
            index.inheritCaches(predecessor.index);
            masks.inheritMasks(predecessor.masks, content);
          }
          statistics.prepareCounts(createView());
          return true;
        });
  }

  boolean hasOrderCheck(Map<String, Float> shares) {
    OrderCheck check = orderCheck;
    return check != null && check.shares.equals(shares);
  }

  StoredIndex getIndex() {
    return index;
  }

  long getSizeBytes() {
    return section.getLength();
  }

  /** Loads the file into the block cache. Returns false if the cache has no room for it. */
  boolean preloadBlocks() throws IOException {
    section.preloadBlocks();
    return section.findMemory() != null;
  }

  @Override
  int getDocCount() {
    return index.getMaxDoc();
  }

  @Override
  Content getContent() {
    return content;
  }

  @Override
  int findBlockStart(int slot, long key) {
    return key < keyRanges[2 * slot] || key > keyRanges[2 * slot + 1] ? -1 : keys.findFirstDoc(key);
  }

  @Override
  boolean isRootDoc(int doc) {
    return content.rootDocs() == null || content.rootDocs().get(doc);
  }

  @Override
  void retainReference() {
    references.retainReference();
  }

  @Override
  void releaseReference() {
    references.releaseReference();
  }
}
