package wulan.coordinator.search.protocol;

import wulan.api.search.HitsRequest;
import wulan.api.search.SearchBody;

/**
 * The hits that one node returns. Documents are spread by hash, so the number of a node's hits
 * above a rank is binomial. A node ranks only as many hits as can plausibly reach the page, and
 * fetches at once those that likely do. A wrong guess costs one more request to that node, never a
 * wrong page.
 *
 * @param limit the number of hits to rank
 * @param countLimit the count up to which matches are counted exactly, if the search asks for that
 * @param fetchStart the first rank to fetch, from 0
 * @param fetchEnd the rank after the last one to fetch
 */
public record HitQuota(int limit, int countLimit, int fetchStart, int fetchEnd) {
  /** In standard deviations. Counting that much further costs less than rare repetitions do. */
  private static final double COUNT_MARGIN = 6;

  /**
   * In standard deviations. A hit costs 2 to 4% of a request, so it is fetched if that likely. At a
   * fan-out of 10, one search in nine then needs a second round.
   */
  private static final double FETCH_MARGIN = 2;

  /** In standard deviations. A repeated search costs about as much as 500 ranked hits. */
  private static final double LIMIT_MARGIN = 3;

  /** A node with a larger share ranks the whole page: the saving is small, and ties defeat it. */
  private static final double MAX_LIMITED_SHARE = 0.2;

  /** Returns the quota that ranks and counts everything, and fetches the first hits. */
  public static HitQuota createFullQuota(SearchBody body, int fetchCount) {
    return new HitQuota(body.getDepth(), SearchBody.COUNT_ALL, 0, fetchCount);
  }

  /**
   * Returns the quota of a node that has {@code share} of the searched shards.
   *
   * @param evenShards whether the shards are of one index, and so have similar numbers of matches
   */
  public static HitQuota estimateQuota(SearchBody body, double share, boolean evenShards) {
    HitsRequest hits = body.hits();
    int countLimit = evenShards ? estimateCountLimit(body, share) : SearchBody.COUNT_ALL;
    double variance = share * (1 - share);
    double deviation = Math.sqrt(hits.getLimit() * variance);
    double mean = hits.getLimit() * share;
    int depth = body.getDepth();
    int limit =
        share > MAX_LIMITED_SHARE
            ? depth
            : Math.min(
                depth,
                (int) Math.ceil(depth * share + LIMIT_MARGIN * Math.sqrt(depth * variance)) + 2);
    if (share < 1 && (hits.fetch().highlight() != null || hits.fetch().explain())) {
      return new HitQuota(limit, countLimit, 0, 0);
    }
    double fetchStart = hits.from() * share - FETCH_MARGIN * Math.sqrt(hits.from() * variance);
    return new HitQuota(
        limit,
        countLimit,
        (int) Math.max(0, fetchStart),
        (int) Math.round(mean + FETCH_MARGIN * deviation));
  }

  /** Aggregations visit every match anyway, so only other searches gain from a lower limit. */
  private static int estimateCountLimit(SearchBody body, double share) {
    if (body.totalHitsLimit() == SearchBody.COUNT_ALL
        || body.totalHitsLimit() <= 0
        || !body.aggregations().isEmpty()) {
      return SearchBody.COUNT_ALL;
    }
    double mean = body.totalHitsLimit() * share;
    return (int) Math.ceil(mean + COUNT_MARGIN * Math.sqrt(mean));
  }
}
