package wulan.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static wulan.replication.ShardFixture.createIndexItem;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wulan.api.write.RefreshPolicy;
import wulan.api.write.WriteItem;
import wulan.replication.ShardFixture.Reply;
import wulan.replication.protocol.MaintenanceRequest;
import wulan.replication.protocol.MaintenanceResponse;
import wulan.replication.protocol.ResolvedAliases;
import wulan.replication.protocol.WriteRequest;
import wulan.replication.protocol.WriteResponse;
import wulan.runtime.Failure;
import wulan.runtime.Json;
import wulan.runtime.NodeRuntime;
import wulan.state.StateChange;
import wulan.state.index.Alias;
import wulan.state.index.IndexBlock;
import wulan.state.index.IndexMetadata;
import wulan.state.index.Rerouting;

/** A primary enforces blocks, and a shard that has drained does not change. */
final class WriteBlockTest extends WriteTestBase {
  @ParameterizedTest
  @CsvSource({"WRITE,403", "READ_ONLY,403", "CLOSED,400"})
  void primaryRefusesWriteUntilBlockIsLifted(IndexBlock block, int expectedStatus) {
    fixture.putIndexSetting(block.getKey(), true);
    assertRefused(fixture.startWrite(primary, createIndexItem("a", "1")), expectedStatus);

    fixture.putIndexSetting(block.getKey(), false);
    assertThat(writeItems(createIndexItem("a", "1"))).containsExactly("CREATED 1");
  }

  @Test
  void writeThatIsBeingResolvedGetsNoSequenceNumberAfterDrain() {
    primary.machine.setPoolStalled(NodeRuntime.Pool.WRITE, true);
    Reply<WriteResponse.Outcome> write =
        fixture.startWrite(primary, createIndexItem("a", "x".repeat(20_000)));
    fixture.runForMillis(100);
    blockWrites();
    assertThat(fixture.awaitReply(startDrain(primary)).failure()).isNull();

    primary.machine.setPoolStalled(NodeRuntime.Pool.WRITE, false);

    assertRefused(write, 403);
    assertThat(fixture.getDocument("a")).isNull();
  }

  @Test
  void writeThatIsBeingResolvedGetsNoSequenceNumberAfterItsAliasHasChanged() {
    fixture.finalizeUpgrade();
    putAlias(new Alias("listings", null, null, null, null, null));
    ResolvedAliases aliases =
        new ResolvedAliases(fixture.master.getState().version(), List.of("listings"));
    List<WriteItem> items = List.of(createIndexItem("a", "x".repeat(20_000)));
    long term = fixture.getRouting().primaryTerm();
    primary.machine.setPoolStalled(NodeRuntime.Pool.WRITE, true);
    Reply<WriteResponse.Outcome> write =
        fixture.startWrite(
            primary,
            fixture.createRequestId(),
            RefreshPolicy.NONE,
            new WriteRequest.Shard(
                ShardFixture.SHARD, term, 1, false, -1, items, null, aliases, null));
    fixture.runForMillis(100);
    putAlias(new Alias("listings", Json.createObject(), null, null, null, null));
    assertThat(fixture.awaitReply(startDrain(primary)).failure()).isNull();

    primary.machine.setPoolStalled(NodeRuntime.Pool.WRITE, false);

    Failure refusal = ((WriteResponse.NotExecuted) fixture.awaitReply(write)).failure();
    assertThat(Rerouting.findStateVersion(refusal)).isEqualTo(fixture.master.getState().version());
    assertThat(fixture.getDocument("a")).isNull();
  }

  private void putAlias(Alias alias) {
    IndexMetadata index = fixture.master.getState().getIndex(ShardFixture.SHARD.index()).metadata();
    IndexMetadata aliased = index.withAliases(new TreeMap<>(Map.of(alias.name(), alias)));
    fixture.master.commitBatch(builder -> builder.applyChange(new StateChange.PutIndex(aliased)));
  }

  @Test
  void drainWaitsForUncommittedWrite() {
    replica.machine.setDiskStalled(true);
    Reply<WriteResponse.Outcome> write = fixture.startWrite(primary, createIndexItem("a", "1"));
    fixture.runForMillis(100);
    blockWrites();
    Reply<MaintenanceResponse.Outcome> drain = startDrain(primary);
    fixture.runForMillis(300);
    assertThat(drain.done).isFalse();

    replica.machine.setDiskStalled(false);

    assertThat(fixture.awaitReply(drain).failure()).isNull();
    fixture.refreshShard();
    assertThat(replica.searchDocument("a")).isEqualTo("1");
    assertThat(awaitResults(write)).containsExactly("CREATED 1");
  }

  @Test
  void drainWaitsUntilPrimaryHasAppliedBlock() {
    primary.link.receivesStates = false;
    blockWrites();
    fixture.runForMillis(100);
    // The fixture addresses a node that receives states with the latest version.
    primary.link.receivesStates = true;
    Reply<MaintenanceResponse.Outcome> drain = startDrain(primary);
    primary.link.receivesStates = false;
    fixture.putDocument("a", "1");
    assertThat(drain.done).isFalse();

    primary.link.receivesStates = true;

    assertThat(fixture.awaitReply(drain).failure()).isNull();
  }

  @Test
  void retryIsRecognizedBeforeItIsRefused() {
    long requestId = fixture.createRequestId();
    WriteItem[] items = {createIndexItem("a", "1"), createUpdate("missing", "1")};
    awaitResults(startAttempt(primary, requestId, 1, items));
    blockWrites();
    primary.crashNode();

    assertThat(awaitResults(startAttempt(replica, requestId, 2, items)))
        .containsExactly("CREATED 1", "403");
    assertThat(awaitResults(startAttempt(replica, fixture.createRequestId(), 2, items)))
        .containsExactly("403", "403");
  }

  private void blockWrites() {
    fixture.putIndexSetting(IndexBlock.WRITE.getKey(), true);
  }

  private Reply<MaintenanceResponse.Outcome> startDrain(DataNode node) {
    return fixture.startMaintenance(node, new MaintenanceRequest.Drain());
  }

  private void assertRefused(Reply<WriteResponse.Outcome> reply, int expectedStatus) {
    assertThat(fixture.awaitReply(reply))
        .isInstanceOfSatisfying(
            WriteResponse.NotExecuted.class,
            refusal -> assertThat(refusal.failure().status()).isEqualTo(expectedStatus));
  }
}
