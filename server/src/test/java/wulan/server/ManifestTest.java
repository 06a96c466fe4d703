package wulan.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import wulan.runtime.Units;
import wulan.runtime.memory.NodeMemory;
import wulan.server.launcher.ClusterOptions;
import wulan.server.launcher.Manifest;

class ManifestTest {
  @Test
  void dividesTheMachineAmongTheBlockCachesOfItsNodes() {
    ClusterOptions options = new ClusterOptions();
    options.heapSize = "64M";
    List<String> command = Manifest.planCluster(options).nodes().getLast().command();
    long cacheBytes =
        Units.parseBytes("size", command.get(command.indexOf("--block-cache-size") + 1));
    assertThat(cacheBytes * options.dataNodeCount)
        .isBetween(NodeMemory.MIN_BLOCK_CACHE_BYTES, NodeMemory.measureTotalBytes() * 3 / 5);

    options.nodeOptions = "--block-cache-size 40mb";
    assertThat(Manifest.planCluster(options).nodes().getLast().command())
        .containsOnlyOnce("--block-cache-size")
        .endsWith("40mb");
  }
}
