package wulan.coordinator.search.phase;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import wulan.api.aggregation.AggregationResult;
import wulan.api.aggregation.DeferredHit;

/** Joins the deferred hits of finished aggregations with the content that their nodes have sent. */
final class DeferredHits {
  private final List<AggregationResult> aggregations;
  private final Map<Integer, NodeResult> nodeResultsByOrdinal = new HashMap<>();

  DeferredHits(List<NodeResult> nodeResults, List<AggregationResult> aggregations) {
    this.aggregations = aggregations;
    for (NodeResult nodeResult : nodeResults) {
      if (nodeResult.hasDeferredHits) {
        nodeResult.shards.forEach(
            shard -> nodeResultsByOrdinal.put(shard.getOrdinal(), nodeResult));
      }
    }
  }

  /** Returns the hits that are still to be fetched, by the result of their node. */
  Map<NodeResult, List<DeferredHit>> listMissingHits() {
    if (nodeResultsByOrdinal.isEmpty()) {
      return Map.of();
    }
    Map<NodeResult, List<DeferredHit>> hitsByResult = new LinkedHashMap<>();
    for (DeferredHit deferred : DeferredHit.listHits(aggregations)) {
      NodeResult nodeResult = getNodeResult(deferred);
      if (nodeResult.findContent(deferred) == null) {
        hitsByResult.computeIfAbsent(nodeResult, _ -> new ArrayList<>()).add(deferred);
      }
    }
    return hitsByResult;
  }

  /** Returns the aggregations with the content of every hit, of which none may be missing. */
  List<AggregationResult> insertContents() {
    return nodeResultsByOrdinal.isEmpty()
        ? aggregations
        : DeferredHit.replaceHits(
            aggregations,
            deferred ->
                deferred
                    .hit()
                    .withContent(requireNonNull(getNodeResult(deferred).findContent(deferred))));
  }

  private NodeResult getNodeResult(DeferredHit deferred) {
    return requireNonNull(nodeResultsByOrdinal.get(deferred.hit().shardOrdinal()));
  }
}
