package wulan.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static wulan.replication.ShardFixture.SHARD;
import static wulan.replication.ShardFixture.createIndexItem;
import static wulan.replication.ShardFixture.createItem;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.api.write.WriteItem;
import wulan.replication.ShardFixture.Reply;
import wulan.replication.group.StreamMessage;
import wulan.replication.protocol.WriteResponse;
import wulan.runtime.Callback;
import wulan.runtime.Cancellable;
import wulan.runtime.Nanos;
import wulan.runtime.NodeRuntime;
import wulan.runtime.network.Lane;
import wulan.runtime.network.Message;
import wulan.runtime.task.Scheduler;
import wulan.simulation.SimulatedNetwork;
import wulan.state.index.IndexSettings;

/** A search sees every acknowledged write, and no write that a failover discards. */
final class SearchVisibilityTest {
  private static final String REFUSED = "refused";
  private static final String LARGE_VALUE = "x".repeat(200_000);

  private ShardFixture fixture;
  private DataNode primary;
  private DataNode replica;
  private DataNode third;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void everyCopyShowsAWriteOnceItIsAcknowledged(int copyCount) {
    startShard(copyCount);
    for (int round = 0; round < 30; round++) {
      DataNode node = fixture.nodes.get(round % copyCount);
      fixture.putDocument("a", "active " + round);
      assertThat(searchDocument(node, "a")).isEqualTo("active " + round);
      fixture.writeItems(createItem("a", new WriteItem.Delete()));
      assertThat(searchDocument(node, "a")).isNull();
    }
  }

  @Test
  void copyIsReadableOnceItsStoreHasRefreshedAlthoughTheDataLoopIsStalled() {
    startShard(2);
    assertThat(searchDocument(replica, "a")).isNull();
    ReadableCopies.Store store = replica.service.getReadableCopies().findOpenStore(SHARD);
    Scheduler loop = replica.runtime.getLane(Lane.Kind.DATA).scheduler();
    replica.machine.setPoolStalled(NodeRuntime.Pool.REFRESH, true);
    fixture.putDocument("a", "1");
    fixture.runForMillis(50);
    assertThat(store.isReadableAt(loop.getNanos())).isFalse();

    replica.machine.setLoopStalled(Lane.Kind.DATA, true);
    replica.machine.setPoolStalled(NodeRuntime.Pool.REFRESH, false);
    fixture.runForMillis(10);

    assertThat(store.isReadableAt(loop.getNanos())).isTrue();
    assertThat(replica.searchDocument("a")).isEqualTo("1");
  }

  @Test
  void writeToTwoCopiesTakesOneRoundTripAndAnIdleShardSendsNothing() {
    startShard(2);
    List<Message> messages = new ArrayList<>();
    addFilter((_, _, message) -> !(message instanceof StreamMessage) || messages.add(message));

    fixture.putDocument("a", "1");
    fixture.runForMillis(20_000);

    assertThat(messages)
        .hasExactlyElementsOfTypes(StreamMessage.Append.class, StreamMessage.Ack.class);
    assertThat(searchDocument(replica, "a")).isEqualTo("1");
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void replicaAnswersWhileItsDeadPrimaryIsNotReplaced(int copyCount) {
    startShard(copyCount);
    fixture.putDocument("a", "1");
    primary.machine.losePower();

    assertThat(searchDocument(replica, "a")).isEqualTo("1");
    fixture.runForMillis(60_000);
    assertThat(replica.isReadable()).isTrue();
  }

  @Test
  void primaryAnswersWhileAWriteWaitsForItsDeadReplica() {
    startShard(2);
    fixture.putDocument("a", "1");
    replica.machine.losePower();
    Reply<WriteResponse.Outcome> write = fixture.startWrite(primary, createIndexItem("a", "2"));
    fixture.runForMillis(100);

    assertThat(searchDocument(primary, "a")).isEqualTo("1");
    assertThat(write.done).isFalse();
  }

  @Test
  void replicaDoesNotShowAWriteThatThePrimaryHasNotSynced() {
    startShard(2);
    primary.machine.setDiskStalled(true);
    fixture.startWrite(primary, createIndexItem("a", "1"));
    fixture.runForMillis(500);

    assertThat(searchDocument(replica, "a")).isNull();
  }

  @Test
  void replicaDoesNotShowAWriteThatAThirdCopyLacks() {
    startShard(3);
    fixture.partitionNodes(primary, third);
    fixture.startWrite(primary, createIndexItem("a", "1"));
    fixture.runForMillis(500);

    assertThat(replica.service.getDurableSeqNo(SHARD)).isZero();
    assertThat(searchDocument(replica, "a")).isNull();
  }

  @Test
  void writeToThreeCopiesWaitsUntilEachKnowsThatItIsCommitted() {
    startShard(3);
    Cancellable filter =
        addFilter(
            (_, destination, message) ->
                !(destination.equals(third.getAddress())
                    && message instanceof StreamMessage.Append append
                    && append.targets().commitLimit() >= 0));
    Reply<WriteResponse.Outcome> write = fixture.startWrite(primary, createIndexItem("a", "1"));
    fixture.runForMillis(500);
    assertThat(searchDocument(primary, "a")).as("committed").isEqualTo("1");
    assertThat(write.done).isFalse();

    filter.cancelTask();

    ShardFixture.getResults(fixture.awaitReply(write));
    assertThat(searchDocument(third, "a")).isEqualTo("1");
  }

  /** The promotion of the new copy would discard a write that the replica has shown. */
  @Test
  void copyIsNotAddedWithoutAWriteThatOnlyTheReplicaHasCommitted() {
    startShard(2);
    Cancellable filter =
        addFilter(
            (source, destination, message) ->
                !source.equals(replica.getAddress())
                    && !(destination.equals(third.getAddress())
                        && message instanceof StreamMessage.Append append
                        && !append.entries().isEmpty()));
    fixture.startWrite(primary, createIndexItem("a", "1"));
    fixture.runForMillis(50);
    assertThat(searchDocument(replica, "a")).isEqualTo("1");
    assertThat(searchDocument(primary, "a")).isNull();

    fixture.addCopy(third, null);
    fixture.runForMillis(1000);
    assertThat(fixture.getCopy(third).isInSync()).isFalse();

    filter.cancelTask();
    fixture.assertConverges(fixture.nodes);
  }

  /** A restart loses the commit point, so the store lacks a write that the log has. */
  @Test
  void restartedCopiesServeOnlyAfterTheInheritedLogIsCommitted() {
    startShard(2);
    fixture.putDocument("a", "1");
    Cancellable filter = addFilter((_, _, message) -> !(message instanceof StreamMessage));
    primary.crashNode();
    replica.machine.losePower();
    replica.startNode();
    primary.startNode();
    fixture.waitUntil(() -> fixture.isActive(primary) && fixture.isActive(replica));
    fixture.runForMillis(100);

    assertThat(searchDocument(replica, "a")).isEqualTo(REFUSED);
    assertThat(searchDocument(primary, "a")).isEqualTo(REFUSED);

    filter.cancelTask();
    fixture.waitUntil(replica::isReadable);
    assertThat(replica.searchDocument("a")).isEqualTo("1");
  }

  @Test
  void searchesOfARestartedShardRemoveTheUnreachableCopy() {
    startShard(3);
    fixture.putDocument("a", "1");
    fixture.partitionNodes(primary, third);
    fixture.nodes.forEach(node -> node.machine.losePower());
    fixture.master.commitBatch(
        builder -> fixture.nodes.forEach(node -> node.markOnline(builder, false)));
    // The first two reports decide the election, so the unreachable copy starts after it.
    primary.startNode();
    replica.startNode();
    fixture.waitUntil(() -> fixture.findPrimary() != null);
    third.startNode();
    fixture.runForMillis(20_000);
    assertThat(fixture.findPrimary()).isSameAs(primary);
    assertThat(fixture.isActive(replica)).isTrue();
    assertThat(fixture.getCopy(third).isInSync()).as("an idle shard keeps its copies").isTrue();

    Cancellable filter = addFilter((_, _, message) -> !(message instanceof StreamMessage.Ack));
    Reply<String> unreportedSearch = startSearch(replica, "a");
    fixture.runForMillis(10);
    filter.cancelTask();

    assertThat(searchDocument(replica, "a")).isEqualTo("1");
    assertThat(unreportedSearch.value).isEqualTo("1");
    assertThat(fixture.getCopy(third).isInSync()).isFalse();
  }

  /** The copy has served before, so only the primary can keep it from serving stale data again. */
  @Test
  void removedCopyIsAddedOnlyOnceItShowsTheWritesThatItMissed() {
    startShard(2);
    setRefreshInterval("-1");
    fixture.partitionNodes(primary, replica);
    fixture.putDocument("a", "1");
    fixture.refreshShard();
    replica.machine.setPoolStalled(NodeRuntime.Pool.WRITE, true);
    fixture.simulation.getNetwork().healPartitions();
    fixture.waitUntil(() -> replica.service.getDurableSeqNo(SHARD) == 0);
    fixture.runForMillis(2000);
    assertThat(searchDocument(replica, "a")).isEqualTo(REFUSED);

    replica.machine.setPoolStalled(NodeRuntime.Pool.WRITE, false);

    fixture.waitUntil(replica::isReadable);
    assertThat(replica.searchDocument("a")).isEqualTo("1");
  }

  @Test
  void searchSeesEveryWriteIfTheRefreshIntervalEndsWhileItWaits() {
    startShard(2);
    setRefreshInterval("-1");
    fixture.putDocument("a", "1");
    primary.crashNode();
    replica.machine.losePower();
    primary.machine.setPoolStalled(NodeRuntime.Pool.WRITE, true);
    replica.startNode();
    primary.startNode();
    fixture.waitUntil(() -> fixture.isActive(primary) && fixture.isActive(replica));
    fixture.runForMillis(100);
    assertThat(fixture.findPrimary()).isSameAs(replica);
    fixture.putDocument("a", "2");
    Reply<String> search = startSearch(primary, "a");
    fixture.runForMillis(20);
    assertThat(search.done).isFalse();

    setRefreshInterval(IndexSettings.REFRESH_INTERVAL.defaultText());
    primary.machine.setPoolStalled(NodeRuntime.Pool.WRITE, false);

    assertThat(fixture.awaitReply(search)).isEqualTo("2");
  }

  @Test
  void searchWaitsForAShortBacklogAndTheWriteDoesNot() {
    startShard(2);
    searchDocument(replica, "a");
    replica.machine.setPoolStalled(NodeRuntime.Pool.REFRESH, true);
    fixture.putDocument("a", "1");
    assertThat(fixture.isActive(replica)).isTrue();

    Reply<String> search = startSearch(replica, "a");
    fixture.runForMillis(20);
    assertThat(search.done).isFalse();
    fixture.putDocument("a", "2");
    replica.machine.setPoolStalled(NodeRuntime.Pool.REFRESH, false);

    assertThat(fixture.awaitReply(search)).isEqualTo("1");
  }

  @Test
  void searchDoesNotWaitForTheWritePool() {
    startShard(2);
    searchDocument(replica, "a");
    replica.machine.setPoolStalled(NodeRuntime.Pool.WRITE, true);
    fixture.putDocument("a", "1");

    assertThat(searchDocument(replica, "a")).isEqualTo("1");
  }

  @Test
  void writeWaitsForALongBacklogAndTheSearchDoesNot() {
    startShard(2);
    searchDocument(replica, "a");
    replica.machine.setPoolStalled(NodeRuntime.Pool.WRITE, true);
    Reply<WriteResponse.Outcome> write =
        fixture.startWrite(primary, createIndexItem("a", LARGE_VALUE));
    fixture.runForMillis(1000);

    assertThat(write.done).isFalse();
    assertThat(searchDocument(replica, "a")).isNull();

    replica.machine.setPoolStalled(NodeRuntime.Pool.WRITE, false);
    ShardFixture.getResults(fixture.awaitReply(write));
    assertThat(replica.searchDocument("a")).isEqualTo(LARGE_VALUE);
  }

  @Test
  void copyWithoutSearchesDoesNotDelayABulkLoad() {
    startShard(2);
    replica.machine.setPoolStalled(NodeRuntime.Pool.WRITE, true);
    fixture.putDocument("a", LARGE_VALUE);
    assertThat(fixture.isActive(replica)).isTrue();

    assertThat(searchDocument(replica, "a")).isEqualTo(REFUSED);
    replica.machine.setPoolStalled(NodeRuntime.Pool.WRITE, false);
    assertThat(searchDocument(replica, "a")).isEqualTo(LARGE_VALUE);
  }

  @Test
  void refreshIntervalDelaysWritesUntilItIsSetToTheReportedDefault() {
    startShard(2);
    setRefreshInterval("30s");
    fixture.putDocument("a", "1");
    fixture.runForMillis(5000);
    assertThat(searchDocument(replica, "a")).isNull();

    setRefreshInterval(IndexSettings.REFRESH_INTERVAL.defaultText());

    assertThat(searchDocument(replica, "a")).isEqualTo("1");
    fixture.putDocument("a", "2");
    assertThat(searchDocument(replica, "a")).isEqualTo("2");
  }

  private void startShard(int copyCount) {
    fixture = new ShardFixture(5, copyCount);
    primary = fixture.nodes.get(0);
    replica = fixture.nodes.get(1);
    third = fixture.nodes.get(2);
    fixture.runForMillis(500);
  }

  private Cancellable addFilter(SimulatedNetwork.Filter filter) {
    return fixture.simulation.getNetwork().addFilter(filter);
  }

  private void setRefreshInterval(String interval) {
    fixture.putIndexSetting(IndexSettings.REFRESH_INTERVAL.key(), interval);
    fixture.runForMillis(10);
  }

  private String searchDocument(DataNode node, String id) {
    return fixture.awaitReply(startSearch(node, id));
  }

  /** Replies with the value that a search of {@code node} sees, null, or {@link #REFUSED}. */
  private Reply<String> startSearch(DataNode node, String id) {
    Reply<String> reply = new Reply<>();
    node.runtime
        .getLane(Lane.Kind.DATA)
        .scheduler()
        .executeTask(
            () ->
                node.service
                    .getReadableCopies()
                    .awaitReadable(
                        SHARD,
                        Nanos.ofMillis(200),
                        Callback.createCallback(
                            _ -> {
                              reply.value = node.searchDocument(id);
                              reply.done = true;
                            },
                            _ -> {
                              reply.value = REFUSED;
                              reply.done = true;
                            })));
    return reply;
  }
}
