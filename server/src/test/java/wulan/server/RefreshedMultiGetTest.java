package wulan.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RefreshedMultiGetTest {
  @Test
  void countsOnlyTheFilteredSourcesTowardsTheResponseLimit(@TempDir Path directory)
      throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 1)) {
      cluster.sendExpecting(200, "PUT", "/photos", "{'mappings':{'dynamic':false}}");
      for (int i = 0; i < 4; i++) {
        cluster.sendExpecting(
            201,
            "PUT",
            "/photos/_doc/" + i + "?refresh=true",
            "{'price':7,'data':'" + "x".repeat(400_000) + "'}");
      }
      String path = "/photos/_mget?realtime=false&_source=";
      String ids = "{'ids':[0,1,2,3]}";
      String sizeLimit = "{'transient':{'http.max_response_size':%s}}";
      cluster.sendExpecting(200, "PUT", "/_cluster/settings", sizeLimit.formatted("'1mb'"));
      try {
        assertThat(cluster.sendExpecting(200, "POST", path + "price", ids).findValues("_source"))
            .map(JsonNode::toString)
            .hasSize(4)
            .containsOnly("{\"price\":7}");
        assertThat(
                cluster.sendExpecting(200, "POST", path + "false", ids).findValuesAsText("found"))
            .hasSize(4)
            .containsOnly("true");
        cluster.sendExpecting(400, "POST", path + "true", ids);
      } finally {
        cluster.sendExpecting(200, "PUT", "/_cluster/settings", sizeLimit.formatted("null"));
      }
    }
  }
}
