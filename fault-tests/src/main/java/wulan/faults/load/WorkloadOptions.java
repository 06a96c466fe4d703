package wulan.faults.load;

import picocli.CommandLine.Option;

/** The size of a {@link Workload}. */
public final class WorkloadOptions {
  @Option(
      names = "--index",
      paramLabel = "NAME",
      description = "The index to create, and the prefix of the others. It must not exist.")
  public String indexName = "history-" + System.currentTimeMillis();

  @Option(names = "--shards", paramLabel = "COUNT", description = "The shards of the index.")
  public int shardCount = 6;

  @Option(names = "--replicas", paramLabel = "COUNT", description = "The replicas of each shard.")
  public int replicaCount = 1;

  @Option(
      names = "--rate",
      paramLabel = "COUNT",
      description = "Operations a second, over all nodes. One has up to four requests.")
  public int operationsPerSecond = 300;

  @Option(
      names = "--bulk-size",
      paramLabel = "COUNT",
      description = "The items of a bulk request. 6%% of the operations send one.")
  public int bulkSize = 8;

  @Option(
      names = "--padding",
      paramLabel = "BYTES",
      description = "Random text in each document. More makes the WAL roll over sooner.")
  public int paddingLength = 500;

  @Option(
      names = "--dynamic-fields",
      description =
          "New documents add fields to the mapping, and searches filter on them. Such writes fail while there is no master.")
  public boolean dynamicFields;

  @Option(
      names = "--live-reindex",
      description = "Makes --index an alias, which live reindexes keep moving to new indices.")
  public boolean liveReindex;

  @Option(names = "--seed", description = "Selects the operations and keys.")
  public long seed = 1;

  @Option(
      names = "--recovery-timeout",
      paramLabel = "SECONDS",
      description = "How long to wait for green before and after the load.")
  public int recoveryTimeoutSeconds = 180;
}
