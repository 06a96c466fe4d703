package wulan.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The open bugs of jobs. Each test asserts the right behavior. */
class JobKnownIssuesTest {
  private static final String SWAP =
      "{'source':{'index':'%1$s'},'dest':{'index':'%1$s-2'},'swap_alias':'%1$s'}";

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory, 1);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  @ExpectedToFail(
      value = "A shard holds one document for each ID, so the job ends without a swap.",
      withExceptions = AssertionError.class)
  void liveReindexKeepsTwoRoutingsOfOneIdInOneShard() {
    cluster.sendExpecting(
        200, "PUT", "/cars-1", "{'settings':{'number_of_shards':2},'aliases':{'cars':{}}}");
    cluster.sendExpecting(200, "PUT", "/cars-2", "{'settings':{'number_of_shards':1}}");
    for (int routing = 0; routing < 8; routing++) {
      cluster.sendOk("PUT", "/cars/_doc/1?routing=" + routing, "{}");
    }

    cluster.sendExpecting(200, "POST", "/_reindex", SWAP.formatted("cars"));

    assertThat(cluster.sendOk("GET", "/cars-2/_count", null).path("count").asInt()).isEqualTo(2);
  }

  /** The 10 earlier tombstones take 5 s at the throttle, and the 1,000 later ones take 500 s. */
  @Test
  @ExpectedToFail(
      value = "The second pass of a reindex ends only at the last operation of each shard.",
      withExceptions = AssertionError.class)
  void reindexEndsAlthoughClientsDeleteFasterThanItsThrottle() throws Exception {
    cluster.sendOk("PUT", "/boats/_doc/kept?refresh", "{}");
    deleteBoats(0, 10);
    String body = "{'source':{'index':'boats','size':1},'dest':{'index':'boats-2'}}";
    String path = "/_reindex?wait_for_completion=false&requests_per_second=2";
    String taskPath =
        "/_tasks/" + cluster.sendExpecting(200, "POST", path, body).path("task").asText();
    TestCluster.waitUntil(
        () -> cluster.sendRequest("GET", taskPath, null).body().contains("copying tombstones"));
    deleteBoats(10, 1010);

    TestCluster.Response outcome =
        cluster.sendRequest("GET", taskPath + "?wait_for_completion&timeout=10s", null);

    assertThat(outcome.status()).isEqualTo(200);
  }

  private static void deleteBoats(int startId, int endId) {
    StringBuilder body = new StringBuilder();
    for (int id = startId; id < endId; id++) {
      body.append(
          "{\"delete\":{\"_id\":\"" + id + "\",\"version\":1,\"version_type\":\"external\"}}\n");
    }
    cluster.sendOk("POST", "/boats/_bulk", body.toString());
  }
}
