package wulan.bench.workload;

import java.util.Arrays;
import java.util.Locale;

/** A named workload whose size is proportional to the number of data nodes. */
public enum Profile {
  MARKET(20_000, 1, false),
  UNIQUE(20_000, 20, true),
  FULL_SHARDS(170_000, 1, false),
  WIDE(850, 1, false),
  LARGE(17_000, 1, false);

  private final int listingsPerShard;
  private final int bulkSize;
  private final boolean hasUniqueQueries;

  Profile(int listingsPerShard, int bulkSize, boolean hasUniqueQueries) {
    this.listingsPerShard = listingsPerShard;
    this.bulkSize = bulkSize;
    this.hasUniqueQueries = hasUniqueQueries;
  }

  public static Profile parseName(String name) {
    return Arrays.stream(values())
        .filter(profile -> profile.toString().equals(name))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "profile must be one of " + Arrays.toString(values()) + ", but was " + name));
  }

  public int getShardCount(int dataNodeCount) {
    return this == WIDE ? Math.min(100, 5 * dataNodeCount) : 4;
  }

  /** Returns the index count that gives each data node the profile's number of primaries. */
  public int getIndexCount(int dataNodeCount, int shardCount) {
    int primariesPerNode =
        switch (this) {
          case MARKET, UNIQUE, LARGE -> 4;
          case FULL_SHARDS -> 1;
          case WIDE -> 30;
        };
    return Math.max(1, Math.round((float) primariesPerNode * dataNodeCount / shardCount));
  }

  public int getListingsPerShard() {
    return listingsPerShard;
  }

  /** Returns the size of a listing with details, or 0 if the listings have none. */
  public int getListingBytes() {
    return this == LARGE ? 150_000 : 0;
  }

  public int getBulkSize() {
    return bulkSize;
  }

  public boolean hasUniqueQueries() {
    return hasUniqueQueries;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
