package wulan.faults;

import java.util.List;
import org.junit.jupiter.api.Test;
import wulan.server.launcher.NodeProcess;

/**
 * Faults under a load whose documents have a large value, so that updates are logged as patches.
 */
class PatchFaultTest extends FaultScenario {
  @Test
  void keepsLargeValuesThroughFailoversARebuildAndAReplay() throws Exception {
    options.paddingLength = 3000;
    startCluster(3);

    List<NodeProcess> primary = load.fetchCopyHolders(0).subList(0, 1);
    cluster.killNodes(primary);
    load.waitUntilWritable(cluster.getNodesExcept(primary));
    load.runLoad(SHORT_LOAD);
    load.recoverCluster();

    // The copy that has just caught up becomes the source of a rebuild.
    NodeProcess successor = load.fetchCopyHolders(0).getFirst();
    cluster.killNodes(List.of(successor));
    cluster.wipeDisk(successor);
    load.recoverCluster();
    load.runLoad(SHORT_LOAD);

    cluster.killNodes(cluster.getDataNodes());
    load.recoverCluster();
    load.runLoad(SHORT_LOAD);
  }
}
