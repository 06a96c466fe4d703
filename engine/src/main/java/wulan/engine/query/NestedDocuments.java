package wulan.engine.query;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.lucene.index.LeafReaderContext;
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
import wulan.engine.index.SegmentIndex;
import wulan.engine.index.SegmentReader;
import wulan.engine.store.MetaFields;

/** Finds the documents of one nesting level. A null path is the top level. Thread-safe. */
public final class NestedDocuments {
  /**
   * By segment and path, for as long as the segment is reachable. The top level has the path "".
   */
  private static final LoadingCache<SegmentIndex, Map<String, BitSet>> LEVELS =
      Caffeine.newBuilder().weakKeys().build(_ -> new ConcurrentHashMap<>());

  /** A record, so that queries with the same level are equal. */
  private record LevelProducer(@Nullable String path) implements BitSetProducer {
    @Override
    public @Nullable BitSet getBitSet(LeafReaderContext leaf) throws IOException {
      Map<String, BitSet> levels = LEVELS.get(SegmentReader.getIndex(leaf));
      String key = path == null ? "" : path;
      BitSet docs = levels.get(key);
      if (docs == null) {
        docs = new QueryBitSetProducer(createLevelQuery(path)).getBitSet(leaf);
        if (docs != null) {
          levels.put(key, docs);
        }
      }
      return docs;
    }
  }

  private NestedDocuments() {}

  static Query createLevelQuery(@Nullable String path) {
    return path == null
        ? new FieldExistsQuery(MetaFields.PRIMARY_TERM)
        : new TermQuery(new Term(IndexSchema.NESTED_PATH_FIELD, path));
  }

  /** Returns the producer of the level's documents, deleted ones included. */
  public static BitSetProducer getLevelBits(@Nullable String path) {
    return new LevelProducer(path);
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
