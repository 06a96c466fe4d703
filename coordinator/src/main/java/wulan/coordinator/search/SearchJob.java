package wulan.coordinator.search;

import org.jspecify.annotations.Nullable;
import wulan.api.search.SearchBody;
import wulan.runtime.Message;
import wulan.runtime.codec.TypeId;

/**
 * What every node of one search executes.
 *
 * @param nowMillis the value of {@code now} in date math
 * @param statistics the statistics to score with, or null for each shard's own
 */
@TypeId(790)
public record SearchJob(SearchBody body, long nowMillis, @Nullable ScoreStatistics statistics)
    implements Message {
  SearchJob withBody(SearchBody newBody) {
    return new SearchJob(newBody, nowMillis, statistics);
  }
}
