package wulan.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static wulan.replication.ShardFixture.createIndexItem;
import static wulan.replication.ShardFixture.createItem;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import wulan.api.write.WriteItem;
import wulan.replication.ShardFixture.Reply;
import wulan.replication.group.StreamMessage;
import wulan.replication.protocol.GetResponse;
import wulan.replication.protocol.MaintenanceRequest;
import wulan.replication.protocol.MaintenanceResponse;
import wulan.runtime.Cancellable;
import wulan.runtime.Nanos;

/** The read barrier and refreshes (P4). */
final class ReadSafetyTest {
  private final ShardFixture fixture = new ShardFixture(3, 2);
  private final DataNode first = fixture.nodes.get(0);
  private final DataNode second = fixture.nodes.get(1);

  @BeforeEach
  void writeDocument() {
    fixture.putDocument("a", "1");
    fixture.refreshShard();
  }

  /** Scenario 25. */
  @Test
  void isolatedPrimaryNeverAnswersGetWithOlderValue() {
    isolateFirstNode();
    fixture.putDocument("a", "2");

    assertThat(fixture.awaitReply(fixture.startGet(first, "a")))
        .isInstanceOf(GetResponse.Failed.class);
  }

  /** Scenario 25. */
  @Test
  void confirmationFromBeforeAPauseDoesNotAnswerALaterGet() {
    first.link.setConnected(false);
    Cancellable pauseAtAck =
        fixture
            .simulation
            .getNetwork()
            .addFilter(
                (_, _, message) -> {
                  if (message instanceof StreamMessage.Ack) {
                    first.machine.setPaused(true);
                  }
                  return true;
                });
    fixture.startGet(first, "a");
    fixture.runForMillis(100);
    pauseAtAck.cancelTask();
    first.markOnline(false);
    fixture.putDocument("a", "2");

    Reply<GetResponse.Outcome> get = fixture.startGet(first, "a");
    fixture.runForMillis(100);
    first.machine.setPaused(false);

    assertThat(fixture.awaitReply(get)).isInstanceOf(GetResponse.Failed.class);
  }

  /** Scenario 26. */
  @Test
  void neitherGetNorSearchSeesWriteThatFailoverDiscards() {
    first.link.setConnected(false);
    fixture.partitionNodes(first, second);
    fixture.startWrite(first, createIndexItem("a", "discarded"));
    fixture.runForMillis(100);
    Reply<GetResponse.Outcome> get = fixture.startGet(first, "a");
    fixture.runForMillis(2000);
    assertThat(first.searchDocument("a")).isEqualTo("1");

    first.markOnline(false);
    first.link.receivesStates = true;

    assertThat(fixture.awaitReply(get)).isInstanceOf(GetResponse.Failed.class);
    assertThat(fixture.getDocument("a")).isEqualTo("1");
  }

  /** Scenario 27, and: with a refresh interval, only a refresh waits for a removed copy's lease. */
  @Test
  void removedReplicaIsUnreadableWhenRefreshCompletes() {
    setRefreshInterval();
    second.link.setConnected(false);
    fixture.partitionNodes(first, second);
    second.markOnline(false);
    fixture.writeItems(createItem("a", new WriteItem.Delete()));
    assertThat(second.isReadable()).as("writes do not wait for the lease").isTrue();

    fixture.refreshShard();

    assertThat(second.isReadable()).isFalse();
    assertThat(first.searchDocument("a")).isNull();
  }

  @Test
  void deposedPrimaryWithSlowClockIsUnreadableWhenRefreshCompletes() {
    first.crashNode();
    first.machine.setClockRate(0.91);
    first.startNode();
    fixture.waitUntil(() -> fixture.isActive(first));
    second.crashNode();
    second.startNode();
    fixture.assertConverges(List.of(first, second));
    setRefreshInterval();
    isolateFirstNode();
    fixture.putDocument("a", "2");
    assertThat(first.isReadable()).isTrue();

    fixture.refreshShard();

    assertThat(first.isReadable()).isFalse();
  }

  @Test
  void stalePrimaryCompletesNoRefresh() {
    isolateFirstNode();
    fixture.putDocument("a", "2");

    assertThat(
            fixture
                .awaitReply(fixture.startMaintenance(first, new MaintenanceRequest.Refresh()))
                .failure())
        .isNotNull();
  }

  /** Scenario 28. */
  @Test
  void recoveredCopyIsReadableOnlyPastEarlierRefreshes() {
    DataNode third = fixture.nodes.get(2);
    fixture.putDocument("a", "2");
    fixture.addCopy(third, null);
    Reply<MaintenanceResponse.Outcome> overlapping =
        fixture.startMaintenance(first, new MaintenanceRequest.Refresh());
    fixture.refreshShard();

    fixture.waitUntil(third::isReadable);

    assertThat(fixture.awaitReply(overlapping).failure()).isNull();
    assertThat(fixture.nodes).allMatch(node -> node.searchDocument("a").equals("2"));
  }

  @Test
  void searchedShardStaysReadableThroughFailover() {
    first.machine.setPaused(true);
    fixture.simulation.scheduleEvent(Nanos.ofMillis(1800), () -> first.markOnline(false));

    for (int step = 0; step < 200; step++) {
      fixture.runForMillis(50);
      assertThat(second.isReadable()).isTrue();
    }
  }

  private void setRefreshInterval() {
    fixture.putIndexSetting("index.refresh_interval", "1s");
    fixture.runForMillis(100);
  }

  private void isolateFirstNode() {
    first.link.setConnected(false);
    fixture.partitionNodes(first, second);
    first.markOnline(false);
  }
}
