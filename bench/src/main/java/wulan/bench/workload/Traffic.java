package wulan.bench.workload;

/**
 * The composition of the load. The weights count operations, not requests.
 *
 * @param bulkSize the writes in one {@code _bulk} request, or 1 for single-document requests
 * @param hasUniqueQueries whether every query is new instead of drawn from a Zipf distribution
 * @param addsListings whether some writes create new IDs, so that the indices grow during a run
 * @param freshPercent the percentage of keyword searches that have a freshness decay
 * @param hasUnseededQueries whether queries are independent of the seed, so that a second run at
 *     the same rate does not repeat those of the first
 * @param hasSiteOperations whether the load includes the searches, the feed and the bursts of
 *     {@link Profile#SITE}
 */
public record Traffic(
    int updateWeight,
    int searchWeight,
    int getWeight,
    int bulkSize,
    boolean hasUniqueQueries,
    boolean addsListings,
    int freshPercent,
    boolean hasUnseededQueries,
    boolean hasSiteOperations) {
  private static final double BURST_FRACTION = 0.1;

  public Traffic {
    if (updateWeight + searchWeight + getWeight <= 0 || bulkSize < 1) {
      throw new IllegalArgumentException(
          "the sum of the weights and bulkSize must be positive, but were %d:%d:%d and %d"
              .formatted(updateWeight, searchWeight, getWeight, bulkSize));
    }
    if (freshPercent < 0 || freshPercent > 100) {
      throw new IllegalArgumentException(
          "freshPercent must be from 0 to 100, but was " + freshPercent);
    }
  }

  /** Parses {@code mix} as {@code UPDATES:SEARCHES[:GETS]}. */
  public static Traffic parseMix(String mix, int bulkSize, boolean hasUniqueQueries) {
    if (!mix.matches("\\d{1,6}(:\\d{1,6}){1,2}")) {
      throw new IllegalArgumentException("mix must be UPDATES:SEARCHES[:GETS], but was " + mix);
    }
    String[] weights = (mix + ":0").split(":");
    return new Traffic(
        Integer.parseInt(weights[0]),
        Integer.parseInt(weights[1]),
        Integer.parseInt(weights[2]),
        bulkSize,
        hasUniqueQueries,
        true,
        0,
        false,
        false);
  }

  public Traffic excludeNewListings() {
    return new Traffic(
        updateWeight,
        searchWeight,
        getWeight,
        bulkSize,
        hasUniqueQueries,
        false,
        freshPercent,
        hasUnseededQueries,
        hasSiteOperations);
  }

  public Traffic withQueryOptions(int newFreshPercent, boolean isUnseeded) {
    return new Traffic(
        updateWeight,
        searchWeight,
        getWeight,
        bulkSize,
        hasUniqueQueries,
        addsListings,
        newFreshPercent,
        isUnseeded,
        hasSiteOperations);
  }

  public Traffic withSiteOperations(boolean isIncluded) {
    return new Traffic(
        updateWeight,
        searchWeight,
        getWeight,
        bulkSize,
        hasUniqueQueries,
        addsListings,
        freshPercent,
        hasUnseededQueries,
        isIncluded);
  }

  /**
   * Returns the fraction of all operations that are writes in bursts. The weights divide the rest.
   */
  public double getBurstFraction() {
    return hasSiteOperations && updateWeight > 0 ? BURST_FRACTION : 0;
  }

  /** Returns whether the load has searches of {@code kind}. */
  public boolean includesSearch(OperationKind kind) {
    return kind == OperationKind.FRESH_KEYWORDS
        ? freshPercent > 0
        : kind.isSearch() && (hasSiteOperations || !kind.isSiteSearch());
  }

  public double getWriteRequestsPerOperation() {
    return (double) updateWeight / bulkSize / getTotalWeight();
  }

  public double getSearchesPerOperation() {
    return (double) searchWeight / getTotalWeight();
  }

  public double getRequestsPerOperation() {
    return getWriteRequestsPerOperation() + (double) (searchWeight + getWeight) / getTotalWeight();
  }

  private int getTotalWeight() {
    return updateWeight + searchWeight + getWeight;
  }
}
