package wulan.bench;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import wulan.bench.workload.Dataset;
import wulan.bench.workload.Profile;
import wulan.bench.workload.Traffic;

/** The options that define the data and the traffic. */
final class WorkloadOptions {
  @Option(
      names = "--profile",
      paramLabel = "NAME",
      description =
          "market (default), unique, full-shards, wide, large, production, production-small or site.")
  String profileName = Profile.MARKET.toString();

  @Option(
      names = "--indices",
      paramLabel = "N",
      description = "Default: from the profile and the number of data nodes.")
  @Nullable Integer indexCount;

  @Option(
      names = "--shards",
      paramLabel = "N",
      description = "Primary shards of each index. Default: from the profile.")
  @Nullable Integer shardCount;

  @Option(
      names = "--listings-per-shard",
      paramLabel = "N",
      description = "Default: from the profile.")
  @Nullable Integer listingsPerShard;

  @Option(
      names = "--listing-bytes",
      paramLabel = "N",
      description = "Enlarges listings to about N bytes. Default: 150000 for large, otherwise 0.")
  @Nullable Integer listingBytes;

  @Option(
      names = "--whole-sources",
      description = "Hits also return the details that enlarge a listing.")
  boolean fetchesDetails;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "The seed of the data and the traffic. Default: 1.")
  long seed = 1;

  @Option(
      names = "--index-prefix",
      paramLabel = "TEXT",
      description =
          "The load phase replaces the indices PREFIX0, PREFIX1, ... Default: bench-PROFILE-.")
  @Nullable String indexPrefix;

  @Option(
      names = "--refresh-interval",
      paramLabel = "VALUE",
      description = "The indices' refresh_interval. Default: not sent.")
  @Nullable String refreshInterval;

  @Option(
      names = "--index-setting",
      paramLabel = "KEY=VALUE",
      description = "Another index setting. Repeatable.")
  Map<String, String> indexSettings = new LinkedHashMap<>();

  @Option(
      names = "--mix",
      paramLabel = "U:S[:G]",
      description = "The ratio of updates, searches and gets. Default: 12:5:1.")
  String mix = "12:5:1";

  @Option(
      names = "--bulk-size",
      paramLabel = "N",
      description = "Writes in each request of the run. Default: from the profile.")
  @Nullable Integer bulkSize;

  @Option(
      names = "--fresh-percent",
      paramLabel = "N",
      description =
          "The percentage of keyword searches that have a freshness decay. Default: 25 for the"
              + " production profiles, otherwise 0.")
  @Nullable Integer freshPercent;

  @Option(
      names = "--constant-size",
      description = "Creates no new IDs, so the number of listings does not depend on the rate.")
  boolean hasConstantSize;

  Dataset createDataset(IntSupplier dataNodeCountSupplier) {
    Profile profile = Profile.parseName(profileName);
    int dataNodeCount = dataNodeCountSupplier.getAsInt();
    int shards = Objects.requireNonNullElse(shardCount, profile.getShardCount(dataNodeCount));
    return new Dataset(
        seed,
        Objects.requireNonNullElse(indexPrefix, "bench-" + profile + "-"),
        Objects.requireNonNullElse(indexCount, profile.getIndexCount(dataNodeCount, shards)),
        shards,
        Objects.requireNonNullElse(listingsPerShard, profile.getListingsPerShard()),
        Objects.requireNonNullElse(listingBytes, profile.getListingBytes()),
        fetchesDetails);
  }

  Traffic createTraffic() {
    Profile profile = Profile.parseName(profileName);
    Traffic traffic =
        Traffic.parseMix(
                mix,
                Objects.requireNonNullElse(bulkSize, profile.getBulkSize()),
                profile.hasUniqueQueries())
            .withQueryOptions(
                Objects.requireNonNullElse(freshPercent, profile.getFreshPercent()),
                profile.hasUnseededQueries())
            .withSiteOperations(profile == Profile.SITE);
    return hasConstantSize ? traffic.excludeNewListings() : traffic;
  }

  Map<String, String> createIndexSettings() {
    Map<String, String> settings = new LinkedHashMap<>(indexSettings);
    if (refreshInterval != null) {
      settings.put("refresh_interval", refreshInterval);
    }
    return settings;
  }
}
