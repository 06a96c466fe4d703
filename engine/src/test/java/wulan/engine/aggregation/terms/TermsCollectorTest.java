package wulan.engine.aggregation.terms;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wulan.engine.cases.LocalIndices;
import wulan.engine.cases.Scenario;
import wulan.runtime.Json;

class TermsCollectorTest {
  /** There are more terms than a node returns, and the repeated ones are spread over the shards. */
  @ParameterizedTest
  @CsvSource({"1, 600, 1, 0", "1, 1000, 700, 1380", "3, 3000, 1, 0", "3, 3000, 900, 1780"})
  void sumOtherDocCountOmitsTermsBelowMinDocCount(
      int shardCount, int termCount, int repeatedCount, long expected, @TempDir Path directory)
      throws IOException {
    List<ObjectNode> documents = new ArrayList<>();
    for (int i = 0; i < termCount + repeatedCount; i++) {
      documents.add(Json.createObject().put("id", "d" + i).put("seller", "s" + i % termCount));
    }
    JsonNode definition =
        Json.parseJson(
            """
            {"settings": {"number_of_shards": %d},
             "mappings": {"properties": {"id": {"type": "keyword"}, "seller": {"type": "keyword"}}}}
            """
                .formatted(shardCount));
    JsonNode body =
        Json.parseJson(
            """
            {"size": 0, "aggs": {"a": {"terms": {"field": "seller", "min_doc_count": 2}}}}
            """);
    try (LocalIndices indices =
        new LocalIndices(
            directory,
            List.of(new Scenario.Index("listings", (ObjectNode) definition, documents)))) {
      JsonNode terms = indices.runSearch(body, false).at("/aggregations/sterms#a");
      assertThat(terms.get("buckets")).hasSize(Math.min(10, repeatedCount));
      assertThat(terms.get("sum_other_doc_count").asLong()).isEqualTo(expected);
    }
  }
}
