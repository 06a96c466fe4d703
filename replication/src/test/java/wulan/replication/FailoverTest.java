package wulan.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static wulan.replication.ShardFixture.SHARD;
import static wulan.replication.ShardFixture.createIndexItem;
import static wulan.replication.ShardFixture.createItem;
import static wulan.replication.ShardFixture.getResults;
import static wulan.replication.ShardFixture.toSource;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import wulan.api.write.RefreshPolicy;
import wulan.api.write.WriteItem;
import wulan.api.write.WriteResult;
import wulan.master.shard.ShardDescriptions;
import wulan.replication.ShardFixture.Reply;
import wulan.replication.protocol.WriteResponse;
import wulan.runtime.Nanos;
import wulan.runtime.NodeIdentity;
import wulan.state.MasterRequest;
import wulan.state.StateChange;
import wulan.state.shard.AnnounceRemovalRequest;
import wulan.state.shard.ChangeInSyncRequest;
import wulan.state.shard.ShardRouting;

/** Terms, the in-sync set and retries (P1, P2). */
final class FailoverTest {
  private ShardFixture fixture;
  private DataNode first;
  private DataNode second;
  private DataNode third;

  private void startShard(int copyCount) {
    fixture = new ShardFixture(2, copyCount);
    first = fixture.nodes.get(0);
    second = fixture.nodes.get(1);
    third = fixture.nodes.get(2);
    fixture.putDocument("a", "1");
  }

  /** Scenario 13. */
  @Test
  void rejectsWriteAndRemovalFromStalePrimary() {
    startShard(2);
    first.link.receivesStates = false;
    first.markOnline(false);
    fixture.putDocument("a", "2");

    Reply<WriteResponse.Outcome> stale = fixture.startWrite(first, createIndexItem("a", "stale"));
    fixture.runForMillis(20_000);

    assertThat(stale.done).isFalse();
    assertThat(fixture.findPrimary()).isSameAs(second);
    first.link.receivesStates = true;
    first.markOnline(true);
    assertThat(fixture.awaitReply(stale)).isInstanceOf(WriteResponse.Unknown.class);
    fixture.assertConverges(List.of(first, second));
    assertThat(first.searchDocument("a")).isEqualTo("2");
  }

  /** Scenario 14, and: the primary proceeds only after applying the removal. */
  @Test
  void holdsWriteUntilRemovalOfReplicaIsApplied() {
    startShard(2);
    fixture.assignWitnesses(first, second);
    first.link.setConnected(false);
    fixture.partitionNodes(first, second);
    Reply<WriteResponse.Outcome> write = fixture.startWrite(first, createIndexItem("a", "2"));
    fixture.runForMillis(1800);
    assertThat(first.service.createNodeReport().unreachablePeers())
        .extracting(NodeIdentity::id)
        .containsExactly(second.getId());
    fixture.runForMillis(6200);
    assertThat(write.done).isFalse();

    first.link.sendsRequests = true;
    fixture.waitUntil(() -> !fixture.isActive(second));
    fixture.runForMillis(1000);
    assertThat(write.done).isFalse();

    first.link.receivesStates = true;
    assertThat(
            ((WriteResult.Success) getResults(fixture.awaitReply(write)).getFirst())
                .successfulCopyCount())
        .isEqualTo(1);
    assertThat(fixture.master.executedRequests).contains(new AnnounceRemovalRequest());
  }

  @Test
  void keepsUnreachableCopyInSyncWhileNoRequestIsHeldUp() {
    startShard(2);
    second.crashNode();

    fixture.runForMillis(60_000);

    assertThat(fixture.getCopy(second).isInSync()).isTrue();
  }

  /** Scenario 15. */
  @Test
  void waitsForFailedPrimaryWhenRemovalSharesItsBatch() {
    startShard(2);
    second.crashNode();
    ShardRouting routing = fixture.getRouting();
    ChangeInSyncRequest removal =
        new ChangeInSyncRequest(
            SHARD,
            routing.primaryTerm(),
            routing.epoch(),
            List.of(),
            List.of(fixture.getCopy(second).allocationId()),
            0,
            null);
    first.machine.losePower();
    fixture.master.commitBatch(
        builder -> {
          fixture.master.executeRequest(builder, first.runtime.getIdentity(), removal);
          first.markOnline(builder, false);
        });

    second.startNode();
    fixture.runForMillis(120_000);

    assertThat(fixture.findPrimary()).isNull();
    assertThat(ShardDescriptions.explainMissingPrimary(fixture.master.getState(), SHARD))
        .contains("data-0")
        .doesNotContain("data-1");
    first.startNode();
    assertThat(fixture.getDocument("a")).isEqualTo("1");
  }

  /** Scenario 16. */
  @Test
  void copiesConvergeAfterSuccessorCrashesDuringResynchronization() {
    startShard(3);
    fixture.partitionNodes(first, second);
    fixture.startWrite(first, createIndexItem("a", "only-on-third"));
    fixture.runForMillis(100);
    fixture.partitionNodes(second, third);
    first.crashNode();
    fixture.runForMillis(100);
    assertThat(fixture.findPrimary()).isSameAs(second);
    second.crashNode();
    fixture.simulation.getNetwork().healPartitions();

    fixture.putDocument("b", "1");
    first.startNode();
    second.startNode();

    fixture.assertConverges(fixture.nodes);
    assertThat(second.searchDocument("a")).isEqualTo("only-on-third");
  }

  @Test
  void newPrimaryCommitsItsTailOnlyAfterTheOtherCopiesHaveIt() {
    startShard(3);
    fixture.partitionNodes(first, third);
    fixture.partitionNodes(second, third);
    fixture.startWrite(first, createIndexItem("a", "only-on-second"));
    fixture.runForMillis(100);
    second.link.sendsRequests = false;

    first.crashNode();
    fixture.runForMillis(5000);

    assertThat(fixture.findPrimary()).isSameAs(second);
    assertThat(fixture.getStats(second).commitPoint()).isZero();
  }

  /** Scenario 17. */
  @Test
  void restartedReplicaKeepsWritesAboveItsRememberedCommitPoint() {
    startShard(2);
    fixture.putDocument("a", "2");
    second.crashNode();
    first.crashNode();
    second.startNode();
    first.forgetNode();

    assertThat(fixture.getDocument("a")).isEqualTo("2");
    assertThat(fixture.findPrimary()).isSameAs(second);
  }

  /** Scenario 18, and: a requested copy counts until a later epoch excludes it. */
  @Test
  void countsCopyWhoseAdditionIsPendingOrTimedOut() {
    startShard(1);
    first.link.sendsRequests = false;
    fixture.addCopy(second, null);
    fixture.waitUntil(first.link::hasPendingRequests);
    fixture.partitionNodes(first, second);

    Reply<WriteResponse.Outcome> write = fixture.startWrite(first, createIndexItem("a", "2"));
    fixture.runForMillis(25_000);
    assertThat(write.done).isFalse();

    first.link.sendsRequests = true;
    getResults(fixture.awaitReply(write));
    assertThat(fixture.isActive(second)).isFalse();
  }

  @Test
  void delayedAdditionFailsAfterLaterEpoch() {
    startShard(1);
    fixture.addCopy(second, null);
    fixture.waitUntil(() -> fixture.isActive(second));
    MasterRequest addition = fixture.master.executedRequests.getLast();
    fixture.partitionNodes(first, second);
    fixture.putDocument("a", "2");

    fixture.master.commitBatch(
        builder -> fixture.master.executeRequest(builder, first.runtime.getIdentity(), addition));

    assertThat(fixture.isActive(second)).isFalse();
  }

  /** Scenario 19. */
  @Test
  void masterRejectsAdditionOfRestartedCopy() {
    startShard(1);
    first.link.sendsRequests = false;
    fixture.addCopy(second, null);
    fixture.waitUntil(first.link::hasPendingRequests);
    second.crashNode();
    second.startNode();

    first.link.deliverRequests();

    assertThat(fixture.getCopy(second).isInSync()).isFalse();
  }

  /** Scenario 19. */
  @Test
  void masterRejectsAdditionFromEarlierTerm() {
    startShard(2);
    first.link.setConnected(false);
    first.link.receivesStates = true;
    fixture.addCopy(third, null);
    fixture.waitUntil(first.link::hasPendingRequests);
    first.markOnline(false);
    first.markOnline(true);

    first.link.deliverRequests();

    assertThat(fixture.getCopy(third).isInSync()).isFalse();
  }

  /** Scenario 21. */
  @Test
  void relocationNeverHasTwoWritablePrimaries() {
    startShard(1);
    fixture.addCopy(second, first);
    fixture.waitUntil(
        () -> fixture.isActive(second) && first.link.getState().equals(fixture.master.getState()));
    first.link.receivesStates = false;

    fixture.waitUntil(() -> fixture.findPrimary() == second);
    fixture.putDocument("a", "2");

    Reply<WriteResponse.Outcome> stale = fixture.startWrite(first, createIndexItem("a", "stale"));
    fixture.runForMillis(10_000);
    first.link.receivesStates = true;

    assertThat(fixture.awaitReply(stale)).isNotInstanceOf(WriteResponse.Completed.class);
    assertThat(fixture.getDocument("a")).isEqualTo("2");
    assertThat(fixture.getCopy(first)).isNull();
  }

  @Test
  void nodeThatShutsDownHandsOverItsPrimary() {
    startShard(2);

    fixture.master.commitBatch(
        builder ->
            builder.applyChange(
                new StateChange.PutNode(
                    builder.getState().getNode(first.getId()).withShuttingDown())));
    fixture.waitUntil(() -> fixture.findPrimary() == second);

    fixture.runForMillis(100);
    // With a master, the next write could remove the former primary before that has stored it.
    second.link.setConnected(false);
    assertThat(fixture.putDocument("a", "2").successfulCopyCount()).isEqualTo(2);
    second.link.setConnected(true);
    assertThat(fixture.getDocument("a")).isEqualTo("2");
  }

  /** Scenario 23. */
  @Test
  void retryAfterFailoverDoesNotUndoLaterDelete() {
    startShard(2);
    long requestId = fixture.createRequestId();
    WriteItem item = createIndexItem("b", "1");
    List<WriteResult> original =
        getResults(
            fixture.awaitReply(
                fixture.startWrite(
                    first, requestId, RefreshPolicy.NONE, fixture.createAttempt(first, 1, item))));
    fixture.writeItems(createItem("b", new WriteItem.Delete()));
    first.crashNode();

    WriteResponse.Outcome retry =
        fixture.awaitReply(
            fixture.startWrite(
                second, requestId, RefreshPolicy.NONE, fixture.createAttempt(second, 2, item)));

    assertThat(getResults(retry).getFirst())
        .usingRecursiveComparison()
        .ignoringFields("successfulCopyCount")
        .isEqualTo(original.getFirst());
    assertThat(fixture.getDocument("b")).isNull();
  }

  /** Scenario 23. */
  @Test
  void retryBeyondTheRequestTableIsNotExecuted() {
    startShard(2);
    long requestId = fixture.createRequestId();
    WriteItem item = createIndexItem("b", "1");
    fixture.awaitReply(
        fixture.startWrite(
            first, requestId, RefreshPolicy.NONE, fixture.createAttempt(first, 1, item)));
    fixture.runForMillis(70_000);
    fixture.writeItems(
        IntStream.range(0, 300)
            .mapToObj(i -> createIndexItem("id-" + i, "1"))
            .toArray(WriteItem[]::new));

    WriteResponse.Outcome retry =
        fixture.awaitReply(
            fixture.startWrite(
                first, requestId, RefreshPolicy.NONE, fixture.createAttempt(first, 2, item)));

    assertThat(retry).isInstanceOf(WriteResponse.RetryUnverified.class);
  }

  @Test
  void attemptThatWaitsForItsMappingIsRefusedAfterItsRetryAndManyNoOps() {
    startShard(2);
    long requestId = fixture.createRequestId();
    WriteItem item = createItem("b", new WriteItem.Create(ShardFixture.toBytes("{'color':'red'}")));
    first.link.sendsRequests = false;
    Reply<WriteResponse.Outcome> waiting =
        fixture.startWrite(
            first, requestId, RefreshPolicy.NONE, fixture.createAttempt(first, 1, item));
    fixture.runForMillis(100);
    fixture.putDocument("b", "active");
    Reply<WriteResponse.Outcome> retry =
        fixture.startWrite(
            first, requestId, RefreshPolicy.NONE, fixture.createAttempt(first, 2, item));
    assertThat(WriteTestBase.describeResults(getResults(fixture.awaitReply(retry))))
        .containsExactly("409");
    fixture.writeItems(createItem("b", new WriteItem.Delete()));
    for (int i = 0; i < 1100; i++) {
      fixture.writeItems(WriteTestBase.createUpdate("a", "1"));
    }
    assertThat(waiting.done).isFalse();

    first.link.sendsRequests = true;

    assertThat(fixture.awaitReply(waiting)).isInstanceOf(WriteResponse.NotExecuted.class);
    assertThat(fixture.getDocument("b")).isNull();
  }

  @Test
  void uncommittedHorizonIsNotReportedAsCommitPoint() {
    startShard(2);
    fixture.runForMillis(100);
    first.link.sendsRequests = false;
    fixture.partitionNodes(first, second);
    fixture.startWrite(
        first,
        IntStream.range(0, 10)
            .mapToObj(i -> createIndexItem("old-" + i, "1"))
            .toArray(WriteItem[]::new));
    fixture.runForMillis(71_000);
    fixture.startWrite(
        first,
        IntStream.range(0, 300)
            .mapToObj(i -> createIndexItem("id-" + i, "1"))
            .toArray(WriteItem[]::new));
    fixture.runForMillis(1000);

    Reply<WriteResponse.Outcome> retry =
        fixture.startWrite(
            first,
            fixture.createRequestId(),
            RefreshPolicy.NONE,
            fixture.createAttempt(first, 2, createIndexItem("b", "1")));

    assertThat(fixture.awaitReply(retry)).isInstanceOf(WriteResponse.Unknown.class);
  }

  @Test
  void delayedAttemptCannotWriteWhatTheClientSawFail() {
    startShard(2);
    long requestId = fixture.createRequestId();
    WriteItem item = createItem("a", new WriteItem.Create(toSource("late")));
    assertThat(
            getResults(
                    fixture.awaitReply(
                        fixture.startWrite(
                            first,
                            requestId,
                            RefreshPolicy.NONE,
                            fixture.createAttempt(first, 2, item))))
                .getFirst())
        .isInstanceOf(WriteResult.Failed.class);
    fixture.writeItems(createItem("a", new WriteItem.Delete()));

    fixture.awaitReply(
        fixture.startWrite(
            first, requestId, RefreshPolicy.NONE, fixture.createAttempt(first, 1, item)));

    assertThat(fixture.getDocument("a")).isNull();
  }

  /** Scenario 24, and: an answer that writes nothing waits for the operation it depends on. */
  @Test
  void noopWaitsForTheWriteThatItMatches() {
    startShard(2);
    second.machine.setDiskStalled(true);
    fixture.startWrite(first, createIndexItem("a", "2"));
    fixture.runForMillis(100);

    Reply<WriteResponse.Outcome> noop =
        fixture.startWrite(
            first, createItem("a", new WriteItem.Update(toSource("2"), null, true, false)));
    fixture.runForMillis(2000);

    assertThat(noop.done).isFalse();
    second.machine.setDiskStalled(false);
    assertThat(((WriteResult.Success) getResults(fixture.awaitReply(noop)).getFirst()).kind())
        .isEqualTo(WriteResult.Kind.NOOP);
  }

  @Test
  void stalePrimaryReportsNoVersionConflict() {
    startShard(2);
    first.link.setConnected(false);
    first.markOnline(false);
    fixture.writeItems(createItem("a", new WriteItem.Delete()));

    Reply<WriteResponse.Outcome> create =
        fixture.startWrite(first, createItem("a", new WriteItem.Create(toSource("2"))));

    assertThat(fixture.awaitReply(create)).isInstanceOf(WriteResponse.Unknown.class);
  }

  @Test
  void writeOnBrokenPairWaitsLessThanThreeSeconds() {
    startShard(2);
    fixture.partitionNodes(first, second);
    long startNanos = fixture.simulation.getNanos();

    fixture.putDocument("a", "2");

    assertThat(fixture.simulation.getNanos() - startNanos).isLessThan(Nanos.ofSeconds(3));
  }
}
