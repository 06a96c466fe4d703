package wulan.engineapi.search;

import java.util.List;
import wulan.api.aggregation.AggregationReducer;
import wulan.api.aggregation.AggregationResult;
import wulan.api.aggregation.ResultSizes;
import wulan.api.search.Hit;
import wulan.api.search.HitContent;
import wulan.api.search.Hits;
import wulan.api.search.SearchBody;
import wulan.api.suggest.Suggestion;
import wulan.runtime.codec.EncodedMessage;
import wulan.runtime.codec.MessageTypes;
import wulan.runtime.codec.Since;
import wulan.runtime.codec.TypeId;
import wulan.runtime.network.Message;

/** The reduced result of one or more shards. */
@TypeId(763)
public record PartialResult(
    Hits hits,
    List<AggregationResult> aggregations,
    boolean terminatedEarly,
    @Since(4) List<Suggestion> suggestions)
    implements Message {
  private static final int ENCODED_BYTES_PER_HIT = 64;
  private static final int ENCODED_BYTES_PER_AGGREGATION = 256;

  static {
    MessageTypes.registerTypes(PartialResult.class);
  }

  /** Creates a result without suggestions. */
  public PartialResult(Hits hits, List<AggregationResult> aggregations, boolean terminatedEarly) {
    this(hits, aggregations, terminatedEarly, List.of());
  }

  public static PartialResult decodeResult(EncodedMessage encoded) {
    return encoded.decodeMessage(PartialResult.class);
  }

  /** Merges the results of disjoint sets of shards; no results give no aggregations. */
  public static PartialResult mergeResults(SearchBody body, List<PartialResult> parts) {
    if (parts.size() == 1) {
      return parts.getFirst();
    }
    return combineResults(
        body, body.mergeHits(parts.stream().map(PartialResult::hits).toList()), parts);
  }

  /** Returns {@code mergedHits} with the merged aggregations of {@code parts}. */
  public static PartialResult combineResults(
      SearchBody body, Hits mergedHits, List<PartialResult> parts) {
    List<AggregationResult> aggregations = List.of();
    boolean terminatedEarly = false;
    for (PartialResult part : parts) {

      aggregations =
          aggregations.isEmpty()
              ? part.aggregations
              : AggregationReducer.mergeParts(body.aggregations(), aggregations, part.aggregations);
      terminatedEarly |= part.terminatedEarly;
    }
    return new PartialResult(
        mergedHits,
        aggregations,
        terminatedEarly,
        body.suggesters().isEmpty()
            ? List.of()
            : Suggestion.mergeParts(parts.stream().map(PartialResult::suggestions).toList()));
  }

  public PartialResult withHits(List<Hit> newHits) {
    return new PartialResult(hits.withHits(newHits), aggregations, terminatedEarly, suggestions);
  }

  public PartialResult withSuggestions(List<Suggestion> newSuggestions) {
    return new PartialResult(hits, aggregations, terminatedEarly, newSuggestions);
  }

  /** Returns a buffer size that holds the encoded form of a typical result. */
  public int estimateEncodedBytes() {
    long byteCount =
        ENCODED_BYTES_PER_HIT + (long) ENCODED_BYTES_PER_AGGREGATION * aggregations.size();
    for (Hit hit : hits.hits()) {
      HitContent content = hit.content();
      byteCount +=
          ENCODED_BYTES_PER_HIT
              + (content == null || content.source() == null ? 0 : content.source().length);
    }
    return (int) Math.min(byteCount, 1 << 30);
  }

  /** Estimates the heap that the hits and aggregations take. */
  public long estimateBytes() {
    return hits.estimateBytes()
        + ResultSizes.estimateBytes(aggregations)
        + Suggestion.estimateBytes(suggestions);
  }
}
