package wulan.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;
import wulan.bench.workload.Dataset;
import wulan.bench.workload.ListingGenerator;
import wulan.bench.workload.OperationKind;
import wulan.bench.workload.Query;
import wulan.bench.workload.QueryGenerator;
import wulan.bench.workload.Traffic;

class WorkloadOptionsTest {
  private static final int QUERY_COUNT = 5000;

  /** Published figures are comparable only while these profiles send the same requests. */
  @ParameterizedTest
  @CsvSource({
    "market, 4, 4, 1, 52892487",
    "unique, 4, 4, 20, 957362011",
    "full-shards, 1, 4, 1, 2696688900",
    "wide, 6, 20, 1, 2449663436",
    "large, 4, 4, 1, 2628700467"
  })
  void keepsTheSizesAndQueriesOfProfilesWithoutDecay(
      String profile, int indexCount, int shardCount, int bulkSize, long expectedChecksum) {
    WorkloadOptions options = parseOptions("--profile", profile);
    Dataset dataset = options.createDataset(() -> 4);
    assertThat(dataset.indexCount()).isEqualTo(indexCount);
    assertThat(dataset.shardCount()).isEqualTo(shardCount);
    assertThat(options.createTraffic().bulkSize()).isEqualTo(bulkSize);
    assertThat(options.createTraffic().hasUnseededQueries()).isFalse();
    CRC32 checksum = new CRC32();
    sampleQueries(options)
        .forEach(query -> checksum.update(query.createCall(dataset, false).body()));
    assertThat(checksum.getValue()).isEqualTo(expectedChecksum);
  }

  @ParameterizedTest
  @CsvSource({"production, 2, 100", "production, 400, 100", "production-small, 40, 10"})
  void createsOneProductionIndexOnAnyCluster(String profile, int dataNodeCount, int shardCount) {
    assertThat(parseOptions("--profile", profile).createDataset(() -> dataNodeCount))
        .isEqualTo(new Dataset(1, "bench-" + profile + "-", 1, shardCount, 170_000));
  }

  @ParameterizedTest
  @CsvSource({"production", "production-small"})
  void sendsDistinctProductionQueriesOfWhichATenthHaveADecay(String profile) {
    WorkloadOptions options = parseOptions("--profile", profile, "--constant-size");
    assertThat(options.createTraffic().hasUnseededQueries()).isTrue();
    List<Query> queries = sampleQueries(options);
    assertThat(queries.stream().map(Query::filters).distinct().count()).isEqualTo(QUERY_COUNT);
    assertThat(countQueries(queries, OperationKind.FRESH_KEYWORDS)).isBetween(430L, 570L);
    assertThat(countQueries(queries, OperationKind.KEYWORDS)).isBetween(1400L, 1600L);
  }

  @ParameterizedTest
  @CsvSource({"0, FRESH_KEYWORDS", "100, KEYWORDS"})
  void overridesTheFreshPercentOfTheProfile(String percent, OperationKind absentKind) {
    WorkloadOptions options =
        parseOptions("--profile", "production-small", "--fresh-percent", percent);
    assertThat(countQueries(sampleQueries(options), absentKind)).isZero();
  }

  @Test
  void rejectsFreshPercentOutOfRange() {
    assertThatIllegalArgumentException()
        .isThrownBy(parseOptions("--fresh-percent", "101")::createTraffic)
        .withMessage("freshPercent must be from 0 to 100, but was 101");
  }

  private static WorkloadOptions parseOptions(String... arguments) {
    return CommandLine.populateCommand(new WorkloadOptions(), arguments);
  }

  private static List<Query> sampleQueries(WorkloadOptions options) {
    Traffic traffic = options.createTraffic();
    QueryGenerator generator =
        new QueryGenerator(
            new ListingGenerator(options.createDataset(() -> 4)),
            traffic.hasUniqueQueries(),
            traffic.freshPercent());
    SplittableRandom random = new SplittableRandom(1);
    return Stream.generate(() -> generator.sampleQuery(0, random)).limit(QUERY_COUNT).toList();
  }

  private static long countQueries(List<Query> queries, OperationKind kind) {
    return queries.stream().filter(query -> query.kind() == kind).count();
  }
}
