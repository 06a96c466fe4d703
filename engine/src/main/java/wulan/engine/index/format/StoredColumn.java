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
  /** With fewer candidates in a block, reading their values is faster than comparing all codes. */
  private static final int MIN_DOC_COUNT_FOR_CODES = 12;

  private final Section section;
  private final DocIds docs;
  private final boolean direct;
  private final @Nullable PackedArray starts;
  private final long minValue;
  private final PackedArray values;
  private final @Nullable PackedArray bounds;
  private final boolean hasBoxes;
  private final @Nullable RangeCodes codes;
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
    codes = parts.codes();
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
  protected long matchRange(int block, long word, long min, long max) {
    if (!direct) {
      return super.matchRange(block, word, min, max);
    }
    int firstDoc = block << DocSet.BLOCK_SHIFT;
    long matches = 0;
    long undecided = word;
    if (codes != null && Long.bitCount(word) >= MIN_DOC_COUNT_FOR_CODES) {
      MemorySegment memory =
          codes.array().loadElements(section, firstDoc, firstDoc + DocSet.BLOCK_SIZE);
      int minCode = codes.scale().computeCode(min);
      int maxCode = codes.scale().computeCode(max);
      matches = word & codes.matchBlock(memory, block, minCode + 1, maxCode - 1);
      undecided = word & ~matches & codes.matchBlock(memory, block, minCode, maxCode);
    }
    MemorySegment memory = values.loadElements(section, firstDoc, firstDoc + DocSet.BLOCK_SIZE);
    long biasedWidth = max - min + Long.MIN_VALUE; // For one unsigned comparison.
    for (; undecided != 0; undecided &= undecided - 1) {
      int doc = firstDoc + Long.numberOfTrailingZeros(undecided);
      long biasedDistance = minValue + values.getElement(memory, doc) - min + Long.MIN_VALUE;
      matches |= (biasedDistance <= biasedWidth ? 1L : 0L) << doc;
    }
    return matches;
  }

  @Override
  public void countOrdinals(DocSet candidates, int[] counts) {
    if (!direct || bounds == null) {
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
      if (blockMin == bounds.getElement(boundMemory, 2 * block + 1)) {
        counts[(int) (minValue + blockMin)] += Long.bitCount(word);
        continue;
      }
      for (; word != 0; word &= word - 1) {
        int doc = (block << DocSet.BLOCK_SHIFT) + Long.numberOfTrailingZeros(word);
        counts[(int) (minValue + values.getElement(memory, doc))]++;
      }
    }
  }
}
