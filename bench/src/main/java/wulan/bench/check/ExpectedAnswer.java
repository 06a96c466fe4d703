package wulan.bench.check;

import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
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
  /** {@code group} is the seller if the query is collapsed, and otherwise the ID. */
  private record GroupHit(double sortValue, String group) {}

  private final Query query;

  /** The best hits up to the end of the query's page, with one hit for each group. */
  private final TreeSet<GroupHit> bestHits;

  private final Map<String, GroupHit> bestHitsByGroup = new HashMap<>();

  private final Map<Facet, Map<String, Long>> facets = new EnumMap<>(Facet.class);

  private int matchCount;

  /** Listings on the edge of a geo radius, which may or may not match. */
  private int ambiguousCount;

  ExpectedAnswer(Query query) {
    this.query = query;
    Comparator<GroupHit> ascending = Comparator.comparingDouble(GroupHit::sortValue);
    bestHits =
        new TreeSet<>(
            (query.sort().isDescending() ? ascending.reversed() : ascending)
                .thenComparing(GroupHit::group));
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
    offerHit(
        new GroupHit(
            query.sort().computeValue(listing),
            query.isCollapsed() ? listing.seller() : Integer.toString(listing.id())));
    if (query.hasFacets()) {
      for (Facet facet : Facet.values()) {
        facets
            .computeIfAbsent(facet, _ -> new TreeMap<>())
            .merge(facet.getBucketKey(listing), 1L, Long::sum);
      }
    }
  }

  private void offerHit(GroupHit hit) {
    GroupHit previous = bestHitsByGroup.get(hit.group());
    if (previous != null) {
      if (bestHits.comparator().compare(previous, hit) <= 0) {
        return;
      }
      bestHits.remove(previous);
    }
    bestHits.add(hit);
    bestHitsByGroup.put(hit.group(), hit);
    if (bestHits.size() > query.from() + Query.PAGE_SIZE) {
      bestHitsByGroup.remove(bestHits.removeLast().group());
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
    List<Double> sortValues = bestHits.stream().map(GroupHit::sortValue).toList();
    int hitCount = Math.max(0, sortValues.size() - query.from());
    if (answer.hits.size() != hitCount) {
      return new Violation(
          Reason.WRONG_COUNT,
          "expected %d hits, but there were %d".formatted(hitCount, answer.hits.size()));
    }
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
