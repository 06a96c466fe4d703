package wulan.engine.aggregation;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;
import wulan.engine.index.Column;
import wulan.engine.index.TermTable;

/**
 * The terms of one segment's keyword column with few distinct values, as IDs of a {@link
 * Vocabulary}. Immutable.
 */
record TermIds(Vocabulary vocabulary, int[] idsByOrdinal) {
  private static final TermIds UNSUITABLE = new TermIds(new Vocabulary(), new int[0]);

  /** An entry lives as long as its segment's table of terms. */
  private static final Cache<TermTable, TermIds> BY_TABLE =
      Caffeine.newBuilder().weakKeys().build();

  /** Returns null if the column has numbers, or too many or too long terms. */
  static @Nullable TermIds findIds(String field, Column column) {
    TermTable terms = column.getTerms();
    if (terms == null || terms.getTermCount() > Vocabulary.MAX_SEGMENT_TERM_COUNT) {
      return null;
    }
    TermIds ids = BY_TABLE.get(terms, _ -> createIds(Vocabulary.getCurrent(field), terms));
    return ids == UNSUITABLE ? null : ids;
  }

  private static TermIds createIds(Vocabulary vocabulary, TermTable terms) {
    BytesRefBuilder buffer = new BytesRefBuilder();
    int[] ids = new int[terms.getTermCount()];
    for (int ordinal = 0; ordinal < ids.length; ordinal++) {
      ids[ordinal] = vocabulary.addTerm(terms.readTerm(ordinal, buffer));
      if (ids[ordinal] == 0) {
        return UNSUITABLE;
      }
    }
    return new TermIds(vocabulary, ids);
  }
}
