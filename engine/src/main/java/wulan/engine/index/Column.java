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

  /** Returns the first value of {@code doc}, which has one. */
  public final long readValue(int doc) {
    return getValue(findValueIndex(doc));
  }

  /** Sets {@code values[i]} to the first value of {@code docs[i]}. Each of them has one. */
  public void readValues(int[] docs, int count, long[] values) {
    for (int i = 0; i < count; i++) {
      values[i] = readValue(docs[i]);
    }
  }

  /** Keeps in {@code docs} those with a value from {@code min} to {@code max}, inclusive. */
  public void retainRange(DocSet docs, long min, long max) {
    retainPresent(docs);
    long[] words = docs.getWords();
    boolean hasBounds = getBounds() == Bounds.RANGE;
    for (int block = docs.getStart(); block < docs.getEnd(); block++) {
      if (words[block] != 0) {
        boolean isOutside = hasBounds && (getBlockMin(block) > max || getBlockMax(block) < min);
        words[block] = isOutside ? 0 : matchRange(block, words[block], min, max);
      }
    }
  }

  /**
   * Returns the bits of {@code word}, documents of {@code block} with values, that have one from
   * {@code min} to {@code max}, inclusive. {@code min} is at most {@code max}.
   */
  public long matchRange(int block, long word, long min, long max) {
    return matchValues(block, word, value -> value >= min && value <= max);
  }

  /**
   * Keeps in {@code docs}, which all have values, those with one that satisfies {@code predicate}.
   */
  public final void retainMatching(DocSet docs, LongPredicate predicate) {
    long[] words = docs.getWords();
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
