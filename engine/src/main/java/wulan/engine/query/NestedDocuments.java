package wulan.engine.query;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.FieldExistsQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.search.join.BitSetProducer;
import org.apache.lucene.search.join.QueryBitSetProducer;
import org.apache.lucene.util.BitSet;
import org.jspecify.annotations.Nullable;
import wulan.engine.document.IndexSchema;
import wulan.engine.store.MetaFields;

/** Finds the documents of one nesting level. A null path is the top level. Thread-safe. */
public final class NestedDocuments {
  /** Each producer caches its bit sets for as long as their segments are open. */
  private static final LoadingCache<Query, BitSetProducer> PRODUCERS =
      Caffeine.newBuilder().maximumSize(1000).build(QueryBitSetProducer::new);

  private NestedDocuments() {}

  static Query createLevelQuery(@Nullable String path) {
    return path == null
        ? new FieldExistsQuery(MetaFields.PRIMARY_TERM)
        : new TermQuery(new Term(IndexSchema.NESTED_PATH_FIELD, path));
  }

  /** Returns the producer of the level's documents, deleted ones included. */
  public static BitSetProducer getLevelBits(@Nullable String path) {
    return PRODUCERS.get(createLevelQuery(path));
  }

  static Query restrictToLevel(Query query, String path) {
    return new BooleanQuery.Builder()
        .add(query, BooleanClause.Occur.MUST)
        .add(createLevelQuery(path), BooleanClause.Occur.FILTER)
        .build();
  }

  /**
   * Returns the first doc ID of the block that ends with {@code parentDoc}, one of {@code parents}.
   */
  public static int findBlockStart(BitSet parents, int parentDoc) {
    return parentDoc == 0 ? 0 : parents.prevSetBit(parentDoc - 1) + 1;
  }
}
