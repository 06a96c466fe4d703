package wulan.bench.workload;

import java.util.List;
import java.util.stream.IntStream;

/**
 * The indices of a benchmark and the seed of their content.
 *
 * @param listingBytes the size of a listing with {@link ListingDetails}, or 0 for none
 * @param fetchesDetails whether hits include those details
 */
public record Dataset(
    long seed,
    String indexPrefix,
    int indexCount,
    int shardCount,
    int listingsPerShard,
    int listingBytes,
    boolean fetchesDetails) {
  private static final int MAX_LISTINGS_PER_INDEX = 100_000_000;

  private static final int MAX_BATCH_BYTES = 4 << 20;

  public Dataset {
    if (listingBytes != 0 && listingBytes < ListingDetails.MIN_LISTING_BYTES) {
      throw new IllegalArgumentException(
          "listingBytes must be 0 or at least %d, but was %d"
              .formatted(ListingDetails.MIN_LISTING_BYTES, listingBytes));
    }
    if (!indexPrefix.matches("[a-z][a-z0-9_-]*")) {
      throw new IllegalArgumentException(
          "indexPrefix must match [a-z][a-z0-9_-]*, but was " + indexPrefix);
    }
    if (indexCount < 1 || shardCount < 1 || listingsPerShard < 1) {
      throw new IllegalArgumentException(
          "indexCount, shardCount and listingsPerShard must be at least 1, but were %d, %d and %d"
              .formatted(indexCount, shardCount, listingsPerShard));
    }
    if ((long) shardCount * listingsPerShard > MAX_LISTINGS_PER_INDEX) {
      throw new IllegalArgumentException(
          "shardCount * listingsPerShard must be at most %d, but was %d * %d"
              .formatted(MAX_LISTINGS_PER_INDEX, shardCount, listingsPerShard));
    }
  }

  /** Creates a dataset of listings without details. */
  public Dataset(
      long seed, String indexPrefix, int indexCount, int shardCount, int listingsPerShard) {
    this(seed, indexPrefix, indexCount, shardCount, listingsPerShard, 0, false);
  }

  /** Describes what the load phase writes, which does not depend on {@code fetchesDetails}. */
  public String describeContent() {
    return new Dataset(
            seed, indexPrefix, indexCount, shardCount, listingsPerShard, listingBytes, false)
        .toString();
  }

  /** Returns the {@code mappings} of each index. */
  public String getMappings() {
    return listingBytes == 0
        ? Listing.MAPPINGS
        : Listing.MAPPINGS.replaceFirst("}}$", "," + ListingDetails.MAPPING + "}}");
  }

  /** Returns how many listings one request can send or fetch, at most {@code maxCount}. */
  public int computeBatchSize(int maxCount) {
    return Math.clamp(MAX_BATCH_BYTES / Math.max(1, listingBytes), 1, maxCount);
  }

  public String getIndexName(int index) {
    return indexPrefix + index;
  }

  public List<String> getIndexNames() {
    return IntStream.range(0, indexCount).mapToObj(this::getIndexName).toList();
  }

  /** Returns the number of listings that the load phase writes to each index. */
  public int getListingsPerIndex() {
    return shardCount * listingsPerShard;
  }

  int getSellerCount() {
    return Math.max(1, getListingsPerIndex() / 10);
  }
}
