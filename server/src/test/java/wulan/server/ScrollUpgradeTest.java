package wulan.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A scroll on an upgraded node whose cluster still has format version 3. */
class ScrollUpgradeTest {
  @Test
  void refusesARepeatedFirstIdBeforeTheFinalization(@TempDir Path directory) throws IOException {
    try (TestCluster cluster = ReindexUpgradeTest.startUnfinalizedCluster(directory)) {
      for (int rank = 0; rank < 3; rank++) {
        cluster.sendOk("PUT", "/cars/_doc/" + rank, "{\"rank\":" + rank + "}");
      }
      JsonNode firstPage = cluster.sendOk("GET", "/cars/_search?scroll=1m&size=1&sort=rank", null);
      String body = "{'scroll':'1m','scroll_id':'" + firstPage.path("_scroll_id").asText() + "'}";
      cluster.sendExpecting(200, "POST", "/_search/scroll", body);

      cluster.sendExpecting(409, "POST", "/_search/scroll", body);

      String settings = "{'persistent':{'search.scroll.allow_first_id_reuse':true}}";
      cluster.sendExpecting(200, "PUT", "/_cluster/settings", settings);
      assertThat(
              cluster.sendExpecting(200, "POST", "/_search/scroll", body).findValuesAsText("_id"))
          .containsExactly("2");
    }
  }
}
