package wulan.bench.check;

import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import wulan.bench.check.SearchAnswer.Hit;
import wulan.bench.check.Violation.Reason;
import wulan.bench.workload.Facet;
import wulan.bench.workload.Listing;
import wulan.bench.workload.Query;
import wulan.bench.workload.Sort;

/**
 * Checks answers while writes are in flight. Each method returns the first violation, or null.
 * Thread-safe.
 */
public final class AnswerChecker {
  private final Model model;

  public AnswerChecker(Model model) {
    this.model = model;
  }

  /**
   * @param minimumRevision the acknowledged revision at the time the get was sent
   * @param listing the document, or null if it was not found
   */
  public @Nullable Violation checkGet(
      int index, int slot, int minimumRevision, @Nullable Listing listing) {
    int id = model.getPartition().getId(slot);
    boolean isCurrent =
        listing == null
            ? model.getIndex(index).mayBeAbsent(slot, minimumRevision)
            : listing.revision() >= minimumRevision;
    if (!isCurrent) {
      String actual = listing == null ? "not found" : "revision " + listing.revision();
      return new Violation(
          Reason.STALE_READ,
          "%s: expected revision %d or later, but was %s"
              .formatted(formatName(index, id), minimumRevision, actual));
    }
    return listing == null ? null : checkContent(index, Integer.toString(id), listing);
  }

  /**
   * @param startMillis when the search was sent, on the model's time scale
   */
  public @Nullable Violation checkSearch(Query query, SearchAnswer answer, int startMillis) {
    Violation violation = checkShards(answer);
    if (violation == null) {
      violation = checkHits(query, answer);
    }
    if (violation == null && !answer.isPartial()) {
      violation = checkCounts(query, answer);
    }
    if (violation == null) {
      violation = checkStaleness(query.index(), answer, startMillis);
    }
    return violation == null ? null : addQuery(violation, query);
  }

  Violation addQuery(Violation violation, Query query) {
    String indexName = model.getDataset().getIndexName(query.index());
    return new Violation(
        violation.reason(),
        violation.description() + "; query on " + indexName + ": " + query.formatJson(false));
  }

  private @Nullable Violation checkShards(SearchAnswer answer) {
    int shardCount = model.getDataset().shardCount();
    if (answer.totalShardCount == shardCount
        && answer.successfulShardCount + answer.failedShardCount == shardCount) {
      return null;
    }
    return new Violation(
        Reason.SHARD_ACCOUNTING,
        "expected %d shards, but _shards had total %d, successful %d and failed %d"
            .formatted(
                shardCount,
                answer.totalShardCount,
                answer.successfulShardCount,
                answer.failedShardCount));
  }

  private @Nullable Violation checkHits(Query query, SearchAnswer answer) {
    Sort sort = query.sort();
    double previousValue =
        sort.isDescending() ? Double.POSITIVE_INFINITY : Double.NEGATIVE_INFINITY;
    Set<String> ids = HashSet.newHashSet(Query.PAGE_SIZE);
    Set<String> sellers = new HashSet<>();
    for (Hit hit : answer.hits) {
      Violation violation = checkContent(query.index(), hit.id(), hit.listing());
      if (violation != null) {
        return violation;
      }
      if (!query.mayMatch(hit.listing())) {
        return new Violation(Reason.FILTER_MISMATCH, "hit does not match: " + hit.listing());
      }
      double value = hit.sortValue();
      double expectedValue = sort.computeValue(hit.listing());
      boolean isOrdered = sort.isDescending() ? value <= previousValue : value >= previousValue;
      if (!isOrdered || !sort.acceptsValue(expectedValue, value)) {
        return new Violation(
            Reason.WRONG_ORDER,
            "hit %s has sort value %s after %s; its _source gives %s"
                .formatted(hit.id(), value, previousValue, sort.describeValue(expectedValue)));
      }
      if (!ids.add(hit.id())) {
        return new Violation(Reason.WRONG_COUNT, "hit " + hit.id() + " occurs twice");
      }
      if (query.isCollapsed() && !sellers.add(hit.listing().seller())) {
        return new Violation(
            Reason.WRONG_COUNT, "seller " + hit.listing().seller() + " occurs twice");
      }
      previousValue = value;
    }
    return null;
  }

  private static @Nullable Violation checkCounts(Query query, SearchAnswer answer) {
    long total = answer.totalHitCount;
    int expectedHitCount = Math.clamp(total - query.from(), 0, Query.PAGE_SIZE);
    // The total of a collapsed search counts listings, which may all belong to one seller.
    int minHitCount = query.isCollapsed() ? Math.min(1, expectedHitCount) : expectedHitCount;
    if (total < 0 || answer.hits.size() < minHitCount || answer.hits.size() > expectedHitCount) {
      return new Violation(
          Reason.WRONG_COUNT,
          "expected %d hits for total %d, but there were %d"
              .formatted(expectedHitCount, total, answer.hits.size()));
    }
    if (query.hasFacets()) {
      for (Facet facet : Facet.values()) {
        Map<String, Long> buckets = answer.facets.getOrDefault(facet.getField(), Map.of());
        long sum = buckets.values().stream().mapToLong(Long::longValue).sum();
        boolean mayOmitBuckets = buckets.size() == Facet.MAX_BUCKET_COUNT;
        if ((sum > total && answer.isTotalExact) || (sum < total && !mayOmitBuckets)) {
          return new Violation(
              Reason.WRONG_COUNT,
              "facet %s sums to %d, but the total is %d".formatted(facet.getField(), sum, total));
        }
      }
    }
    return null;
  }

  private @Nullable Violation checkStaleness(int index, SearchAnswer answer, int startMillis) {
    for (Hit hit : answer.hits) {
      int slot = model.getPartition().findSlot(hit.listing().id());
      int revision = hit.listing().revision();
      if (slot >= 0 && model.getIndex(index).isStale(slot, revision, startMillis)) {
        return new Violation(
            Reason.STALE_HIT,
            "hit %s has revision %d, which was replaced before the visibility bound"
                .formatted(hit.id(), revision));
      }
    }
    return null;
  }

  /** Checks that a document is a written revision. Any generator's listing can be derived. */
  private @Nullable Violation checkContent(int index, String documentId, Listing listing) {
    int id = listing.id();
    int revision = listing.revision();
    if (id < 0 || revision < 0 || !documentId.equals(Integer.toString(id))) {
      return new Violation(
          Reason.WRONG_CONTENT, "document " + documentId + " has the _source " + listing);
    }
    IndexModel indexModel = model.getIndex(index);
    int slot = model.getPartition().findSlot(id);
    boolean isOwned = slot >= 0;
    if ((isOwned && revision > indexModel.getIssuedRevision(slot))
        || !model.getGenerator().isPresent(index, id, revision)) {
      return new Violation(
          Reason.UNWRITTEN_REVISION,
          formatName(index, id) + ": no document was written at revision " + revision);
    }
    int bumpSecond =
        isOwned
            ? indexModel.getBumpSecond(slot, revision, listing.getBumpSecond())
            : listing.getBumpSecond();
    Listing expected = model.getGenerator().generateListing(index, id, revision, bumpSecond);
    return expected.equals(listing)
        ? null
        : new Violation(
            Reason.WRONG_CONTENT,
            formatName(index, id) + ": expected " + expected + ", but was " + listing);
  }

  private String formatName(int index, int id) {
    return model.getDataset().getIndexName(index) + "/" + id;
  }
}
