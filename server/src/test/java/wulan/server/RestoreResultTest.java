package wulan.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a restore changes, and what its response reports. */
class RestoreResultTest {
  private static final String RESTORE_PATH = "/_snapshot/backups/monday/_restore";

  @Test
  void keepsADrainWhenItRestoresTheGlobalState(@TempDir Path directory) throws Exception {
    try (SnapshotCluster backups = new SnapshotCluster(directory, 1)) {
      backups.putSetting("cluster.max_shards_per_node", "77");
      backups.takeSnapshot("backups/monday", "*");
      backups.putSetting("cluster.max_shards_per_node", "null");
      backups.putSetting("cluster.routing.allocation.exclude._name", "'drained'");

      backups.restoreSnapshot("backups/monday", "{'include_global_state':true}");

      JsonNode settings = backups.send(200, "GET", "/_cluster/settings", null);
      assertThat(settings.findPath("max_shards_per_node").asInt()).isEqualTo(77);
      assertThat(settings.findPath("_name").toString()).contains("drained");
    }
  }

  @Test
  void aRestoredShardWithoutItsStoreIsNotServedAsEmpty(@TempDir Path directory) throws Exception {
    try (SnapshotCluster backups = new SnapshotCluster(directory, 1)) {
      backups.createIndex("cars", "");
      backups.takeSnapshot("backups/monday", "cars");
      backups.send(200, "DELETE", "/cars", null);
      assertThat(backups.restoreSnapshot("backups/monday", "{}")).isZero();
      assertThat(backups.listIds("cars")).containsExactly("first");

      backups.cluster.stopNode(0);
      Files.move(
          backups.cluster.getDataDirectory(0).resolve("shards"), directory.resolve("removed"));
      backups.cluster.startNode(0);

      TestCluster.waitUntil(
          () ->
              backups
                  .cluster
                  .sendRequest("GET", "/_cluster/allocation/explain", null)
                  .body()
                  .toLowerCase(Locale.ROOT)
                  .contains("\"corrupt\""));
      JsonNode health =
          backups.send(408, "GET", "/_cluster/health?wait_for_active_shards=1&timeout=3s", null);
      assertThat(health.path("status").asText()).isEqualTo("red");
      String promotion =
          "{'commands':[{'allocate_stale_primary':{'index':'cars','shard':0,'node':'node-0','accept_data_loss':true}}]}";
      assertThat(backups.send(400, "POST", "/_cluster/reroute", promotion).toString())
          .contains("missing files", "--empty");

      backups.cluster.stopNode(0);
      Files.move(
          directory.resolve("removed"),
          backups.cluster.getDataDirectory(0).resolve("shards"),
          StandardCopyOption.REPLACE_EXISTING);
      backups.cluster.startNode(0);
      backups.cluster.waitForGreen();
      assertThat(backups.listIds("cars")).containsExactly("first");
    }
  }

  @Test
  void namesARestoredShardWhoseOnlyNodeHasFailed(@TempDir Path directory) throws Exception {
    try (SnapshotCluster backups = new SnapshotCluster(directory, 2)) {
      backups.send(
          200, "PUT", "/cars", "{'settings':{'number_of_shards':2,'number_of_replicas':0}}");
      backups.cluster.waitForGreen();
      backups.takeSnapshot("backups/monday", "cars");
      backups.send(200, "DELETE", "/cars", null);

      JsonNode shards = restoreWhileSecondNodeFails(backups);

      assertThat(shards.path("failed").asInt()).isOne();
      assertThat(shards.at("/failures/0/reason").asText()).contains("its node has failed since");
    }
  }

  @Test
  void namesEveryClosedIndexWhoseReplacementWaitsForAFailedNode(@TempDir Path directory)
      throws Exception {
    try (SnapshotCluster backups = new SnapshotCluster(directory, 2)) {
      for (String index : List.of("bikes", "cars")) {
        backups.send(
            200, "PUT", "/" + index, "{'settings':{'number_of_shards':1,'number_of_replicas':0}}");
      }
      backups.cluster.waitForGreen();
      backups.takeSnapshot("backups/monday", "bikes,cars");
      backups.send(200, "POST", "/bikes,cars/_close", null);

      JsonNode shards = restoreWhileSecondNodeFails(backups);

      assertThat(shards.path("successful").asInt()).isZero();
      assertThat(shards.findValuesAsText("index")).containsExactlyInAnyOrder("bikes", "cars");
      assertThat(shards.findValuesAsText("reason"))
          .allSatisfy(
              reason -> assertThat(reason).contains("not replaced yet", "delete index [.restore-"));
      assertThat(backups.listIndices()).hasSize(4);

      backups.cluster.startNode(1);
      TestCluster.waitUntil(() -> backups.listIndices().size() == 2);
      backups.cluster.waitForGreen();
      assertThat(backups.listIds("bikes,cars")).isEmpty();
    }
  }

  /**
   * Restores two shards, stops the node of the first, and returns the response's {@code shards}.
   */
  private static JsonNode restoreWhileSecondNodeFails(SnapshotCluster backups) throws Exception {
    // Without its mount, the first node waits, while the second restores its shard.
    backups.cluster.stopNode(0);
    Path mountPoint = backups.repositoryPath.resolveSibling("mount-point");
    backups.cluster.getOptions(0).repositoryPath = mountPoint;
    backups.cluster.startNode(0);
    backups.cluster.waitForGreen();
    backups.putSetting("cluster.routing.rebalance.enable", "'none'");
    int thirdNode = backups.cluster.addNode();
    backups.putSetting("cluster.routing.allocation.exclude._name", "'node-" + thirdNode + "'");
    CompletableFuture<JsonNode> response =
        CompletableFuture.supplyAsync(
            () ->
                backups.cluster.sendOk(
                    thirdNode, "POST", RESTORE_PATH + "?wait_for_completion=true", null));
    TestCluster.waitUntil(
        () ->
            backups.send(200, "GET", "/_snapshot/_progress", null).at("/runs/0/done_shards").asInt()
                == 1);

    backups.cluster.stopNode(1);
    backups.send(200, "GET", "/_cluster/health?wait_for_nodes=2&timeout=90s", null);
    Files.createSymbolicLink(mountPoint, backups.repositoryPath);

    return response.get().at("/snapshot/shards");
  }

  /** A node applies a state soon after another, so only some rounds can show a stale one. */
  @Test
  void servesARestoredIndexOnEveryNodeAfterTheResponse(@TempDir Path directory) throws Exception {
    try (SnapshotCluster backups = new SnapshotCluster(directory, 3);
        ExecutorService executor = Executors.newFixedThreadPool(4)) {
      backups.createIndex("cars", "");
      backups.takeSnapshot("backups/monday", "cars");
      List<Callable<JsonNode>> rounds = new ArrayList<>();
      for (int round = 0; round < 100; round++) {
        String index = "restored-" + round;
        int otherNode = 1 + round % 2;
        rounds.add(
            () -> {
              backups.restoreSnapshot(
                  "backups/monday", "{'rename_pattern':'.+','rename_replacement':'" + index + "'}");
              JsonNode count =
                  backups.cluster.sendOk(otherNode, "GET", "/" + index + "/_count", null);
              backups.send(200, "DELETE", "/" + index, null);
              return count;
            });
      }

      for (Future<JsonNode> count : executor.invokeAll(rounds)) {
        assertThat(count.get().at("/_shards/failed").asInt()).as("%s", count.get()).isZero();
        assertThat(count.get().path("count").asInt()).isOne();
      }
    }
  }

  @Test
  void refusesToRenameTwoAliasesOfAnIndexToOneName(@TempDir Path directory) throws IOException {
    try (SnapshotCluster backups = new SnapshotCluster(directory, 1)) {
      backups.createIndex("cars", "'cheap':{'filter':{'term':{'price':1}}},'all':{}");
      backups.takeSnapshot("backups/monday", "cars");
      backups.send(200, "DELETE", "/cars", null);

      JsonNode error =
          backups.send(
              400,
              "POST",
              RESTORE_PATH,
              "{'rename_alias_pattern':'.+','rename_alias_replacement':'one'}");

      assertThat(error.toString()).contains("several aliases of index [cars] are renamed to [one]");
    }
  }
}
