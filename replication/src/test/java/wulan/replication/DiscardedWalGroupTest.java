package wulan.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static wulan.replication.ShardFixture.createIndexItem;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.runtime.IndexUuid;
import wulan.runtime.ShardId;
import wulan.runtime.disk.Disk;
import wulan.runtime.disk.DiskFile;
import wulan.wal.Positions;

/** The last group of a WAL fails its checksum during one start only. */
final class DiscardedWalGroupTest {
  private static final ShardId OTHER_SHARD = new ShardId(new IndexUuid(8), 0);
  private static final int GROUP_BYTES = 4096;

  private final ShardFixture fixture = new ShardFixture(1, 2);
  private final DataNode first = fixture.nodes.get(0);
  private final DataNode second = fixture.nodes.get(1);
  private long groupOffset;

  @Test
  void unacknowledgedWriteStaysDiscardedAfterAnIdleProcess() throws IOException {
    assertWriteStaysDiscarded(false);
  }

  @Test
  void unacknowledgedWriteStaysDiscardedAfterAProcessOnAFullDisk() throws IOException {
    assertWriteStaysDiscarded(true);
  }

  private void assertWriteStaysDiscarded(boolean isDiskFull) throws IOException {
    fixture.putDocument("a", "active");
    fixture.partitionNodes(first, second);
    fixture.startWrite(first, createIndexItem("a", "unacknowledged"));
    fixture.runForMillis(100);
    second.machine.losePower();
    crashWithCorruptGroup();
    first.machine.getDisk().setFull(isDiskFull);
    fixture.simulation.getNetwork().healPartitions();
    second.startNode();
    first.startNode();
    fixture.assertConverges(List.of(first, second));
    assertThat(fixture.getDocument("a")).isEqualTo("active");

    second.machine.losePower();
    crashWithIntactGroup();
    first.machine.getDisk().setFull(false);
    first.startNode();
    second.startNode();

    assertThat(fixture.getDocument("a")).isEqualTo("active");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acceptDataLossRestoresTheGroupUnlessTheShardHasALaterWrite(boolean hasLaterWrite)
      throws IOException {
    fixture.putDocument("a", "active");
    second.crashNode();
    fixture.putDocument("a", "sold");
    crashWithCorruptGroup();
    first.startNode(true);
    fixture.runForMillis(5000);
    fixture.createIndex(OTHER_SHARD, List.of(first));
    new RecoveryFixture(fixture).writeItem(OTHER_SHARD, createIndexItem("b", "1"));
    if (hasLaterWrite) {
      fixture.acceptDataLoss(first);
      fixture.putDocument("a", "later");
    }
    crashWithIntactGroup();
    first.startNode(true);
    fixture.runForMillis(5000);

    fixture.acceptDataLoss(first);

    fixture.putDocument("c", "new");
    String expected = hasLaterWrite ? "later" : "sold";
    assertThat(fixture.getDocument("a")).isEqualTo(expected);
    first.crashNode();
    first.startNode();
    assertThat(fixture.getDocument("a")).isEqualTo(expected);
    assertThat(fixture.getDocument("c")).isEqualTo("new");
  }

  private void crashWithCorruptGroup() throws IOException {
    groupOffset = Positions.getOffset(first.service.createNodeReport().walPosition()) - GROUP_BYTES;
    first.crashNode();
    invertChecksumByte();
  }

  private void crashWithIntactGroup() throws IOException {
    first.crashNode();
    invertChecksumByte();
  }

  private void invertChecksumByte() throws IOException {
    Disk wal = first.machine.getDisk().getRoot().openDirectory("wal");
    try (DiskFile file = wal.openFile("segment-0000000001")) {
      byte inverted = (byte) ~file.readBytes(groupOffset, 1)[0];
      file.writeBytes(groupOffset, ByteBuffer.wrap(new byte[] {inverted}));
      file.syncFile();
    }
  }
}
