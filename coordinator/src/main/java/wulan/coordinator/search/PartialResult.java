package wulan.coordinator.search;

import java.util.List;
import wulan.api.aggregation.AggregationReducer;
import wulan.api.aggregation.AggregationResult;
import wulan.api.aggregation.ResultSizes;
import wulan.api.search.Hit;
import wulan.api.search.Hits;
import wulan.api.search.SearchBody;

/** The reduced result of one or more shards. */
public record PartialResult(
    Hits hits, List<AggregationResult> aggregations, boolean terminatedEarly) {
  /** Merges the results of disjoint sets of shards; no results give no aggregations. */
  public static PartialResult mergeResults(SearchBody body, List<PartialResult> parts) {
    if (parts.size() == 1) {
      return parts.getFirst();
    }
    return combineResults(
        body, body.mergeHits(parts.stream().map(PartialResult::hits).toList()), parts);
  }

  /** Returns {@code mergedHits} with the merged aggregations of {@code parts}. */
  static PartialResult combineResults(SearchBody body, Hits mergedHits, List<PartialResult> parts) {
    List<AggregationResult> aggregations = List.of();
    boolean terminatedEarly = false;
    for (PartialResult part : parts) {

      aggregations =
          aggregations.isEmpty()
              ? part.aggregations
              : AggregationReducer.mergeParts(body.aggregations(), aggregations, part.aggregations);
      terminatedEarly |= part.terminatedEarly;
    }
    return new PartialResult(mergedHits, aggregations, terminatedEarly);
  }

  PartialResult withHits(List<Hit> newHits) {
    return new PartialResult(hits.withHits(newHits), aggregations, terminatedEarly);
  }

  long estimateBytes() {
    return hits.estimateContentBytes() + ResultSizes.estimateBytes(aggregations);
  }
}
