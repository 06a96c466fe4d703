package wulan.api.search;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import wulan.api.aggregation.AggregationResult;
import wulan.api.aggregation.ResultSizes;
import wulan.api.suggest.Suggestion;
import wulan.runtime.codec.Since;
import wulan.runtime.codec.TypeId;
import wulan.runtime.network.Message;

/**
 * The answer to a search. Every shard is either fully included or listed in {@code failures}.
 *
 * @param body the search that was run, which says how the result is to be read
 * @param hits the requested page, every hit with its content
 * @param innerHits parallel to the hits of a collapse with inner hits, and otherwise empty
 * @param aggregations finished results, parallel to the body's; empty if no shard answered
 * @param contextId the ID of the scroll or point in time
 * @param profile null unless the client has asked for it
 * @param suggestions parallel to the body's suggesters; empty if no shard answered
 * @param nextCursor the {@code cursor} of the next page, if the search has one and its page is full
 */
@TypeId(301)
public record SearchResponse(
    SearchBody body,
    long tookMillis,
    boolean timedOut,
    boolean terminatedEarly,
    int shardCount,
    List<ShardFailure> failures,
    Hits hits,
    List<Map<String, Hits>> innerHits,
    List<AggregationResult> aggregations,
    @Nullable String contextId,
    @Since(value = 4, droppable = true) @Nullable SearchProfile profile,
    @Since(4) List<Suggestion> suggestions,
    @Since(4) @Nullable String nextCursor)
    implements Message {
  public SearchResponse withContextId(String newContextId) {
    return withPage(body, hits, newContextId);
  }

  public SearchResponse withHits(List<Hit> newHits) {
    return withPage(body, hits.withHits(newHits), contextId);
  }

  public SearchResponse withPage(SearchBody newBody, Hits newHits, @Nullable String newContextId) {
    return new SearchResponse(
        newBody,
        tookMillis,
        timedOut,
        terminatedEarly,
        shardCount,
        failures,
        newHits,
        innerHits,
        aggregations,
        newContextId,
        profile,
        suggestions,
        nextCursor);
  }

  /** Estimates the heap that the hits, inner hits and aggregations take. */
  public long estimateContentBytes() {
    long byteCount =
        hits.estimateContentBytes()
            + ResultSizes.estimateBytes(aggregations)
            + Suggestion.estimateBytes(suggestions);
    for (Map<String, Hits> group : innerHits) {
      for (Hits groupHits : group.values()) {
        byteCount += groupHits.estimateContentBytes();
      }
    }
    return byteCount;
  }
}
