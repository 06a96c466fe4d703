package wulan.server.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.runtime.Json;
import wulan.server.TestCluster;

/** {@code terms} aggregations whose terms exceed the memory of a node, or are on several nodes. */
class LargeTermsTest {
  private static final String DEFINITION =
      """
      {"settings": {"number_of_shards": %d, "number_of_replicas": 0},
       "mappings": {"properties": {"id": {"type": "keyword"}, "code": {"type": "keyword"},
         "number": {"type": "long"}, "price": {"type": "long"}, "parity": {"type": "long"},
         "offers": {"type": "nested", "properties": {"seller": {"type": "keyword"}}}}}}""";
  private static final int DOCUMENT_COUNT = 200;

  private static TestCluster cluster;

  @BeforeAll
  static void loadIndices(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory, 2);
    loadIndex("codes", 1, 1_000);
    loadIndex("listings", 4, 0);
  }

  @AfterEach
  void resetMemoryLimit() {
    setMemoryLimit("null");
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'terms': {'field': 'code'}}",
        "{'terms': {'field': 'number'}}",
        "{'terms': {'field': 'code', 'size': 50, 'missing': 'none'}}",
        "{'terms': {'field': 'code', 'min_doc_count': 0, 'order': {'_key': 'desc'}}}",
        "{'terms': {'field': 'code', 'min_doc_count': 2, 'include': 'divisor-.*|7-.*'}}",
        "{'terms': {'field': 'code'}, 'aggs': {'b': {'top_hits': {'_source': false}}}}",
        "{'terms': {'field': 'code', 'order': {'b': 'desc'}}, 'aggs': {'b': {'sum': {'field': 'price'}}}}",
        "{'terms': {'field': 'parity'}, 'aggs': {'b': {'terms': {'field': 'code'}}}}"
      })
  void aggregatesMoreDistinctTermsThanFitInMemory(String aggregation) {
    setMemoryLimit("'1mb'");
    JsonNode partitionedResult = runAggregation("codes", aggregation);
    setMemoryLimit("null");
    assertThat(partitionedResult).isEqualTo(runAggregation("codes", aggregation));
  }

  @Test
  void reportsAnExactOtherCountBesideManyRareTerms() {
    JsonNode result = runAggregation("codes", "{'terms': {'field': 'number', 'min_doc_count': 2}}");
    assertThat(result.required("sum_other_doc_count").asLong())
        .isEqualTo(
            IntStream.rangeClosed(11, 20)
                .map(divisor -> Math.ceilDiv(DOCUMENT_COUNT, divisor))
                .sum());
    assertThat(result.required("doc_count_error_upper_bound").asLong()).isZero();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'terms': {'field': 'id', 'size': 3}",
        "'histogram': {'field': 'price', 'interval': 1, 'hard_bounds': {'min': 0, 'max': 2}}",
        "'composite': {'size': 3, 'sources': [{'id': {'terms': {'field': 'id'}}}]}"
      })
  void listsTheTermsOfAllNodesUnderAParentBucket(String parent) {
    String aggregation =
        """
        {%s, 'aggs': {
          'ids': {'terms': {'field': 'id', 'size': 500, 'min_doc_count': 0}},
          'offers': {'nested': {'path': 'offers'}, 'aggs': {
            'sellers': {'terms': {'field': 'offers.seller', 'size': 4, 'min_doc_count': 0, 'order': {'_key': 'asc'}}, 'aggs': {
              'root': {'reverse_nested': {}, 'aggs': {
                'ids': {'terms': {'field': 'id', 'size': 500, 'min_doc_count': 0}}}}}}}}}}"""
            .formatted(parent);
    assertThat(runAggregation("listings", aggregation).required("buckets"))
        .hasSize(3)
        .allSatisfy(
            bucket -> {
              assertThat(bucket.at("/ids/buckets").size()).isEqualTo(DOCUMENT_COUNT);
              assertThat(bucket.at("/ids/buckets").findValuesAsText("doc_count"))
                  .startsWith("1", "0");
              JsonNode sellers = bucket.at("/offers/sellers/buckets");
              assertThat(sellers)
                  .extracting(seller -> seller.get("key").asText())
                  .containsExactly("s0", "s1", "s10", "s100");
              assertThat(sellers)
                  .extracting(seller -> seller.at("/root/ids/buckets").size())
                  .containsOnly(DOCUMENT_COUNT);
            });
  }

  private static JsonNode runAggregation(String index, String aggregation) {
    String body = "{'size': 0, 'aggs': {'a': %s}}".formatted(aggregation).replace('\'', '"');
    return cluster.sendOk("POST", "/" + index + "/_search", body).requiredAt("/aggregations/a");
  }

  private static void setMemoryLimit(String value) {
    cluster.sendExpecting(
        200,
        "PUT",
        "/_cluster/settings",
        "{'transient': {'search.max_aggregation_memory': %s}}".formatted(value));
  }

  private static void loadIndex(String name, int shardCount, int uniqueValueCount) {
    new SearchServer(cluster.getUri(0))
        .loadIndex(
            name,
            DEFINITION.formatted(shardCount),
            IntStream.range(0, DOCUMENT_COUNT)
                .mapToObj(number -> createDocument(number, uniqueValueCount))
                .toList());
  }

  /** Besides its unique values, a document has one for each divisor of {@code number} up to 20. */
  private static ObjectNode createDocument(int number, int uniqueValueCount) {
    ObjectNode document =
        Json.createObject().put("id", "d" + number).put("price", number).put("parity", number % 2);
    document.putObject("offers").put("seller", "s" + number);
    for (int i = 0; i < uniqueValueCount; i++) {
      document.withArray("code").add(number + "-" + i);
      document.withArray("number").add(number * uniqueValueCount + i);
    }
    for (int divisor = 1; divisor <= 20; divisor++) {
      if (number % divisor == 0) {
        document.withArray("code").add("divisor-" + divisor);
        document.withArray("number").add(-divisor);
      }
    }
    return document;
  }
}
