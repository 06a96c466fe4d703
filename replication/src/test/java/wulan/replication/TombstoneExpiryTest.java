package wulan.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static wulan.replication.ShardFixture.createIndexItem;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.replication.protocol.MaintenanceRequest;
import wulan.state.index.IndexSettings;

/** Tombstones age by the shard's elapsed time, and by no other clock. */
final class TombstoneExpiryTest extends WriteTestBase {
  private static final String RETENTION = IndexSettings.TOMBSTONE_RETENTION.key();

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void wallClockJumpExpiresNothing(boolean forward) {
    long jumpMillis = Duration.ofDays(8).toMillis();
    primary.machine.shiftWallClock(forward ? 0 : -jumpMillis);
    deleteListing();
    primary.machine.shiftWallClock(jumpMillis);
    writeAndMerge(primary, replica);

    assertThat(sendLateEvent()).containsExactly("409");
    assertThat(replica.getStore().getAppliedDocuments()).containsKey("a");
  }

  @Test
  void loweredRetentionAppliesWithoutWriteOrMerge() {
    deleteListing();
    fixture.runForMillis(5000);
    assertThat(sendLateEvent()).containsExactly("409");

    fixture.putIndexSetting(RETENTION, "1s");

    assertThat(sendLateEvent()).containsExactly("CREATED 1");
  }

  @Test
  void fastClockKeepsTombstoneForWholeRetention() {
    fixture.putIndexSetting(RETENTION, "60s");
    for (DataNode node : List.of(primary, replica)) {
      node.machine.setClockRate(1.09);
      node.crashNode();
      node.startNode();
      fixture.assertConverges(List.of(primary, replica));
    }
    fixture.getDocument("a");
    deleteListing();
    fixture.runForMillis(59_000);
    writeAndMerge(primary, replica);
    assertThat(sendLateEvent()).containsExactly("409");

    fixture.runForMillis(4000);
    writeAndMerge(primary, replica);

    assertThat(replica.getStore().getAppliedDocuments()).doesNotContainKey("a");
    assertThat(sendLateEvent()).containsExactly("CREATED 1");
  }

  /** The replica has run for longer than the retention when the restarted primary deletes. */
  @Test
  void failoverDoesNotAdoptRunningClockOfReplica() {
    fixture.putIndexSetting(RETENTION, "60s");
    fixture.putDocument("b", "1");
    fixture.runForMillis(100_000);
    primary.crashNode();
    primary.startNode();
    fixture.assertConverges(List.of(primary, replica));
    replica.markOnline(false);
    replica.markOnline(true);
    fixture.assertConverges(List.of(primary, replica));
    assertThat(fixture.findPrimary()).isSameAs(primary);
    deleteListing();

    primary.crashNode();
    writeAndMerge(replica);

    assertThat(sendLateEvent()).containsExactly("409");
  }

  @Test
  void ageAccumulatesOverFailoverAndRestart() {
    fixture.putIndexSetting(RETENTION, "60s");
    deleteListing();
    fixture.runForMillis(40_000);
    writeAndMerge(primary, replica);
    primary.crashNode();
    assertThat(sendLateEvent()).containsExactly("409");
    replica.crashNode();
    replica.startNode();
    assertThat(fixture.getDocument("b")).isEqualTo("1");
    assertThat(sendLateEvent()).containsExactly("409");

    fixture.runForMillis(30_000);

    assertThat(sendLateEvent()).containsExactly("CREATED 1");
  }

  private void deleteListing() {
    assertThat(writeItems(withVersion(createDelete("a"), 2))).containsExactly("NOT_FOUND 2");
  }

  private List<String> sendLateEvent() {
    return writeItems(withVersion(createIndexItem("a", "active"), 1));
  }

  private void writeAndMerge(DataNode... nodes) {
    fixture.putDocument("b", "1");
    fixture.refreshShard();
    for (DataNode node : nodes) {
      assertThat(
              fixture
                  .awaitReply(fixture.startMaintenance(node, new MaintenanceRequest.ForceMerge(1)))
                  .failure())
          .isNull();
    }
  }
}
