package wulan.engine.index.format;

import java.lang.foreign.MemorySegment;
import wulan.engine.index.DocCursor;
import wulan.engine.index.DocSet;
import wulan.engine.index.Workspace;
import wulan.engine.index.format.IndexLayout.ColumnParts;
import wulan.engine.store.file.Section;

/**
 * Tests one range of values on a direct column. Each step is its own loop without unpredictable
 * branches, so that the processor overlaps the cache misses of many blocks. Used by one thread.
 */
final class RangeMatcher {
  /** With fewer candidates for each block of their span, their values take fewer cache lines. */
  private static final int MIN_DOCS_PER_BLOCK_FOR_CODES = 1;

  /** Comparing the codes of fewer blocks is faster than a binary search of the values. */
  static final int MIN_BLOCK_COUNT_FOR_SEARCH = 256;

  /** A range of more codes probably has too many matches for the binary search to pay off. */
  private static final int MAX_CODE_COUNT_FOR_SEARCH = 256;

  /** Adding this many listed matches costs as much as comparing the codes of one block. */
  private static final int LISTED_DOCS_PER_BLOCK = 4;

  private final Section section;
  private final ColumnParts column;
  private final long min;
  private final long max;

  /** {@code min} is at most {@code max}; both are inclusive. */
  RangeMatcher(Section section, ColumnParts column, long min, long max) {
    this.section = section;
    this.column = column;
    this.min = min;
    this.max = max;
  }

  /** Keeps the matches in {@code docs}, which all have a value. */
  void retainMatches(DocSet docs) {
    if (tryRetainListed(docs)) {
      return;
    }
    Workspace.Batch batch = Workspace.getCurrent().acquireBatch();
    PackedArray bounds = column.hasBoxes() ? null : column.bounds();

    if (bounds == null || !docs.isDense(MIN_DOCS_PER_BLOCK_FOR_CODES)) {
      retainByValues(docs, batch.cursor.resetCursor(docs));
    } else {
      for (int start = docs.getStart(); start < docs.getEnd(); start += DocCursor.BATCH_SIZE) {
        int end = Math.min(docs.getEnd(), start + DocCursor.BATCH_SIZE);
        int count = applyBounds(bounds, docs.getWords(), start, end, batch.indexes);
        retainInBlocks(docs.getWords(), batch.indexes, count, batch.cursor.values);
      }
    }
    Workspace.getCurrent().returnBatch(batch);
  }

  /** Looks a narrow range up among the documents by value; returns false if it does not pay off. */
  private boolean tryRetainListed(DocSet docs) {
    PackedArray docsByValue = column.docsByValue();
    RangeCodes codes = column.codes();
    int blockCount = docs.getEnd() - docs.getStart();
    if (docsByValue == null
        || codes == null
        || blockCount < MIN_BLOCK_COUNT_FOR_SEARCH
        || codes.scale().computeCode(max) - codes.scale().computeCode(min)
            > MAX_CODE_COUNT_FOR_SEARCH
        || docs.countDocs() < MIN_BLOCK_COUNT_FOR_SEARCH) {
      return false;
    }
    int start = countLowerValues(docsByValue, min);
    int end = max == Long.MAX_VALUE ? docsByValue.length() : countLowerValues(docsByValue, max + 1);
    if (end - start > (long) LISTED_DOCS_PER_BLOCK * blockCount) {
      return false;
    }
    DocSet matches = Workspace.getCurrent().acquireEmptySet(docs);
    MemorySegment memory = docsByValue.loadElements(section, start, end);
    for (int index = start; index < end; index++) {
      int doc = (int) docsByValue.getElement(memory, index);
      if (docs.containsDoc(doc)) {
        matches.addDoc(doc);
      }
    }
    docs.intersectSet(matches);
    Workspace.getCurrent().returnSet(matches);
    return true;
  }

  private int countLowerValues(PackedArray docsByValue, long value) {
    int low = 0;
    for (int high = docsByValue.length(); low < high; ) {
      int middle = (low + high) >>> 1;
      int doc = (int) docsByValue.readElement(section, middle);
      if (column.minValue() + column.values().readElement(section, doc) < value) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private void retainByValues(DocSet docs, DocCursor cursor) {
    long[] words = docs.getWords();
    PackedArray values = column.values();
    for (int count = cursor.readBatch(); count > 0; count = cursor.readBatch()) {
      int[] batch = cursor.docs;
      MemorySegment memory = values.loadElements(section, batch[0], batch[count - 1] + 1);
      for (int i = 0; i < count; i++) {
        cursor.values[i] = values.getElement(memory, batch[i]);
      }
      for (int i = 0; i < count; i++) {
        words[batch[i] >> DocSet.BLOCK_SHIFT] ^= (1 ^ testElement(cursor.values[i])) << batch[i];
      }
    }
  }

  /**
   * Empties the blocks {@code [start, end)} that are outside the range, and lists those that are
   * partly inside in {@code blocks}. Returns their number.
   */
  private int applyBounds(PackedArray bounds, long[] words, int start, int end, int[] blocks) {
    MemorySegment memory = bounds.loadElements(section, 2 * start, 2 * end);
    int count = 0;
    for (int block = start; block < end; block++) {
      blocks[count] = block;
      count += words[block] != 0 ? 1 : 0;
    }
    int crossingCount = 0;
    for (int i = 0; i < count; i++) {
      int block = blocks[i];
      long blockMin = column.minValue() + bounds.getElement(memory, 2 * block);
      long blockMax = column.minValue() + bounds.getElement(memory, 2 * block + 1);
      int overlaps = (blockMin <= max ? 1 : 0) & (blockMax >= min ? 1 : 0);
      words[block] &= -overlaps;
      blocks[crossingCount] = block;
      crossingCount += overlaps & ((blockMin < min ? 1 : 0) | (blockMax > max ? 1 : 0));
    }
    return crossingCount;
  }

  private void retainInBlocks(long[] words, int[] blocks, int count, long[] undecided) {
    RangeCodes codes = column.codes();
    if (codes == null) {
      for (int i = 0; i < count; i++) {
        words[blocks[i]] = compareValues(blocks[i], words[blocks[i]]);
      }
    } else if (count > 0) {
      int minCode = codes.scale().computeCode(min);
      int maxCode = codes.scale().computeCode(max);
      MemorySegment memory = codes.loadBlocks(section, blocks[0], blocks[count - 1] + 1);
      for (int i = 0; i < count; i++) {
        undecided[i] = words[blocks[i]] & codes.matchBlock(memory, blocks[i], minCode, maxCode);
      }
      for (int i = 0; i < count; i++) {
        words[blocks[i]] = decideEdges(codes, memory, blocks[i], undecided[i], minCode, maxCode);
      }
    }
  }

  /** Returns the matches among {@code word}, the documents of one block that have a value. */
  long matchBlock(int block, long word) {
    RangeCodes codes = column.codes();
    if (codes == null) {
      return compareValues(block, word);
    }
    int minCode = codes.scale().computeCode(min);
    int maxCode = codes.scale().computeCode(max);
    MemorySegment memory = codes.loadBlocks(section, block, block + 1);
    long candidates = word & codes.matchBlock(memory, block, minCode, maxCode);
    return decideEdges(codes, memory, block, candidates, minCode, maxCode);
  }

  /** Returns the matches among {@code word}, whose codes are in the range. */
  private long decideEdges(
      RangeCodes codes, MemorySegment memory, int block, long word, int minCode, int maxCode) {
    long inside = word & codes.matchBlock(memory, block, minCode + 1, maxCode - 1);
    return inside == word ? word : inside | compareValues(block, word ^ inside);
  }

  private long compareValues(int block, long word) {
    int firstDoc = block << DocSet.BLOCK_SHIFT;
    PackedArray values = column.values();
    MemorySegment memory = values.loadElements(section, firstDoc, firstDoc + DocSet.BLOCK_SIZE);
    long matches = 0;
    for (long remaining = word; remaining != 0; remaining &= remaining - 1) {
      int doc = firstDoc + Long.numberOfTrailingZeros(remaining);
      matches |= testElement(values.getElement(memory, doc)) << doc;
    }
    return matches;
  }

  /** Returns 1 if the stored {@code element} is a value in the range, and otherwise 0. */
  private long testElement(long element) {
    long distance = column.minValue() + element - min;
    long width = max - min;
    // The complement of the borrow of the unsigned subtraction width - distance.
    return ~((~width & distance) | ((~width | distance) & (width - distance))) >>> 63;
  }
}
