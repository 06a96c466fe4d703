package wulan.engine.aggregation;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.Arrays;
import java.util.function.ObjLongConsumer;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import wulan.engine.column.SearchSegment;
import wulan.engine.store.tail.ArrayLeaf;

/** Counts the terms of whole document sets: the fast path of a terms facet on a keyword field. */
final class KeywordCounter {
  private final String field;
  private final KeywordColumn.Key columnKey;
  private final ObjLongConsumer<String> consumer;
  private @Nullable Vocabulary vocabulary;

  /** By ID of {@link #vocabulary}, the documents that {@link #consumer} has not received yet. */
  private long[] counts = {};

  /** By a mutable segment's own term ID; all zero between calls. */
  private int[] tailCounts = {};

  /** {@code consumer} receives terms with positive counts, and can receive a term several times. */
  KeywordCounter(String field, ObjLongConsumer<String> consumer) {
    this.field = field;
    this.columnKey = new KeywordColumn.Key(field);
    this.consumer = consumer;
  }

  /**
   * Counts {@code docs}, or returns false without counting if the segment has no suitable array.
   */
  boolean countTerms(SearchSegment segment, long[] docs, int matchCount) throws IOException {
    ArrayLeaf arrays = segment.getArrays();
    if (arrays != null) {
      return countTailTerms(segment, arrays, docs);
    }
    KeywordColumn column = columnKey.findColumn(segment);
    if (column != null) {
      selectVocabulary(column.vocabulary());
      column.countTerms(docs, segment.getWordCount(), matchCount, counts);
    }
    return column != null;
  }

  void flushCounts() {
    for (int id = 1; id < counts.length; id++) {
      if (counts[id] > 0) {
        consumer.accept(requireNonNull(vocabulary).getTerm(id), counts[id]);
        counts[id] = 0;
      }
    }
  }

  private void selectVocabulary(Vocabulary selected) {
    if (selected != vocabulary) {
      flushCounts();
      vocabulary = selected;
    }
    int size = selected.getSize();
    if (counts.length < size) {
      counts = Arrays.copyOf(counts, size);
    }
  }

  private boolean countTailTerms(SearchSegment segment, ArrayLeaf arrays, long[] docs)
      throws IOException {
    ArrayLeaf.Numbers numbers = arrays.getNumbers(field);
    int[] ordinals = numbers == null ? null : arrays.getOrdinals(field);
    if (numbers == null || ordinals == null) {
      return false;
    }
    SortedSetDocValues terms = DocValues.getSortedSet(segment.getLeaf().reader(), field);
    int termCount = (int) terms.getValueCount();
    if (termCount > Vocabulary.MAX_SEGMENT_TERM_COUNT) {
      return false;
    } else if (tailCounts.length < termCount) {
      tailCounts = new int[termCount];
    }
    long[] termIds = numbers.valueByDoc();
    long[] present = numbers.presentBits();
    for (int i = 0; i < segment.getWordCount(); i++) {
      for (long word = present == null ? docs[i] : docs[i] & present[i];
          word != 0;
          word &= word - 1) {
        tailCounts[(int) termIds[i * Long.SIZE + Long.numberOfTrailingZeros(word)]]++;
      }
    }
    Vocabulary shared = vocabulary != null ? vocabulary : Vocabulary.getCurrent(field);
    for (int termId = 0; termId < termCount; termId++) {
      if (tailCounts[termId] > 0) {
        BytesRef term = terms.lookupOrd(ordinals[termId]);
        int id = shared.addTerm(term);
        if (id == 0) {
          consumer.accept(term.utf8ToString(), tailCounts[termId]);
        } else {
          selectVocabulary(shared);
          counts[id] += tailCounts[termId];
        }
        tailCounts[termId] = 0;
      }
    }
    return true;
  }
}
