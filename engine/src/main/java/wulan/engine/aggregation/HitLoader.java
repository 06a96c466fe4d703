package wulan.engine.aggregation;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import wulan.api.search.Hit;
import wulan.api.search.Hits;
import wulan.api.search.HitsRequest;
import wulan.engine.column.SearchShard;
import wulan.engine.search.HitRanker;

/** Reads the content of the hits of one {@code top_hits} aggregation. Not thread-safe. */
@FunctionalInterface
public interface HitLoader {
  @FunctionalInterface
  interface Factory {
    /** {@code nestedPath} is the level of the hits; null for top-level documents. */
    HitLoader createLoader(HitRanker ranker, @Nullable String nestedPath);
  }

  /** Scores the best hits of one shard again. */
  interface Rescorer {
    /** Returns whether a search's rescorer applies to the {@code top_hits} of {@code request}. */
    static boolean appliesToHits(HitsRequest request, @Nullable String nestedPath) {
      return request.sort().isEmpty() && request.size() > 0 && nestedPath == null;
    }

    int getMaxWindowSize();

    /** Returns the best {@code limit} of the rescored {@code candidates}. */
    Hits rescoreHits(SearchShard shard, Hits candidates, int limit) throws IOException;
  }

  /** Returns {@code hit} with its content. */
  Hit loadHit(Hit hit) throws IOException;
}
