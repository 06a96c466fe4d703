package wulan.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import wulan.runtime.network.NodeAddress;

/** Three masters, node-0 to node-2, become one. */
class MasterReductionTest {
  private static final int MASTER_COUNT = 3;
  private static final int DATA_NODE = 3;

  private TestCluster cluster;

  @Test
  void forceMasterAcceptsOnlyAMasterOfTheLastQuorum(@TempDir Path directory) throws Exception {
    try (TestCluster started = new TestCluster(directory, MASTER_COUNT + 1)) {
      cluster = started;
      addMasters();
      cluster.stopNodeGracefully(0);
      cluster.sendOk(DATA_NODE, "PUT", "/orders", "{\"settings\":{\"number_of_shards\":1}}");
      cluster.sendOk(DATA_NODE, "PUT", "/orders/_doc/1", "{}");
      cluster.stopNodeGracefully(1);
      cluster.stopNodeGracefully(2);

      assertThat(forceMaster(0, "--dry-run")).isZero();
      assertThat(forceMaster(0)).isOne();
      assertThat(forceMaster(0, "--accept-data-loss")).isOne();
      assertThat(forceMaster(2)).isZero();

      cluster.stopNode(DATA_NODE);
      for (int index : List.of(2, DATA_NODE)) {
        cluster.getOptions(index).masterAddresses = List.of(cluster.getOptions(2).transportAddress);
        cluster.startNode(index);
      }
      cluster.waitForGreen();
      assertThat(cluster.sendOk(DATA_NODE, "GET", "/orders/_doc/1", null).path("found").asBoolean())
          .isTrue();
      cluster.sendOk(DATA_NODE, "DELETE", "/_nodes/node-0,node-1", null);
      assertThat(cluster.sendOk(DATA_NODE, "PUT", "/later", null).path("acknowledged").asBoolean())
          .isTrue();
      assertThat(forceMaster(0, "--accept-data-loss", "--other-masters-lost")).isZero();
    }
  }

  @Test
  void forceMasterRefusesAMasterThatStoppedBeforeAnother(@TempDir Path directory) throws Exception {
    try (TestCluster started = new TestCluster(directory, MASTER_COUNT + 1)) {
      cluster = started;
      addMasters();
      cluster.stopNodeGracefully(1);
      cluster.stopNodeGracefully(0);

      assertThat(forceMaster(0)).isOne();
    }
  }

  @Test
  void forceMasterRefusesAnOutdatedDiskOfTheLastMaster(@TempDir Path directory) throws Exception {
    try (TestCluster started = new TestCluster(directory, MASTER_COUNT + 1)) {
      cluster = started;
      addMasters();
      stopMasters();
      Path backup = directory.resolve("backup");
      OperatorRecoveryTest.copyDirectory(cluster.getDataDirectory(2), backup);
      for (int index = 0; index < MASTER_COUNT; index++) {
        cluster.startNode(index);
      }
      TestCluster.waitUntil(
          () -> cluster.sendRequest(2, "DELETE", "/_cluster/drain/node-1", null).status() == 200);

      assertThat(
              Wulan.createCommandLine()
                  .execute("admin", "force-master", "--data-dir", backup.toString()))
          .isOne();

      // The backup overwrites the files in place, so each keeps its inode.
      stopMasters();
      try (Stream<Path> files = Files.walk(backup)) {
        for (Path file : files.filter(Files::isRegularFile).toList()) {
          Path target = cluster.getDataDirectory(2).resolve(backup.relativize(file));
          Files.createDirectories(target.getParent());
          Files.write(target, Files.readAllBytes(file));
          Files.setLastModifiedTime(target, Files.getLastModifiedTime(file));
        }
      }
      assertThat(forceMaster(2)).isOne();
      assertThat(forceMaster(2, "--accept-data-loss")).isZero();
    }
  }

  @Test
  void forceMasterRefusesARestoredDirectoryAfterAStartWithoutQuorum(@TempDir Path directory)
      throws Exception {
    try (TestCluster started = new TestCluster(directory, MASTER_COUNT + 1)) {
      cluster = started;
      addMasters();
      stopMasters();
      Path original = directory.resolve("original");
      Files.move(cluster.getDataDirectory(2), original);
      OperatorRecoveryTest.copyDirectory(original, cluster.getDataDirectory(2));

      cluster.startNode(2);
      cluster.stopNode(2);
      assertThat(forceMaster(2)).isOne();

      for (int index = 0; index < MASTER_COUNT; index++) {
        cluster.startNode(index);
      }
      for (int index = 0; index < MASTER_COUNT; index++) {
        int startedIndex = index;
        TestCluster.waitUntil(
            () -> cluster.sendRequest(startedIndex, "GET", "/_ready", null).status() == 200);
      }
      stopMasters();
      assertThat(forceMaster(2)).isZero();
    }
  }

  @Test
  @ExpectedToFail(
      value = "The last master has no quorum to record its clean shutdown.",
      withExceptions = AssertionError.class)
  void shardsOfTheLastMasterServeWithoutTheCopiesOfTheOthers(@TempDir Path directory)
      throws Exception {
    try (TestCluster started = new TestCluster(directory, MASTER_COUNT + 1)) {
      cluster = started;
      addMasters();
      cluster.sendOk("DELETE", "/_cluster/drain/node-1", null);
      cluster.sendOk("PUT", "/_cluster/drain/node-3", null);
      cluster.sendOk("PUT", "/orders", "{\"settings\":{\"number_of_shards\":2}}");
      cluster.waitForGreen();
      cluster.sendOk("PUT", "/orders/_doc/1", "{}");
      cluster.stopNodeGracefully(DATA_NODE);
      stopMasters();
      assertThat(forceMaster(2)).isZero();

      cluster.getOptions(2).masterAddresses = List.of(cluster.getOptions(2).transportAddress);
      cluster.startNode(2);

      TestCluster.waitUntil(() -> cluster.sendRequest(2, "GET", "/orders", null).status() == 200);
      assertThat(
              cluster
                  .sendRequest(
                      2, "GET", "/_cluster/health/orders?wait_for_status=yellow&timeout=10s", null)
                  .status())
          .as("the status of the health request")
          .isEqualTo(200);
      cluster.sendOk(2, "GET", "/orders/_doc/1", null);
    }
  }

  @Test
  void shardsServeOnceTheOtherMastersHaveRestartedAsDataNodes(@TempDir Path directory)
      throws Exception {
    try (TestCluster started = new TestCluster(directory, MASTER_COUNT + 1)) {
      cluster = started;
      addMasters();
      cluster.sendOk("DELETE", "/_cluster/drain/node-0", null);
      cluster.sendOk("DELETE", "/_cluster/drain/node-1", null);
      cluster.sendOk("PUT", "/orders", "{\"settings\":{\"number_of_shards\":8}}");
      cluster.waitForGreen();
      cluster.sendOk("PUT", "/orders/_doc/1", "{}");
      cluster.stopNodeGracefully(DATA_NODE);
      stopMasters();
      assertThat(forceMaster(2)).isZero();

      for (int index : List.of(2, 0, 1, DATA_NODE)) {
        cluster.getOptions(index).masterAddresses = List.of(cluster.getOptions(2).transportAddress);
        if (index != 2) {
          cluster.getOptions(index).roles = Set.of(NodeOptions.Role.DATA);
        }
        cluster.startNode(index);
      }

      cluster.waitForGreen();
      cluster.sendOk("GET", "/orders/_doc/1", null);
    }
  }

  private void stopMasters() throws Exception {
    for (int index = 0; index < MASTER_COUNT; index++) {
      cluster.stopNodeGracefully(index);
    }
  }

  private void addMasters() throws Exception {
    List<NodeAddress> masters =
        IntStream.range(0, MASTER_COUNT)
            .mapToObj(index -> cluster.getOptions(index).transportAddress)
            .toList();
    for (int index = 0; index <= DATA_NODE; index++) {
      cluster.stopNodeGracefully(index);
      cluster.getOptions(index).masterAddresses = masters;
      cluster.getOptions(index).shutdownGrace = "0";
      if (index < MASTER_COUNT) {
        cluster.getOptions(index).roles = Set.of(NodeOptions.Role.MASTER, NodeOptions.Role.DATA);
      }
      cluster.startNode(index);
      int startedIndex = index;
      TestCluster.waitUntil(
          () -> cluster.sendRequest(startedIndex, "GET", "/_ready", null).status() == 200);
    }
    cluster.sendOk("PUT", "/_cluster/drain/node-0", null);
    cluster.sendOk("PUT", "/_cluster/drain/node-1", null);
    cluster.waitForGreen();
  }

  private int forceMaster(int index, String... options) {
    String dataDirectory = cluster.getDataDirectory(index).toString();
    return Wulan.createCommandLine()
        .execute(
            Stream.concat(
                    Stream.of("admin", "force-master", "--data-dir", dataDirectory),
                    Stream.of(options))
                .toArray(String[]::new));
  }
}
