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
      value =
          "A document that the query of a reindex excludes leaves no version in the destination.",
      withExceptions = AssertionError.class)
  void filteredReindexRefusesALateEventOfAnExcludedDocument() {
    String event = "/_doc/1?version_type=external&version=";
    cluster.sendExpecting(201, "PUT", "/all" + event + 5, "{'status':'sold'}");
    cluster.sendExpecting(201, "PUT", "/all/_doc/2", "{'status':'active'}");
    cluster.sendExpecting(
        200,
        "POST",
        "/_reindex",
        "{'source':{'index':'all','query':{'match':{'status':'active'}}},'dest':{'index':'active'}}");

    assertThat(cluster.sendRequest("PUT", "/active" + event + 4, "{}").status())
        .as("the status of the late event")
        .isEqualTo(409);
  }

  @Test
  @ExpectedToFail(
      value = "The other aliases of a swapped index stay on the old one, which gets no more edits.",
      withExceptions = AssertionError.class)
  void otherAliasSeesEditsAfterASwap() {
    cluster.sendExpecting(200, "PUT", "/cars-1", "{'aliases':{'cars':{},'vehicles':{}}}");
    cluster.sendExpecting(200, "PUT", "/cars-2", "{}");
    cluster.sendExpecting(201, "PUT", "/cars/_doc/1", "{}");
    cluster.sendExpecting(200, "POST", "/_reindex", SWAP.formatted("cars"));

    cluster.sendExpecting(200, "DELETE", "/cars/_doc/1", null);

    assertThat(cluster.sendRequest("GET", "/vehicles/_doc/1", null).status())
        .as("the status of a get through the other alias")
        .isEqualTo(404);
  }
}
