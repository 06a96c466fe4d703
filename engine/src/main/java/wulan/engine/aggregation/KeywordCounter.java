package wulan.engine.aggregation;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.Arrays;
import java.util.function.ObjLongConsumer;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;
import wulan.engine.column.SearchSegment;
import wulan.engine.index.Column;
import wulan.engine.index.DocSet;
import wulan.engine.index.Workspace;

/** Counts the terms of whole document sets: the fast path of a terms facet on a keyword field. */
final class KeywordCounter {
  private final String field;

  private final ObjLongConsumer<String> consumer;
  private @Nullable Vocabulary vocabulary;

  /** By ID of {@link #vocabulary}, the documents that {@link #consumer} has not received yet. */
  private long[] counts = {};

  /** By the current segment's ordinal; all zero between calls. */
  private int[] ordinalCounts = {};

  /** {@code consumer} receives terms with positive counts, and can receive a term several times. */
  KeywordCounter(String field, ObjLongConsumer<String> consumer) {
    this.field = field;

    this.consumer = consumer;
  }

  /**
   * Counts {@code docs}, or returns false without counting if the segment has no {@link TermIds}.
   */
  boolean countTerms(SearchSegment segment, DocSet docs) throws IOException {
    Column column = segment.getIndex().findColumn(field);
    TermIds termIds = column == null ? null : TermIds.findIds(field, column);
    if (column == null || termIds == null) {
      return column == null;
    }
    selectVocabulary(termIds.vocabulary());
    int[] ids = termIds.idsByOrdinal();
    ordinalCounts = ArrayUtil.growNoCopy(ordinalCounts, ids.length);
    DocSet presentDocs = Workspace.getCurrent().acquireCopy(docs);
    column.retainPresent(presentDocs);
    column.countOrdinals(presentDocs, ordinalCounts);
    Workspace.getCurrent().returnSet(presentDocs);
    for (int ordinal = 0; ordinal < ids.length; ordinal++) {
      counts[ids[ordinal]] += ordinalCounts[ordinal];
      ordinalCounts[ordinal] = 0;
    }
    return true;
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
}
