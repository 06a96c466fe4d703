package wulan.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static wulan.replication.ShardFixture.SHARD;
import static wulan.replication.ShardFixture.createIndexItem;
import static wulan.replication.ShardFixture.createItem;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import wulan.api.write.WriteItem;
import wulan.engineapi.store.ShardStore.Fault;
import wulan.replication.ShardFixture.Reply;
import wulan.replication.protocol.MaintenanceRequest;
import wulan.replication.protocol.MaintenanceResponse;
import wulan.replication.recovery.RecoveryMessages;
import wulan.replication.testing.StoreModel;
import wulan.runtime.IndexUuid;
import wulan.runtime.Nanos;
import wulan.runtime.NodeRuntime;
import wulan.runtime.ShardId;
import wulan.simulation.SimulatedDisk;

/** File copies of stores that have a size and a read rate, onto disks that have a capacity. */
final class FileCopyTest {
  private static final int STORE_BYTES = 4 << 20;
  private static final String RATE_CEILING = "indices.recovery.max_bytes_per_sec";

  private final ShardFixture fixture = new ShardFixture(4, 2);
  private final RecoveryFixture recovery = new RecoveryFixture(fixture);
  private final DataNode first = fixture.nodes.get(0);
  private final DataNode second = fixture.nodes.get(1);
  private final DataNode third = fixture.nodes.get(2);

  @BeforeEach
  void fillShard() {
    recovery.setStoreModel(new StoreModel(STORE_BYTES, 0));
    recovery.putIndexSetting("index.gc_deletes", "1s");
    fixture.putDocument("sold", "1");
    recovery.rollOverWal(SHARD);
  }

  @Test
  void verificationOfLocalFilesMayTakeAnyTime() {
    fixture.addCopy(third, null);
    fixture.assertConverges(fixture.nodes);
    fallBehindATombstone(third);
    third.setStoreModel(new StoreModel(STORE_BYTES, STORE_BYTES / 600));
    long earlierBytes = recovery.countFileBytes();

    third.startNode();
    fixture.runForMillis(590_000);
    assertThat(fixture.isActive(third)).isFalse();
    fixture.runForMillis(30_000);

    assertThat(fixture.isActive(third)).isTrue();
    assertThat(recovery.listMessages(RecoveryMessages.FileList.class)).hasSize(2);
    assertThat(recovery.countFileBytes() - earlierBytes).isLessThan(STORE_BYTES);
  }

  @Test
  void staleCopyKeepsItsFilesUntilALostDocumentIsOverwritten() {
    fixture.putDocument("lost", "1");
    fallBehindATombstone(second);
    first.getStore().markDocumentLost("lost");

    second.startNode();
    fixture.runForMillis(120_000);

    assertThat(recovery.listMessages(RecoveryMessages.ListFiles.class)).isNotEmpty();
    assertThat(recovery.listMessages(RecoveryMessages.FileList.class)).isEmpty();
    assertThat(fixture.isActive(second)).isFalse();
    assertThat(fixture.isActive(first)).isTrue();

    fixture.putDocument("lost", "2");
    fixture.assertConverges(List.of(first, second));
    assertThat(recovery.countFileBytes()).isPositive();
    fixture.waitUntil(() -> first.getStore().countRetainedResources() == 0);
  }

  @Test
  void emptyCopyReceivesFilesWithALostDocument() {
    first.getStore().markDocumentLost("sold");

    fixture.addCopy(third, null);

    fixture.assertConverges(fixture.nodes);
    assertThat(recovery.countFileBytes()).isPositive();
  }

  /** The copy applies twice as fast as the writes arrive, and starts 600 operations behind. */
  @Test
  void returningCopyBecomesActiveOnlyOnceItsStoreHasCaughtUp() {
    fixture.flushCopy(second);
    second.crashNode();
    // One request, so that the primary's WAL still has all of its operations.
    fixture.writeItems(
        IntStream.range(0, 600)
            .mapToObj(number -> createIndexItem("missed-" + number, "1"))
            .toArray(WriteItem[]::new));
    second.startNode();
    second.stores.setApplyNanos(Nanos.ofMillis(12));

    for (int number = 0; !fixture.isActive(second); number++) {
      assertThat(number).isLessThan(5000);
      fixture.startWrite(first, createIndexItem("load-" + number, "1"));
      fixture.runForMillis(25);
    }

    long activeNanos = fixture.simulation.getNanos();
    fixture.waitUntil(second::isReadable);
    assertThat(fixture.simulation.getNanos() - activeNanos).isLessThan(Nanos.ofSeconds(1));
  }

  @Test
  void commitOfTheSourceMayTakeAnyTime() {
    fixture.putDocument("uncommitted", "1");
    fixture.addCopy(third, null);
    first.machine.setPoolStalled(NodeRuntime.Pool.BACKGROUND, true);
    fixture.runForMillis(300_000);
    first.machine.setPoolStalled(NodeRuntime.Pool.BACKGROUND, false);

    fixture.assertConverges(fixture.nodes);
    assertThat(recovery.listMessages(RecoveryMessages.ListFiles.class))
        .map(RecoveryMessages.ListFiles::header)
        .hasSizeGreaterThan(100)
        .containsOnly(recovery.listMessages(RecoveryMessages.ListFiles.class).getFirst().header());
  }

  @Test
  void fileCopiesAreAdmittedByCountAtTheTarget() {
    assertConcurrentFileCopies(
        List.of(first, second, first, second), List.of(third, third, third, third));
  }

  @Test
  void fileCopiesAreAdmittedByCountAtTheSource() {
    assertConcurrentFileCopies(
        List.of(first, first, first, first), List.of(second, third, second, third));
  }

  @Test
  void concurrentFileCopiesCompleteUnderAVeryLowThrottle() {
    recovery.setStoreModel(new StoreModel(256 << 10, 0));
    List<ShardId> shardIds = createShards(List.of(first, first, first, first));
    recovery.putClusterSetting(RATE_CEILING, "5kb");
    for (int i = 0; i < shardIds.size(); i++) {
      recovery.addCopy(shardIds.get(i), i % 2 == 0 ? second : third);
    }

    fixture.runForMillis(300_000);

    for (int i = 0; i < shardIds.size(); i++) {
      assertThat(recovery.isActive(shardIds.get(i), i % 2 == 0 ? second : third)).isTrue();
    }
  }

  @Test
  void fileCopyDoesNotWaitForAForceMergeOfItsSource() {
    first.getStore().setMergeNanos(Nanos.ofSeconds(600));
    Reply<MaintenanceResponse.Outcome> merge =
        fixture.startMaintenance(first, new MaintenanceRequest.ForceMerge(1));
    fixture.runForMillis(1000);
    fixture.putDocument("uncommitted", "1");

    fixture.addCopy(third, null);
    fixture.runForMillis(20_000);

    assertThat(merge.done).isFalse();
    assertThat(fixture.isActive(third)).isTrue();
  }

  @Test
  void oldFilesAreDeletedFirstIfTheNewOnesDoNotFitBesideThem() {
    fallBehindATombstone(second);
    SimulatedDisk disk = second.machine.getDisk();
    disk.setCapacity(disk.getUsedBytes() + STORE_BYTES / 2);

    second.startNode();

    fixture.assertConverges(List.of(first, second));
    assertThat(second.searchDocument("sold")).isNull();
    assertThat(recovery.countFileBytes()).isBetween((long) STORE_BYTES, STORE_BYTES + 100_000L);
  }

  @Test
  void oldFilesAreKeptIfThePrimaryHasCorruptionThatNothingHasRead() {
    fallBehindATombstone(second);
    SimulatedDisk disk = second.machine.getDisk();
    disk.setCapacity(disk.getUsedBytes() + STORE_BYTES / 2);
    first.getStore().setLatentFault(new Fault("a value", Fault.Kind.CORRUPT_RECORDS));

    second.startNode();
    fixture.runForMillis(30_000);

    assertThat(recovery.countFileBytes()).isZero();
    assertThat(disk.getUsedBytes()).isGreaterThan(STORE_BYTES);
    first.getStore().setLatentFault(null);
    first.getStore().setFault(null);
    fixture.assertConverges(List.of(first, second));
  }

  @Test
  void fileCopyThatDoesNotFitWritesNothingAndReturnsTheCopyToTheMaster() {
    third.machine.getDisk().setCapacity(STORE_BYTES);

    fixture.addCopy(third, null);

    fixture.waitUntil(() -> fixture.getCopy(third) == null);
    assertThat(recovery.countFileBytes()).isZero();
  }

  @Test
  void concurrentFileCopiesReserveTheirSpace() {
    List<ShardId> shardIds = createShards(List.of(first, second));
    recovery.putClusterSetting(RATE_CEILING, "1mb");
    third.machine.getDisk().setCapacity(STORE_BYTES * 3 / 2);

    shardIds.forEach(shardId -> recovery.addCopy(shardId, third));
    fixture.runForMillis(30_000);

    assertThat(shardIds).filteredOn(shardId -> recovery.isActive(shardId, third)).hasSize(1);
    assertThat(recovery.countFileBytes()).isLessThan(STORE_BYTES + 100_000L);
  }

  @Test
  void cancelledFileCopyDeletesWhatItReceivedAndUnpinsTheSource() throws IOException {
    recovery.putClusterSetting(RATE_CEILING, "256kb");
    fixture.addCopy(third, null);
    fixture.runForMillis(5000);
    assertThat(third.stores.listReceivedFiles()).isNotEmpty();
    assertThat(first.getStore().countRetainedResources()).isEqualTo(2);

    second.crashNode(); // The shard lacks a copy, so other files would be kept.
    recovery.retireCopy(third);
    fixture.runForMillis(1000);

    assertThat(third.stores.listReceivedFiles()).isEmpty();
    assertThat(first.getStore().countRetainedResources()).isZero();
  }

  @Test
  void silentTargetLosesItsPinAndResumesLater() {
    recovery.putClusterSetting(RATE_CEILING, "256kb");
    fixture.addCopy(third, null);
    fixture.waitUntil(() -> recovery.countFileBytes() > STORE_BYTES / 2);

    fixture.partitionNodes(first, third);
    fixture.runForMillis(40_000);
    assertThat(first.getStore().countRetainedResources()).isZero();
    fixture.simulation.getNetwork().healPartitions();

    fixture.assertConverges(fixture.nodes);
    assertThat(recovery.countFileBytes()).isLessThan(STORE_BYTES * 3L / 2);
  }

  /** Stops {@code node}, whose copy then needs files. */
  private void fallBehindATombstone(DataNode node) {
    fixture.flushCopy(node);
    node.crashNode();
    fixture.writeItems(createItem("sold", new WriteItem.Delete()));
    recovery.rollOverWal(SHARD);
    recovery.mergeCopy(first);
  }

  private void assertConcurrentFileCopies(List<DataNode> sources, List<DataNode> targets) {
    List<ShardId> shardIds = createShards(sources);
    recovery.putClusterSetting("cluster.routing.allocation.node_concurrent_recoveries", "2");
    recovery.setStoreModel(new StoreModel(STORE_BYTES, 100_000));

    for (int i = 0; i < shardIds.size(); i++) {
      recovery.addCopy(shardIds.get(i), targets.get(i));
    }
    fixture.runForMillis(3000);

    assertThat(recovery.listMessages(RecoveryMessages.FileList.class)).hasSize(2);
    for (int i = 0; i < shardIds.size(); i++) {
      int index = i;
      fixture.waitUntil(() -> recovery.isActive(shardIds.get(index), targets.get(index)));
    }
  }

  /** Creates one shard on each of {@code holders}, which a new copy must receive as files. */
  private List<ShardId> createShards(List<DataNode> holders) {
    List<ShardId> shardIds = new ArrayList<>();
    for (DataNode holder : holders) {
      ShardId shardId = new ShardId(new IndexUuid(100 + shardIds.size()), 0);
      fixture.createIndex(shardId, List.of(holder));
      recovery.writeItem(shardId, createIndexItem("a", "1"));
      shardIds.add(shardId);
    }
    recovery.rollOverWal(SHARD);
    return shardIds;
  }
}
