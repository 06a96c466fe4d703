package wulan.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static wulan.replication.ShardFixture.SHARD;
import static wulan.replication.ShardFixture.createIndexItem;
import static wulan.replication.ShardFixture.createItem;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.api.write.WriteItem;
import wulan.engineapi.store.Operation;
import wulan.replication.group.StreamMessage;
import wulan.replication.log.ShardLog;
import wulan.replication.recovery.RecoveryMessages;
import wulan.replication.testing.StoreModel;
import wulan.runtime.IndexUuid;
import wulan.runtime.Nanos;
import wulan.runtime.ShardId;
import wulan.runtime.network.Rpc;
import wulan.simulation.SimulatedDisk;
import wulan.state.shard.ShardCopy;

/** A copy that is behind the primary's WAL receives the changes from the primary's store. */
final class CatchUpTest {
  private static final String RATE_CEILING = "indices.recovery.max_bytes_per_sec";

  private final ShardFixture fixture = new ShardFixture(4, 2);
  private final RecoveryFixture recovery = new RecoveryFixture(fixture);
  private final DataNode first = fixture.nodes.get(0);
  private final DataNode second = fixture.nodes.get(1);
  private final DataNode third = fixture.nodes.get(2);

  @BeforeEach
  void writeDocuments() {
    recovery.setStoreModel(new StoreModel(2 << 20, 4 << 20));
    for (String id : List.of("unchanged", "edited", "sold")) {
      fixture.putDocument(id, "1");
    }
    fixture.refreshShard();
  }

  @Test
  void returningCopyReceivesOnlyTheLatestVersionsOfWhatChanged() {
    second.crashNode();
    fixture.putDocument("edited", "2");
    fixture.putDocument("edited", "3");
    deleteDocument("sold");
    recovery.rollOverWal(SHARD);

    second.startNode();

    fixture.assertConverges(List.of(first, second));
    assertThat(second.searchDocument("edited")).isEqualTo("3");
    assertThat(second.searchDocument("sold")).isNull();
    assertThat(recovery.countFileBytes()).isZero();
    assertThat(recovery.listCatchUpOperations())
        .map(Operation::id)
        .containsExactly("edited", "sold", "filler");
    fixture.runForMillis(200);
    assertThat(first.getStore().countRetainedResources()).isZero();
  }

  /** Each catch-up has a batch on the heap of both nodes, and this heap has room for one. */
  @Test
  void catchUpsOfManyShardsTakeTurns() {
    List<ShardId> shardIds =
        IntStream.range(100, 106).mapToObj(uuid -> new ShardId(new IndexUuid(uuid), 0)).toList();
    shardIds.forEach(shardId -> fixture.createIndex(shardId, List.of(first, second)));
    shardIds.forEach(shardId -> recovery.writeItem(shardId, createIndexItem("a", "1")));
    shardIds.forEach(shardId -> recovery.writeItem(shardId, createIndexItem("b", "1")));
    second.crashNode();
    shardIds.forEach(
        shardId -> recovery.writeItem(shardId, createIndexItem("a", "x".repeat(200_000))));
    recovery.rollOverWal(SHARD);

    second.startNode();
    fixture.waitUntil(() -> shardIds.stream().allMatch(id -> recovery.isActive(id, second)));

    List<ShardId> readShards =
        recovery.listMessages(RecoveryMessages.ReadChanges.class).stream()
            .map(request -> request.header().shardId())
            .toList();
    assertThat(readShards).containsAll(shardIds);
    for (ShardId shardId : shardIds) {
      assertThat(readShards.subList(readShards.indexOf(shardId), readShards.lastIndexOf(shardId)))
          .containsOnly(shardId);
    }
  }

  @Test
  void catchUpThatDoesNotFitBesideTheLastCommitBecomesAFileCopy() {
    fixture.flushCopy(second);
    second.crashNode();
    fixture.rollOverWal();
    recovery.rollOverWal(SHARD);
    SimulatedDisk disk = second.machine.getDisk();
    disk.setCapacity(disk.getUsedBytes() + (1 << 20));

    second.startNode();

    fixture.waitUntil(() -> !recovery.listMessages(RecoveryMessages.ListFiles.class).isEmpty());
    assertThat(recovery.listMessages(RecoveryMessages.OpenChanges.class)).hasSize(1);
    disk.setCapacity(1 << 30);
    fixture.assertConverges(List.of(first, second));
  }

  /** Heartbeats and witnesses tell an old disk by its WAL position alone. */
  @Test
  void catchUpAdvancesTheWalPositionBeforeTheCopyIsInSync() {
    second.crashNode();
    recovery.rollOverWal(SHARD);
    second.startNode();
    fixture.waitUntil(() -> !recovery.listCatchUpOperations().isEmpty());
    long position = second.service.createNodeReport().walPosition();

    fixture.waitUntil(() -> fixture.getCopy(second).isInSync());

    assertThat(second.service.createNodeReport().walPosition()).isGreaterThan(position);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recoveredCopyWithoutItsStoreIsFailed(boolean copiesFiles) throws IOException {
    second.crashNode();
    recovery.rollOverWal(SHARD);
    fixture.flushCopy(first);
    if (copiesFiles) {
      first.getStore().refuseOperations();
    }
    second.startNode();
    fixture.assertConverges(List.of(first, second));
    first.crashNode();
    second.crashNode();
    second.machine.getDisk().getRoot().openDirectory("stores").deleteFile(SHARD.toString());

    second.startNode();
    fixture.runForMillis(5000);

    assertThat(fixture.getCopy(second).getSyncState()).isEqualTo(ShardCopy.SyncState.STORE_FAILED);
    first.forgetNode();
    fixture.runForMillis(60_000);
    assertThat(fixture.findPrimary()).isNull();
  }

  @Test
  void copyReceivesFilesIfADocumentIsTooLargeForACatchUp() {
    second.crashNode();
    fixture.putDocument("edited", "2");
    recovery.rollOverWal(SHARD);
    first.getStore().refuseOperations();

    second.startNode();

    fixture.assertConverges(List.of(first, second));
    assertThat(recovery.countFileBytes()).isPositive();
  }

  @Test
  void catchUpIsShorterThanTheAbsenceUnderWritesAtAnyThrottle() {
    recovery.putClusterSetting(RATE_CEILING, "100kb");
    second.crashNode();
    recovery.writeForSeconds(30);

    second.startNode();

    recovery.writeUntil(() -> fixture.isActive(second), 30);
    fixture.assertConverges(List.of(first, second));
    assertThat(recovery.countFileBytes()).isZero();
  }

  @Test
  void catchUpOfAnIdleShardRespectsTheCeiling() {
    recovery.putClusterSetting(RATE_CEILING, "200kb");
    second.crashNode();
    recovery.writeForSeconds(20);
    long startNanos = fixture.simulation.getNanos();

    second.startNode();
    fixture.assertConverges(List.of(first, second));

    assertThat(fixture.getStats(second).recovery().copiedBytes()).isGreaterThan(3_000_000);
    assertThat(fixture.simulation.getNanos() - startNanos).isGreaterThan(Nanos.ofSeconds(10));
  }

  @Test
  void newCopyJoinsUnderWritesAfterOneFileCopyThatOutlastsTheWal() {
    recovery.putClusterSetting(RATE_CEILING, "256kb");
    recovery.writeForSeconds(5);
    AtomicLong replayedBytes = new AtomicLong();
    fixture
        .simulation
        .getNetwork()
        .addFilter(
            (_, destination, message) -> {
              if (destination.equals(third.getAddress())
                  && message instanceof StreamMessage.Append append) {
                replayedBytes.addAndGet(ShardLog.sumBytes(append.entries()));
              }
              return true;
            });

    fixture.addCopy(third, null);

    recovery.writeUntil(() -> fixture.isActive(third), 60);
    fixture.assertConverges(fixture.nodes);
    assertThat(recovery.listMessages(RecoveryMessages.FileList.class)).hasSize(1);
    long catchUpBytes =
        recovery.listMessages(RecoveryMessages.ChangeBatch.class).stream()
            .mapToLong(RecoveryMessages.ChangeBatch::bytes)
            .sum();
    assertThat(catchUpBytes).isPositive();
    fixture.runForMillis(1000);
    assertThat(fixture.getStats(third).recovery().copiedBytes())
        .isEqualTo(recovery.countFileBytes() + catchUpBytes + replayedBytes.get())
        .isEqualTo(third.service.getStats().recoveryBytesReceived());
  }

  /** Each batch takes longer than the WAL lasts without a lease. */
  @Test
  void leaseKeepsTheWalForTheEndOfACatchUp() {
    second.crashNode();
    recovery.writeForSeconds(3);
    recovery.setStoreModel(new StoreModel(2 << 20, 300_000));

    second.startNode();

    recovery.writeUntil(() -> fixture.isActive(second), 30);
    assertThat(recovery.listMessages(RecoveryMessages.ChangeRange.class)).hasSize(1);
    recovery.writeForSeconds(3);
    fixture.runForMillis(1000);
    assertThat(first.service.getStats().walSegmentCount())
        .isLessThanOrEqualTo(DataNode.OPTIONS.retainedSegmentCount() + 1);
  }

  @Test
  void copyBehindADroppedTombstoneReceivesFiles() {
    recovery.putIndexSetting("index.gc_deletes", "1s");
    second.crashNode();
    deleteDocument("sold");
    recovery.rollOverWal(SHARD);
    recovery.mergeCopy(first);
    assertThat(first.getStore().getAppliedDocuments()).doesNotContainKey("sold");

    second.startNode();

    fixture.assertConverges(List.of(first, second));
    assertThat(second.searchDocument("sold")).isNull();
    assertThat(recovery.countFileBytes()).isPositive();
  }

  @Test
  void leaseKeepsTheTombstonesThatFollowAFileCopy() {
    recovery.putIndexSetting("index.gc_deletes", "1s");
    recovery.putClusterSetting(RATE_CEILING, "100kb");
    recovery.rollOverWal(SHARD);
    fixture.addCopy(third, null);
    fixture.waitUntil(() -> recovery.countFileBytes() > 0);

    deleteDocument("sold");
    recovery.rollOverWal(SHARD);
    recovery.mergeCopy(first);

    fixture.assertConverges(fixture.nodes);
    assertThat(third.searchDocument("sold")).isNull();
    assertThat(recovery.listMessages(RecoveryMessages.FileList.class)).hasSize(1);
    fixture.runForMillis(200);
    recovery.mergeCopy(first);
    assertThat(first.getStore().getAppliedDocuments()).doesNotContainKey("sold");
  }

  @Test
  void interruptedCatchUpLeavesTheCopyAtItsSeqNo() {
    second.crashNode();
    deleteDocument("sold");
    recovery.writeForSeconds(20);
    second.startNode();
    fixture.waitUntil(() -> recovery.listMessages(RecoveryMessages.ReadChanges.class).size() == 3);
    assertThat(second.getStore().getAppliedDocuments()).hasSizeGreaterThan(100);

    second.crashNode();
    fixture.partitionNodes(first, second);
    second.startNode();
    fixture.runForMillis(1000);

    assertThat(fixture.getStats(second).lastSeqNo()).isEqualTo(2);
    assertThat(second.getStore().getAppliedDocuments()).doesNotContainKey("load-0");
    fixture.simulation.getNetwork().healPartitions();
    fixture.assertConverges(List.of(first, second));
    assertThat(second.searchDocument("sold")).isNull();
  }

  @Test
  void lostBatchIsSentAgain() {
    second.crashNode();
    recovery.writeForSeconds(20);
    fixture
        .simulation
        .getNetwork()
        .addFilter(
            (_, _, message) ->
                !(message instanceof Rpc.Reply reply
                    && reply.result() instanceof RecoveryMessages.ChangeBatch
                    && recovery.listMessages(RecoveryMessages.ReadChanges.class).size() == 2));

    second.startNode();

    fixture.assertConverges(List.of(first, second));
    assertThat(recovery.listMessages(RecoveryMessages.ReadChanges.class))
        .map(RecoveryMessages.ReadChanges::batchIndex)
        .startsWith(0L, 1L, 1L, 2L);
  }

  @Test
  void catchUpWaitsForTheMappingOfItsOperations() {
    second.crashNode();
    recovery.rollOverWal(SHARD);
    fixture.partitionNodes(first, second);
    second.startNode();
    fixture.runForMillis(1000);
    second.link.receivesStates = false;
    fixture.writeItems(createItem("new", new WriteItem.Index(ShardFixture.toBytes("{'n':1}"))));

    fixture.simulation.getNetwork().healPartitions();
    fixture.runForMillis(10_000);
    assertThat(recovery.listMessages(RecoveryMessages.ChangeRange.class)).hasSize(1);
    assertThat(recovery.listCatchUpOperations()).isEmpty();
    second.link.receivesStates = true;

    fixture.assertConverges(List.of(first, second));
  }

  @Test
  void importThatOutrunsTheCopyIsSlowedUntilTheCopyIsInSync() {
    importUntil(() -> first.service.getDurableSeqNo(SHARD) > 30_000);
    second.crashNode();
    importUntil(() -> first.service.getDurableSeqNo(SHARD) > 45_000);
    second.startNode();
    fixture.waitUntil(() -> second.getStore() != null);

    // The copy applies 6,700 operations a second, and the import offers nearly 10,000.
    second.getStore().startFailing(() -> second.machine.prolongCurrentTask(150_000));

    importUntil(() -> fixture.isActive(second));
    assertThat(recovery.countFileBytes()).isZero();
  }

  @Test
  void storeThatKeepsFailingToCatchUpReceivesFiles() {
    fixture.flushCopy(second);
    second.crashNode();
    recovery.rollOverWal(SHARD);
    second.startNode();

    for (int attempt = 1; attempt <= 3; attempt++) {
      int expectedCount = attempt;
      fixture.waitUntil(
          () -> recovery.listMessages(RecoveryMessages.OpenChanges.class).size() == expectedCount);
      second
          .getStore()
          .startFailing(
              () -> {
                throw new IOException("cannot apply the change");
              });
      fixture.waitUntil(() -> fixture.getCopy(second) == null);
      assertThat(recovery.countFileBytes()).isZero();
      fixture.addCopy(second, null);
    }

    fixture.assertConverges(List.of(first, second));
    assertThat(recovery.countFileBytes()).isPositive();
  }

  private void importUntil(BooleanSupplier condition) {
    for (int requestCount = 0; !condition.getAsBoolean(); requestCount++) {
      assertThat(requestCount).isLessThan(80);
      long firstId = first.service.getDurableSeqNo(SHARD);
      fixture.writeItems(
          LongStream.range(firstId, firstId + 2000)
              .mapToObj(id -> ShardFixture.createIndexItem("import-" + id, "1"))
              .toArray(WriteItem[]::new));
      fixture.runForMillis(200);
    }
  }

  private void deleteDocument(String id) {
    fixture.writeItems(createItem(id, new WriteItem.Delete()));
  }
}
