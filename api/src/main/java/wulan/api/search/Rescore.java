package wulan.api.search;

import java.util.List;
import wulan.api.query.Query;
import wulan.runtime.codec.Since;
import wulan.runtime.codec.TypeId;

/**
 * Scores the best hits of each shard again. A shard ranks {@code candidateCount} hits for the first
 * stage.
 *
 * @param ranksAllMatches whether the other matches rank among the candidates, with their weighted
 *     scores. The order of hits is then the same for every page size
 */
public record Rescore(List<Stage> stages, int candidateCount, @Since(4) boolean ranksAllMatches) {
  /**
   * Hits beyond {@code windowSize}, or that {@code query} does not match, get only {@code
   * queryWeight}.
   */
  public record Stage(
      int windowSize, Query query, float queryWeight, float rescoreWeight, Mode mode) {}

  /** Combines the two weighted scores. */
  public enum Mode {
    @TypeId(0)
    TOTAL,
    @TypeId(1)
    MULTIPLY,
    @TypeId(2)
    AVG,
    @TypeId(3)
    MAX,
    @TypeId(4)
    MIN;

    public float combineScores(float first, float second) {
      return switch (this) {
        case TOTAL -> first + second;
        case MULTIPLY -> first * second;
        case AVG -> (first + second) / 2;
        case MAX -> Math.max(first, second);
        case MIN -> Math.min(first, second);
      };
    }
  }
}
