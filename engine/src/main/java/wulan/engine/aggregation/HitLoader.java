package wulan.engine.aggregation;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import wulan.api.search.Hit;
import wulan.engine.search.HitRanker;

/** Reads the content of the hits of one {@code top_hits} aggregation. Not thread-safe. */
@FunctionalInterface
public interface HitLoader {
  @FunctionalInterface
  interface Factory {
    /** {@code nestedPath} is the level of the hits; null for top-level documents. */
    HitLoader createLoader(HitRanker ranker, @Nullable String nestedPath);
  }

  /** Returns {@code hit} with its content. */
  Hit loadHit(Hit hit) throws IOException;
}
