package wulan.bench.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import wulan.bench.check.Model;
import wulan.bench.workload.Dataset;
import wulan.bench.workload.Partition;
import wulan.bench.workload.Query;
import wulan.bench.workload.Traffic;

class OperationSamplerTest {
  private static final int LISTING_COUNT = 20_000;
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

  private static List<Query> sampleQueries(Traffic traffic) {
    OperationSampler sampler = createSampler(traffic);
    SplittableRandom random = new SplittableRandom(1);
    return Stream.generate(() -> sampler.sampleQuery(random)).limit(20).toList();
  }

  private static OperationSampler createSampler(Traffic traffic) {
    Model model =
        new Model(
            new Dataset(1, "test-", 1, 1, LISTING_COUNT),
            new Partition(LISTING_COUNT, 0, 1),
            Benchmark.DEFAULT_VISIBILITY_BOUND);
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
