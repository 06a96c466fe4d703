package wulan.state.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wulan.runtime.IndexUuid;
import wulan.state.mapping.Mapping;
import wulan.state.settings.Settings;

class DocumentRoutingTest {
  /** The expected shards are those that OpenSearch 3.5 reports in {@code _search_shards}. */
  @ParameterizedTest
  @CsvSource({"1, 2, 4, 50", "L00001, 1, 2, 41", "café🚲, 2, 1, 60"})
  void routesAsOpenSearchDoes(String routingValue, int shardOf3, int shardOf5, int shardOf100) {
    assertThat(
            IntStream.of(3, 5, 100)
                .map(
                    shardCount ->
                        DocumentRouting.computeShardNumber(
                            new IndexMetadata(
                                new IndexUuid(1),
                                "listings",
                                shardCount,
                                0,
                                Settings.EMPTY,
                                Mapping.EMPTY,
                                new TreeMap<>()),
                            routingValue)))
        .containsExactly(shardOf3, shardOf5, shardOf100);
  }
}
