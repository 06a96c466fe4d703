package wulan.bench.workload;

import java.util.Arrays;
import java.util.Locale;

/**
 * A named workload. The production profiles have one index of a fixed size, and the size of the
 * others is proportional to the number of data nodes.
 */
public enum Profile {
  MARKET(20_000, 1, false),
  UNIQUE(20_000, 20, true),
  FULL_SHARDS(170_000, 1, false),
  WIDE(850, 1, false),
  LARGE(17_000, 1, false),
  PRODUCTION(170_000, 50, true),
  PRODUCTION_SMALL(170_000, 50, true),
  SITE(170_000, 50, true);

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
    return switch (this) {
      case MARKET, UNIQUE, FULL_SHARDS, LARGE -> 4;
      case WIDE -> Math.min(100, 5 * dataNodeCount);
      case PRODUCTION, SITE -> 100;
      case PRODUCTION_SMALL -> 10;
    };
  }

  public int getIndexCount(int dataNodeCount, int shardCount) {
    int primaryCount =
        switch (this) {
          case MARKET, UNIQUE, LARGE -> 4 * dataNodeCount;
          case FULL_SHARDS -> dataNodeCount;
          case WIDE -> 30 * dataNodeCount;
          case PRODUCTION, PRODUCTION_SMALL, SITE -> shardCount;
        };
    return Math.max(1, Math.round((float) primaryCount / shardCount));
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

  /** Returns the percentage of keyword searches that have a freshness decay. */
  public int getFreshPercent() {
    return isProduction() ? 25 : 0;
  }

  /** See {@link Traffic#hasUnseededQueries}. */
  public boolean hasUnseededQueries() {
    return isProduction();
  }

  private boolean isProduction() {
    return this == PRODUCTION || this == PRODUCTION_SMALL || this == SITE;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
