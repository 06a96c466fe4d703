package wulan.coordinator.search;

import java.util.ArrayList;
import java.util.List;
import wulan.api.aggregation.AggregationReducer;
import wulan.api.aggregation.AggregationResult;
import wulan.api.search.Hit;
import wulan.api.search.Hits;
import wulan.api.search.SearchBody;

/** The reduced result of one or more shards. */
public record PartialResult(
    Hits hits, List<AggregationResult> aggregations, boolean terminatedEarly) {
  /** Merges the results of disjoint sets of shards; no results give no aggregations. */
  public static PartialResult merge(SearchBody body, List<PartialResult> parts) {
    if (parts.size() == 1) {
      return parts.getFirst();
    }
    List<Hits> hits = new ArrayList<>(parts.size());
    List<AggregationResult> aggregations = List.of();
    boolean terminatedEarly = false;
    for (PartialResult part : parts) {
      hits.add(part.hits);
      aggregations =
          aggregations.isEmpty()
              ? part.aggregations
              : AggregationReducer.merge(body.aggregations(), aggregations, part.aggregations);
      terminatedEarly |= part.terminatedEarly;
    }
    return new PartialResult(body.mergeHits(hits), aggregations, terminatedEarly);
  }

  PartialResult withHits(List<Hit> newHits) {
    return new PartialResult(hits.withHits(newHits), aggregations, terminatedEarly);
  }
}
