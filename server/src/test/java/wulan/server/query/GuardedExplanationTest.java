package wulan.server.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import wulan.server.TestCluster;

/** An explanation fails on a script only where the search does. */
class GuardedExplanationTest {
  private static final String SCRIPT =
      "{'script': {'script': 'doc[\\u0027price\\u0027].value > 0'}}";
  private static final String GUARDED_QUERY =
      "{'bool': {'filter': [" + SCRIPT + ", {'exists': {'field': 'price'}}]}}";

  @Test
  void explainsADocumentThatAnotherClauseExcludesFromAScript(@TempDir Path directory)
      throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 1)) {
      cluster.sendExpecting(200, "PUT", "/listings", "{'settings': {'number_of_shards': 1}}");
      cluster.sendExpecting(
          200,
          "POST",
          "/listings/_bulk?refresh",
          "{'index': {'_id': 'free'}}\n{}\n{'index': {'_id': 'priced'}}\n{'price': 1}\n");

      JsonNode explanation =
          cluster.sendExpecting(
              200, "POST", "/listings/_explain/free", "{'query': " + GUARDED_QUERY + "}");
      JsonNode response =
          cluster.sendExpecting(
              200,
              "POST",
              "/listings/_search",
              "{'explain': true, 'query': {'bool': {'must': {'match_all': {}}, 'should': "
                  + GUARDED_QUERY
                  + "}}}");

      assertThat(explanation.get("matched").asBoolean()).isFalse();
      assertThat(response.findValues("_explanation")).hasSize(2);
      cluster.sendExpecting(
          400,
          "POST",
          "/listings/_explain/free",
          "{'query': {'bool': {'filter': [" + SCRIPT + ", {'ids': {'values': ['free']}}]}}}");
    }
  }
}
