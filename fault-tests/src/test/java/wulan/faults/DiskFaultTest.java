package wulan.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import wulan.server.launcher.NodeProcess;

/** Nodes that return with an empty or an old disk. */
class DiskFaultTest extends FaultScenario {
  /** Longer than any timeout of the master, none of which may promote a restarted copy. */
  private static final Duration PROMOTION_DELAY = Duration.ofSeconds(36);

  @Test
  void rebuildsEachWipedDataNode() throws Exception {
    startCluster(3);
    for (NodeProcess node : load.fetchCopyHolders(0)) {
      wipeAndRecover(node);
    }
  }

  @Test
  void replacesEachWipedMaster() throws Exception {
    startCluster(3);
    for (NodeProcess node : cluster.getMasters()) {
      wipeAndRecover(node);
      load.waitUntilMetadataChanges();
    }
    // Only replaced voters can now form a quorum.
    cluster.killNodes(List.of(load.fetchElectedMaster()));
    load.waitUntilMetadataChanges();
  }

  @Test
  void catchesUpAPrimaryThatRestartsWithAnOldDisk() throws Exception {
    startCluster(3);
    NodeProcess node = backUpAndRecover(load.fetchCopyHolders(0).getFirst());
    cluster.killNodes(List.of(node));
    cluster.restoreDisk(node);
    load.recoverCluster();
    // The restored copies must now be able to serve alone.
    List<NodeProcess> other =
        List.of(
            load.fetchCopyHolders(0).stream()
                .filter(holder -> !holder.equals(node))
                .findFirst()
                .orElseThrow());
    cluster.killNodes(other);
    load.waitUntilWritable(cluster.getNodesExcept(other));
    load.runLoad(SHORT_LOAD);
  }

  @Test
  void neverPromotesAnOldDiskThatReturnsAlone() throws Exception {
    startCluster(2);
    NodeProcess node = backUpAndRecover(cluster.getDataNodes().getFirst());
    cluster.killNodes(cluster.getDataNodes());
    cluster.restoreDisk(node);
    cluster.startNodes(List.of(node));
    assertShardsStayUnavailable();
  }

  /**
   * The masters have no WAL position of the writes that the disk lacks, so it does not look old.
   */
  @Test
  void neverPromotesADiskThatWasCopiedWhileNoMasterRan() throws Exception {
    startCluster(2);
    NodeProcess node = cluster.getDataNodes().getFirst();
    cluster.killNodes(cluster.getMasters());
    cluster.pauseNodes(List.of(node));
    cluster.backUpDisk(node);
    cluster.resumeNodes(List.of(node));
    load.waitUntilWritable(cluster.getDataNodes());
    load.runLoad(SHORT_LOAD);
    cluster.killNodes(cluster.getNodes());
    cluster.restoreDisk(node);
    cluster.startNodes(cluster.getNodesExcept(List.of(cluster.getDataNodes().getLast())));
    assertShardsStayUnavailable();
  }

  /** The in-sync sets shrink to one copy, so only the node's current disk has every write. */
  @Test
  void promotesNeitherAStaleCopyNorTheOldDiskOfTheOnlyInSyncCopy() throws Exception {
    startCluster(2);
    NodeProcess node = backUpAndRecover(cluster.getDataNodes().getFirst());
    cluster.killNodes(List.of(cluster.getDataNodes().getLast()));
    load.waitUntilWritable(List.of(node));
    load.runLoad(SHORT_LOAD);
    cluster.killNodes(List.of(node));
    Path currentDisk = Files.move(Path.of(node.dataDirectory()), directory.resolve("current-disk"));
    cluster.restoreDisk(node);
    cluster.startNodes(cluster.getDataNodes());
    assertShardsStayUnavailable();

    cluster.killNodes(List.of(node));
    cluster.wipeDisk(node);
    Files.move(currentDisk, Path.of(node.dataDirectory()));
  }

  @Test
  void keepsChangesThatOnlyAnOldMasterDiskAndAStoppedMasterAcknowledged() throws Exception {
    startCluster(3);
    NodeProcess restored = backUpAndRecover(cluster.getMasters().get(0));
    NodeProcess lagging = cluster.getMasters().get(1);
    cluster.killNodes(List.of(lagging));
    load.waitUntilMetadataChanges();
    load.runLoad(SHORT_LOAD);
    cluster.killNodes(cluster.getMasters());
    cluster.restoreDisk(restored);
    cluster.startNodes(List.of(restored, lagging));
    load.runLoad(LONG_FAULT);
    load.recoverCluster();
    load.waitUntilMetadataChanges();
  }

  private void assertShardsStayUnavailable() throws Exception {
    load.runLoad(PROMOTION_DELAY);
    assertThat(
            load.openSession(cluster.getMasters().getFirst())
                .sendGet("/_cluster/health/listings")
                .json()
                .path("status")
                .asText())
        .isEqualTo("red");
  }

  private void wipeAndRecover(NodeProcess node) throws Exception {
    load.logStep("wiping " + node.name());
    cluster.killNodes(List.of(node));
    cluster.wipeDisk(node);
    load.recoverCluster();
    load.runLoad(SHORT_LOAD);
  }

  /** Takes a backup, and returns once later writes and metadata changes have made it old. */
  private NodeProcess backUpAndRecover(NodeProcess node) throws Exception {
    cluster.killNodes(List.of(node));
    cluster.backUpDisk(node);
    load.recoverCluster();
    load.waitUntilMetadataChanges();
    load.runLoad(SHORT_LOAD);
    return node;
  }
}
