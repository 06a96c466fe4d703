package wulan.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import wulan.api.write.WriteItem;
import wulan.runtime.Disk;
import wulan.runtime.DiskFile;

class WalRetentionTest {
  private final ShardFixture fixture = new ShardFixture(1, 2);
  private final DataNode replica = fixture.nodes.get(1);

  /** The replica lacks a mapping, which delays its flush as a force merge does. */
  @Test
  void largeLogThatAwaitsAFlushIsNotRewritten() throws IOException {
    replica.link.receivesStates = false;
    fixture.writeItems(
        ShardFixture.createItem("a", new WriteItem.Index(ShardFixture.toBytes("{'price':1}"))));
    fixture.rollOverWal();
    fixture.runForMillis(5000);

    assertThat(measureLargestSegment(replica)).isLessThan(2L * DataNode.OPTIONS.segmentBytes());

    replica.link.receivesStates = true;
    fixture.assertConverges(List.of(replica));
    fixture.waitUntil(
        () ->
            replica.service.getStats().walSegmentCount()
                <= DataNode.OPTIONS.retainedSegmentCount());
  }

  private static long measureLargestSegment(DataNode node) throws IOException {
    Disk directory = node.machine.getDisk().getRoot().openDirectory("wal");
    long maxBytes = 0;
    for (String name : directory.listFiles()) {
      try (DiskFile file = directory.openFile(name)) {
        maxBytes = Math.max(maxBytes, file.getSize());
      }
    }
    return maxBytes;
  }
}
