package wulan.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static wulan.replication.ShardFixture.createIndexItem;
import static wulan.replication.ShardFixture.createItem;
import static wulan.replication.ShardFixture.getResults;
import static wulan.replication.ShardFixture.toBytes;
import static wulan.replication.ShardFixture.toSource;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import wulan.api.write.RefreshPolicy;
import wulan.api.write.WriteItem;
import wulan.api.write.WriteResult;
import wulan.replication.ShardFixture.Reply;
import wulan.replication.protocol.MaintenanceRequest;
import wulan.replication.protocol.MaintenanceResponse;
import wulan.replication.protocol.WriteRequest;
import wulan.replication.protocol.WriteResponse;
import wulan.runtime.Failure;
import wulan.state.shard.ChangeInSyncRequest;

/** Versions, conditions, partial updates, dynamic mappings and limits on a healthy shard. */
final class WriteSemanticsTest {
  private final ShardFixture fixture = new ShardFixture(1, 2);
  private final DataNode primary = fixture.nodes.get(0);
  private final DataNode replica = fixture.nodes.get(1);

  @Test
  void executesItemsOfOneRequestInOrder() {
    List<WriteResult> results =
        fixture.writeItems(
            createItem("a", new WriteItem.Update(toSource("0"), null, true, false)),
            createItem("a", new WriteItem.Create(toSource("1"))),
            createItem("a", new WriteItem.Create(toSource("2"))),
            createItem("a", new WriteItem.Update(toSource("1"), null, true, false)),
            createItem("a", new WriteItem.Update(toSource("1"), null, false, false)),
            createItem("a", new WriteItem.Delete()),
            createItem("a", new WriteItem.Delete()),
            createItem("a", new WriteItem.Update(toSource("3"), toSource("upsert"), true, false)));

    assertThat(results.stream().map(WriteSemanticsTest::describeResult))
        .containsExactly(
            "404",
            "CREATED 1",
            "409",
            "NOOP 1",
            "UPDATED 2",
            "DELETED 3",
            "NOT_FOUND 4",
            "CREATED 5");
    assertThat(fixture.getDocument("a")).isEqualTo("upsert");
  }

  @Test
  void checksSequenceNumberAndTerm() {
    WriteResult.Success first = fixture.putDocument("a", "1");
    WriteItem.Condition condition = new WriteItem.IfSeqNo(first.seqNo(), first.primaryTerm());
    WriteItem item = new WriteItem("a", null, new WriteItem.Index(toSource("2")), condition);

    assertThat(first.successfulCopyCount()).isEqualTo(2);
    assertThat(fixture.writeItems(item, item).stream().map(WriteSemanticsTest::describeResult))
        .containsExactly("UPDATED 2", "409");
  }

  /** Scenario 22. */
  @Test
  void tombstoneRefusesOlderExternalVersionAfterFailoverAndRestart() {
    fixture.writeItems(
        new WriteItem("a", null, new WriteItem.Delete(), new WriteItem.ExternalVersion(3, false)));
    fixture.rollOverWal();
    primary.crashNode();
    replica.crashNode();
    replica.startNode();
    primary.forgetNode();

    List<WriteResult> results =
        fixture.writeItems(
            new WriteItem(
                "a",
                null,
                new WriteItem.Index(toSource("late")),
                new WriteItem.ExternalVersion(2, false)),
            new WriteItem(
                "a",
                null,
                new WriteItem.Index(toSource("equal")),
                new WriteItem.ExternalVersion(3, false)));

    assertThat(results.stream().map(WriteSemanticsTest::describeResult))
        .containsExactly("409", "409");
    assertThat(fixture.getDocument("a")).isNull();
  }

  @Test
  void commitsNewFieldsOfOneRequestInOneMappingChange() {
    WriteItem[] items =
        IntStream.range(0, 50)
            .mapToObj(
                i -> createItem("id-" + i, new WriteItem.Index(toBytes("{'field" + i + "':1}"))))
            .toArray(WriteItem[]::new);

    assertThat(fixture.writeItems(items)).allMatch(WriteResult.Success.class::isInstance);
    assertThat(fixture.master.executedRequests).hasSize(1);
  }

  /** Scenario 12. */
  @Test
  void oneFieldTypeWinsAndReplicaAwaitsTheMapping() {
    replica.link.receivesStates = false;
    Reply<WriteResponse.Outcome> number =
        fixture.startWrite(primary, createItem("a", new WriteItem.Index(toBytes("{'size':1}"))));
    Reply<WriteResponse.Outcome> text =
        fixture.startWrite(primary, createItem("b", new WriteItem.Index(toBytes("{'size':'L'}"))));

    assertThat(
            Stream.of(number, text)
                .map(reply -> describeResult(getResults(fixture.awaitReply(reply)).getFirst())))
        .containsExactlyInAnyOrder("CREATED 1", "400");
    fixture.runForMillis(2000);
    assertThat(replica.getStore().getAppliedDocuments()).isEmpty();
    replica.link.receivesStates = true;
    fixture.assertConverges(List.of(primary, replica));
  }

  @Test
  void writesWithRefreshAreSearchableOnEveryCopyWhenAnswered() {
    for (RefreshPolicy policy : List.of(RefreshPolicy.IMMEDIATE, RefreshPolicy.WAIT_FOR)) {
      WriteRequest.Shard attempt =
          fixture.createAttempt(primary, 1, createIndexItem("a", policy.name()));
      getResults(
          fixture.awaitReply(
              fixture.startWrite(primary, fixture.createRequestId(), policy, attempt)));

      assertThat(primary.searchDocument("a")).isEqualTo(policy.name());
      assertThat(replica.searchDocument("a")).isEqualTo(policy.name());
    }
  }

  @Test
  void queuedForceMergesAllComplete() {
    fixture.putDocument("a", "1");
    List<Reply<MaintenanceResponse.Outcome>> merges =
        Stream.generate(
                () -> fixture.startMaintenance(primary, new MaintenanceRequest.ForceMerge(1)))
            .limit(3)
            .toList();

    assertThat(merges.stream().map(fixture::awaitReply))
        .containsOnly(new MaintenanceResponse.Outcome(1, null));
    assertThat(primary.getStore().getLastCommit().seqNo()).isZero();
  }

  /** Scenarios 39 and 40. */
  @Test
  void stalledReplicaCausesRejectionsAndOneRemoval() {
    replica.machine.setDiskStalled(true);
    List<Reply<WriteResponse.Outcome>> replies =
        IntStream.range(0, 2000)
            .mapToObj(
                i -> fixture.startWrite(primary, createIndexItem("id-" + i, "x".repeat(2000))))
            .toList();

    List<WriteResponse.Outcome> outcomes = replies.stream().map(fixture::awaitReply).toList();

    assertThat(outcomes).anyMatch(WriteResponse.Completed.class::isInstance);
    assertThat(outcomes)
        .filteredOn(outcome -> !(outcome instanceof WriteResponse.Completed))
        .hasSizeGreaterThan(1000)
        .allMatch(
            outcome ->
                outcome instanceof WriteResponse.NotExecuted(Failure failure)
                    && failure.status() == 429);
    assertThat(fixture.master.executedRequests)
        .filteredOn(ChangeInSyncRequest.class::isInstance)
        .hasSize(1);
    replica.machine.setDiskStalled(false);
    fixture.assertConverges(List.of(primary, replica));
  }

  /** After a promotion, a refresh waits for the state lease of the former primary. */
  @Test
  void committedWriteThatAwaitsItsRefreshCausesNoRejection() {
    fixture.putIndexSetting("index.refresh_interval", "1s");
    primary.crashNode();
    fixture.putDocument("a", "1");
    WriteItem large =
        createIndexItem("b", "x".repeat((int) DataNode.OPTIONS.maxInFlightBytes() / 2));
    var refreshed =
        fixture.startWrite(
            replica,
            fixture.createRequestId(),
            RefreshPolicy.IMMEDIATE,
            fixture.createAttempt(replica, 1, large));
    fixture.runForMillis(500);
    assertThat(refreshed.done).isFalse();

    assertThat(fixture.putDocument("c", "1").version()).isOne();
    assertThat(fixture.awaitReply(refreshed)).isInstanceOf(WriteResponse.Completed.class);
  }

  private static String describeResult(WriteResult result) {
    return switch (result) {
      case WriteResult.Success success -> success.kind() + " " + success.version();
      case WriteResult.Failed(Failure failure) -> Integer.toString(failure.status());
    };
  }
}
