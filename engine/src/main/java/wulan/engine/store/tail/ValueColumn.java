package wulan.engine.store.tail;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.lucene.search.DocIdSetIterator;
import org.jspecify.annotations.Nullable;
import wulan.engine.index.ArrayPostings;
import wulan.engine.index.Column;
import wulan.engine.index.DocSet;
import wulan.engine.index.Prefetcher;
import wulan.engine.index.TermTable;

/**
 * Any number of long values for each document, in append-only arrays whose size depends only on the
 * number of values. One thread writes.
 */
public final class ValueColumn {
  /**
   * Has each index as its element, and is never modified. It is {@link #docs} and {@link #starts}
   * while every document has exactly one value, as in most columns.
   */
  private static final int[] IDENTITY = IntStream.range(0, 1 << 16).toArray();

  private long[] values = new long[4];

  /** The documents with a value. A document's index in this array is its <em>rank</em>. */
  private int[] docs = IDENTITY;

  /** The values of the document of rank {@code r} are at {@code [starts[r], starts[r + 1])}. */
  private int[] starts = IDENTITY;

  /** The lowest and highest value of each block before {@link #lastBlock}, alternately. */
  private long[] bounds = {};

  private boolean hasBounds = true;
  private int lastBlock;
  private long lastBlockMin = Long.MAX_VALUE;
  private long lastBlockMax = Long.MIN_VALUE;
  private long minValue = Long.MAX_VALUE;
  private long maxValue = Long.MIN_VALUE;
  private int valueCount;
  private int docCount;

  /** Adds a value to the current document. */
  public void addValue(long value) {
    // An unconditional assignment would run the garbage collector's write barrier.
    if (valueCount == values.length) {
      values = TailArrays.growArray(values, valueCount + 1);
    }
    values[valueCount++] = value;
  }

  /** Treats the current document's values as term IDs; sorts them by term and drops duplicates. */
  void sortTerms(TermDictionary dictionary) {
    int start = starts[docCount];
    if (valueCount - start > 1) {
      List<Integer> ids =
          Arrays.stream(values, start, valueCount)
              .mapToObj(id -> (int) id)
              .distinct()
              .sorted(dictionary::compareTerms)
              .toList();
      valueCount = start;
      ids.forEach(this::addValue);
    }
  }

  void sortNumbers() {
    if (valueCount - starts[docCount] > 1) {
      Arrays.sort(values, starts[docCount], valueCount);
    }
  }

  /** Assigns the values added since the last call, if there are any, to {@code doc}. */
  public void finishDocument(int doc) {
    if (valueCount > starts[docCount]) {
      extendBounds(doc >> DocSet.BLOCK_SHIFT, values[starts[docCount]], values[valueCount - 1]);
      boolean hasCapacity = docCount + 2 <= starts.length;
      if (starts == IDENTITY && hasCapacity && doc == docCount && valueCount == docCount + 1) {
        docCount++;
        return;
      } else if (starts == IDENTITY || !hasCapacity) {
        starts = Arrays.copyOf(starts, TailArrays.computeLength(docCount + 2));
        docs = Arrays.copyOf(docs, starts.length);
      }
      docs[docCount++] = doc;
      starts[docCount] = valueCount;
    }
  }

  /** A column with fewer documents than blocks stops recording bounds, which could outgrow it. */
  private void extendBounds(int block, long min, long max) {
    if (block != lastBlock) {
      hasBounds = hasBounds && block <= docCount;
      if (hasBounds) {
        bounds = TailArrays.growArray(bounds, 2 * block);
        bounds[2 * lastBlock] = lastBlockMin;
        bounds[2 * lastBlock + 1] = lastBlockMax;
      }
      lastBlock = block;
      lastBlockMin = min;
      lastBlockMax = max;
    }
    lastBlockMin = Math.min(lastBlockMin, min);
    lastBlockMax = Math.max(lastBlockMax, max);
    minValue = Math.min(minValue, min);
    maxValue = Math.max(maxValue, max);
  }

  /**
   * Returns the finished documents, or null if none has a value. With {@code terms}, the added
   * values are its term IDs.
   */
  public @Nullable Column createView(TermDictionary.@Nullable View terms) {
    return createView(terms, Integer.MAX_VALUE);
  }

  /** Like {@link #createView(TermDictionary.View)}, for the documents below {@code docLimit}. */
  @Nullable Column createView(TermDictionary.@Nullable View terms, int docLimit) {
    int prefixDocCount = countDocs(docLimit);
    return prefixDocCount == 0 ? null : new View(this, terms, prefixDocCount);
  }

  /** Returns the number of finished documents with a value below {@code docLimit}. */
  int countDocs(int docLimit) {
    if (docCount == 0 || docs[docCount - 1] < docLimit) {
      return docCount;
    }
    int rank = Arrays.binarySearch(docs, 0, docCount, docLimit);
    return rank >= 0 ? rank : -1 - rank;
  }

  /** Returns the first value of the finished document of {@code rank}. */
  long getFirstValue(int rank) {
    return values[starts[rank]];
  }

  /** Treats the values as term IDs, and returns 1 more than the highest below {@code docLimit}. */
  int countTermIds(int docLimit) {
    long maxTermId = -1;
    for (int index = 0, end = starts[countDocs(docLimit)]; index < end; index++) {
      maxTermId = Math.max(maxTermId, values[index]);
    }
    return (int) maxTermId + 1;
  }

  private Range getLastBlockRange(int prefixDocCount) {
    if (prefixDocCount == docCount) {
      return new Range(lastBlockMin, lastBlockMax);
    }
    int firstRank = countDocs(docs[prefixDocCount - 1] & -(1 << DocSet.BLOCK_SHIFT));
    return Range.EMPTY.extendRange(values, starts[firstRank], starts[prefixDocCount]);
  }

  private Range getRange(int prefixDocCount, Range lastBlockRange) {
    if (prefixDocCount == docCount) {
      return new Range(minValue, maxValue);
    }
    // A block without a document has the bounds 0, so only a dense column can use them.
    return hasBounds && docs[prefixDocCount - 1] == prefixDocCount - 1
        ? lastBlockRange.extendRange(bounds, 0, 2 * ((prefixDocCount - 1) >> DocSet.BLOCK_SHIFT))
        : Range.EMPTY.extendRange(values, 0, starts[prefixDocCount]);
  }

  private record Range(long min, long max) {
    static final Range EMPTY = new Range(Long.MAX_VALUE, Long.MIN_VALUE);

    Range extendRange(long[] numbers, int from, int to) {
      long newMin = min;
      long newMax = max;
      for (int index = from; index < to; index++) {
        newMin = Math.min(newMin, numbers[index]);
        newMax = Math.max(newMax, numbers[index]);
      }
      return new Range(newMin, newMax);
    }
  }

  long getMemoryBytes() {
    return (long) Long.BYTES * (values.length + bounds.length)
        + (starts == IDENTITY ? 0 : (long) Integer.BYTES * (docs.length + starts.length));
  }

  /** An immutable prefix of a column. */
  private static final class View extends Column {
    private final long[] values;
    private final int[] docs;
    private final int[] starts;
    private final int docCount;
    private final int lastDoc;
    private final boolean singleValued;
    private final long @Nullable [] bounds;
    private final long lastBlockMin;
    private final long lastBlockMax;
    private final long minValue;
    private final long maxValue;
    private final TermDictionary.@Nullable View terms;

    View(ValueColumn column, TermDictionary.@Nullable View terms, int docCount) {
      values = column.values;
      docs = column.docs;
      starts = column.starts;
      this.docCount = docCount;
      lastDoc = docs[docCount - 1];
      singleValued = starts[docCount] == docCount;
      this.terms = terms;
      // The bounds of term IDs say nothing about ordinals.
      bounds = terms == null && column.hasBounds ? column.bounds : null;
      Range lastBlockRange = column.getLastBlockRange(docCount);
      lastBlockMin = lastBlockRange.min;
      lastBlockMax = lastBlockRange.max;
      Range range =
          terms == null
              ? column.getRange(docCount, lastBlockRange)
              : new Range(Long.MIN_VALUE, Long.MAX_VALUE);
      minValue = range.min;
      maxValue = range.max;
    }

    @Override
    public void prefetchObjects(Prefetcher prefetcher) {
      prefetcher.consumeValue(values.length ^ maxValue);
    }

    @Override
    public Bounds getBounds() {
      return bounds == null ? Bounds.NONE : Bounds.RANGE;
    }

    @Override
    public long getBlockMin(int block) {
      return bounds == null
          ? minValue
          : block < lastDoc >> DocSet.BLOCK_SHIFT ? bounds[2 * block] : lastBlockMin;
    }

    @Override
    public long getBlockMax(int block) {
      return bounds == null
          ? maxValue
          : block < lastDoc >> DocSet.BLOCK_SHIFT ? bounds[2 * block + 1] : lastBlockMax;
    }

    @Override
    public long getMinValue() {
      return minValue;
    }

    @Override
    public long getMaxValue() {
      return maxValue;
    }

    @Override
    public void readValues(int[] batch, int count, long[] result) {
      if (!singleValued || lastDoc + 1 != docCount) {
        super.readValues(batch, count, result);
        return;
      }
      for (int i = 0; i < count; i++) {
        result[i] = values[batch[i]];
      }
      if (terms != null) {
        int[] ordinals = terms.getPermutation().getRanks();
        for (int i = 0; i < count; i++) {
          result[i] = ordinals[(int) result[i]];
        }
      }
    }

    /** Returns the rank of {@code doc}, or {@code -1 - insertionPoint}. */
    private int searchRank(int doc) {
      int gapCount = lastDoc + 1 - docCount;
      if (doc > lastDoc) {
        return -1 - docCount;
      }
      return gapCount == 0
          ? doc
          : Arrays.binarySearch(
              docs, Math.max(0, doc - gapCount), Math.min(docCount, doc + 1), doc);
    }

    @Override
    public int getDocCount() {
      return docCount;
    }

    @Override
    public boolean isSingleValued() {
      return singleValued;
    }

    @Override
    public int findValueIndex(int doc) {
      int rank = searchRank(doc);
      return rank < 0 ? NO_VALUE : singleValued ? rank : starts[rank];
    }

    @Override
    public int getValueCount(int doc) {
      int rank = searchRank(doc);
      return starts[rank + 1] - starts[rank];
    }

    @Override
    public long getValue(int valueIndex) {
      long value = values[valueIndex];
      return terms == null ? value : terms.getPermutation().getRanks()[(int) value];
    }

    @Override
    public int findNextDoc(int doc) {
      if (doc > lastDoc) {
        return DocIdSetIterator.NO_MORE_DOCS;
      }
      int rank = searchRank(doc);
      return rank >= 0 ? doc : docs[-1 - rank];
    }

    @Override
    public void retainPresent(DocSet candidates) {
      if (lastDoc + 1 == docCount) {
        candidates.retainRange(0, lastDoc);
      } else {
        new ArrayPostings(docs, 0, docCount, 1, null).retainIn(candidates);
      }
    }

    @Override
    public @Nullable TermTable getTerms() {
      return terms;
    }
  }
}
