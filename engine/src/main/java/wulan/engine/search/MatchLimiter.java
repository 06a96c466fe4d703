package wulan.engine.search;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.CollectionTerminatedException;
import org.apache.lucene.search.Collector;
import org.apache.lucene.search.FilterLeafCollector;
import org.apache.lucene.search.FilterScorable;
import org.apache.lucene.search.LeafCollector;
import org.apache.lucene.search.Scorable;
import org.apache.lucene.search.ScoreMode;
import org.jspecify.annotations.Nullable;
import wulan.api.search.SearchBody;

/** Applies {@code min_score} and {@code terminate_after} to the matches of one shard. */
final class MatchLimiter implements Collector {
  private final Collector delegate;
  private final @Nullable Float minScore;
  private final int maxMatchCount;
  private int matchCount;
  private boolean terminatedEarly;

  MatchLimiter(Collector delegate, SearchBody body) {
    this.delegate = delegate;
    this.minScore = body.minScore();
    this.maxMatchCount = body.terminateAfter() == 0 ? Integer.MAX_VALUE : body.terminateAfter();
  }

  static boolean isNeeded(SearchBody body) {
    return body.minScore() != null || body.terminateAfter() > 0;
  }

  boolean isTerminatedEarly() {
    return terminatedEarly;
  }

  @Override
  public ScoreMode scoreMode() {
    return minScore != null || delegate.scoreMode().needsScores()
        ? ScoreMode.COMPLETE
        : ScoreMode.COMPLETE_NO_SCORES;
  }

  @Override
  public LeafCollector getLeafCollector(LeafReaderContext leaf) throws IOException {
    return new FilterLeafCollector(delegate.getLeafCollector(leaf)) {
      private @Nullable Scorable scorable;

      @Override
      public void setScorer(Scorable newScorable) throws IOException {
        // The wrapper ignores minimum competitive scores, so every match is seen.
        scorable = new FilterScorable(newScorable);
        super.setScorer(scorable);
      }

      @Override
      public void collect(int doc) throws IOException {
        if (minScore != null && requireNonNull(scorable).score() < minScore) {
          return;
        } else if (matchCount == maxMatchCount) {
          terminatedEarly = true;
          throw new CollectionTerminatedException();
        }
        matchCount++;
        super.collect(doc);
      }
    };
  }
}
