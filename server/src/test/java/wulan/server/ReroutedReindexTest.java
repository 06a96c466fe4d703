package wulan.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Copies of a document whose routings belong to two source shards and one destination shard. */
class ReroutedReindexTest {

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory, 1);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  /** The other tombstones delay the stream of the older one. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsTheNewestDeleteIfItArrivesFirst(boolean live) throws Exception {
    String alias = "sold-" + live;
    createIndices(alias);
    sendEvent(201, "PUT", alias, 0, 1);
    String task = null;
    if (live) {
      cluster.sendOk(
          "PUT", "/" + alias + "/_doc/2?routing=" + LiveReindexTest.findRouting(0), "{}");
      task = LiveReindexTest.startPausedSwap(cluster, alias);
    } else {
      sendReindex(200, alias, "", "");
    }
    for (int id = 10; id < 30; id++) {
      cluster.sendExpecting(
          404,
          "DELETE",
          "/%s/_doc/%d?version_type=external&version=1&routing=%s"
              .formatted(alias, id, LiveReindexTest.findRouting(0)),
          null);
    }
    sendEvent(200, "DELETE", alias, 0, 2);
    sendEvent(201, "PUT", alias, 1, 3);
    sendEvent(200, "DELETE", alias, 1, 4);

    JsonNode response;
    if (live) {
      cluster.sendOk("POST", "/_reindex/" + task + "/_rethrottle?requests_per_second=-1", null);
      response =
          cluster
              .sendOk("GET", "/_tasks/" + task + "?wait_for_completion&timeout=90s", null)
              .path("response");
      assertThat(response.path("alias_swapped").asBoolean()).isTrue();
    } else {
      response = sendReindex(200, alias, ",'size':1", "");
    }

    assertThat(response.path("updated").asInt()).isZero();
    assertThat(response.path("deleted").asInt()).isOne();
    sendEvent(409, "PUT", alias + "-2", 1, 3);
    sendEvent(201, "PUT", alias + "-2", 1, 5);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      value = {
        "3;\"\"",
        "2;,'version_type':'external'",
        "4;,'op_type':'create'",
        "5;,'routing':'discard'",
        "6;,'routing':'=x'"
      })
  void copiesADocumentAfterTheDeleteOfItsFormerRouting(int deleteVersion, String options) {
    String alias = "moved-" + deleteVersion;
    createIndices(alias);
    sendEvent(201, "PUT", alias, 1, 2);
    sendEvent(404, "DELETE", alias, 0, deleteVersion);
    sendReindex(200, alias, ",'query':{'match_none':{}}", options);
    cluster.sendOk("POST", "/" + alias + "-2/_forcemerge?max_num_segments=1", null);

    assertThat(sendReindex(200, alias, "", options).path("created").asInt()).isOne();

    cluster.sendExpecting(200, "GET", "/" + alias + "-2/_doc/1", null);
    sendEvent(200, "PUT", alias + "-2", 1, 3);
  }

  /** The edits under the former routing raise only the {@code _version} of the destination. */
  @ParameterizedTest
  @CsvSource({"true,2", "true,6", "false,2", "false,6"})
  void copiesAnUnversionedWriteThatFollowsTheCopiedEvent(boolean deletes, int editCount) {
    String alias = "followed-" + deletes + editCount;
    String options = deletes ? "" : ",'version_type':'external'";
    String path = "/" + alias + "/_doc/1?routing=";
    String copyPath = "/" + alias + "-2/_doc/1";
    copyEditsAndMove(alias, editCount, options);
    int copiedVersion = cluster.sendOk("GET", copyPath, null).path("_version").asInt();
    cluster.sendExpecting(
        200,
        deletes ? "DELETE" : "PUT",
        path + LiveReindexTest.findRouting(1),
        deletes ? null : "{'sold':true}");

    sendReindex(200, alias, "", options);

    JsonNode copy = cluster.sendExpecting(deletes ? 404 : 200, "GET", copyPath, null);
    if (!deletes) {
      assertThat(copy.at("/_source/sold").asBoolean()).isTrue();
      assertThat(copy.path("_version").asInt()).isEqualTo(copiedVersion + 1);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ",'version_type':'external'", ",'version_type':'external_gte'"})
  void copiesTheUnversionedWritesThatFollowACopiedEdit(String options) {
    String alias = "edited-" + options.length();
    String copyPath = "/" + alias + "-2/_doc/1";
    String path = copyEditAfterMove(alias, options);
    cluster.sendOk("POST", "/" + alias + "-2/_forcemerge?max_num_segments=1", null);

    cluster.sendExpecting(200, "PUT", path, "{'price':1}");
    sendReindex(200, alias, "", options);
    assertThat(cluster.sendOk("GET", copyPath, null).at("/_source/price").asInt()).isOne();

    cluster.sendExpecting(200, "DELETE", path, null);
    assertThat(sendReindex(200, alias, "", options).path("deleted").asInt()).isOne();
    sendEvent(409, "PUT", alias + "-2", 1, 3);

    cluster.sendExpecting(201, "PUT", path, "{}");
    assertThat(sendReindex(200, alias, "", options).path("created").asInt()).isOne();
    sendEvent(200, "PUT", alias + "-2", 1, 4);
  }

  @Test
  void copiesAnUnversionedDeleteAfterAnUpdateByQueryOfTheDestination() {
    createIndices("rewritten");
    sendEvent(201, "PUT", "rewritten", 1, 1);
    sendReindex(200, "rewritten", "", "");
    cluster.sendOk("POST", "/rewritten-2/_update_by_query", null);
    cluster.sendOk("DELETE", "/rewritten/_doc/1?routing=" + LiveReindexTest.findRouting(1), null);

    assertThat(sendReindex(200, "rewritten", "", "").path("deleted").asInt()).isOne();
  }

  @Test
  void updatesByQueryOfBothIndicesRaiseNoVersionInAReindex() {
    String options = ",'version_type':'external'";
    createIndices("both");
    sendEvent(201, "PUT", "both", 1, 1);
    sendReindex(200, "both", "", options);
    cluster.sendOk("POST", "/both-1,both-2/_update_by_query", null);

    sendReindex(409, "both", "", options);
    sendReindex(200, "both", "", "");

    assertThat(cluster.sendOk("GET", "/both-2/_doc/1", null).path("_version").asInt()).isEqualTo(2);
  }

  @Test
  void unchangedCopiedEditIsAConflictWithExternalVersions() {
    copyEditAfterMove("unchanged", "");

    sendReindex(409, "unchanged", "", ",'version_type':'external'");
  }

  @Test
  void keepsAnEditOfTheDestinationThatHasAHigherVersionThanTheDelete() {
    String path = copyEditAfterMove("kept", "");
    cluster.sendOk("POST", "/kept-2/_update/1", "{\"doc\":{\"price\":1}}");
    cluster.sendExpecting(200, "DELETE", path, null);

    assertThat(sendReindex(200, "kept", "", "").path("deleted").asInt()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsADeleteOfTheDestinationThatHasAHigherVersionThanTheEdit(boolean byQuery) {
    String alias = "removed-" + byQuery;
    String path = copyEditAfterMove(alias, "");
    if (byQuery) {
      cluster.sendExpecting(
          200, "POST", "/" + alias + "-2/_delete_by_query", "{'query':{'match_all':{}}}");
    } else {
      cluster.sendExpecting(200, "DELETE", "/" + alias + "-2/_doc/1", null);
    }
    cluster.sendExpecting(200, "PUT", path, "{}");

    sendReindex(409, alias, "", ",'version_type':'external'");
  }

  /** The {@code _version} of the backup is above that of the source's delete. */
  @Test
  void copiedUnversionedDeleteRefusesABackupOfTheDestination() {
    String path = copyEditAfterMove("saved", "");
    String body = "{'source':{'index':'%s'},'dest':{'index':'%s','version_type':'external'}}";
    cluster.sendExpecting(200, "POST", "/_reindex", body.formatted("saved-2", "saved-3"));
    cluster.sendExpecting(200, "DELETE", path, null);
    sendReindex(200, "saved", "", "");

    cluster.sendExpecting(409, "POST", "/_reindex", body.formatted("saved-3", "saved-2"));

    cluster.sendExpecting(404, "GET", "/saved-2/_doc/1", null);
  }

  @Test
  void copiesAnUnversionedDeleteAfterItsSourceWasReplaced() {

    String path = copyEditAfterMove("swapped", "");
    cluster.sendExpecting(200, "PUT", "/swapped-3", "{'settings':{'number_of_shards':2}}");
    cluster.sendExpecting(
        200,
        "POST",
        "/_reindex",
        "{'source':{'index':'swapped'},'dest':{'index':'swapped-3'},'swap_alias':'swapped'}");
    cluster.sendExpecting(200, "DELETE", path, null);

    assertThat(sendReindex(200, "swapped", "", "").path("deleted").asInt()).isOne();
  }

  @Test
  void deleteOfAClientRefusesTheCopyOfAFormerRouting() {
    createIndices("fed");
    sendEvent(201, "PUT", "fed", 0, 1);
    sendEvent(404, "DELETE", "fed-2", 1, 4);
    sendReindex(200, "fed", ",'query':{'match_none':{}}", "");

    sendReindex(409, "fed", "", "");
  }

  @Test
  void copiedDeleteRefusesAFormerRoutingFromAnotherIndex() {
    createIndices("current");
    createIndices("backup");
    sendEvent(201, "PUT", "backup", 0, 1);
    sendEvent(404, "DELETE", "current", 0, 2);
    sendEvent(404, "DELETE", "current", 1, 4);
    sendReindex(200, "current", "", "");

    cluster.sendExpecting(
        409, "POST", "/_reindex", "{'source':{'index':'backup'},'dest':{'index':'current-2'}}");
  }

  @Test
  void copiesADocumentAfterItsSourceWasReplaced() {

    createIndices("replaced");
    sendEvent(201, "PUT", "replaced", 1, 2);
    sendEvent(404, "DELETE", "replaced", 0, 3);
    sendReindex(200, "replaced", ",'query':{'match_none':{}}", "");
    createIndices("successor");
    cluster.sendExpecting(
        200, "POST", "/_reindex", "{'source':{'index':'replaced'},'dest':{'index':'successor'}}");

    cluster.sendExpecting(
        200, "POST", "/_reindex", "{'source':{'index':'successor'},'dest':{'index':'replaced-2'}}");

    cluster.sendExpecting(200, "GET", "/replaced-2/_doc/1", null);
  }

  /** The backup has the delete of the former routing, but not that of the document's own. */
  @ParameterizedTest
  @CsvSource({"3,4", "3,3", "3,", "2,"})
  void copiedDeleteRefusesASourceThatHasOnlyAnEarlierDelete(
      int formerDeleteVersion, @Nullable Integer ownDeleteVersion) {
    String current = "current-" + formerDeleteVersion + ownDeleteVersion;
    String backup = "backup-" + formerDeleteVersion + ownDeleteVersion;
    for (String alias : List.of(current, backup)) {
      createIndices(alias);
      sendEvent(201, "PUT", alias, 1, 2);
      sendEvent(404, "DELETE", alias, 0, formerDeleteVersion);
    }
    if (ownDeleteVersion != null) {
      sendEvent(200, "DELETE", current, 1, ownDeleteVersion);
    } else {
      cluster.sendExpecting(
          200, "DELETE", "/" + current + "/_doc/1?routing=" + LiveReindexTest.findRouting(1), null);
    }
    sendReindex(200, current, "", "");

    cluster.sendExpecting(
        409,
        "POST",
        "/_reindex",
        "{'source':{'index':'%s'},'dest':{'index':'%s-2','version_type':'external'}}"
            .formatted(backup, current));

    cluster.sendExpecting(404, "GET", "/" + current + "-2/_doc/1", null);
  }

  /** Returns the path of a source document whose copy has a higher {@code _version}. */
  private String copyEditAfterMove(String alias, String options) {
    String path = "/" + alias + "/_doc/1?routing=" + LiveReindexTest.findRouting(1);
    copyEditsAndMove(alias, 6, options);
    cluster.sendExpecting(200, "PUT", path, "{}");
    sendReindex(200, alias, "", options);
    return path;
  }

  private void copyEditsAndMove(String alias, int editCount, String options) {
    createIndices(alias);
    sendEvent(201, "PUT", alias, 0, 1);
    for (int i = 0; i < editCount; i++) {
      cluster.sendExpecting(
          200, "PUT", "/" + alias + "/_doc/1?routing=" + LiveReindexTest.findRouting(0), "{}");
    }
    sendReindex(200, alias, "", options);
    sendEvent(200, "DELETE", alias, 0, 2);
    sendEvent(201, "PUT", alias, 1, 3);
    sendReindex(200, alias, "", options);
  }

  private static void createIndices(String alias) {
    cluster.sendExpecting(
        200,
        "PUT",
        "/" + alias + "-1",
        "{'settings':{'number_of_shards':2},'aliases':{'%s':{}}}".formatted(alias));
    cluster.sendExpecting(200, "PUT", "/" + alias + "-2", "{'settings':{'number_of_shards':1}}");
  }

  private static void sendEvent(
      int expectedStatus, String method, String index, int sourceShardNumber, int version) {
    cluster.sendExpecting(
        expectedStatus,
        method,
        "/%s/_doc/1?version_type=external&version=%d&routing=%s"
            .formatted(index, version, LiveReindexTest.findRouting(sourceShardNumber)),
        method.equals("PUT") ? "{}" : null);
  }

  private JsonNode sendReindex(
      int expectedStatus, String alias, String sourceOptions, String destinationOptions) {
    boolean canDelete = !destinationOptions.matches(".*(routing|op_type).*");
    return cluster.sendExpecting(
        expectedStatus,
        "POST",
        "/_reindex",
        "{'source':{'index':'%1$s'%2$s},'dest':{'index':'%1$s-2'%3$s}}"
            .formatted(
                alias,
                sourceOptions,
                destinationOptions + (canDelete ? ",'deletes':'apply'" : "")));
  }
}
