package wulan.engineapi.search;

import org.jspecify.annotations.Nullable;
import wulan.api.search.SearchBody;
import wulan.runtime.codec.Feature;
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
 * @param aliasNowMillis the value of {@code now} in alias filters, or null for {@code nowMillis}
 * @param hashesIntegralDoubles whether {@code cardinality} counts a double and an equal long once.
 *     It is false until every node of the cluster can do so.
 * @param countsLivePostings whether the collected statistics on which no score depends are exact
 *     too, instead of upper bounds
 */
@TypeId(790)
public record ShardSearchRequest(
    SearchBody body,
    long nowMillis,
    @Nullable ScoreStatistics statistics,
    @Since(value = 3, droppable = true) boolean defersTopHits,
    @Since(value = 3, droppable = true) boolean hashesDoubles,
    @Since(value = 5, droppable = true) @Nullable Long aliasNowMillis,
    @Since(value = 5, droppable = true) boolean hashesIntegralDoubles,
    @Since(value = 5, droppable = true) boolean countsLivePostings)
    implements Message {
  public ShardSearchRequest(SearchBody body, long nowMillis, @Nullable ScoreStatistics statistics) {
    this(body, nowMillis, statistics, false, true, null, true, false);
  }

  public ShardSearchRequest withDeferredTopHits(boolean newDefersTopHits) {
    return new ShardSearchRequest(
        body,
        nowMillis,
        statistics,
        newDefersTopHits,
        hashesDoubles,
        aliasNowMillis,
        hashesIntegralDoubles,
        countsLivePostings);
  }

  public ShardSearchRequest withStatistics(ScoreStatistics newStatistics) {
    return new ShardSearchRequest(
        body,
        nowMillis,
        newStatistics,
        defersTopHits,
        hashesDoubles,
        aliasNowMillis,
        hashesIntegralDoubles,
        countsLivePostings);
  }

  /**
   * Returns this request at the time of a cursor. Alias filters keep the current time, because they
   * can confine a credential, and a client can forge a cursor.
   */
  public ShardSearchRequest withCursorTime(long cursorMillis) {
    return new ShardSearchRequest(
        body,
        cursorMillis,
        statistics,
        defersTopHits,
        hashesDoubles,
        getAliasNowMillis(),
        hashesIntegralDoubles,
        countsLivePostings);
  }

  public long getAliasNowMillis() {
    return aliasNowMillis == null ? nowMillis : aliasNowMillis;
  }

  public ShardSearchRequest withBody(SearchBody newBody) {
    return new ShardSearchRequest(
        newBody,
        nowMillis,
        statistics,
        defersTopHits,
        hashesDoubles,
        aliasNowMillis,
        hashesIntegralDoubles,
        countsLivePostings);
  }

  /** Returns the request that all nodes of a cluster with {@code formatVersion} execute alike. */
  public ShardSearchRequest withFormatVersion(int formatVersion) {
    return new ShardSearchRequest(
        body,
        nowMillis,
        statistics,
        defersTopHits,
        hashesDoubles,
        aliasNowMillis,
        Feature.INTEGRAL_DOUBLE_HASHES.isEnabled(formatVersion),
        countsLivePostings);
  }

  public ShardSearchRequest withLivePostingCounts() {
    return new ShardSearchRequest(
        body,
        nowMillis,
        statistics,
        defersTopHits,
        hashesDoubles,
        aliasNowMillis,
        hashesIntegralDoubles,
        true);
  }
}
