package wulan.engine.index.format;

import java.lang.foreign.MemorySegment;
import org.apache.lucene.search.DocIdSetIterator;
import org.jspecify.annotations.Nullable;
import wulan.engine.index.Column;
import wulan.engine.index.DocSet;
import wulan.engine.index.TermTable;
import wulan.engine.store.file.Section;

/** A column in the section; see {@link IndexLayout.ColumnParts}. */
final class StoredColumn extends Column {

  /** With fewer candidates, reading each one's ordinal costs less than reading block bounds. */
  private static final int MIN_DOCS_PER_BLOCK_FOR_BOUNDS = 3;

  /** Comparing a block's bytes with one ordinal costs as much as counting this many documents. */
  private static final int DOCS_PER_COMPARISON = 6;

  private static final long LOW_BITS = 0x0101_0101_0101_0101L;
  private static final long HIGH_BITS = LOW_BITS << (Byte.SIZE - 1);

  private final Section section;
  private final DocIds docs;
  private final boolean direct;
  private final @Nullable PackedArray starts;
  private final long minValue;
  private final PackedArray values;
  private final @Nullable PackedArray bounds;
  private final boolean hasBoxes;
  private final IndexLayout.ColumnParts parts;
  private final @Nullable StoredDictionary terms;

  StoredColumn(Section section, IndexLayout.ColumnParts parts) {
    this.section = section;
    docs = parts.docs();
    direct = parts.direct();
    starts = parts.starts();
    minValue = parts.minValue();
    values = parts.values();
    bounds = parts.bounds();
    hasBoxes = parts.hasBoxes();
    this.parts = parts;
    terms = parts.terms() == null ? null : new StoredDictionary(section, parts.terms());
  }

  @Override
  public int getDocCount() {
    return docs.count();
  }

  @Override
  public boolean isSingleValued() {
    return starts == null;
  }

  @Override
  public @Nullable TermTable getTerms() {
    return terms;
  }

  @Override
  public int findValueIndex(int doc) {
    if (direct && docs.encoding() == DocIds.RANGE) {
      return doc >= docs.firstDoc() && doc <= docs.lastDoc() ? doc : NO_VALUE;
    }
    int rank = docs.findRank(docs.loadDocs(section), doc);
    if (rank == DocIds.ABSENT) {
      return NO_VALUE;
    }
    return direct ? doc : starts == null ? rank : (int) starts.readElement(section, rank);
  }

  @Override
  public int getValueCount(int doc) {
    if (starts == null) {
      return 1;
    }
    int rank = docs.countBefore(docs.loadDocs(section), doc);
    return (int) (starts.readElement(section, rank + 1) - starts.readElement(section, rank));
  }

  @Override
  public long getValue(int valueIndex) {
    return minValue + values.readElement(section, valueIndex);
  }

  @Override
  public int findNextDoc(int doc) {
    if (doc > docs.lastDoc()) {
      return DocIdSetIterator.NO_MORE_DOCS;
    } else if (docs.encoding() == DocIds.RANGE) {
      return Math.max(doc, docs.firstDoc());
    }
    int[] next = new int[1];
    docs.readDocs(docs.loadDocs(section), doc, next, 1);
    return next[0];
  }

  @Override
  public void retainPresent(DocSet candidates) {
    docs.retainIn(docs.loadDocs(section), candidates);
  }

  @Override
  public Bounds getBounds() {
    return bounds == null ? Bounds.NONE : hasBoxes ? Bounds.BOX : Bounds.RANGE;
  }

  @Override
  public long getBlockMin(int block) {
    return bounds == null ? Long.MIN_VALUE : minValue + bounds.readElement(section, 2 * block);
  }

  @Override
  public long getBlockMax(int block) {
    return bounds == null ? Long.MAX_VALUE : minValue + bounds.readElement(section, 2 * block + 1);
  }

  @Override
  public void readValues(int[] batch, int count, long[] result) {
    if (!direct || count == 0) {
      super.readValues(batch, count, result);
      return;
    }
    MemorySegment memory = values.loadElements(section, batch[0], batch[count - 1] + 1);
    for (int i = 0; i < count; i++) {
      result[i] = minValue + values.getElement(memory, batch[i]);
    }
  }

  @Override
  public void retainRange(DocSet candidates, long min, long max) {
    if (direct) {
      retainPresent(candidates);
      new RangeMatcher(section, parts, min, max).retainMatches(candidates);
    } else {
      super.retainRange(candidates, min, max);
    }
  }

  @Override
  public long matchRange(int block, long word, long min, long max) {
    return direct
        ? new RangeMatcher(section, parts, min, max).matchBlock(block, word)
        : super.matchRange(block, word, min, max);
  }

  @Override
  public void countOrdinals(DocSet candidates, int[] counts) {
    if (!direct || bounds == null || !candidates.isDense(MIN_DOCS_PER_BLOCK_FOR_BOUNDS)) {
      super.countOrdinals(candidates, counts);
      return;
    }
    long[] words = candidates.getWords();
    int start = candidates.getStart();
    int end = candidates.getEnd();
    MemorySegment boundMemory = bounds.loadElements(section, 2 * start, 2 * end);
    MemorySegment memory =
        values.loadElements(section, start << DocSet.BLOCK_SHIFT, end << DocSet.BLOCK_SHIFT);
    for (int block = start; block < end; block++) {
      long word = words[block];
      if (word == 0) {
        continue;
      }
      long blockMin = bounds.getElement(boundMemory, 2 * block);
      long blockMax = bounds.getElement(boundMemory, 2 * block + 1);
      if (blockMin == blockMax
          || (values.width() == Byte.SIZE
              && (blockMax - blockMin) * DOCS_PER_COMPARISON < Long.bitCount(word))) {
        for (long element = blockMin; element < blockMax; element++) {
          long matches = word & matchBytes(memory, block, element);
          counts[(int) (minValue + element)] += Long.bitCount(matches);
          word ^= matches;
        }
        counts[(int) (minValue + blockMax)] += Long.bitCount(word);
        continue;
      }
      for (; word != 0; word &= word - 1) {
        int doc = (block << DocSet.BLOCK_SHIFT) + Long.numberOfTrailingZeros(word);
        counts[(int) (minValue + values.getElement(memory, doc))]++;
      }
    }
  }

  /** Returns a bit for each document of {@code block} whose 8-bit element is {@code element}. */
  private long matchBytes(MemorySegment memory, int block, long element) {
    long offset = values.offset() + (long) block * DocSet.BLOCK_SIZE;
    long matches = 0;
    for (int index = 0; index < DocSet.BLOCK_SIZE; index += Long.BYTES) {
      long differences = memory.get(PackedArray.WORD, offset + index) ^ (element * LOW_BITS);
      // The addition carries into a byte's highest bit if any of its lower bits is set.
      long nonZero = ((differences & ~HIGH_BITS) + ~HIGH_BITS) | differences;
      matches |= Long.compress(~nonZero, HIGH_BITS) << index;
    }
    return matches;
  }
}
