package wulan.engineapi.search;

import org.jspecify.annotations.Nullable;
import wulan.api.search.SearchBody;
import wulan.runtime.codec.Since;
import wulan.runtime.codec.TypeId;
import wulan.runtime.network.Message;

/**
 * What every node of one search executes.
 *
 * @param nowMillis the value of {@code now} in date math
 * @param statistics the statistics to score with, or null for each shard's own
 * @param defersTopHits whether a node can return hits of {@code top_hits} without their content
 * @param hashesDoubles always true
 */
@TypeId(790)
public record ShardSearchRequest(
    SearchBody body,
    long nowMillis,
    @Nullable ScoreStatistics statistics,
    @Since(value = 3, droppable = true) boolean defersTopHits,
    @Since(value = 3, droppable = true) boolean hashesDoubles)
    implements Message {
  public ShardSearchRequest(SearchBody body, long nowMillis, @Nullable ScoreStatistics statistics) {
    this(body, nowMillis, statistics, false, true);
  }

  public ShardSearchRequest withDeferredTopHits(boolean newDefersTopHits) {
    return new ShardSearchRequest(body, nowMillis, statistics, newDefersTopHits, hashesDoubles);
  }

  public ShardSearchRequest withStatistics(ScoreStatistics newStatistics) {
    return new ShardSearchRequest(body, nowMillis, newStatistics, defersTopHits, hashesDoubles);
  }

  public ShardSearchRequest withBody(SearchBody newBody) {
    return new ShardSearchRequest(newBody, nowMillis, statistics, defersTopHits, hashesDoubles);
  }
}
