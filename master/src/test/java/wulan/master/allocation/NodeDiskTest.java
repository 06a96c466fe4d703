package wulan.master.allocation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import wulan.runtime.IndexUuid;
import wulan.runtime.ShardId;
import wulan.runtime.disk.Disk;
import wulan.state.ClusterState;
import wulan.state.settings.ClusterSettings;

class NodeDiskTest {
  private static final ShardId SHARD_ID = new ShardId(new IndexUuid(1), 0);

  @Test
  void rebuildNeedsNoSpaceForTheFilesThatTheNodeHasOfItsShard() {
    NodeDisk disk = new NodeDisk();
    disk.updateUsage(
        new Disk.Usage(100_000, 13_000),
        ClusterSettings.LOW_WATERMARK.getValue(ClusterState.EMPTY),
        ClusterSettings.HIGH_WATERMARK.getValue(ClusterState.EMPTY),
        0);

    disk.unassignedBytesByShard = Map.of(SHARD_ID, 15_000L);

    assertThat(disk.hasSpaceForRebuild(SHARD_ID, 15_000)).isTrue();
    assertThat(disk.hasSpaceForRebuild(SHARD_ID, 19_000)).isFalse();
    assertThat(disk.hasSpaceForRebuild(new ShardId(new IndexUuid(2), 0), 1)).isFalse();
  }
}
