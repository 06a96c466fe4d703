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
 */
public record Traffic(
    int updateWeight,
    int searchWeight,
    int getWeight,
    int bulkSize,
    boolean hasUniqueQueries,
    boolean addsListings,
    int freshPercent,
    boolean hasUnseededQueries) {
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
        hasUnseededQueries);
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
        isUnseeded);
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
