package wulan.bench.workload;

import java.util.List;
import java.util.stream.IntStream;

/** The indices of a benchmark and the seed of their content. */
public record Dataset(
    long seed, String indexPrefix, int indexCount, int shardCount, int listingsPerShard) {
  private static final int MAX_LISTINGS_PER_INDEX = 100_000_000;

  public Dataset {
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
