package wulan.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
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
  private static final String UNRECORDED_SKIP_REASON =
      "The destination does not record that the job has counted a skipped document.";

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

  @Test
  @ExpectedToFail(value = UNRECORDED_SKIP_REASON, withExceptions = AssertionError.class)
  void reindexCountsAMovedDocumentThatItsScriptSkipsOnce() throws Exception {
    assertThat(countNoopsAcrossRecreation("boats", "b")).isEqualTo(2);
  }

  @Test
  @ExpectedToFail(value = UNRECORDED_SKIP_REASON, withExceptions = AssertionError.class)
  void reindexCountsARecreatedDocumentThatItsScriptSkipsOnce() throws Exception {
    assertThat(countNoopsAcrossRecreation("bikes", "a")).isEqualTo(2);
  }

  /**
   * Returns the {@code noops} of a reindex that skips both documents of {@code index}. After the
   * job has skipped document 1, that is deleted, and created again with {@code newRouting}.
   */
  private static int countNoopsAcrossRecreation(String index, String newRouting) throws Exception {
    cluster.sendOk("PUT", "/" + index + "/_doc/1?routing=a", "{}");
    cluster.sendOk("PUT", "/" + index + "/_doc/2?routing=a", "{}");
    String body =
        "{'source':{'index':'%1$s','size':1},'dest':{'index':'%1$s-2'},".formatted(index)
            + "'script':{'source':'ctx.op = params.op','params':{'op':'noop'}}}";
    String path = "/_reindex?wait_for_completion=false&requests_per_second=0.001";
    String task = cluster.sendExpecting(200, "POST", path, body).path("task").asText();
    TestCluster.waitUntil(
        () -> cluster.sendOk("GET", "/_tasks/" + task, null).at("/task/status/noops").asInt() == 1);
    cluster.sendOk("DELETE", "/" + index + "/_doc/1?routing=a", null);
    cluster.sendOk("PUT", "/" + index + "/_doc/1?routing=" + newRouting, "{}");
    cluster.sendOk("POST", "/_reindex/" + task + "/_rethrottle?requests_per_second=-1", null);

    JsonNode outcome =
        cluster.sendOk("GET", "/_tasks/" + task + "?wait_for_completion&timeout=90s", null);
    return outcome.at("/response/noops").asInt();
  }
}
