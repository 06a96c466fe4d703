package wulan.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static wulan.replication.ShardFixture.SHARD;
import static wulan.replication.ShardFixture.createIndexItem;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import wulan.replication.testing.StoreModel;
import wulan.runtime.IndexUuid;
import wulan.runtime.Nanos;
import wulan.runtime.ShardId;

/** The virtual time of file copies under a budget of 1 MiB/s, while both ends apply writes. */
final class RecoveryBudgetTest {
  private static final int STORE_MEBIBYTES = 20;
  private static final ShardId MOVED = new ShardId(new IndexUuid(100), 0);
  private static final ShardId REBUILT = new ShardId(new IndexUuid(101), 0);

  private final ShardFixture fixture = new ShardFixture(4, 2);
  private final RecoveryFixture recovery = new RecoveryFixture(fixture);
  private final DataNode source = fixture.nodes.get(0);
  private final DataNode target = fixture.nodes.get(1);
  private final DataNode lostNode = fixture.nodes.get(2);

  @BeforeEach
  void createShards() {
    recovery.setStoreModel(new StoreModel(STORE_MEBIBYTES << 20, 0));
    fixture.createIndex(MOVED, List.of(source));
    fixture.createIndex(REBUILT, List.of(source, lostNode));
    recovery.writeItem(MOVED, createIndexItem("a", "1"));
    recovery.writeItem(REBUILT, createIndexItem("a", "1"));
    lostNode.crashNode();
    recovery.writeItem(REBUILT, createIndexItem("b", "1"));
    recovery.rollOverWal(SHARD);
  }

  @Test
  void rebuildRaisesTheBudgetToMeetItsDeadline() {
    putSettings("5s", "0b");
    addCopy(REBUILT);

    assertThat(measureCopySeconds(REBUILT)).isBetween(4.5, 7.0);
  }

  @Test
  void moveHasNoDeadline() {
    putSettings("5s", "0b");
    addCopy(MOVED);

    assertThat(measureCopySeconds(MOVED)).isBetween(19.0, 23.0);
  }

  @Test
  void ceilingOverridesTheDeadline() {
    putSettings("5s", "2mb");
    addCopy(REBUILT);

    assertThat(measureCopySeconds(REBUILT)).isBetween(9.5, 12.0);
  }

  @Test
  void shardWithOneCopyGoesBeforeAMoveThatStartedEarlier() {
    putSettings("-1", "0b");
    addCopy(MOVED);
    recovery.writeForSeconds(1);
    addCopy(REBUILT);

    assertThat(measureCopySeconds(REBUILT)).isBetween(19.0, 24.0);
    assertThat(isActive(MOVED)).isFalse();
    assertThat(measureCopySeconds(MOVED)).isLessThan(21.0);
  }

  @Test
  void nodesWithoutTrafficIgnoreTheBudget() {
    putSettings("-1", "0b");
    fixture.runForMillis(10_000);

    addCopy(MOVED);
    fixture.runForMillis(4000);

    assertThat(isActive(MOVED)).isTrue();
  }

  private void putSettings(String deadline, String ceiling) {
    recovery.putClusterSettings(
        Map.of(
            "cluster.background.bytes_per_sec", "1mb",
            "cluster.routing.recovery.deadline", deadline,
            "indices.recovery.max_bytes_per_sec", ceiling));
    recovery.writeForSeconds(1);
  }

  private double measureCopySeconds(ShardId shardId) {
    long startNanos = fixture.simulation.getNanos();
    recovery.writeUntil(() -> isActive(shardId), 200);
    return (fixture.simulation.getNanos() - startNanos) / (double) Nanos.ofSeconds(1);
  }

  private void addCopy(ShardId shardId) {
    recovery.addCopy(shardId, target);
  }

  private boolean isActive(ShardId shardId) {
    return recovery.isActive(shardId, target);
  }
}
