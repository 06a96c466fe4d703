package wulan.bench.check;

import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import wulan.bench.check.Violation.Reason;
import wulan.bench.workload.Facet;
import wulan.bench.workload.Listing;
import wulan.bench.workload.Query;

/**
 * The exact answer to a query, computed by a scan of every listing. Its size does not depend on the
 * number of matches. Not thread-safe.
 */
final class ExpectedAnswer {
  private final Query query;
  private final Comparator<Double> hitOrder;

  /** The best sort values up to the end of the query's page. The head is the worst of them. */
  private final PriorityQueue<Double> bestSortValues;

  private final Map<Facet, Map<String, Long>> facets = new EnumMap<>(Facet.class);

  private int matchCount;

  /** Listings on the edge of a geo radius, which may or may not match. */
  private int ambiguousCount;

  ExpectedAnswer(Query query) {
    this.query = query;
    hitOrder = query.sort().isDescending() ? Comparator.reverseOrder() : Comparator.naturalOrder();
    bestSortValues = new PriorityQueue<>(hitOrder.reversed());
  }

  Query getQuery() {
    return query;
  }

  void addListing(Listing listing) {
    if (!query.mayMatch(listing)) {
      return;
    }
    if (!query.mustMatch(listing)) {
      ambiguousCount++;
      return;
    }
    matchCount++;
    bestSortValues.add(query.sort().computeValue(listing));
    if (bestSortValues.size() > query.from() + Query.PAGE_SIZE) {
      bestSortValues.remove();
    }
    if (query.hasFacets()) {
      for (Facet facet : Facet.values()) {
        facets
            .computeIfAbsent(facet, _ -> new TreeMap<>())
            .merge(facet.getBucketKey(listing), 1L, Long::sum);
      }
    }
  }

  /** Compares the total, the sort values and the facet counts. */
  @Nullable Violation compareWith(SearchAnswer answer) {
    long surplus = answer.totalHitCount - matchCount;
    if (!answer.isTotalExact || surplus < 0 || surplus > ambiguousCount) {
      return new Violation(
          Reason.WRONG_COUNT,
          "expected the exact total %d, but was %d".formatted(matchCount, answer.totalHitCount));
    }
    Violation violation = surplus == 0 ? compareSortValues(answer) : null;
    return violation != null ? violation : compareFacets(answer);
  }

  private @Nullable Violation compareSortValues(SearchAnswer answer) {
    List<Double> sortValues = bestSortValues.stream().sorted(hitOrder).toList();
    int hitCount = Math.min(answer.hits.size(), sortValues.size() - query.from());
    for (int position = 0; position < hitCount; position++) {
      double expected = sortValues.get(query.from() + position);
      double actual = answer.hits.get(position).sortValue();
      if (!query.sort().acceptsValue(expected, actual)) {
        return new Violation(
            Reason.WRONG_ORDER,
            "expected sort value %s at position %d, but was %s"
                .formatted(query.sort().describeValue(expected), position, actual));
      }
    }
    return null;
  }

  private @Nullable Violation compareFacets(SearchAnswer answer) {
    for (Map.Entry<Facet, Map<String, Long>> entry : facets.entrySet()) {
      String field = entry.getKey().getField();
      Map<String, Long> expected = new TreeMap<>();
      entry.getValue().entrySet().stream()
          .sorted(
              Map.Entry.<String, Long>comparingByValue()
                  .reversed()) // Stable: ties stay in key order.
          .limit(Facet.MAX_BUCKET_COUNT)
          .forEach(bucket -> expected.put(bucket.getKey(), bucket.getValue()));
      Map<String, Long> actual = new TreeMap<>(answer.facets.getOrDefault(field, Map.of()));
      actual.values().removeIf(count -> count == 0);
      if (!expected.equals(actual)) {
        return new Violation(
            Reason.WRONG_COUNT,
            "facet %s: expected %s, but was %s".formatted(field, expected, actual));
      }
    }
    return null;
  }
}
