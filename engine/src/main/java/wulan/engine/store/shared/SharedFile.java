package wulan.engine.store.shared;

import static java.util.Objects.requireNonNull;

import java.io.Closeable;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.IORunnable;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;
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

/**
 * A shared segment in a file that has only an index section. The file never outlives its process,
 * so it always has the latest format.
 */
final class SharedFile extends SharedSegment {
  private static final FileFormat FORMAT = new FileFormat("WulanSharedSegment", 1);
  private static final String SECTION = "index";

  /** {@code docMaps} has for each input the new doc ID of each of its documents. */
  record WriteResult(SharedFile file, int[][] docMaps) {}

  private final Section section;
  private final StoredIndex index;
  private final Column keys;
  private final Content content;
  private final ReferenceCount references;

  /** The lowest and the highest key of each slot, alternately. */
  private final long[] keyRanges = new long[2 * SharedFields.SLOT_COUNT];

  private SharedFile(
      StoreFiles files,
      String name,
      @Nullable FixedBitSet rootDocs,
      Consumer<IOException> failureListener)
      throws IOException {
    ReadableFile file = new ReadableFile(files.getDirectory(), name);
    Closeable resource = file;
    try {
      BlockFile blocks =
          new BlockFile(
              file, BlockFile.readContents(file).sections(), files.getCache(), failureListener);
      resource = blocks;
      section = blocks.getSection(SECTION);
      section.preloadBlocks();
      index = new StoredIndex(section);
      keys = requireNonNull(index.findColumn(MetaFields.SHARED_KEY));
      content = new Content(index, rootDocs, readKeyRanges());
      computeFieldTotals();
    } catch (IOException | RuntimeException exception) {
      IOUtils.closeWhileHandlingException(resource);
      throw exception;
    }
    references = files.retainOpenFile(name, List.of(resource));
  }

  /**
   * Writes the live documents of {@code inputs}, of which there is at least one. The caller holds
   * the result's first reference.
   *
   * @param abortCheck is called regularly, and throws to stop the merge
   * @param failureListener is called when a block of the file is corrupt or unreadable
   */
  static WriteResult writeFile(
      StoreFiles files,
      List<IndexMerger.Input> inputs,
      OrderGoal goal,
      IORunnable abortCheck,
      Consumer<IOException> failureListener)
      throws IOException {
    String name = StoreFiles.createFileName("segment");
    try (BlockFileWriter writer = new BlockFileWriter(files.getDirectory(), name, FORMAT)) {
      int[][] docMaps;
      try (IndexOutput output = writer.createSection(SECTION)) {
        docMaps = IndexMerger.writeIndex(inputs, goal, output, abortCheck);
      }
      FixedBitSet rootDocs = mapRootDocs(inputs, docMaps);
      return writer.finishFile(
          new byte[0],
          _ -> new WriteResult(new SharedFile(files, name, rootDocs, failureListener), docMaps));
    }
  }

  private static @Nullable FixedBitSet mapRootDocs(
      List<IndexMerger.Input> inputs, int[][] docMaps) {
    if (inputs.stream().allMatch(input -> input.rootDocs() == null)) {
      return null;
    }
    FixedBitSet rootDocs =
        new FixedBitSet(
            1 + Arrays.stream(docMaps).flatMapToInt(Arrays::stream).max().orElseThrow());
    for (int input = 0; input < docMaps.length; input++) {
      FixedBitSet inputRoots = inputs.get(input).rootDocs();
      for (int doc = 0; doc < docMaps[input].length; doc++) {
        if (docMaps[input][doc] != IndexMerger.DELETED
            && (inputRoots == null || inputRoots.get(doc))) {
          rootDocs.set(docMaps[input][doc]);
        }
      }
    }
    return rootDocs;
  }

  /** Fills {@link #keyRanges}, and returns the slots that have a document. */
  private BitSet readKeyRanges() {
    Arrays.setAll(keyRanges, i -> i % 2 == 0 ? Long.MAX_VALUE : Long.MIN_VALUE);
    Column slots = requireNonNull(index.findColumn(SharedFields.SLOT));
    BitSet slotSet = new BitSet();
    for (int doc = 0; doc < index.getMaxDoc(); doc++) {
      int slot = (int) slots.readValue(doc);
      long key = keys.readValue(doc);
      slotSet.set(slot);
      keyRanges[2 * slot] = Math.min(keyRanges[2 * slot], key);
      keyRanges[2 * slot + 1] = Math.max(keyRanges[2 * slot + 1], key);
    }
    return slotSet;
  }

  /** Computes the totals of the text fields now, so that no search waits for them. */
  private void computeFieldTotals() throws IOException {
    long[] totals = new long[2 * SharedFields.SLOT_COUNT];
    for (FieldInfo info : index.getFieldInfos()) {
      if (info.hasNorms()) {
        statistics.addFieldTotals(createView(), info.name, totals);
      }
    }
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
