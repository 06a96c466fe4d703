package wulan.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static wulan.replication.ShardFixture.SHARD;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.runtime.IndexUuid;
import wulan.runtime.ShardId;
import wulan.runtime.disk.Disk;

/** The only in-sync copy starts without the second of the three WAL segments with its writes. */
final class DamagedLogTest {
  private static final ShardId OTHER_SHARD = new ShardId(new IndexUuid(77), 0);
  private static final String MISSING_SEGMENT = "segment-0000000002";

  private final ShardFixture fixture = new ShardFixture(1, 2);
  private final RecoveryFixture recovery = new RecoveryFixture(fixture);
  private final DataNode node = fixture.nodes.get(0);
  private final DataNode staleNode = fixture.nodes.get(1);

  @BeforeEach
  void writeSegments() throws IOException {
    fixture.putDocument("first", "0");
    staleNode.crashNode();
    fixture.putDocument("first", "1");
    for (String id : List.of("second", "third")) {
      restartNode();
      fixture.waitUntil(() -> fixture.isActive(node));
      fixture.putDocument(id, "1");
    }
    node.crashNode();
    renameFile(MISSING_SEGMENT, "hidden");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsEveryOperationUntilTheSegmentReturns(boolean trimsWal) throws IOException {
    startDamagedNode();
    if (trimsWal) {
      fixture.createIndex(OTHER_SHARD, List.of(node));
      recovery.rollOverWal(OTHER_SHARD);
    }
    node.crashNode();
    renameFile("hidden", MISSING_SEGMENT);
    node.startNode();
    fixture.runForMillis(5000);

    fixture.acceptDataLoss(node);

    assertThat(List.of("first", "second", "third"))
        .allSatisfy(id -> assertThat(fixture.getDocument(id)).isEqualTo("1"));
  }

  @Test
  void promotionKeepsTheOperationsBeforeTheGap() {
    startDamagedNode();
    assertThat(fixture.getStats(node).lastSeqNo()).isEqualTo(1);

    fixture.acceptDataLoss(node);

    assertThat(fixture.getDocument("first")).isEqualTo("1");
    fixture.putDocument("fourth", "1");
    restartNode();
    assertThat(fixture.getDocument("first")).isEqualTo("1");
    assertThat(fixture.getDocument("fourth")).isEqualTo("1");
  }

  @Test
  void retainsTheOperationsAfterTheGapIfAnotherHistoryLacksThem() {
    staleNode.startNode();
    fixture.acceptDataLoss(staleNode);
    fixture.putDocument("fourth", "1");
    fixture.addCopy(node, null);

    node.startNode();
    fixture.runForMillis(20_000);

    assertThat(fixture.getRouting().findRetainedFiles(node.getId()).lastSeqNo()).isEqualTo(3);
    fixture.acceptDataLoss(staleNode);
    fixture.addCopy(node, null);
    fixture.assertConverges(List.of(staleNode, node));
  }

  @Test
  void damagedLogOnAnOldDiskDoesNotMakeTheWalGrow() {
    node.startNode(true);
    fixture.createIndex(OTHER_SHARD, List.of(node));

    recovery.rollOverWal(OTHER_SHARD);
    fixture.runForMillis(5000);

    assertThat(fixture.findPrimary(SHARD)).isNull();
    assertThat(node.service.getStats().walSegmentCount())
        .isLessThanOrEqualTo(2 + DataNode.OPTIONS.retainedSegmentCount());
    restartNode();
    recovery.writeItem(OTHER_SHARD, ShardFixture.createIndexItem("a", "1"));
  }

  private void startDamagedNode() {
    node.startNode();
    fixture.waitUntil(() -> !fixture.getCopy(node).isInSync());
    fixture.runForMillis(5000);
  }

  private void restartNode() {
    node.crashNode();
    node.startNode();
  }

  private void renameFile(String name, String newName) throws IOException {
    Disk directory = node.machine.getDisk().getRoot().openDirectory("wal");
    directory.renameFile(name, newName);
    directory.syncDirectory();
  }
}
