package wulan.engine.index;

import java.util.function.LongPredicate;
import org.apache.lucene.search.DocIdSetIterator;
import org.jspecify.annotations.Nullable;

/**
 * The values of one field in one segment, deleted documents included, with random access. A value
 * is a sortable long, an encoded point, a norm, or an ordinal of {@link #getTerms}. A document's
 * values ascend and have consecutive <em>value indexes</em>. Immutable and thread-safe.
 */
public abstract class Column {
  /** The value index of a document without a value. */
  public static final int NO_VALUE = -1;

  /** A <em>group</em> has 2 to the power of this many blocks; see {@link #findGroupBounds}. */
  public static final int GROUP_SHIFT = 4;

  /** What {@link #getBlockMin} and {@link #getBlockMax} return. */
  public enum Bounds {
    /** The column has no bounds. */
    NONE,

    /** The block's lowest and highest value. */
    RANGE,

    /** The encoded south-west and north-east corners of the box around the block's points. */
    BOX
  }

  /** Returns the number of documents with a value, which is at least 1. */
  public abstract int getDocCount();

  /** Returns whether no document has more than one value. */
  public abstract boolean isSingleValued();

  /** Returns the value index of the first value of {@code doc}, or {@link #NO_VALUE}. */
  public abstract int findValueIndex(int doc);

  /** Returns the number of values of {@code doc}, which has at least one. */
  public abstract int getValueCount(int doc);

  public abstract long getValue(int valueIndex);

  /**
   * Returns the lowest document from {@code doc} on that has a value, or {@link
   * DocIdSetIterator#NO_MORE_DOCS}.
   */
  public abstract int findNextDoc(int doc);

  /** Removes from {@code docs} the documents without a value. */
  public abstract void retainPresent(DocSet docs);

  /**
   * Returns those of {@code docs} with a value: that set itself if all {@code maxDoc} documents of
   * the segment have one, and otherwise {@code buffer}.
   */
  public final DocSet selectPresent(DocSet docs, int maxDoc, DocSet buffer) {
    if (getDocCount() == maxDoc) {
      return docs;
    }
    retainPresent(buffer.copyFrom(docs));
    return buffer;
  }

  /** Returns the terms that the values are ordinals of, or null if they are numbers. */
  public abstract @Nullable TermTable getTerms();

  public Bounds getBounds() {
    return Bounds.NONE;
  }

  /** Returns the lower bound of a {@link DocSet} block. It is undefined for one without values. */
  public long getBlockMin(int block) {
    return Long.MIN_VALUE;
  }

  /** Returns the upper bound of a {@link DocSet} block. It is undefined for one without values. */
  public long getBlockMax(int block) {
    return Long.MAX_VALUE;
  }

  /** Sets the bounds of {@code count} ascending {@code blocks}, as the methods for one block do. */
  public void readBounds(int[] blocks, int count, long[] minimums, long[] maximums) {
    for (int i = 0; i < count; i++) {
      minimums[i] = getBlockMin(blocks[i]);
      maximums[i] = getBlockMax(blocks[i]);
    }
  }

  /**
   * Returns the lower and the upper bound of each group of blocks, as {@link #getBounds} defines
   * them, or null unless the column is large and has bounds. It covers the segment. Do not modify.
   */
  public long @Nullable [] findGroupBounds() {
    return null;
  }

  /**
   * Keeps in the non-zero {@code words[i]}, documents of the ascending {@code blocks[i]} with one
   * point each, those that are not outside {@code circle}, and sets {@code edges[i]} to those of
   * them that need the exact test.
   */
  public void matchCircle(
      int[] blocks, long[] words, int count, PlanarCircle circle, long[] edges) {
    Workspace workspace = Workspace.getCurrent();
    Workspace.Batch batch = workspace.acquireBatch();
    DocCursor cursor = batch.cursor;
    for (int next = 0; next < count; ) {
      int index = next;
      int docCount = 0;
      for (; next < count && docCount <= DocCursor.BATCH_SIZE - DocSet.BLOCK_SIZE; next++) {
        docCount = cursor.appendDocs(blocks[next], words[next], docCount);
        edges[next] = 0;
      }
      readValues(cursor.docs, docCount, cursor.values);
      for (int i = 0; i < docCount; i++) {
        int doc = cursor.docs[i];
        index += DocSet.countIfNonZero(blocks[index] ^ doc >> DocSet.BLOCK_SHIFT);
        long squaredDistance = circle.computeSquaredDistance(cursor.values[i]);
        long outside = (circle.outerLimit() - squaredDistance) >>> 63;
        words[index] ^= outside << doc;
        edges[index] |= (((circle.innerLimit() - squaredDistance) >>> 63) ^ outside) << doc;
      }
    }
    workspace.returnBatch(batch);
  }

  /** Loads the column's objects on the heap; see {@link Prefetcher}. */
  public void prefetchObjects(Prefetcher prefetcher) {}

  /** Returns a lower bound on all values as longs. */
  public long getMinValue() {
    return Long.MIN_VALUE;
  }

  /** Returns an upper bound on all values as longs. */
  public long getMaxValue() {
    return Long.MAX_VALUE;
  }

  /** Returns null unless the column is large, and has one number for most documents. */
  public @Nullable ValueOrder getValueOrder() {
    return null;
  }

  /** Returns the first value of {@code doc}, which has one. */
  public final long readValue(int doc) {
    return getValue(findValueIndex(doc));
  }

  /**
   * Returns the lowest document with {@code value}, or -1. Every document has exactly one value.
   */
  public final int findFirstDoc(long value) {
    return startLookup(value).findDoc();
  }

  /** As {@link #findFirstDoc}, in steps. */
  public DocLookup startLookup(long value) {
    return DocLookup.wrapDoc(scanBlocks(value));
  }

  private int scanBlocks(long value) {
    if (value < getMinValue() || value > getMaxValue()) {
      return -1;
    }
    for (int block = 0; block < DocSet.countBlocks(getDocCount()); block++) {
      if (value >= getBlockMin(block) && value <= getBlockMax(block)) {
        int end = Math.min(getDocCount(), (block + 1) << DocSet.BLOCK_SHIFT);
        for (int doc = block << DocSet.BLOCK_SHIFT; doc < end; doc++) {
          if (getValue(doc) == value) {
            return doc;
          }
        }
      }
    }
    return -1;
  }

  /** Sets {@code values[i]} to the first value of {@code docs[i]}. Each of them has one. */
  public void readValues(int[] docs, int count, long[] values) {
    for (int i = 0; i < count; i++) {
      values[i] = readValue(docs[i]);
    }
  }

  /**
   * Like {@link #readValues}, for ascending {@code docs} that need not have a value. Returns false
   * if one has none, or if the column reads no faster in batches.
   */
  public boolean tryReadValues(int[] docs, int count, long[] values) {
    return false;
  }

  /** Keeps in {@code docs} those with a value from {@code min} to {@code max}, inclusive. */
  public final void retainRange(DocSet docs, long min, long max) {
    if (min > getMaxValue() || max < getMinValue() || min > max) {
      docs.narrowSpan(0, 0);
      return;
    }
    retainPresent(docs);
    if (docs.getStart() < docs.getEnd() && (min > getMinValue() || max < getMaxValue())) {
      new RangeMatcher(this, min, max).retainMatches(docs);
    }
  }

  /**
   * Returns the documents with a value from {@code min} to {@code max} as bits that cover every
   * document with a value, or null unless that range has often been requested. The caller does not
   * modify them, and without them reads the values of {@code docs}.
   */
  public long @Nullable [] findRangeBitmap(long min, long max, DocSet docs) {
    return null;
  }

  /** As {@link #retainRange}, for a range that other searches will probably have too. */
  public final void retainRecurringRange(DocSet docs, long min, long max) {
    long[] bitmap =
        min > max || (min <= getMinValue() && max >= getMaxValue())
            ? null
            : findRangeBitmap(min, max, docs);
    if (bitmap == null) {
      retainRange(docs, min, max);
    } else {
      docs.intersectWords(bitmap);
    }
  }

  /**
   * Adds to {@code counts[i]} the number of {@code docs} whose value is below {@code limits[i]}.
   * Each of them has exactly one value.
   */
  public void countBelow(DocSet docs, long[] limits, int[] counts) {
    Cancellation cancellation = Cancellation.getCurrent();
    Workspace.Batch batch = Workspace.getCurrent().acquireBatch();
    DocCursor cursor = batch.cursor.resetCursor(docs);
    for (int count = cursor.readValues(this); count > 0; count = cursor.readValues(this)) {
      cancellation.countSteps(limits.length);
      for (int index = 0; index < limits.length; index++) {
        long lowerCount = 0;
        for (int i = 0; i < count; i++) {
          lowerCount += RangeMatcher.countIfLess(cursor.values[i], limits[index]);
        }
        counts[index] += (int) lowerCount;
      }
    }
    Workspace.getCurrent().returnBatch(batch);
  }

  /** Returns whether {@link #matchRange} takes a few nanoseconds for a block of any density. */
  protected boolean hasCodes() {
    return false;
  }

  /**
   * As {@link #retainRange} for {@code docs} with values and a range that overlaps the column's
   * bounds. Returns false, and removes nothing, if testing their blocks one by one costs less.
   */
  protected boolean tryRetainLargeRange(DocSet docs, long min, long max) {
    return false;
  }

  /** Returns whether the inclusive range can be expected to have few of the column's values. */
  protected boolean isNarrowRange(long min, long max) {
    return true;
  }

  /**
   * Keeps in {@code words[i]}, documents of the ascending {@code blocks[i]} with values, those that
   * have one from {@code min} to {@code max}, inclusive. The range overlaps the column's bounds,
   * and {@code count} is from 1 to {@link DocCursor#BATCH_SIZE}.
   */
  public void matchRange(int[] blocks, long[] words, int count, long min, long max) {
    if (!isSingleValued()) {
      for (int i = 0; i < count; i++) {
        words[i] = matchValues(blocks[i], words[i], value -> value >= min && value <= max);
      }
      return;
    }
    Workspace workspace = Workspace.getCurrent();
    Workspace.Batch batch = workspace.acquireBatch();
    DocCursor cursor = batch.cursor;
    for (int next = 0; next < count; ) {
      int index = next;
      int docCount = 0;
      for (; next < count && docCount <= DocCursor.BATCH_SIZE - DocSet.BLOCK_SIZE; next++) {
        docCount = cursor.appendDocs(blocks[next], words[next], docCount);
      }
      readValues(cursor.docs, docCount, cursor.values);
      for (int i = 0; i < docCount; i++) {
        int doc = cursor.docs[i];
        index += DocSet.countIfNonZero(blocks[index] ^ doc >> DocSet.BLOCK_SHIFT);
        while (blocks[index] != doc >> DocSet.BLOCK_SHIFT) {
          index++;
        }
        words[index] ^= countIfOutside(cursor.values[i], min, max) << doc;
      }
    }
    workspace.returnBatch(batch);
  }

  /**
   * Returns 0 if {@code value} is in the non-empty inclusive range, or else 1, without a branch.
   */
  public static long countIfOutside(long value, long min, long max) {
    long distance = value - min;
    long width = max - min;
    // The borrow of the unsigned subtraction width - distance.
    return ((~width & distance) | ((~width | distance) & (width - distance))) >>> 63;
  }

  /**
   * Keeps in {@code docs}, which all have values, those with one that satisfies {@code predicate}.
   */
  public final void retainMatching(DocSet docs, LongPredicate predicate) {
    long[] words = docs.getShrinkableWords();
    if (!isSingleValued()) {
      for (int block = docs.getStart(); block < docs.getEnd(); block++) {
        words[block] = matchValues(block, words[block], predicate);
      }
      return;
    }
    Workspace.Batch batch = Workspace.getCurrent().acquireBatch();
    DocCursor cursor = batch.cursor.resetCursor(docs);
    for (int count = cursor.readValues(this); count > 0; count = cursor.readValues(this)) {
      for (int i = 0; i < count; i++) {
        int doc = cursor.docs[i];
        words[doc >> DocSet.BLOCK_SHIFT] ^= (predicate.test(cursor.values[i]) ? 0L : 1L) << doc;
      }
    }
    Workspace.getCurrent().returnBatch(batch);
  }

  private long matchValues(int block, long word, LongPredicate predicate) {
    long matches = 0;
    boolean singleValued = isSingleValued();
    for (long remaining = word; remaining != 0; remaining &= remaining - 1) {
      int doc = (block << DocSet.BLOCK_SHIFT) + Long.numberOfTrailingZeros(remaining);
      int index = findValueIndex(doc);
      int end = index + (singleValued ? 1 : getValueCount(doc));
      while (index < end && !predicate.test(getValue(index))) {
        index++;
      }
      matches |= index < end ? 1L << doc : 0;
    }
    return matches;
  }

  /** Returns the ordinal that all of {@code docs}, which have values, are known to have, or -1. */
  public int findOnlyOrdinal(DocSet docs) {
    return -1;
  }

  /**
   * Adds to {@code counts[ordinal]} the number of {@code docs} with that ordinal. The column has
   * terms, and each of {@code docs} has a value.
   */
  public void countOrdinals(DocSet docs, int[] counts) {
    Workspace.Batch batch = Workspace.getCurrent().acquireBatch();
    DocCursor cursor = batch.cursor.resetCursor(docs);
    for (int count = cursor.readBatch(); count > 0; count = cursor.readBatch()) {
      if (isSingleValued()) {
        readValues(cursor.docs, count, cursor.values);
        for (int i = 0; i < count; i++) {
          counts[(int) cursor.values[i]]++;
        }
        continue;
      }
      for (int i = 0; i < count; i++) {
        int index = findValueIndex(cursor.docs[i]);
        for (int end = index + getValueCount(cursor.docs[i]); index < end; index++) {
          counts[(int) getValue(index)]++;
        }
      }
    }
    Workspace.getCurrent().returnBatch(batch);
  }
}
