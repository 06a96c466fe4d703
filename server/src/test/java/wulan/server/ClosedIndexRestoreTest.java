package wulan.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A restore onto a closed index, whose document {@code second} the snapshot lacks. */
class ClosedIndexRestoreTest {
  private static final String RESTORE_PATH = "/_snapshot/backups/monday/_restore";

  private SnapshotCluster backups;

  @BeforeEach
  void closeIndex(@TempDir Path directory) throws IOException {
    backups = new SnapshotCluster(directory, 1);
    backups.createIndex("cars-1", "'cars':{}");
    backups.takeSnapshot("backups/monday", "cars-1");
    backups.writeDocument("cars", "second");
    backups.send(200, "POST", "/cars-1/_close", null);
  }

  @AfterEach
  void stopCluster() throws IOException {
    backups.close();
  }

  @Test
  void keepsTheClosedIndexIfOneShardCannotBeRestored() throws IOException {
    corruptManifest();

    assertThat(backups.restoreSnapshot("backups/monday", null)).isOne();
    JsonNode health = backups.send(200, "GET", "/_cluster/health/cars-1", null);
    backups.send(200, "POST", "/cars-1/_open", null);

    assertThat(backups.listIds("cars")).containsExactly("first", "second");
    assertThat(health.path("status").asText()).isEqualTo("red");
    assertThat(health.toString()).contains("fails its checksum", "[cars-1] is unchanged");
    assertThat(backups.listIndices()).containsExactly("cars-1");
    assertThat(backups.send(200, "GET", "/_snapshot/_progress", null).path("runs")).isEmpty();
  }

  @Test
  void restoresAnotherSnapshotAfterAFailure() throws IOException {
    backups.registerRepository("other", "'location':'other'");
    backups.takeSnapshot("other/tuesday", "cars-1");
    corruptManifest();
    assertThat(backups.restoreSnapshot("backups/monday", null)).isOne();

    assertThat(backups.restoreSnapshot("other/tuesday", null)).isZero();

    assertThat(backups.listIds("cars")).containsExactly("first", "second");
    assertThat(backups.listIndices()).containsExactly("cars-1");
  }

  @Test
  void replacesTheIndexOnlyAtTheEndAlsoAfterARestartOfTheMaster() throws IOException {
    startHeldRestore();

    backups.send(503, "POST", "/cars-1/_open", null);
    backups.send(503, "POST", RESTORE_PATH, null);
    backups.send(408, "GET", "/_cluster/health/cars-1?wait_for_status=yellow&timeout=10ms", null);
    assertThat(backups.takeSnapshot("backups/during", "*").path("indices")).hasSize(1);
    backups.restartMaster();
    finishHeldRestore();

    assertThat(backups.listIds("cars*")).containsExactly("first");
    assertThat(backups.listIds("cars")).containsExactly("first");
    assertThat(
            backups
                .send(200, "POST", "/cars/_count", "{'query':{'term':{'_index':'cars-1'}}}")
                .path("count")
                .asInt())
        .isOne();
    assertThat(backups.writeDocument("cars", "third")).isEqualTo("cars-1");
    assertThat(backups.listIndices()).containsExactly("cars-1");
  }

  @Test
  void listsTheShardsOfARunningRestoreAsRecoveries() {
    startHeldRestore();

    String table =
        backups
            .cluster
            .sendRequest("GET", "/_cat/recovery/cars-1?active_only&h=index,shard,type,stage", null)
            .body();

    assertThat(table).isEqualTo("cars-1 0 snapshot init\ncars-1 1 snapshot init\n");
  }

  @ParameterizedTest
  @ValueSource(strings = {"{}", "{'index_settings':{'index.blocks.read_only':true}}"})
  void keepsTheClosedIndexIfItsRestoreIsAborted(String body) {
    backups.enableAllocation(false);
    backups.send(200, "POST", RESTORE_PATH, body);
    List<String> stagedNames =
        backups.listIndices().stream().filter(name -> name.startsWith(".restore-")).toList();
    assertThat(stagedNames).hasSize(1);

    backups.send(200, "DELETE", "/" + stagedNames.getFirst(), null);
    backups.send(200, "POST", "/cars-1/_open", null);

    assertThat(backups.listIds("cars")).containsExactly("first", "second");
  }

  @Test
  void abortsTheRestoreIfTheClosedIndexIsDeleted() {
    startHeldRestore();

    backups.send(200, "DELETE", "/cars-1", null);

    assertThat(backups.listIndices()).isEmpty();
    assertThat(backups.send(200, "GET", "/_snapshot/_progress", null).path("runs")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"{}", "{'include_aliases':false}", "{'include_aliases':true}"})
  void keepsTheAliasesOfTheClosedIndex(String body) {
    backups.send(200, "POST", "/cars-1/_open", null);
    backups.send(200, "PUT", "/cars-1/_alias/vehicles", null);
    backups.send(200, "POST", "/cars-1/_close", null);

    assertThat(backups.restoreSnapshot("backups/monday", body)).isZero();

    assertThat(backups.writeDocument("cars", "third")).isEqualTo("cars-1");
    assertThat(backups.writeDocument("vehicles", "fourth")).isEqualTo("cars-1");
  }

  @Test
  void movesAnAliasBackBetweenTwoReplacedIndices() {
    backups.send(200, "POST", "/cars-1/_open", null);
    backups.createIndex("cars-2", "");
    backups.takeSnapshot("backups/both", "cars-*");
    backups.send(
        200,
        "POST",
        "/_aliases",
        "{'actions':[{'remove':{'index':'cars-1','alias':'cars'}},{'add':{'index':'cars-2','alias':'cars'}}]}");
    backups.send(200, "POST", "/cars-1,cars-2/_close", null);

    assertThat(backups.restoreSnapshot("backups/both", null)).isZero();

    assertThat(backups.writeDocument("cars", "third")).isEqualTo("cars-1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsAnAliasMoveThatEndsDuringTheRestore(boolean removesBeforeStart) {
    backups.createIndex("standby", "");
    if (removesBeforeStart) {
      backups.send(200, "DELETE", "/cars-1/_alias/cars", null);
    }
    startHeldRestore();
    backups.send(removesBeforeStart ? 404 : 200, "DELETE", "/cars-1/_alias/cars", null);
    backups.send(200, "PUT", "/standby/_alias/cars", null);

    finishHeldRestore();

    assertThat(backups.send(200, "GET", "/_alias/cars", null).fieldNames())
        .toIterable()
        .containsExactly("standby");
  }

  @Test
  void keepsAnAliasFilterThatIsSetDuringTheRestore() {
    startHeldRestore();
    backups.send(200, "PUT", "/cars-1/_alias/cars", "{'filter':{'term':{'price':2}}}");

    finishHeldRestore();

    assertThat(backups.listIds("cars-1")).containsExactly("first");
    assertThat(backups.listIds("cars")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"cars, defines it without that filter", "public, banned"})
  void refusesToChangeWhatAFilteredAliasSelects(String alias, String expectedReason) {
    retakeSnapshotWithoutDynamicFields();
    excludeBannedListings(alias);

    assertThat(backups.send(400, "POST", RESTORE_PATH, null).at("/error/reason").asText())
        .contains("filtered alias [" + alias + "]", expectedReason);

    backups.send(200, "DELETE", "/cars-1/_alias/" + alias, null);
    assertThat(backups.restoreSnapshot("backups/monday", null)).isZero();
  }

  @Test
  void keepsTheClosedIndexIfAFilterOfALaterFieldIsSetDuringTheRestore() throws Exception {
    retakeSnapshotWithoutDynamicFields();
    startHeldRestore();
    excludeBannedListings("public");

    backups.enableAllocation(true);

    TestCluster.waitUntil(
        () -> backups.cluster.sendRequest("POST", "/cars-1/_open", null).status() == 200);
    assertThat(backups.send(200, "GET", "/public/_mapping", null).toString()).contains("banned");
  }

  /** The documents of the snapshot can lack the field, although both mappings have it. */
  @Test
  void refusesALaterFilterOnAFieldThatWasMappedAfterItsDocuments() {
    backups.send(200, "PUT", "/cars-1/_mapping", "{'dynamic':false}");
    backups.send(200, "PUT", "/cars-1/_mapping", "{'properties':{'banned':{'type':'keyword'}}}");
    retakeSnapshotWithoutDynamicFields();
    excludeBannedListings("public");

    assertThat(backups.send(400, "POST", RESTORE_PATH, null).toString()).contains("[banned]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'fuzzy':{'title':'sedan'}}",
        "{'match_phrase_prefix':{'title':'red sed'}}",
        "{'function_score':{'query':{'match':{'title':'sedan'}},'min_score':1}}"
      })
  void keepsALaterUndecidableFilterOnAnUnchangedMapping(String filter) {
    backups.send(200, "PUT", "/cars-1/_alias/similar", "{'filter':" + filter + "}");

    assertThat(backups.restoreSnapshot("backups/monday", null)).isZero();
    backups.send(200, "GET", "/cars-1/_alias/similar", null);
  }

  @Test
  void refusesALaterFuzzyFilterOnAFieldThatTheSnapshotIgnores() {
    retakeSnapshotWithoutDynamicFields();
    backups.send(200, "PUT", "/cars-1/_mapping", "{'properties':{'banned':{'type':'keyword'}}}");
    backups.send(
        200,
        "PUT",
        "/cars-1/_alias/public",
        "{'filter':{'bool':{'must_not':{'fuzzy':{'banned':'Yes'}}}}}");

    assertThat(backups.send(400, "POST", RESTORE_PATH, null).toString()).contains("[banned]");
  }

  @Test
  @ExpectedToFail(
      value = "The master cannot tell whether documents were indexed again after the snapshot.",
      withExceptions = AssertionError.class)
  void keepsALaterFilterOnAFieldThatWasUpdatedBeforeTheSnapshot() {
    String mapping = "{'properties':{'color':{'type':'keyword','ignore_above':%d}}}";
    backups.send(200, "PUT", "/cars-1/_mapping", mapping.formatted(10));
    backups.send(200, "PUT", "/cars-1/_mapping", mapping.formatted(20));
    retakeSnapshotWithoutDynamicFields();
    backups.send(200, "PUT", "/cars-1/_alias/red", "{'filter':{'term':{'color':'red'}}}");

    assertThat(backups.restoreSnapshot("backups/monday", null)).isZero();
  }

  @Test
  void replacesAnIndexAtTheCopyLimit() {
    backups.putSetting("cluster.max_shards_per_node", "2");

    assertThat(backups.restoreSnapshot("backups/monday", null)).isZero();

    assertThat(backups.listIds("cars")).containsExactly("first");
  }

  private void retakeSnapshotWithoutDynamicFields() {
    backups.send(200, "PUT", "/cars-1/_mapping", "{'dynamic':false}");
    backups.send(200, "DELETE", "/_snapshot/backups/monday", null);
    backups.takeSnapshot("backups/monday", "cars-1");
  }

  private void excludeBannedListings(String alias) {
    backups.send(200, "PUT", "/cars-1/_mapping", "{'properties':{'banned':{'type':'keyword'}}}");
    backups.send(
        200,
        "PUT",
        "/cars-1/_alias/" + alias,
        "{'filter':{'bool':{'must_not':{'term':{'banned':'Yes'}}}}}");
  }

  @Test
  void keepsItsOwnAliasIfAThirdIndexJoinsItDuringTheRestore() throws Exception {
    closeSecondIndexAfterASnapshotOfBoth();
    backups.send(200, "DELETE", "/cars-2", null);
    backups.enableAllocation(false);
    backups.send(200, "POST", "/_snapshot/backups/both/_restore", null);
    backups.send(200, "PUT", "/cars-3?wait_for_active_shards=0", "{'aliases':{'cars':{}}}");

    finishHeldRestoreOfBoth();

    assertThat(backups.send(200, "GET", "/_alias/cars", null).fieldNames())
        .toIterable()
        .containsExactlyInAnyOrder("cars-1", "cars-2", "cars-3");
  }

  @Test
  void replacesTheOtherIndicesIfOneBecomesReadOnly() throws Exception {
    closeSecondIndexAfterASnapshotOfBoth();
    backups.enableAllocation(false);
    backups.send(200, "POST", "/_snapshot/backups/both/_restore", null);
    backups.send(200, "PUT", "/cars-2/_settings", "{'index.blocks.read_only':true}");

    finishHeldRestoreOfBoth();

    assertThat(backups.listIds("cars-1")).containsExactly("first", "second");
    backups.send(400, "GET", "/cars-2/_search", null);
  }

  /** An index is replaced only when the shards of the other one have ended too. */
  private void finishHeldRestoreOfBoth() throws Exception {
    finishHeldRestore();
    TestCluster.waitUntil(
        () -> backups.cluster.sendRequest("GET", "/cars-1/_count", null).status() == 200);
  }

  private void closeSecondIndexAfterASnapshotOfBoth() {
    backups.send(200, "POST", "/cars-1/_open", null);
    backups.createIndex("cars-2", "'cars':{}");
    backups.takeSnapshot("backups/both", "cars-*");
    backups.send(200, "POST", "/cars-1,cars-2/_close", null);
  }

  @Test
  void sharesAnAliasOnRequest() {
    backups.createIndex("standby", "'cars':{}");

    assertThat(backups.restoreSnapshot("backups/monday", "{'include_aliases':true}")).isZero();

    assertThat(backups.listIds("cars")).containsExactly("first", "first");
  }

  @Test
  void keepsAClosedIndexThatBecomesReadOnlyDuringTheRestore() throws Exception {
    startHeldRestore();
    backups.send(200, "PUT", "/cars-1/_settings", "{'index.blocks.read_only':true}");

    backups.enableAllocation(true);
    TestCluster.waitUntil(
        () -> backups.cluster.sendRequest("POST", "/cars-1/_open", null).status() != 503);
    backups.send(200, "PUT", "/cars-1/_settings", "{'index.blocks.read_only':false}");
    backups.send(200, "POST", "/cars-1/_open", null);

    assertThat(backups.listIds("cars")).containsExactly("first", "second");
    assertThat(backups.listIndices()).containsExactly("cars-1");
  }

  @Test
  void replacesNothingForAMistypedSelection() {
    for (String indices : List.of("','", "''", "['']")) {
      backups.send(400, "POST", RESTORE_PATH, "{'indices':" + indices + "}");
      backups.send(400, "PUT", "/_snapshot/backups/all", "{'indices':" + indices + "}");
    }
    backups.send(404, "POST", RESTORE_PATH, "{'indices':'*,-cars_1'}");
    backups.send(404, "DELETE", "/_snapshot/backups/*,-mondy", null);
    backups.send(200, "POST", "/cars-1/_open", null);

    assertThat(backups.listIds("cars")).containsExactly("first", "second");
    assertThat(backups.listSnapshots("backups")).containsExactly("monday");
  }

  private void startHeldRestore() {
    backups.enableAllocation(false);
    backups.send(200, "POST", RESTORE_PATH, null);
  }

  private void finishHeldRestore() {
    backups.enableAllocation(true);
    backups.send(200, "GET", "/_cluster/health/cars-1?wait_for_status=green&timeout=90s", null);
  }

  private void corruptManifest() throws IOException {
    Files.writeString(backups.listBlobs("backups", "-manifest-").getFirst(), "corrupt bytes");
  }

  @Test
  void namesEveryShardThatAPartialSnapshotLacks() {
    backups.enableAllocation(false);
    backups.send(
        200, "PUT", "/vans?wait_for_active_shards=0", "{'settings':{'number_of_shards':3}}");

    JsonNode failures =
        backups
            .send(
                200,
                "PUT",
                "/_snapshot/backups/tuesday?wait_for_completion=true",
                "{'partial':true}")
            .at("/snapshot/failures");

    assertThat(failures.findValuesAsText("shard_id")).containsExactly("0", "1", "2");
    assertThat(failures.findValuesAsText("reason")).containsOnly("the shard has no primary");
  }
}
