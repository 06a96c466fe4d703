package wulan.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static wulan.replication.ShardFixture.SHARD;
import static wulan.replication.ShardFixture.createIndexItem;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import wulan.engineapi.store.ShardStore.Fault;
import wulan.engineapi.store.StoreRefusedException;
import wulan.replication.log.TermHistory;
import wulan.replication.protocol.GetResponse;
import wulan.replication.protocol.MaintenanceRequest;
import wulan.replication.testing.MemoryStore;
import wulan.replication.testing.MemoryStore.InjectedFailure;
import wulan.replication.testing.StoreModel;
import wulan.runtime.Failure;
import wulan.runtime.IndexUuid;
import wulan.runtime.NodeRuntime;
import wulan.runtime.ShardId;
import wulan.runtime.disk.CorruptDataException;
import wulan.simulation.SimulatedDisk;
import wulan.state.shard.ShardRouting;

/** What a refusal, a transient failure and corruption each do to a copy and its files. */
final class StoreFailureTest {
  private static final int STORE_BYTES = 2 << 20;
  private static final ShardId OTHER_SHARD = new ShardId(new IndexUuid(8), 0);

  private final ShardFixture fixture = new ShardFixture(4, 2);
  private final RecoveryFixture recovery = new RecoveryFixture(fixture);
  private final DataNode first = fixture.nodes.get(0);
  private final DataNode second = fixture.nodes.get(1);

  @BeforeEach
  void fillShards() {
    recovery.setStoreModel(new StoreModel(STORE_BYTES, 0));
    fixture.createIndex(OTHER_SHARD, List.of(first));
    fixture.putDocument("a", "1");
    recovery.rollOverWal(SHARD);
  }

  static Stream<InjectedFailure> listCorruptions() {
    return Stream.of(
        () -> {
          throw new CorruptDataException("block 7 fails its checksum");
        },
        () -> {
          throw new UncheckedIOException(new CorruptDataException("block 7 is unreadable"));
        });
  }

  static Stream<InjectedFailure> listTransientFailures() {
    return Stream.of(
        () -> {
          throw new IOException("Too many open files");
        },
        () -> {
          throw new StackOverflowError();
        },
        () -> {
          throw new InternalError("a fault occurred in an unsafe memory access operation");
        },
        () -> {
          throw new OutOfMemoryError("Cannot reserve direct buffer memory");
        });
  }

  @ParameterizedTest
  @MethodSource("listCorruptions")
  void readErrorFailsOneCopyWhichIsRebuilt(InjectedFailure corruption) {
    first.getStore().startFailing(corruption);

    assertThat(fixture.awaitReply(fixture.startGet(first, "a")))
        .isInstanceOf(GetResponse.Failed.class);

    reassignFailedCopy(first);
    assertThat(fixture.getDocument("a")).isEqualTo("1");
    assertThat(recovery.countFileBytes()).isGreaterThan(STORE_BYTES);
    assertOtherShardIsUnaffected();
  }

  @ParameterizedTest
  @MethodSource("listTransientFailures")
  void failureToApplyKeepsTheFilesAndTheWrite(InjectedFailure failure) {
    MemoryStore store = first.getStore();
    fixture.startWrite(first, createIndexItem("a", "2"));
    fixture.waitUntil(() -> first.service.getDurableSeqNo(SHARD) > 40);
    store.startFailing(failure);

    reassignFailedCopy(first);

    assertThat(first.searchDocument("a")).isEqualTo("2");
    assertThat(recovery.countFileBytes()).isZero();
    assertOtherShardIsUnaffected();
  }

  @Test
  void transientReadErrorsKeepTheFiles() {
    failReadsOfPrimary();
    retryCopyForSeconds(first, 20);
    first.stores.setUnreadable(false);

    retryCopyForSeconds(first, 30);

    fixture.assertConverges(List.of(first, second));
    assertThat(recovery.countFileBytes()).isZero();
  }

  @Test
  void persistentReadErrorsRebuildTheCopy() {
    failReadsOfPrimary();

    retryCopyForSeconds(first, 90);

    fixture.assertConverges(List.of(first, second));
    assertThat(recovery.countFileBytes()).isGreaterThan(STORE_BYTES);
  }

  @Test
  void persistentReadErrorsNeverDiscardTheLastCopy() {
    second.crashNode();
    fixture.putDocument("a", "2");
    first.stores.setUnreadable(true);
    fixture.startMaintenance(first, new MaintenanceRequest.Flush());
    fixture.runForMillis(90_000);
    first.stores.setUnreadable(false);

    fixture.waitUntil(() -> fixture.isActive(first));
    assertThat(fixture.getDocument("a")).isEqualTo("2");
  }

  @Test
  void onlyACopyWithoutAnInSyncPeerIsTheSoleCopy() {
    second.crashNode();
    first.crashNode();
    first.startNode();
    fixture.runForMillis(5000);
    assertThat(first.getStore().isSoleCopy()).isFalse();

    second.startNode();
    fixture.assertConverges(List.of(first, second));
    second.crashNode();
    fixture.putDocument("a", "2");
    fixture.refreshShard();
    fixture.putDocument("a", "3");
    assertThat(first.getStore().isSoleCopy()).isTrue();
  }

  @Test
  void corruptionThatASearchFoundRebuildsTheCopy() {
    second.getStore().setFault(new Fault("block 7 is unreadable", Fault.Kind.CORRUPT));

    reassignFailedCopy(second);

    assertThat(recovery.countFileBytes()).isGreaterThan(STORE_BYTES);
  }

  @Test
  void transientFaultThatAMergeFoundKeepsTheFiles() {
    second.getStore().setFault(new Fault("Too many open files", Fault.Kind.TRANSIENT));

    reassignFailedCopy(second);

    assertThat(recovery.countFileBytes()).isZero();
  }

  @Test
  void refusedForceMergeIsAnErrorResponse() {
    ShardRouting routing = fixture.getRouting();
    MemoryStore store = first.getStore();
    SimulatedDisk disk = first.machine.getDisk();
    disk.setCapacity(disk.getUsedBytes() + STORE_BYTES / 2);

    Failure failure =
        fixture
            .awaitReply(fixture.startMaintenance(first, new MaintenanceRequest.ForceMerge(1)))
            .failure();

    assertThat(failure.status()).isEqualTo(507);
    assertThat(failure.reason()).contains("the merge needs " + STORE_BYTES + " bytes");
    fixture.putDocument("a", "2");
    fixture.flushCopy(first);
    assertThat(fixture.getRouting()).isEqualTo(routing);
    assertThat(first.getStore()).isSameAs(store);
  }

  @Test
  void refusedCommitIsRetriedWhileTheCopyServes() {
    MemoryStore store = first.getStore();
    long seqNo = fixture.putDocument("a", "2").seqNo();
    fixture.refreshShard();
    store.startFailing(
        () -> {
          throw new StoreRefusedException("the disk is full");
        });

    assertThat(
            fixture
                .awaitReply(fixture.startMaintenance(first, new MaintenanceRequest.Flush()))
                .failure()
                .status())
        .isEqualTo(507);
    fixture.runForMillis(5000);
    assertThat(first.isReadable()).isTrue();
    store.startFailing(() -> {});

    fixture.waitUntil(() -> store.getLastCommit().seqNo() == seqNo);
    assertThat(first.getStore()).isSameAs(store);
  }

  @Test
  void queuedCommitDelaysNoWriteOfALaterTermAndRecordsThatTerm() throws IOException {
    long seqNo = fixture.putDocument("a", "2").seqNo();
    first.crashNode();
    fixture.waitUntil(() -> fixture.findPrimary() == second);
    assertThat(fixture.getDocument("a")).isEqualTo("2");
    second.machine.setPoolStalled(NodeRuntime.Pool.BACKGROUND, true);
    fixture.startMaintenance(second, new MaintenanceRequest.Flush());
    fixture.runForMillis(1000);

    fixture.putDocument("a", "3");
    fixture.runForMillis(1000);

    assertThat(second.searchDocument("a")).isEqualTo("3");
    second.machine.setPoolStalled(NodeRuntime.Pool.BACKGROUND, false);
    fixture.waitUntil(() -> second.getStore().getLastCommit().seqNo() > seqNo);
    assertThat(
            TermHistory.fromMetadata(second.getStore().getLastCommit().metadata())
                .getTerm(seqNo + 1))
        .isEqualTo(2);
  }

  @Test
  void storeThatAsksForACommitGetsOneWithoutAnyWrite() throws IOException {
    fixture.flushCopy(first);

    first.getStore().forceMerge(1);

    assertThat(first.getStore().isCommitDue()).isTrue();
    fixture.waitUntil(() -> !first.getStore().isCommitDue());
  }

  private void failReadsOfPrimary() {
    first.stores.setUnreadable(true);
    assertThat(fixture.awaitReply(fixture.startGet(first, "a")))
        .isInstanceOf(GetResponse.Failed.class);
    fixture.waitUntil(() -> fixture.getCopy(first) == null);
  }

  /** Assigns the copy again after each failure, as the allocator does. */
  private void retryCopyForSeconds(DataNode node, int seconds) {
    for (int elapsed = 0; elapsed < seconds; elapsed++) {
      if (fixture.getCopy(node) == null) {
        fixture.addCopy(node, null);
      }
      fixture.runForMillis(1000);
    }
  }

  private void reassignFailedCopy(DataNode node) {
    fixture.waitUntil(() -> fixture.getCopy(node) == null);
    fixture.addCopy(node, null);
    fixture.assertConverges(List.of(first, second));
  }

  private void assertOtherShardIsUnaffected() {
    recovery.writeItem(OTHER_SHARD, createIndexItem("b", "1"));
    assertThat(fixture.master.getState().getShard(OTHER_SHARD).primaryTerm()).isEqualTo(1);
  }
}
