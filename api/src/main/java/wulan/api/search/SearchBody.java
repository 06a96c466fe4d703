package wulan.api.search;

import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.api.aggregation.Aggregation;
import wulan.api.page.Composition;
import wulan.api.page.Rankings;
import wulan.api.query.Query;
import wulan.api.suggest.Suggester;
import wulan.runtime.codec.Since;

/**
 * What a search asks of each shard.
 *
 * @param postFilter restricts the hits and their count, but not the aggregations
 * @param totalHitsLimit the count up to which matches are counted exactly, or {@link #COUNT_NONE}
 * @param terminateAfter the most matches to collect on each shard, or 0 for all
 * @param isConfined whether term and field statistics count only the documents that each shard's
 *     alias filter matches, because the client may not read the others
 * @param composition null if the page is a part of a single ranking
 */
public record SearchBody(
    Query query,
    @Nullable Query postFilter,
    @Nullable Float minScore,
    HitsRequest hits,
    @Nullable SearchAfter searchAfter,
    @Nullable Collapse collapse,
    int totalHitsLimit,
    int terminateAfter,
    List<Aggregation> aggregations,
    @Nullable Rescore rescore,
    @Since(value = 4, droppable = true) boolean isConfined,
    @Since(4) List<Suggester> suggesters,
    @Since(4) @Nullable Composition composition) {
  public static final int COUNT_NONE = -1;
  public static final int COUNT_ALL = Integer.MAX_VALUE;

  /** Creates a search that is not confined, and has no suggesters. */
  public SearchBody(
      Query query,
      @Nullable Query postFilter,
      @Nullable Float minScore,
      HitsRequest hits,
      @Nullable SearchAfter searchAfter,
      @Nullable Collapse collapse,
      int totalHitsLimit,
      int terminateAfter,
      List<Aggregation> aggregations,
      @Nullable Rescore rescore) {
    this(
        query,
        postFilter,
        minScore,
        hits,
        searchAfter,
        collapse,
        totalHitsLimit,
        terminateAfter,
        aggregations,
        rescore,
        false,
        List.of(),
        null);
  }

  /** Returns a search for {@code hits} of {@code query}, with an exact count. */
  public static SearchBody createBody(Query query, HitsRequest hits) {
    return new SearchBody(query, null, null, hits, null, null, COUNT_ALL, 0, List.of(), null);
  }

  public SearchBody toConfined() {
    return new SearchBody(
        query,
        postFilter,
        minScore,
        hits,
        searchAfter,
        collapse,
        totalHitsLimit,
        terminateAfter,
        aggregations,
        rescore,
        true,
        suggesters,
        composition);
  }

  public SearchBody withAggregations(List<Aggregation> newAggregations) {
    return new SearchBody(
        query,
        postFilter,
        minScore,
        hits,
        searchAfter,
        collapse,
        totalHitsLimit,
        terminateAfter,
        newAggregations,
        rescore,
        isConfined,
        suggesters,
        composition);
  }

  public SearchBody withSuggesters(List<Suggester> newSuggesters) {
    return new SearchBody(
        query,
        postFilter,
        minScore,
        hits,
        searchAfter,
        collapse,
        totalHitsLimit,
        terminateAfter,
        aggregations,
        rescore,
        isConfined,
        newSuggesters,
        composition);
  }

  public SearchBody withQuery(Query newQuery) {
    return new SearchBody(
        newQuery,
        postFilter,
        minScore,
        hits,
        searchAfter,
        collapse,
        totalHitsLimit,
        terminateAfter,
        aggregations,
        rescore,
        isConfined,
        suggesters,
        composition);
  }

  public SearchBody withComposition(@Nullable Composition newComposition) {
    return new SearchBody(
        query,
        postFilter,
        minScore,
        hits,
        searchAfter,
        collapse,
        totalHitsLimit,
        terminateAfter,
        aggregations,
        rescore,
        isConfined,
        suggesters,
        newComposition);
  }

  public SearchBody withHits(HitsRequest newHits) {
    return new SearchBody(
        query,
        postFilter,
        minScore,
        newHits,
        searchAfter,
        collapse,
        totalHitsLimit,
        terminateAfter,
        aggregations,
        rescore,
        isConfined,
        suggesters,
        composition);
  }

  public SearchBody withSearchAfter(SearchAfter position) {
    return new SearchBody(
        query,
        postFilter,
        minScore,
        hits,
        position,
        collapse,
        totalHitsLimit,
        terminateAfter,
        aggregations,
        rescore,
        isConfined,
        suggesters,
        composition);
  }

  /** Returns a search for the page after {@code position}, without count and aggregations. */
  public SearchBody toNextPage(SearchAfter position) {
    return new SearchBody(
        query,
        postFilter,
        minScore,
        hits,
        position,
        collapse,
        COUNT_NONE,
        terminateAfter,
        List.of(),
        null,
        isConfined,
        List.of(),
        null);
  }

  /** Returns a search for {@code innerHits} among the matches of {@code groupFilter}. */
  public SearchBody toGroupSearch(
      Query groupFilter, HitsRequest innerHits, @Nullable Collapse innerCollapse) {
    Query groupQuery = Query.Bool.createFiltered(query, groupFilter);
    return new SearchBody(
        groupQuery,
        postFilter,
        null,
        innerHits,
        null,
        innerCollapse,
        COUNT_ALL,
        0,
        List.of(),
        null,
        isConfined,
        List.of(),
        null);
  }

  /** Merges the hits of disjoint sets of shards. */
  public Hits mergeHits(List<Hits> parts) {
    return composition != null
        ? new Rankings(this).mergeHits(parts)
        : Hits.mergeHits(parts, hits.sort(), hits.getLimit(), collapse);
  }

  /**
   * Returns how many of the best hits the page needs, of each organic ranking if it is composed.
   */
  public int getDepth() {
    return composition == null ? hits.getLimit() : composition.getDepth();
  }

  /** Returns the same search for at most the best {@code limit} hits, with another count limit. */
  public SearchBody withLimits(int limit, int newTotalHitsLimit) {
    HitsRequest limitedHits =
        limit >= hits.getLimit() || composition != null
            ? hits
            : new HitsRequest(0, limit, hits.sort(), hits.trackScores(), hits.fetch());
    return new SearchBody(
        query,
        postFilter,
        minScore,
        limitedHits,
        searchAfter,
        collapse,
        newTotalHitsLimit,
        terminateAfter,
        aggregations,
        rescore,
        isConfined,
        suggesters,
        composition == null || limit >= getDepth() ? composition : composition.withDepth(limit));
  }
}
