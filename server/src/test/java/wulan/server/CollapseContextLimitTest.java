package wulan.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Searches a node whose only permitted search context belongs to a scroll. */
class CollapseContextLimitTest {
  private static final String COLLAPSED_SEARCH =
      "{\"collapse\":{\"field\":\"seller\",\"inner_hits\":{\"name\":\"others\"}}}";

  @TempDir Path directory;
  @AutoClose private TestCluster cluster;

  @BeforeEach
  void openScrollsUpToTheLimit() throws IOException {
    cluster = new TestCluster(directory, 1);
    cluster.sendExpecting(
        200, "PUT", "/cars", "{'settings':{'number_of_shards':1,'number_of_replicas':0}}");
    cluster.sendExpecting(201, "PUT", "/cars/_doc/1", "{'seller':7}");
    cluster.sendExpecting(201, "PUT", "/cars/_doc/2?refresh", "{'seller':7}");
    cluster.sendOk("POST", "/cars/_search?scroll=10m&size=1", null);
    cluster.sendOk("POST", "/cars/_search", COLLAPSED_SEARCH);
    cluster.sendExpecting(
        200, "PUT", "/_cluster/settings", "{'persistent':{'search.max_open_scroll_context':1}}");
    cluster.sendExpecting(429, "POST", "/cars/_search?scroll=10m&size=1", null);
  }

  @Test
  void expandsACollapsedGroupAtTheLimitOfContexts() {
    TestCluster.Response response = cluster.sendRequest("POST", "/cars/_search", COLLAPSED_SEARCH);

    assertThat(response.parseJson().at("/hits/hits/0/inner_hits").findValuesAsText("_id"))
        .as("status %d, body %s", response.status(), response.body())
        .containsExactlyInAnyOrder("1", "2");
  }
}
