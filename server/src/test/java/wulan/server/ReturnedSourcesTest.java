package wulan.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The sources that the updates of one bulk request return from several nodes. */
class ReturnedSourcesTest {
  @Test
  void returnsNoLaterDocumentForAScriptThatLeavesNone(@TempDir Path directory) throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 1)) {
      cluster.sendExpecting(201, "PUT", "/listings/_doc/1", "{'stock':1}");
      String bulk =
          """
          {"update":{"_id":"1"}}
          {"script":"ctx.op = 'delete'","_source":true}
          {"index":{"_id":"1"}}
          {"stock":2}
          {"update":{"_id":"2"}}
          {"script":"ctx.op = 'noop'","scripted_upsert":true,"upsert":{},"_source":true}
          {"index":{"_id":"2"}}
          {"stock":3}
          """;

      assertThat(cluster.sendOk("POST", "/listings/_bulk", bulk).findValues("get"))
          .map(JsonNode::toString)
          .containsExactly("{\"found\":false}", "{\"found\":false}");
    }
  }

  @Test
  void boundsTheirSumAndAcceptsEachItemOnceAcrossRetries(@TempDir Path directory)
      throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 3)) {
      cluster.sendExpecting(
          200,
          "PUT",
          "/photos",
          "{'settings':{'number_of_shards':8,'number_of_replicas':0},'mappings':{'dynamic':false}}");
      List<String> pendingIds = new ArrayList<>();
      for (int i = 0; i < 24; i++) {
        cluster.sendExpecting(
            201, "PUT", "/photos/_doc/" + i, "{'data':'" + "x".repeat(600_000) + "'}");
        pendingIds.add(Integer.toString(i));
      }
      String sizeLimit = "{'transient':{'http.max_response_size':%s}}";
      cluster.sendExpecting(200, "PUT", "/_cluster/settings", sizeLimit.formatted("'1mb'"));
      try {
        while (!pendingIds.isEmpty()) {
          String updates =
              pendingIds.stream()
                  .map("{'update':{'_id':'%s'}}\n{'doc':{'sold':true},'_source':true}\n"::formatted)
                  .collect(Collectors.joining());
          JsonNode response = cluster.sendExpecting(200, "POST", "/photos/_bulk", updates);

          assertThat(response.toString().length()).isLessThan(3 << 19);
          List<JsonNode> executed = response.findParents("result");
          assertThat(executed).isNotEmpty();
          for (JsonNode item : executed) {
            assertThat(item.path("result").asText()).isEqualTo("updated");
            assertThat(item.at("/get/_source/sold").asBoolean()).isTrue();
            pendingIds.remove(item.path("_id").asText());
          }
        }
      } finally {
        cluster.sendExpecting(200, "PUT", "/_cluster/settings", sizeLimit.formatted("null"));
      }
    }
  }
}
