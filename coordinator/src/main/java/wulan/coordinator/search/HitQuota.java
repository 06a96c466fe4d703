package wulan.coordinator.search;

import wulan.api.search.HitsRequest;

/**
 * The hits that one node returns. Documents are spread by hash, so the number of a node's hits
 * above a rank is binomial. A node ranks only as many hits as can plausibly reach the page, and
 * fetches at once those that likely do. A wrong guess costs one more request to that node, never a
 * wrong page.
 *
 * @param limit the number of hits to rank
 * @param fetchStart the first rank to fetch, from 0
 * @param fetchEnd the rank after the last one to fetch
 */
public record HitQuota(int limit, int fetchStart, int fetchEnd) {
  /** In standard deviations. A hit costs about 1% of a request, so it is fetched if that likely. */
  private static final double FETCH_MARGIN = 2.4;

  /** In standard deviations. A repeated search costs about as much as 500 ranked hits. */
  private static final double LIMIT_MARGIN = 3;

  /** A node with a larger share ranks the whole page: the saving is small, and ties defeat it. */
  private static final double MAX_LIMITED_SHARE = 0.2;

  /** Returns the quota of a node that has {@code share} of the searched shards. */
  static HitQuota estimateQuota(HitsRequest hits, double share) {
    double variance = share * (1 - share);
    double deviation = Math.sqrt(hits.getLimit() * variance);
    double mean = hits.getLimit() * share;
    int limit =
        share > MAX_LIMITED_SHARE
            ? hits.getLimit()
            : Math.min(hits.getLimit(), (int) Math.ceil(mean + LIMIT_MARGIN * deviation) + 2);
    if (share < 1 && (hits.fetch().highlight() != null || hits.fetch().explain())) {
      return new HitQuota(limit, 0, 0);
    }
    double fetchStart = hits.from() * share - FETCH_MARGIN * Math.sqrt(hits.from() * variance);
    return new HitQuota(
        limit, (int) Math.max(0, fetchStart), (int) Math.round(mean + FETCH_MARGIN * deviation));
  }
}
