package wulan.bench.workload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import wulan.bench.http.HttpCall;

class WorkloadTest {
  private static final ObjectMapper MAPPER = new ObjectMapper();
  private static final Dataset DATASET = new Dataset(1, "test-", 2, 2, 500);
  private static final ListingGenerator GENERATOR = new ListingGenerator(DATASET);

  @Test
  void samplesRanksWithZipfFrequencies() {
    Zipf zipf = new Zipf(50, 1);
    SplittableRandom random = new SplittableRandom(1);
    int sampleCount = 2_000_000;
    int[] counts = new int[50];
    for (int sample = 0; sample < sampleCount; sample++) {
      counts[zipf.sampleRank(random)]++;
    }
    double harmonicNumber = IntStream.rangeClosed(1, 50).mapToDouble(rank -> 1.0 / rank).sum();
    for (int rank = 0; rank < 50; rank++) {
      assertThat((double) counts[rank])
          .isCloseTo(sampleCount / harmonicNumber / (rank + 1), withinPercentage(5));
    }
  }

  @Test
  void derivesListingsFromTheSeed() {
    Listing listing = GENERATOR.generateLoadedListing(1, 7);
    assertThat(new ListingGenerator(DATASET).generateLoadedListing(1, 7)).isEqualTo(listing);
    assertThat(new ListingGenerator(new Dataset(2, "test-", 2, 2, 500)).generateLoadedListing(1, 7))
        .isNotEqualTo(listing);
    assertThat(GENERATOR.generateLoadedListing(0, 7)).isNotEqualTo(listing);
  }

  @Property(tries = 50)
  void applyingEachWriteProducesTheDerivedRevision(@ForAll @IntRange(max = 999) int id)
      throws IOException {
    ObjectNode stored = null;
    for (int revision = 0; revision < 100; revision++) {
      Listing listing = GENERATOR.generateListing(0, id, revision, 1000);
      HttpCall call =
          new Write(0, GENERATOR.getWriteKind(0, id, revision), listing).createCall(DATASET);
      JsonNode body = MAPPER.readTree(new String(call.body(), UTF_8));
      switch (call.method()) {
        case "PUT" -> stored = (ObjectNode) body;
        case "POST" -> stored.setAll((ObjectNode) body.get("doc"));
        default -> stored = null;
      }
      boolean isPresent = GENERATOR.isPresent(0, id, revision);
      assertThat(stored)
          .isEqualTo(
              isPresent
                  ? MAPPER.readTree(listing.appendJson(new StringBuilder()).toString())
                  : null);
    }
  }

  @Property(tries = 50)
  void assignsEachIdToExactlyOneGenerator(@ForAll @IntRange(min = 1, max = 17) int generatorCount) {
    List<Partition> partitions =
        IntStream.range(0, generatorCount)
            .mapToObj(index -> new Partition(100, index, generatorCount))
            .toList();
    for (int id : IntStream.range(0, 200).toArray()) {
      assertThat(partitions)
          .filteredOn(partition -> partition.findSlot(id) >= 0)
          .singleElement()
          .satisfies(owner -> assertThat(owner.getId(owner.findSlot(id))).isEqualTo(id));
    }
  }

  @Test
  void repeatsQueriesUnlessTheyAreUnique() throws IOException {
    assertThat(countDistinctQueries(true)).isEqualTo(20_000);
    assertThat(countDistinctQueries(false)).isBetween(2_000, 12_000);
  }

  @Test
  void sizesTheWideProfileToTheTargetCluster() {
    int shardCount = Profile.WIDE.getShardCount(400);
    assertThat(shardCount).isEqualTo(100);
    assertThat(Profile.WIDE.getIndexCount(400, shardCount)).isEqualTo(120);
    assertThat(
            Profile.WIDE.getIndexCount(4, Profile.WIDE.getShardCount(4))
                * Profile.WIDE.getShardCount(4))
        .isEqualTo(120);
  }

  private static int countDistinctQueries(boolean hasUniqueQueries) throws IOException {
    QueryGenerator generator = new QueryGenerator(GENERATOR, hasUniqueQueries);
    SplittableRandom random = new SplittableRandom(1);
    Set<JsonNode> queries = new HashSet<>();
    for (int count = 0; count < 20_000; count++) {
      queries.add(MAPPER.readTree(generator.sampleQuery(0, random).formatJson(false)));
    }
    return queries.size();
  }
}
