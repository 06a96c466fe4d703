package wulan.engine.aggregation;

import java.io.IOException;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;
import wulan.engine.column.DocBits;
import wulan.engine.column.SearchSegment;
import wulan.engine.column.SegmentKey;

/**
 * The terms of a keyword field with few distinct values in one sealed segment, as IDs of a {@link
 * Vocabulary}. Immutable.
 *
 * @param ids without {@code starts}, the ID of each document's term, or 0
 * @param starts if a document has several terms, the index in {@code ids} of each document's first
 * @param termIds the distinct IDs
 * @param docSets for each distinct ID its documents; empty if there are too many IDs
 */
record KeywordColumn(
    Vocabulary vocabulary, char[] ids, int @Nullable [] starts, int[] termIds, long[][] docSets) {
  private static final int MAX_DOC_SET_COUNT = 32;
  private static final int MIN_DOC_COUNT_FOR_SETS = 4096;

  /** About how many words can be intersected and counted in the time that one document takes. */
  private static final int WORDS_PER_DOCUMENT = 3;

  private static final KeywordColumn UNSUITABLE =
      new KeywordColumn(new Vocabulary(), new char[0], null, new int[0], new long[0][]);

  /** Finds the column of one field in any segment. */
  static final class Key extends SegmentKey<KeywordColumn> {
    private final String field;

    Key(String field) {
      super('v', field);
      this.field = field;
    }

    /** Returns null for a mutable segment, too many or too long terms, or a full cache. */
    @Nullable KeywordColumn findColumn(SearchSegment segment) throws IOException {
      KeywordColumn column =
          segment.findValue(this, Character.BYTES + MAX_DOC_SET_COUNT / Byte.SIZE);
      return column == UNSUITABLE ? null : column;
    }

    @Override
    protected KeywordColumn loadValue(SearchSegment segment) throws IOException {
      SortedSetDocValues values = DocValues.getSortedSet(segment.getLeaf().reader(), field);
      if (values.getValueCount() > Vocabulary.MAX_SEGMENT_TERM_COUNT) {
        return UNSUITABLE;
      }
      Vocabulary vocabulary = Vocabulary.getCurrent(field);
      int[] termIds = new int[(int) values.getValueCount()];
      for (int ordinal = 0; ordinal < termIds.length; ordinal++) {
        termIds[ordinal] = vocabulary.addTerm(values.lookupOrd(ordinal));
        if (termIds[ordinal] == 0) {
          return UNSUITABLE;
        }
      }
      return readColumn(segment, values, vocabulary, termIds);
    }

    @Override
    protected long computeByteCount(KeywordColumn column) {
      long setBytes =
          column.docSets.length == 0
              ? 0
              : (long) Long.BYTES * column.docSets.length * column.docSets[0].length;
      return (long) Character.BYTES * column.ids.length
          + (column.starts == null ? 0 : (long) Integer.BYTES * column.starts.length)
          // Covers this segment's share of the vocabulary too.
          + 64L * column.termIds.length
          + setBytes;
    }
  }

  /**
   * Adds the number of {@code docs} with each ID to {@code counts}; element 0 is left undefined.
   */
  void countTerms(long[] docs, int wordCount, int matchCount, long[] counts) {
    if (docSets.length > 0
        && (long) docSets.length * wordCount < (long) WORDS_PER_DOCUMENT * matchCount) {
      for (int i = 0; i < docSets.length; i++) {
        counts[termIds[i]] += countCommonBits(docs, docSets[i], wordCount);
      }
      return;
    }
    for (int i = 0; i < wordCount; i++) {
      for (long word = docs[i]; word != 0; word &= word - 1) {
        int doc = i * Long.SIZE + Long.numberOfTrailingZeros(word);
        if (starts == null) {
          counts[ids[doc]]++;
        } else {
          for (int index = starts[doc]; index < starts[doc + 1]; index++) {
            counts[ids[index]]++;
          }
        }
      }
    }
  }

  private static int countCommonBits(long[] left, long[] right, int wordCount) {
    int count = 0;
    for (int i = 0; i < wordCount; i++) {
      count += Long.bitCount(left[i] & right[i]);
    }
    return count;
  }

  private static KeywordColumn readColumn(
      SearchSegment segment, SortedSetDocValues values, Vocabulary vocabulary, int[] termIds)
      throws IOException {
    int maxDoc = segment.getMaxDoc();
    boolean hasSets = termIds.length <= MAX_DOC_SET_COUNT && maxDoc >= MIN_DOC_COUNT_FOR_SETS;
    long[][] docSets = new long[hasSets ? termIds.length : 0][segment.getWordCount()];
    int[] starts = new int[maxDoc + 1];
    char[] ids = new char[maxDoc];
    int length = 0;
    boolean isMultiValued = false;
    for (int doc = 0; doc < maxDoc; doc++) {
      int count = values.advanceExact(doc) ? values.docValueCount() : 0;
      isMultiValued |= count > 1;
      ids = ArrayUtil.grow(ids, length + Math.max(1, count));
      for (int i = 0; i < count; i++) {
        int ordinal = (int) values.nextOrd();
        ids[length + i] = (char) termIds[ordinal];
        if (hasSets) {
          DocBits.addDoc(docSets[ordinal], doc);
        }
      }
      length += Math.max(1, count);
      starts[doc + 1] = length;
    }
    return new KeywordColumn(vocabulary, ids, isMultiValued ? starts : null, termIds, docSets);
  }
}
