package wulan.api.aggregation;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import wulan.api.aggregation.AggregationResult.TopHits;
import wulan.api.search.Hit;

/**
 * A hit of {@code top_hits} whose content is fetched only if it is in the response. Most of a
 * node's buckets and hits are not.
 *
 * @param path the index of the aggregation and of each of its ancestors among its siblings,
 *     outermost first
 */
public record DeferredHit(List<Integer> path, Hit hit) {
  /** Returns whether {@code aggregations} or their descendants have hits. */
  public static boolean hasTopHits(List<Aggregation> aggregations) {
    for (Aggregation aggregation : aggregations) {
      if (aggregation.type() instanceof AggregationType.TopHits
          || hasTopHits(aggregation.children())) {
        return true;
      }
    }
    return false;
  }

  /** Returns the hits of {@code results} that have no content. */
  public static List<DeferredHit> listHits(List<AggregationResult> results) {
    List<DeferredHit> hits = new ArrayList<>();
    addHits(results, List.of(), hits);
    return hits;
  }

  /** Returns {@code results} with what {@code fetcher} returns for each hit without content. */
  public static List<AggregationResult> replaceHits(
      List<AggregationResult> results, Function<DeferredHit, Hit> fetcher) {
    return replaceHits(results, List.of(), fetcher);
  }

  private static void addHits(
      List<AggregationResult> results, List<Integer> parentPath, List<DeferredHit> deferredHits) {
    for (int i = 0; i < results.size(); i++) {
      List<Integer> path = extendPath(parentPath, i);
      if (results.get(i) instanceof TopHits(var hits)) {
        hits.hits().stream()
            .filter(hit -> hit.content() == null)
            .forEach(hit -> deferredHits.add(new DeferredHit(path, hit)));
      }
      results.get(i).buckets().forEach(bucket -> addHits(bucket.children(), path, deferredHits));
    }
  }

  private static List<AggregationResult> replaceHits(
      List<AggregationResult> results,
      List<Integer> parentPath,
      Function<DeferredHit, Hit> fetcher) {
    List<AggregationResult> replaced = new ArrayList<>(results.size());
    for (AggregationResult result : results) {
      replaced.add(replaceInResult(result, extendPath(parentPath, replaced.size()), fetcher));
    }
    return replaced;
  }

  private static AggregationResult replaceInResult(
      AggregationResult result, List<Integer> path, Function<DeferredHit, Hit> fetcher) {
    List<Bucket> buckets = new ArrayList<>(result.buckets().size());
    for (Bucket bucket : result.buckets()) {
      List<AggregationResult> children = replaceHits(bucket.children(), path, fetcher);
      buckets.add(new Bucket(bucket.key(), bucket.docCount(), bucket.resolvedError(), children));
    }
    return switch (result) {
      case TopHits(var hits) ->
          new TopHits(
              hits.withHits(
                  hits.hits().stream()
                      .map(
                          hit ->
                              hit.content() != null
                                  ? hit
                                  : fetcher.apply(new DeferredHit(path, hit)))
                      .toList()));
      default -> result.withBuckets(buckets);
    };
  }

  private static List<Integer> extendPath(List<Integer> path, int index) {
    List<Integer> extended = new ArrayList<>(path);
    extended.add(index);
    return extended;
  }
}
