package wulan.server.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import wulan.server.TestCluster;

/** The parameters that are accepted as hints change no response. */
class HintsTest {
  private static final String INDEX =
      """
      {"settings": {"number_of_shards": 3 <, "requests.cache.enable": false, "queries.cache.enabled": false,
         "translog.flush_threshold_size": "1kb", "translog.sync_interval": "1h",
         "search.concurrent_segment_search.mode": "all">},
       "mappings": {"properties": {
         "title": {"type": "text" <, "index_options": "offsets", "term_vector": "with_positions_offsets">},
         "city": {"type": "keyword" <, "eager_global_ordinals": true>}}}}""";
  private static final String PATH =
      "/cars/_search?filter_path=-took<&request_cache=false&batched_reduce_size=2&max_concurrent_shard_requests=1"
          + "&pre_filter_shard_size=1&ccs_minimize_roundtrips=false&ignore_throttled=false&stats=browse>";
  private static final String SEARCH =
      """
      {"query": {"match": {"title": "mobil 3"}},
       "highlight": {"fields": {"title": {}} <, "force_source": true>},
       "aggs": {
         "cities": {"terms": {"field": "city"
           <, "execution_hint": "map", "collect_mode": "breadth_first", "shard_min_doc_count": 9>}},
         "count": {"cardinality": {"field": "city" <, "execution_hint": "ordinals">}}}}""";

  @Test
  void answersEquallyWithAndWithoutHints(@TempDir Path directory) throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 1)) {
      JsonNode expected = loadAndSearch(cluster, "<[^>]*>");
      assertThat(expected.at("/aggregations/cities/buckets")).hasSize(7);
      assertThat(loadAndSearch(cluster, "[<>]")).isEqualTo(expected);
    }
  }

  /**
   * The hints are in angle brackets. {@code removedPattern} matches either them or only the
   * brackets.
   */
  private static JsonNode loadAndSearch(TestCluster cluster, String removedPattern) {
    cluster.sendOk("DELETE", "/cars?ignore_unavailable", null);
    cluster.sendOk("PUT", "/cars", INDEX.replaceAll(removedPattern, ""));
    cluster.sendOk(
        "POST",
        "/cars/_bulk?refresh",
        IntStream.range(0, 30)
            .mapToObj(
                id ->
                    "{\"index\":{\"_id\":%d}}\n{\"title\":\"mobil %d\",\"city\":\"c%d\"}\n"
                        .formatted(id, id % 5, id % 7))
            .collect(Collectors.joining()));
    return cluster.sendOk(
        "POST", PATH.replaceAll(removedPattern, ""), SEARCH.replaceAll(removedPattern, ""));
  }
}
