package wulan.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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

  @ParameterizedTest
  @ValueSource(strings = {"", ",'version_type':'external'", ",'version_type':'external_gte'"})
  void refusesAnOlderCopyOfAnotherIndex(String options) {
    String index = "outdated" + options.replaceAll("\\W", "");
    sendEvent(201, index + "-earlier", "sold", "external", 3);
    copyMatches("active", index, options);

    copyIndex(409, index + "-earlier", index, options);

    cluster.sendExpecting(404, "GET", "/" + index + "/_doc/sold", null);
    sendEvent(409, index, "sold", "external", 4);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ",'deletes':'apply'", ",'version_type':'external'"})
  void leavesNoOlderCopyOfAnotherIndexUnreportedInEitherOrder(String options) {
    String index = "reversed" + options.replaceAll("\\W", "");
    sendEvent(201, index + "-earlier", "sold", "external", 3);
    copyIndex(200, index + "-earlier", index);

    JsonNode response = copyMatches(409, "all", "active", index, options);

    assertThat(response.path("failures").findValuesAsText("id")).containsExactly("sold");
    assertThat(response.toString()).contains("excludes version [5]", "newest source");
    cluster.sendExpecting(200, "GET", "/" + index + "/_doc/sold", null);
  }

  /** At its limit, a job also omits matches, whose older copies a later job replaces. */
  @ParameterizedTest
  @CsvSource({
    "unreached, 2, '', 409",
    "unreached-sorted, 2, rank, 409",
    "reached, 1, rank, 200",
  })
  void reportsAnOlderCopyUnlessTheJobReachesMaxDocs(
      String index, int maxDocumentCount, String sortField, int expectedStatus) {
    sendEvent(201, index + "-earlier", "sold", "external", 3);
    copyIndex(200, index + "-earlier", index);

    JsonNode response =
        cluster.sendExpecting(
            expectedStatus,
            "POST",
            "/_reindex",
            "{'max_docs':%d,'source':{'index':'all','query':{'match':{'status':'%s'}}%s},'dest':{'index':'%s'}}"
                .formatted(
                    maxDocumentCount,
                    expectedStatus == 200 ? "active sold" : "active",
                    sortField.isEmpty() ? "" : ",'sort':['" + sortField + "']",
                    index));

    assertThat(response.path("created").asInt()).isOne();
    assertThat(response.path("failures").findValuesAsText("id"))
        .isEqualTo(expectedStatus == 200 ? List.of() : List.of("sold"));
  }

  @Test
  void reportsAnOlderCopyAfterALiveReindexOfTheDestination() {
    sendEvent(201, "mirrored-earlier", "sold", "external", 3);
    cluster.sendExpecting(200, "PUT", "/mirrored-1", "{'aliases':{'mirrored':{}}}");
    cluster.sendExpecting(200, "PUT", "/mirrored-2", "{}");
    copyIndex(200, "mirrored-earlier", "mirrored");
    cluster.sendExpecting(
        200,
        "POST",
        "/_reindex",
        "{'source':{'index':'mirrored'},'dest':{'index':'mirrored-2'},'swap_alias':'mirrored'}");
    cluster.sendOk("POST", "/mirrored/_forcemerge?max_num_segments=1", null);
    sendEvent(200, "mirrored-earlier", "sold", "external", 4);

    copyMatches("mirrored-earlier", "active", "mirrored", "");
    copyMatches(409, "all", "active", "mirrored", "");
  }

  @Test
  void replacesTheOlderCopiesOfAnotherIndexInSlices() {
    for (int id = 0; id < 20; id++) {
      sendEvent(201, "parts-1", "id" + id, "external", 3);
      sendEvent(201, "parts-2", "id" + id, "external", 5);
    }
    copyIndex(200, "parts-1", "parts");

    for (int slice = 0; slice < 2; slice++) {
      cluster.sendExpecting(
          200,
          "POST",
          "/_reindex",
          "{'source':{'index':'parts-2','slice':{'id':%d,'max':2}},'dest':{'index':'parts'}}"
              .formatted(slice));
    }
  }

  /** The destination has the only copy of version 3, so no job may delete it. */
  @Test
  void keepsAnArchivedCopyAfterItsSourceWasReplaced() {
    String path = "/%s/_doc/bike?version_type=external&version=%d";
    cluster.sendExpecting(201, "PUT", path.formatted("market-1", 3), "{'status':'sold'}");
    copyMatches("market-1", "sold", "archive", "");
    copyIndex(200, "market-1", "market-2");
    cluster.sendOk("DELETE", "/market-1", null);
    cluster.sendExpecting(200, "PUT", path.formatted("market-2", 5), "{'status':'active'}");

    copyMatches(409, "market-2", "sold", "archive", "");
    copyMatches("market-2", "sold", "archive", ",'deletes':'ignore'");

    cluster.sendExpecting(200, "GET", "/archive/_doc/bike", null);
  }

  /**
   * Two concurrent slices cause this order if the document changes between their reads. Here the
   * source has the lower version under another routing.
   */
  @ParameterizedTest
  @ValueSource(strings = {"", ",'version_type':'external'", ",'version_type':'external_gte'"})
  void acceptsAnOlderCopyOfTheIndexOfTheMarker(String options) {
    String index = "sliced" + options.replaceAll("\\W", "");
    String source = index + "-source";
    cluster.sendExpecting(200, "PUT", "/" + source, "{'settings':{'number_of_shards':2}}");
    String path = "/" + source + "/_doc/sold?version_type=external&version=%d&routing=%s";
    cluster.sendExpecting(201, "PUT", path.formatted(5, LiveReindexTest.findRouting(0)), "{}");
    cluster.sendExpecting(200, "PUT", "/" + index, "{'settings':{'number_of_shards':1}}");
    copyMatches(source, "active", index, options);
    cluster.sendExpecting(
        201, "PUT", path.formatted(4, LiveReindexTest.findRouting(1)), "{'status':'active'}");

    copyMatches(source, "active", index, options);

    cluster.sendExpecting(200, "GET", "/" + index + "/_doc/sold", null);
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

  /** The destination shard moves cursors to pages, and reads them again for the markers. */
  @Test
  void countsEachDocumentOnceFromManySourceShards() {
    cluster.sendExpecting(200, "PUT", "/wide", "{'settings':{'number_of_shards':24}}");
    cluster.sendExpecting(200, "PUT", "/narrow", "{'settings':{'number_of_shards':1}}");
    for (int id = 0; id < 100; id++) {
      cluster.sendExpecting(
          201,
          "PUT",
          "/wide/_doc/" + id + "?version_type=external&version=5",
          "{'rank':" + id % 2 + "}");
    }

    JsonNode response =
        cluster.sendExpecting(
            200,
            "POST",
            "/_reindex",
            "{'source':{'index':'wide','size':1,'query':{'term':{'rank':0}}},'dest':{'index':'narrow'}}");
    cluster.sendOk("POST", "/narrow/_forcemerge?max_num_segments=1", null);

    assertThat(response.path("created").asInt()).isEqualTo(50);
    assertThat(cluster.sendOk("GET", "/narrow/_count", null).path("count").asInt()).isEqualTo(50);
    sendEvent(409, "narrow", "1", "external", 4);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 10})
  void refusesTheLastEventOfAnEditedDocument(int version) {
    String source = "updated-" + version;
    createEditedDocument(source, version);
    copyMatches(source, "active", source + "-2", "");
    cluster.sendOk("POST", "/" + source + "-2/_forcemerge?max_num_segments=1", null);
    copyIndex(200, source + "-2", source + "-3");

    for (String index : List.of(source + "-2", source + "-3")) {
      sendEvent(409, index, "sold", "external", version);
      sendEvent(409, index, "sold", "external_gte", version);
      sendEvent(201, index, "sold", "external", version + 1);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ",'version_type':'external'", ",'version_type':'external_gte'"})
  void acceptsTheCopyOfAnEditedDocument(String options) {
    String source = "revised" + options.replaceAll("\\W", "");
    createEditedDocument(source, 10);
    copyMatches(source, "active", source + "-2", options);

    copyMatches(source, "sold", source + "-2", options);

    assertThat(cluster.sendOk("GET", "/" + source + "-2/_doc/sold", null).path("_version").asInt())
        .isEqualTo(11);
  }

  @Test
  void secondReindexMarksAnEditSinceTheFirst() {
    sendEvent(201, "twice", "sold", "external", 10);
    copyMatches("twice", "active", "twice-2", "");
    cluster.sendExpecting(200, "POST", "/twice/_update/sold", "{'doc':{'status':'sold'}}");
    copyMatches("twice", "active", "twice-2", "");
    copyMatches("active", "twice-2", "");

    sendEvent(409, "twice-2", "sold", "external", 10);
    cluster.sendExpecting(404, "DELETE", "/twice-2/_doc/sold", null);
    sendEvent(409, "twice-2", "sold", "external_gte", 10);
  }

  @Test
  void markerOverAnUnversionedTombstoneAcceptsALaterReindex() {
    for (int version = 1; version <= 7; version++) {
      cluster.sendOk("PUT", "/merged/_doc/sold", "{}");
    }
    cluster.sendExpecting(200, "DELETE", "/merged/_doc/sold", null);
    sendEvent(201, "second", "sold", "external", 5);
    copyMatches("active", "merged", "");

    copyIndex(200, "second", "merged");

    assertThat(cluster.sendOk("GET", "/merged/_doc/sold", null).path("_version").asInt())
        .isEqualTo(9);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deleteUnderAMarkerRefusesOnlyOlderCopies(boolean markerFirst) {
    String prefix = "layered-" + markerFirst;
    cluster.sendExpecting(200, "PUT", "/" + prefix + "-deletes", "{}");
    cluster.sendExpecting(
        404, "DELETE", "/" + prefix + "-deletes/_doc/sold?version_type=external&version=2", null);
    for (boolean copiesMarker : List.of(markerFirst, !markerFirst)) {
      copyMatches(copiesMarker ? "all" : prefix + "-deletes", "active", prefix, "");
    }

    sendEvent(409, prefix, "sold", "external", 4);
    sendEvent(201, prefix + "-documents", "sold", "external", 1);
    copyIndex(409, prefix + "-documents", prefix);
    sendEvent(200, prefix + "-documents", "sold", "external", 3);
    copyIndex(409, prefix + "-documents", prefix);
    sendEvent(200, prefix + "-documents", "sold", "external", 5);
    copyIndex(200, prefix + "-documents", prefix);
  }

  private static void createEditedDocument(String index, int version) {
    sendEvent(201, index, "sold", "external", version);
    cluster.sendExpecting(200, "POST", "/" + index + "/_update/sold", "{'doc':{'status':'sold'}}");
  }

  private static void copyIndex(int expectedStatus, String source, String destination) {
    copyIndex(expectedStatus, source, destination, "");
  }

  private static void copyIndex(
      int expectedStatus, String source, String destination, String options) {
    cluster.sendExpecting(
        expectedStatus,
        "POST",
        "/_reindex",
        "{'source':{'index':'%s'},'dest':{'index':'%s'%s}}"
            .formatted(source, destination, options));
  }

  private static JsonNode copyMatches(String status, String destination, String options) {
    return copyMatches("all", status, destination, options);
  }

  private static JsonNode copyMatches(
      String source, String status, String destination, String options) {
    return copyMatches(200, source, status, destination, options);
  }

  private static JsonNode copyMatches(
      int expectedStatus, String source, String status, String destination, String options) {
    return cluster.sendExpecting(
        expectedStatus,
        "POST",
        "/_reindex",
        "{'source':{'index':'%s','query':{'match':{'status':'%s'}}},'dest':{'index':'%s'%s}}"
            .formatted(source, status, destination, options));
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
