package wulan.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static wulan.replication.ShardFixture.SHARD;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import wulan.engineapi.store.ShardStore.Fault;
import wulan.engineapi.store.StoredDocument;
import wulan.replication.recovery.RecoveryMessages;

/** The files of a former replica have the last intact version of a document. */
final class LostDocumentRetentionTest {
  private static final Fault CORRUPTION = new Fault("a record", Fault.Kind.CORRUPT_RECORDS);

  private final ShardFixture fixture = new ShardFixture(4, 2);
  private final RecoveryFixture recovery = new RecoveryFixture(fixture);
  private final DataNode primary = fixture.nodes.get(0);
  private final DataNode oldReplica = fixture.nodes.get(1);
  private final DataNode newReplica = fixture.nodes.get(2);

  @BeforeEach
  void writeDocument() {
    fixture.putDocument("lost", "1");
    fixture.flushCopy(oldReplica);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsUnassignedFilesWhileADocumentIsLost(boolean returnsBeforeTheLoss) {
    unassignReplica();
    if (returnsBeforeTheLoss) {
      oldReplica.startNode();
      fixture.waitUntil(
          () -> !recovery.listMessages(RecoveryMessages.CommittedHistory.class).isEmpty());
    }
    primary.getStore().markDocumentLost("lost");
    fixture.addCopy(newReplica, null);
    fixture.assertConverges(List.of(primary, newReplica));
    if (!returnsBeforeTheLoss) {
      oldReplica.startNode();
    }
    fixture.runForMillis(60_000);

    assertThat(recovery.listFiles(oldReplica)).isNotEmpty();
    assertThat(primary.service.getStats().lostDocumentCount()).isEqualTo(1);

    fixture.putDocument("lost", "2");
    fixture.runForMillis(10_000);
    assertThat(recovery.listFiles(oldReplica)).isEmpty();
    assertThat(primary.service.getStats().lostDocumentCount()).isZero();
  }

  @Test
  void keepsUnassignedFilesWhileTheOnlyConfiguredCopyIsCorrupt() {
    unassignReplica();
    oldReplica.startNode();
    fixture.runForMillis(60_000);
    primary.getStore().setFault(CORRUPTION);

    fixture.setReplicaCount(0);
    fixture.runForMillis(60_000);
    assertThat(recovery.listFiles(oldReplica)).isNotEmpty();

    primary.getStore().setFault(null);
    fixture.runForMillis(10_000);
    assertThat(recovery.listFiles(oldReplica)).isEmpty();
  }

  @Test
  void replicaIsRebuiltIfItsPrimaryHasALostDocumentIntact() {
    oldReplica.getStore().markDocumentLost("lost");

    fixture.waitUntil(() -> fixture.getCopy(oldReplica) == null);

    fixture.addCopy(oldReplica, null);
    fixture.assertConverges(List.of(primary, oldReplica));
    assertThat(oldReplica.getStore().listLostDocuments()).isEmpty();
  }

  @Test
  void replicaStaysWhileItsPrimaryHasTheSameLostDocument() {
    fixture.refreshShard();
    primary.getStore().markDocumentLost("lost");
    oldReplica.getStore().markDocumentLost("lost");

    fixture.runForMillis(60_000);

    assertThat(fixture.isActive(oldReplica)).isTrue();
  }

  @Test
  void repairsCopiesWithDifferentLostDocuments() {
    fixture.finalizeUpgrade();
    fixture.putDocument("other", "1");
    fixture.refreshShard();
    primary.getStore().markDocumentLost("lost");
    oldReplica.getStore().markDocumentLost("other");

    fixture.runForMillis(60_000);

    assertThat(primary.getStore().listLostDocuments()).isEmpty();
    assertThat(primary.getStore().getAppliedDocuments().get("lost").version()).isOne();
    assertThat(primary.getStore().getAppliedDocuments().get("lost").seqNo()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repairsALostDocumentFromUnassignedFiles(boolean returnsBeforeTheLoss) {
    fixture.finalizeUpgrade();
    unassignReplica();
    if (returnsBeforeTheLoss) {
      oldReplica.startNode();
      fixture.runForMillis(60_000);
    }
    StoredDocument original = primary.getStore().getAppliedDocuments().get("lost");

    primary.getStore().markDocumentLost("lost");
    fixture.runForMillis(1000);
    if (!returnsBeforeTheLoss) {
      oldReplica.startNode();
    }
    fixture.runForMillis(10_000);

    assertThat(primary.getStore().listLostDocuments()).isEmpty();
    assertThat(primary.getStore().getAppliedDocuments().get("lost"))
        .usingRecursiveComparison()
        .ignoringFields("seqNo", "elapsedMillis")
        .isEqualTo(original);
  }

  @Test
  void repairsALostDocumentFromTheLogOfAClosedStore() {
    fixture.finalizeUpgrade();
    fixture.putDocument("unflushed", "1");
    unassignReplica();
    primary.getStore().markDocumentLost("unflushed");
    assertThat(primary.getStore().listLostDocuments()).containsExactly("unflushed");

    oldReplica.startNode();
    fixture.runForMillis(10_000);

    assertThat(primary.getStore().listLostDocuments()).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "Format version 4 has no request for a document of another node.",
      withExceptions = AssertionError.class)
  void repairsALostDocumentBeforeTheFinalization() {
    fixture.refreshShard();
    primary.getStore().markDocumentLost("lost");

    fixture.runForMillis(60_000);

    assertThat(primary.getStore().listLostDocuments()).isEmpty();
  }

  @Test
  void repairsNoDocumentFromAnEarlierVersion() {
    fixture.finalizeUpgrade();
    unassignReplica();
    fixture.putDocument("lost", "2");
    fixture.refreshShard();
    primary.getStore().markDocumentLost("lost");

    oldReplica.startNode();
    fixture.runForMillis(60_000);

    assertThat(primary.getStore().listLostDocuments()).containsExactly("lost");
    assertThat(recovery.listFiles(oldReplica)).isNotEmpty();
  }

  private void unassignReplica() {
    oldReplica.crashNode();
    recovery.rollOverWal(SHARD);
    oldReplica.forgetNode();
  }
}
