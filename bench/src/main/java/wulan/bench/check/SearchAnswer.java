package wulan.bench.check;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import wulan.bench.workload.Listing;

/** The checked fields of a search response. {@link ResponseParser} fills it. */
public final class SearchAnswer {
  /**
   * @param sortValue the first sort value, or the score of an unsorted query
   */
  public record Hit(String id, Listing listing, double sortValue) {}

  final List<Hit> hits = new ArrayList<>();

  /** Document counts by aggregation name and bucket key. */
  final Map<String, Map<String, Long>> facets = new LinkedHashMap<>();

  boolean isTimedOut;
  int totalShardCount = -1;
  int successfulShardCount;
  int failedShardCount;
  long totalHitCount = -1;
  boolean isTotalExact;

  public List<Hit> getHits() {
    return hits;
  }

  /** Returns whether the response declares that it lacks some shards' results. */
  public boolean isPartial() {
    return isTimedOut || failedShardCount > 0;
  }
}
