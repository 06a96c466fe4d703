package wulan.bench.run;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import wulan.bench.check.Model;
import wulan.bench.workload.Dataset;
import wulan.bench.workload.OperationKind;
import wulan.bench.workload.Partition;
import wulan.bench.workload.Query;
import wulan.bench.workload.Traffic;
import wulan.bench.workload.Write;

class OperationSamplerTest {
  private static final int LISTING_COUNT = 20_000;
  private static final Dataset DATASET = new Dataset(1, "test-", 1, 1, LISTING_COUNT);
  private static final Traffic TRAFFIC = Traffic.parseMix("1:0", 1, false);

  @Test
  void createsNewIdsInEightPercentOfWrites() {
    assertThat(countNewIds(TRAFFIC, 10_000)).isBetween(700L, 900L);
  }

  @Test
  void createsNoNewIdsAtConstantSize() {
    assertThat(countNewIds(TRAFFIC.excludeNewListings(), 10_000)).isZero();
  }

  @Test
  void repeatsTheQueriesOfASeedUnlessTheyAreUnseeded() {
    Traffic seeded = Traffic.parseMix("0:1", 1, true);
    assertThat(sampleQueries(seeded)).isEqualTo(sampleQueries(seeded));
    Traffic unseeded = seeded.withQueryOptions(0, true).excludeNewListings();
    assertThat(sampleQueries(unseeded)).doesNotContainAnyElementsOf(sampleQueries(unseeded));
  }

  @Test
  void sendsAThirdOfSiteWritesAsWholeDocumentsWithExternalVersions() {
    OperationSampler sampler = createSampler(TRAFFIC.withSiteOperations(true));
    SplittableRandom random = new SplittableRandom(1);
    List<Write> writes = Stream.generate(() -> sampler.beginWrite(random)).limit(3000).toList();
    assertThat(writes.stream().filter(Write::isFeedEvent).count()).isBetween(900L, 1100L);
    Write write =
        writes.stream()
            .filter(other -> other.isFeedEvent() && other.kind() == OperationKind.PRICE)
            .findFirst()
            .orElseThrow();
    assertThat(new String(Write.createBulkCall(DATASET, List.of(write)).body(), UTF_8))
        .isEqualTo(
            """
            {"index":{"_index":"test-0","_id":"%d","version_type":"external","version":2}}
            %s
            """
                .formatted(write.listing().id(), write.listing().appendJson(new StringBuilder())));
    assertThat(write.createCall(DATASET).path()).endsWith("?version_type=external&version=2");
  }

  @Test
  void importsNewIdsUnlessTheSizeIsConstant() {
    SplittableRandom random = new SplittableRandom(1);
    assertThat(createSampler(TRAFFIC).beginImport(500, random))
        .hasSize(500)
        .allMatch(write -> write.isFeedEvent() && write.listing().id() >= LISTING_COUNT);
    assertThat(createSampler(TRAFFIC.excludeNewListings()).beginImport(500, random))
        .hasSize(500)
        .allMatch(write -> write.isFeedEvent() && write.listing().id() < LISTING_COUNT);
  }

  @Test
  void expiresEachListingOnceWhileItsWriteIsPending() {
    OperationSampler sampler = createSampler(TRAFFIC);
    SplittableRandom random = new SplittableRandom(1);
    List<Write> writes = new ArrayList<>(sampler.beginExpiry(500, random));
    assertThat(writes).hasSize(500);
    writes.addAll(sampler.beginExpiry(LISTING_COUNT, random));
    assertThat(writes).doesNotHaveDuplicates().allMatch(write -> write.kind().endsListing());
    assertThat(sampler.beginExpiry(500, random)).isEmpty();
  }

  private static List<Query> sampleQueries(Traffic traffic) {
    OperationSampler sampler = createSampler(traffic);
    SplittableRandom random = new SplittableRandom(1);
    return Stream.generate(() -> sampler.sampleQuery(random)).limit(20).toList();
  }

  private static OperationSampler createSampler(Traffic traffic) {
    Model model =
        new Model(DATASET, new Partition(LISTING_COUNT, 0, 1), Benchmark.DEFAULT_VISIBILITY_BOUND);
    return new OperationSampler(model, traffic);
  }

  private static long countNewIds(Traffic traffic, int writeCount) {
    OperationSampler sampler = createSampler(traffic);
    SplittableRandom random = new SplittableRandom(1);
    return Stream.generate(() -> sampler.beginWrite(random))
        .limit(writeCount)
        .map(write -> write.listing().id())
        .filter(id -> id >= LISTING_COUNT)
        .distinct()
        .count();
  }
}
