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

  @Test
  @ExpectedToFail(
      value = "A version marker accepts its version although an unversioned edit had followed it.",
      withExceptions = AssertionError.class)
  void filteredReindexRefusesARepeatedEventOfAnEditedDocument() {
    String event = "/_doc/1?version_type=external&version=10";
    cluster.sendExpecting(201, "PUT", "/edited" + event, "{'state':'active'}");
    cluster.sendExpecting(200, "POST", "/edited/_update/1", "{'doc':{'state':'sold'}}");
    copyActiveDocuments("edited", "edited-2");

    cluster.sendExpecting(409, "PUT", "/edited-2" + event, "{'state':'active'}");
  }

  @Test
  @ExpectedToFail(
      value = "A version marker that replaces a tombstone is stored as an ordinary tombstone.",
      withExceptions = AssertionError.class)
  void markerOverATombstoneAcceptsALaterReindex() {
    String event = "/_doc/1?version_type=external&version=";
    cluster.sendExpecting(201, "PUT", "/first" + event + 10, "{'state':'sold'}");
    cluster.sendExpecting(201, "PUT", "/second" + event + 3, "{'state':'active'}");
    cluster.sendExpecting(201, "PUT", "/merged/_doc/1", "{}");
    cluster.sendExpecting(200, "DELETE", "/merged/_doc/1", null);
    copyActiveDocuments("first", "merged");

    cluster.sendExpecting(
        200, "POST", "/_reindex", "{'source':{'index':'second'},'dest':{'index':'merged'}}");
  }

  @Test
  @ExpectedToFail(
      value = "A swap moves an alias whose filter is invalid under the destination's mapping.",
      withExceptions = AssertionError.class)
  void filteredAliasIsSearchableAfterALiveReindex() {
    cluster.sendExpecting(
        200,
        "PUT",
        "/boats-1",
        "{'aliases':{'boats':{},'visible':{'filter':{'term':{'hidden':false}}}}}");
    cluster.sendExpecting(
        200, "PUT", "/boats-2", "{'mappings':{'properties':{'hidden':{'type':'long'}}}}");
    String swap = "{'source':{'index':'boats'},'dest':{'index':'boats-2'},'swap_alias':'boats'}";
    cluster.sendRequest("POST", "/_reindex", swap.replace('\'', '"'));

    cluster.sendExpecting(200, "GET", "/visible/_count", null);
  }

  private static void copyActiveDocuments(String source, String destination) {
    cluster.sendExpecting(
        200,
        "POST",
        "/_reindex",
        "{'source':{'index':'%s','query':{'match':{'state':'active'}}},'dest':{'index':'%s'}}"
            .formatted(source, destination));
  }
}
