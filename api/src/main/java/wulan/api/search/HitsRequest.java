package wulan.api.search;

import java.util.List;

/**
 * A page of ranked hits: those of a search, of {@code top_hits} or of {@code inner_hits}.
 *
 * @param sort empty to rank by descending score without returning sort values
 */
public record HitsRequest(
    int from, int size, List<SortKey> sort, boolean trackScores, FetchOptions fetch) {
  public static final HitsRequest NONE =
      new HitsRequest(0, 0, List.of(), false, FetchOptions.DEFAULT);

  /** Returns how many of the best hits each shard and node has to supply. */
  public int getLimit() {
    return size == 0 ? 0 : from + size;
  }

  /** Returns whether hits are ranked by descending score before any other key. */
  public boolean isRankedByScore() {
    return sort.isEmpty() || (sort.getFirst() instanceof SortKey.Score score && score.descending());
  }

  /** Returns whether the hits are ranked with their scores, or report them. */
  public boolean needsScores() {
    return reportsScores()
        || (size > 0
            && sort.stream()
                .anyMatch(
                    key ->
                        key instanceof SortKey.ScriptValue value && value.script().mayReadScore()));
  }

  public boolean reportsScores() {
    return size > 0
        && (trackScores
            || sort.isEmpty()
            || sort.stream().anyMatch(SortKey.Score.class::isInstance));
  }
}
