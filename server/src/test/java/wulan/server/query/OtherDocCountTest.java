package wulan.server.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wulan.runtime.Json;
import wulan.server.TestCluster;

/** {@code sum_other_doc_count} with a {@code min_doc_count}, on more terms than the nodes list. */
class OtherDocCountTest {
  private static final String DEFINITION =
      """
      {"settings": {"number_of_shards": 4, "number_of_replicas": 0},
       "mappings": {"properties": {"id": {"type": "keyword"}, "group": {"type": "long"},
         "code": {"type": "%s", "fields": {"text": {"type": "keyword"}}}}}}""";
  private static final int CODES_PER_DOCUMENT = 15_000;

  private static TestCluster cluster;

  /** Each code occurs once in {@code codes}, and {@code copies} repeats its first two documents. */
  @BeforeAll
  static void loadIndices(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory, 2);
    loadIndex("codes", "long", 20);
    loadIndex("copies", "double", 2);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void leavesRareTermsOutOfTheOtherCount() {
    JsonNode terms = runAggregation("codes", "{'terms': {'field': 'code', 'min_doc_count': 2}}");
    assertThat(terms.required("sum_other_doc_count").asLong()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"code, 12.5%", "code.text, 12.5%", "code, 16mb"})
  void countsTermsThatReachTheMinimumOnlyOverAllShards(String field, String responseLimit) {
    setResponseLimit("'" + responseLimit + "'");
    JsonNode terms =
        runAggregation(
                "codes,copies",
                "{'terms': {'field': 'group'}, 'aggs': {'b': {'terms': {'field': '%s', 'min_doc_count': 2}}}}"
                    .formatted(field))
            .requiredAt("/buckets/0/b");
    setResponseLimit("null");

    long returnedDocCount =
        terms.findValues("doc_count").stream().mapToLong(JsonNode::asLong).sum();
    assertThat(terms.required("sum_other_doc_count").asLong())
        .isEqualTo(4L * CODES_PER_DOCUMENT - returnedDocCount);
  }

  private static JsonNode runAggregation(String indices, String aggregation) {
    String body =
        "{'size': 0, 'timeout': '1h', 'aggs': {'a': %s}}".formatted(aggregation).replace('\'', '"');
    return cluster.sendOk("POST", "/" + indices + "/_search", body).requiredAt("/aggregations/a");
  }

  private static void setResponseLimit(String value) {
    cluster.sendExpecting(
        200,
        "PUT",
        "/_cluster/settings",
        "{'transient': {'http.max_response_size': %s}}".formatted(value));
  }

  private static void loadIndex(String name, String codeType, int documentCount) {
    new SearchServer(cluster.getUri(0))
        .loadIndex(
            name,
            DEFINITION.formatted(codeType),
            IntStream.range(0, documentCount).mapToObj(OtherDocCountTest::createDocument).toList());
  }

  private static ObjectNode createDocument(int number) {
    ObjectNode document = Json.createObject().put("id", "d" + number).put("group", 1);
    IntStream.range(0, CODES_PER_DOCUMENT)
        .forEach(index -> document.withArray("code").add(number * CODES_PER_DOCUMENT + index));
    return document;
  }
}
