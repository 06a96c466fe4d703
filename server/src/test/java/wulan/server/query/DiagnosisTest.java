package wulan.server.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import wulan.server.TestCluster;

/** The texts that tell a user why a request has failed or a document is missing. */
class DiagnosisTest {
  @Test
  void namesTheCauseOfEachProblem(@TempDir Path directory) throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 1)) {
      cluster.sendExpecting(
          200,
          "PUT",
          "/cars",
          "{'settings':{'number_of_shards':4},'aliases':{'cheap':{'filter':{'range':{'price':{'lt':5}}}}}}");
      cluster.sendExpecting(
          201, "PUT", "/cars/_doc/1?routing=seller", "{'title':'sepeda','price':9,'sold':true}");
      String query =
          "{'query':{'bool':{'must':{'match':{'title':'sepeda'}},'filter':{'term':{'price':8}},'must_not':{'term':{'sold':true}}}}}";

      JsonNode explanation =
          cluster.sendExpecting(200, "POST", "/cars/_explain/1?routing=seller", query);
      assertThat(explanation.at("/explanation/details").findValuesAsText("description"))
          .containsExactly(
              "no match on required clause {\"term\":{\"price\":8}}",
              "match on prohibited clause {\"term\":{\"sold\":true}}");
      cluster.sendExpecting(404, "POST", "/cheap/_explain/1", query);
      assertThat(
              cluster
                  .sendExpecting(200, "GET", "/cars/_validate/query?q=much&df=price&explain", null)
                  .path("error")
                  .asText())
          .contains("much");
      assertThat(cluster.sendExpecting(400, "GET", "/cars/_search?from=10000", null).toString())
          .contains("search_after");
      assertThat(cluster.sendExpecting(400, "POST", "/_absent", "{}").toString())
          .contains("no handler found for uri [/_absent]");
    }
  }
}
