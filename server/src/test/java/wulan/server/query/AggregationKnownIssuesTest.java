package wulan.server.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import wulan.server.TestCluster;

/** The open bugs of aggregations. Each test asserts the right behavior. */
class AggregationKnownIssuesTest {
  @Test
  @ExpectedToFail(
      value = "A nested aggregation inside one with a sibling path has no documents.",
      withExceptions = AssertionError.class)
  void countsTheNestedDocumentsOfASiblingPath(@TempDir Path directory) throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 1)) {
      cluster.sendExpecting(
          200,
          "PUT",
          "/cars",
          "{'mappings':{'properties':{'parts':{'type':'nested'},'offers':{'type':'nested'}}}}");
      cluster.sendExpecting(
          201,
          "PUT",
          "/cars/_doc/1?refresh=true",
          "{'parts':[{'price':1}],'offers':[{'price':2},{'price':3}]}");

      JsonNode response =
          cluster.sendExpecting(
              200,
              "POST",
              "/cars/_search",
              "{'aggs':{'parts':{'nested':{'path':'parts'},'aggs':{'offers':{'nested':{'path':'offers'}}}}}}");

      assertThat(response.at("/aggregations/parts/offers/doc_count").asInt()).isEqualTo(2);
    }
  }
}
