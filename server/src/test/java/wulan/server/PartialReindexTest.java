package wulan.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The version markers that a reindex writes for the documents that it does not copy. */
class PartialReindexTest {
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory, 1);
    cluster.sendExpecting(201, "PUT", "/all/_doc/unversioned", "{'status':'draft','rank':3}");
    String version = "?version_type=external&version=5";
    cluster.sendExpecting(201, "PUT", "/all/_doc/active" + version, "{'status':'active','rank':1}");
    cluster.sendExpecting(201, "PUT", "/all/_doc/sold" + version, "{'status':'sold','rank':2}");
    cluster.sendExpecting(404, "DELETE", "/all/_doc/deleted" + version, null);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"external", "external_gte"})
  void refusesOnlyOlderEventsOfAnExcludedDocument(String versionType) {
    String index = "events-" + versionType;
    assertThat(copyMatches("active", index, "").path("total").asInt()).isEqualTo(1);

    sendEvent(409, index, "sold", versionType, 4);
    assertThat(sendEvent(201, index, "sold", versionType, 5).path("_version").asInt()).isEqualTo(5);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        ",'version_type':'external'",
        ",'version_type':'external_gte'",
        ",'version_type':'internal'",
        ",'op_type':'create'"
      })
  void acceptsAReindexWithTheComplementaryFilter(String options) {
    String index = "complement" + options.replaceAll("\\W", "");
    copyMatches("active", index, options);

    assertThat(copyMatches("sold", index, options).path("created").asInt()).isEqualTo(1);

    JsonNode documents =
        cluster.sendExpecting(200, "POST", "/" + index + "/_mget", "{'ids':['active','sold']}");
    assertThat(documents.findValuesAsText("_version")).containsExactly("5", "5");
  }

  @Test
  void keepsAnOlderDocumentOfTheDestination() {
    sendEvent(201, "occupied", "sold", "external", 2);

    copyMatches("active", "occupied", "");

    assertThat(cluster.sendOk("GET", "/occupied/_doc/sold", null).path("_version").asInt())
        .isEqualTo(2);
  }

  @Test
  void raisesAnOlderTombstoneOfTheDestination() {
    cluster.sendExpecting(200, "PUT", "/raised", "{}");
    cluster.sendExpecting(404, "DELETE", "/raised/_doc/sold?version_type=external&version=2", null);

    copyMatches("active", "raised", "");

    sendEvent(409, "raised", "sold", "external", 4);
    sendEvent(409, "raised", "sold", "external_gte", 4);
    sendEvent(201, "raised", "sold", "external", 5);
  }

  @Test
  void acceptsTheExcludedVersionAfterAnUnversionedWrite() {
    copyMatches("active", "edited", "");
    cluster.sendExpecting(201, "PUT", "/edited/_create/sold", "{}");

    sendEvent(409, "edited", "sold", "external_gte", 4);
    sendEvent(200, "edited", "sold", "external", 5);
  }

  /** Two concurrent slices cause this order if the document changes between their reads. */
  @Test
  void acceptsTheCopyOfAVersionThatPrecedesTheMarker() {
    sendEvent(201, "earlier", "sold", "external", 4);
    copyMatches("active", "sliced", "");

    cluster.sendExpecting(
        200, "POST", "/_reindex", "{'source':{'index':'earlier'},'dest':{'index':'sliced'}}");

    cluster.sendExpecting(200, "GET", "/sliced/_doc/sold", null);
  }

  @Test
  void createsTheDestinationForMarkersAndCopiesThemAgain() {
    copyMatches("absent", "markers", "");
    sendEvent(201, "markers-2", "active", "external", 2);
    cluster.sendExpecting(
        200, "POST", "/_reindex", "{'source':{'index':'markers'},'dest':{'index':'markers-2'}}");

    cluster.sendExpecting(200, "GET", "/markers-2/_doc/active", null);
    sendEvent(409, "markers-2", "sold", "external", 4);
    sendEvent(201, "markers-2", "sold", "external", 5);
  }

  @Test
  void refusesOlderEventsAfterMaxDocs() {
    JsonNode response =
        cluster.sendExpecting(
            200,
            "POST",
            "/_reindex?requests_per_second=0.001",
            "{'max_docs':1,'source':{'index':'all','sort':['rank']},'dest':{'index':'limited'}}");

    assertThat(response.path("created").asInt()).isEqualTo(1);
    sendEvent(409, "limited", "sold", "external", 4);
    sendEvent(409, "limited", "deleted", "external", 5);
    sendEvent(201, "limited", "unversioned", "external", 0);
  }

  private static JsonNode copyMatches(String status, String destination, String options) {
    return cluster.sendExpecting(
        200,
        "POST",
        "/_reindex",
        "{'source':{'index':'all','query':{'match':{'status':'%s'}}},'dest':{'index':'%s'%s}}"
            .formatted(status, destination, options));
  }

  private static JsonNode sendEvent(
      int expectedStatus, String index, String id, String versionType, int version) {
    return cluster.sendExpecting(
        expectedStatus,
        "PUT",
        "/%s/_doc/%s?version_type=%s&version=%d".formatted(index, id, versionType, version),
        "{}");
  }
}
