package wulan.server.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import wulan.runtime.Json;
import wulan.server.TestCluster;

class TermsKnownIssuesTest {
  private static final String DEFINITION =
      """
      {"settings": {"number_of_shards": 4, "number_of_replicas": 0},
       "mappings": {"properties": {"id": {"type": "keyword"}, "code": {"type": "long"}}}}""";
  private static final int DOCUMENT_COUNT = 20;
  private static final int CODES_PER_DOCUMENT = 15_000;

  private static JsonNode aggregations;

  /** Runs the search here, so that a failure of the set-up is not taken for the expected one. */
  @BeforeAll
  static void runSearch(@TempDir Path directory) throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 2)) {
      new SearchServer(cluster.getUri(0))
          .loadIndex(
              "codes",
              DEFINITION,
              IntStream.range(0, DOCUMENT_COUNT)
                  .mapToObj(TermsKnownIssuesTest::createDocument)
                  .toList());
      aggregations =
          cluster
              .sendOk(
                  "POST",
                  "/codes/_search",
                  """
                  {"size": 0, "aggs": {
                    "repeated": {"terms": {"field": "code", "min_doc_count": 2}}}}""")
              .get("aggregations");
    }
  }

  @Test
  @ExpectedToFail(
      value =
          "sum_other_doc_count includes terms below min_doc_count if over 65,535 terms are omitted.",
      withExceptions = AssertionError.class)
  void leavesRareTermsOutOfTheOtherCount() {
    assertThat(aggregations.requiredAt("/repeated/sum_other_doc_count").asLong()).isZero();
  }

  private static ObjectNode createDocument(int number) {
    ObjectNode document = Json.createObject().put("id", "d" + number);
    IntStream.range(0, CODES_PER_DOCUMENT)
        .forEach(index -> document.withArray("code").add(number * CODES_PER_DOCUMENT + index));
    return document;
  }
}
