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
}
