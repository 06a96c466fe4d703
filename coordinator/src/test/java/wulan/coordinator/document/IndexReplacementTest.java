package wulan.coordinator.document;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.api.document.DocumentRead;
import wulan.api.document.DocumentWrite;
import wulan.api.document.SourceFilter;
import wulan.api.document.WriteOptions;
import wulan.api.document.WriteOutcome;
import wulan.api.write.RefreshPolicy;
import wulan.api.write.WriteItem;
import wulan.api.write.WriteResult;
import wulan.replication.protocol.ShardFailures;
import wulan.replication.protocol.WriteResponse;
import wulan.runtime.Callback;
import wulan.runtime.IndexUuid;
import wulan.runtime.Json;
import wulan.runtime.Nanos;
import wulan.runtime.ShardId;
import wulan.state.StateBuilder;
import wulan.state.StateChange;
import wulan.state.StateSnapshot;
import wulan.state.backup.BackupChange;
import wulan.state.backup.RepositoryDefinition;
import wulan.state.index.Alias;
import wulan.state.index.IndexMetadata;
import wulan.state.index.Rerouting;
import wulan.state.mapping.Mapping;
import wulan.state.settings.Settings;
import wulan.state.shard.ShardRouting;

/** Writes and gets while their index is created, deleted or restored, or their alias moves. */
class IndexReplacementTest extends DocumentCoordinatorFixture {
  @Test
  void holdsWritesToANewIndexUntilTheMasterAcknowledgesIt() {
    IndexMetadata index = view.getState().getIndex(SHARD_ID.index()).metadata();
    master.holdsAcknowledgements = true;
    view.applyChange(new StateChange.RemoveIndex(index.uuid()));
    view.applyChange(new StateChange.PutIndex(index));
    promoteCopy(0, 1);
    submitWrite();
    simulation.runFor(Nanos.ofSeconds(1));
    assertThat(attempts).isEmpty();
    master.callbacks.getFirst().onSuccess(view.getState());
    awaitAttempt(0).sendReply(new WriteResponse.Completed(List.of(CREATED)));
    assertThat(awaitResult()).isEqualTo(CREATED);
  }

  @ParameterizedTest
  @CsvSource({"cars,unknown_write_outcome_exception", "listings,index_not_found_exception"})
  void reportsAnUnknownOutcomeIfTheAliasOfADeletedIndexHasASuccessor(
      String name, String expectedType) {
    putAliases(new Alias("cars", null, null, null, null, null));
    promoteCopy(0, 1);
    submitWrites(name, 1);

    replaceIndex();

    assertThat(awaitFailureType()).isEqualTo(expectedType);
    assertThat(attempts).hasSize(1);
  }

  @Test
  void sendsAnUnexecutedWriteToTheSuccessorOfItsDeletedIndex() {
    putAliases(new Alias("cars", null, null, null, null, null));
    submitWrites("cars", 1);

    replaceIndex();

    assertThat(awaitAttempt(0).getShard().shardId()).isNotEqualTo(SHARD_ID);
    awaitAttempt(0).sendReply(new WriteResponse.Completed(List.of(CREATED)));
    assertThat(awaitResult()).isEqualTo(CREATED);
  }

  @Test
  void sendsOnlyAGetThroughAnAliasToTheSuccessorOfItsDeletedIndex() {
    coordinator = new DocumentCoordinator(startCoordinatorProcess(), view, master);
    putAliases(new Alias("cars", null, null, null, null, null));
    List<ReadOutcome> reads = new ArrayList<>();
    coordinator.readDocuments(
        List.of(
            new DocumentRead("listings", "1", null, SourceFilter.ALL, false),
            new DocumentRead("cars", "1", null, SourceFilter.ALL, false)),
        Callback.createCallback(reads::addAll, failure -> refusals.add(failure.getFailure())));

    replaceIndex();

    assertThat(reads).extracting(read -> read.document() != null).containsExactly(false, true);
    assertThat(reads.getFirst().failure().status()).isEqualTo(404);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void holdsAReroutedWriteUntilItsAliasIsAcknowledged(boolean acknowledges) {
    putAliases(new Alias("cars", null, null, null, null, null));
    submitWrites("cars", 1);
    master.holdsAcknowledgements = true;
    view.startNextVersion();

    replaceIndex();

    assertThat(attempts).isEmpty();
    if (acknowledges) {
      master.callbacks.getLast().onSuccess(view.getState());
      assertThat(awaitAttempt(0).getShard().shardId()).isNotEqualTo(SHARD_ID);
    } else {
      assertThat(awaitFailureType()).isEqualTo("cluster_block_exception");
    }
  }

  @Test
  void refreshesTheSuccessorOfADeletedIndexForAGet() {
    putAliases(new Alias("cars", null, null, null, null, null));
    coordinator.refreshShards(
        List.of(new DocumentRead("cars", "1", null, SourceFilter.ALL, false)),
        Callback.createCallback(_ -> {}, failure -> refusals.add(failure.getFailure())));

    replaceIndex();

    assertThat(refusals).isEmpty();
    assertThat(refreshedShards).singleElement().isNotEqualTo(SHARD_ID);
  }

  @Test
  void reroutesAnItemOfADeletedIndexBeforeALaterItemOfItsId() {
    putSuccessor("successor");
    putAliases(new Alias("cars", null, null, null, null, null));
    submitAliasAndSuccessorDeletes("a");
    assertThat(attempts).isEmpty();

    replaceIndex();

    assertThat(attempts).singleElement().matches(attempt -> attempt.getShard().aliases() != null);
    awaitAttempt(0).sendReply(new WriteResponse.Completed(List.of(CREATED)));
    assertThat(awaitAttempt(1).getShard().aliases()).isNull();
  }

  @Test
  void reportsAnUnknownOutcomeIfARestoreHasReplacedTheIndex() {
    promoteCopy(0, 1);
    submitWrite();

    view.builder.applyChange(new StateChange.RemoveIndex(SHARD_ID.index()));
    putSuccessor("listings");

    assertThat(awaitFailureType()).isEqualTo(ShardFailures.UNKNOWN_OUTCOME);
  }

  @Test
  void reroutesARefusedItemBeforeALaterItemOfItsId() {
    Attempt first = submitAcrossMove("a");
    assertThat(first.request().shards()).hasSize(1);
    putAliases();
    putSuccessor("successor", new Alias("cars", null, null, null, null, null));
    view.startNextVersion();

    first.sendReply(createReroutingRefusal(view.getState().version()));

    assertThat(awaitAttempt(1).getShard().aliases().names()).containsExactly("cars");
    assertThat(awaitAttempt(1).getShard().shardId()).isNotEqualTo(SHARD_ID);
    simulation.runFor(Nanos.ofMillis(100));
    assertThat(attempts).hasSize(2);
    awaitAttempt(1).sendReply(new WriteResponse.Completed(List.of(CREATED)));
    awaitAttempt(2).sendReply(new WriteResponse.Completed(List.of(CREATED)));
    simulation.runFor(Nanos.ofMillis(5));
    assertThat(outcomes).extracting(WriteOutcome::result).containsExactly(CREATED, CREATED);
  }

  @Test
  void sendsItemsOfDifferentIdsInOneRound() {
    assertThat(submitAcrossMove("b").request().shards()).hasSize(2);
  }

  @Test
  void keepsBothItemsRetryableIfTheAliasChangeIsNotAppliedWithinTheTimeout() {
    Attempt first = submitAcrossMove("a");
    view.isPartitioned = true;

    first.sendReply(createReroutingRefusal(view.getState().version() + 1));
    simulation.runFor(Nanos.ofMillis(5));

    assertThat(attempts).hasSize(1);
    assertThat(listFailureStatuses()).containsExactly(503, 503);
  }

  @Test
  void executesNoLaterItemOfAnIdWhoseOutcomeIsUnknown() {
    submitAcrossMove("a");

    simulation.runFor(Nanos.ofSeconds(12));

    assertThat(attempts).allMatch(attempt -> attempt.getShard().shardId().equals(SHARD_ID));
    assertThat(listFailureStatuses()).containsExactly(503, 503);
  }

  @Test
  void startsNoRoundLongAfterTheTimeout() {
    putSuccessor("successor");
    promoteCopy(0, 1);
    submitDeletes(
        new WriteOptions(0, RefreshPolicy.NONE, 1),
        Stream.of("listings", "successor", "listings")
            .map(name -> createDelete(name, "a"))
            .toList());

    for (int attemptIndex = 0; attemptIndex < 2; attemptIndex++) {
      simulation.runFor(Nanos.ofMillis(600));
      awaitAttempt(attemptIndex).sendReply(new WriteResponse.Completed(List.of(CREATED)));
    }
    simulation.runFor(Nanos.ofMillis(5));

    assertThat(attempts).hasSize(2);
    assertThat(listFailureStatuses()).containsExactly(429);
  }

  private List<Integer> listFailureStatuses() {
    return outcomes.stream()
        .filter(outcome -> outcome.result() instanceof WriteResult.Failed)
        .map(outcome -> ((WriteResult.Failed) outcome.result()).failure().status())
        .toList();
  }

  private static WriteResponse.Outcome createReroutingRefusal(long stateVersion) {
    return new WriteResponse.NotExecuted(Rerouting.createFailure("moved", stateVersion));
  }

  private Attempt submitAcrossMove(String laterId) {
    putSuccessor("successor");
    putAliases(new Alias("cars", null, null, null, null, null));
    promoteCopy(0, 1);
    submitAliasAndSuccessorDeletes(laterId);
    return awaitAttempt(0);
  }

  private void submitAliasAndSuccessorDeletes(String laterId) {
    submitDeletes(OPTIONS, List.of(createDelete("cars", "a"), createDelete("successor", laterId)));
  }

  private void submitDeletes(WriteOptions options, List<DocumentWrite> deletes) {
    coordinator = new DocumentCoordinator(startCoordinatorProcess(), view, master);
    coordinator.writeDocuments(
        deletes,
        options,
        Callback.createCallback(outcomes::addAll, failure -> refusals.add(failure.getFailure())));
    simulation.runFor(Nanos.ofMillis(5));
  }

  private static DocumentWrite createDelete(String name, String id) {
    return new DocumentWrite(
        name, id, null, new WriteItem.Delete(), WriteItem.Condition.NONE, false);
  }

  @Test
  void sendsAGetToTheRestoredIndexOfItsName() {
    List<ReadOutcome> reads = new ArrayList<>();
    coordinator.readDocuments(
        List.of(new DocumentRead("listings", "1", null, SourceFilter.ALL, false)),
        Callback.createCallback(reads::addAll, failure -> refusals.add(failure.getFailure())));

    restoreIndex();

    assertThat(reads).singleElement().extracting(ReadOutcome::document).isNotNull();
  }

  @Test
  void sendsAnUnexecutedWriteToTheRestoredIndexOfItsName() {
    submitWrite();

    restoreIndex();

    assertThat(awaitAttempt(0).getShard().shardId()).isNotEqualTo(SHARD_ID);
    awaitAttempt(0).sendReply(new WriteResponse.Completed(List.of(CREATED)));
    assertThat(awaitResult()).isEqualTo(CREATED);
  }

  @Test
  void reportsA404ForAnUnexecutedWriteOfADeletedIndex() {
    submitWrite();

    view.applyChange(new StateChange.RemoveIndex(SHARD_ID.index()));

    assertThat(awaitFailureType()).isEqualTo("index_not_found_exception");
    assertThat(master.callbacks).isEmpty();
  }

  @Test
  void reportsAnUnknownOutcomeIfASnapshotCanRestoreTheDeletedIndex() {
    RepositoryDefinition repository = new RepositoryDefinition("backups", "fs", Settings.EMPTY);
    view.applyChange(
        new StateChange.ChangeBackups(
            new BackupChange.PutRepository(repository.name(), repository, false)));
    promoteCopy(0, 1);
    submitWrite();

    view.applyChange(new StateChange.RemoveIndex(SHARD_ID.index()));

    assertThat(awaitFailureType()).isEqualTo(ShardFailures.UNKNOWN_OUTCOME);
  }

  private void restoreIndex() {
    view.builder.applyChange(new StateChange.RemoveIndex(SHARD_ID.index()));
    putSuccessor("listings");
    simulation.runFor(Nanos.ofMillis(5));
  }

  private void putSuccessor(String name, Alias... aliases) {
    IndexUuid uuid = new IndexUuid(2);
    TreeMap<String, Alias> aliasesByName = new TreeMap<>();
    List.of(aliases).forEach(alias -> aliasesByName.put(alias.name(), alias));
    view.applyChange(
        new StateChange.PutIndex(
            new IndexMetadata(uuid, name, 1, 1, Settings.EMPTY, Mapping.EMPTY, aliasesByName)));
    view.applyChange(
        new StateChange.PutShard(new ShardId(uuid, 0), new ShardRouting(1, 0, 1, copies)));
  }

  /** Deletes the index, after a successor has got its aliases. */
  private void replaceIndex() {
    putSuccessor("successor", new Alias("cars", null, null, null, null, null));
    view.applyChange(new StateChange.RemoveIndex(SHARD_ID.index()));
    simulation.runFor(Nanos.ofMillis(5));
  }

  static List<Alias> listChangedAliases() {
    return List.of(
        new Alias("added", null, null, null, null, null),
        new Alias("cars", Json.createObject(), null, null, null, null),
        new Alias("cars", null, "seller", "seller", null, null),
        new Alias("cars", null, null, null, true, null));
  }

  @ParameterizedTest
  @MethodSource("listChangedAliases")
  void holdsOnlyTheWritesThroughAChangedAliasUntilItIsAcknowledged(Alias changed) {
    coordinator = new DocumentCoordinator(startCoordinatorProcess(), view, master);
    view.applyChange(new StateChange.SetFormatVersion(3));
    Alias unchanged = new Alias("all", null, null, null, null, null);
    putAliases(unchanged, new Alias("cars", null, null, null, null, null));
    promoteCopy(0, 1);
    master.holdsAcknowledgements = true;
    putAliases(unchanged, changed);
    // A node that starts now gets the state as a snapshot.
    view.builder = new StateBuilder(StateSnapshot.createSnapshot(view.getState()).toState());

    submitWrites(changed.name(), 1);
    assertThat(attempts).isEmpty();
    submitWrites("all", 1);
    submitWrite();
    assertThat(attempts).hasSize(2);

    master.callbacks.getLast().onSuccess(view.getState());
    simulation.runFor(Nanos.ofMillis(5));
    assertThat(attempts).hasSize(3);
  }

  @Test
  void waitsForTheMappingOfADocumentOnlyIfTheReadNeedsIt() {
    coordinator = new DocumentCoordinator(startCoordinatorProcess(), view, master);
    promoteCopy(0, 1);
    List<Long> mappingVersions = new ArrayList<>();
    for (boolean needsMapping : List.of(true, false)) {
      coordinator.readDocuments(
          List.of(new DocumentRead("listings", "1", null, SourceFilter.ALL, needsMapping)),
          Callback.createCallback(
              reads -> mappingVersions.add(reads.getFirst().index().mapping().version()),
              failure -> refusals.add(failure.getFailure())));
    }
    simulation.runFor(Nanos.ofMillis(300));
    assertThat(mappingVersions).containsExactly(0L);

    Mapping mapping =
        Mapping.EMPTY.mergePatch(
            Json.parseJson(
                "{\"properties\":{\"color\":{\"type\":\"keyword\",\"store\":true}}}"
                    .getBytes(UTF_8)));
    view.applyChange(
        new StateChange.PutIndex(
            view.getState().getIndex(SHARD_ID.index()).metadata().withMapping(mapping)));
    simulation.runFor(Nanos.ofMillis(5));

    assertThat(mappingVersions).containsExactly(0L, 1L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void holdsWritesAndJobsAfterTheirAliasHasLeftAnotherIndex(boolean deletesIndex) {
    view.applyChange(new StateChange.SetFormatVersion(3));
    putAliases(new Alias("cars", null, null, null, null, null));
    IndexMetadata former =
        new IndexMetadata(
            new IndexUuid(2),
            "former",
            1,
            1,
            Settings.EMPTY,
            Mapping.EMPTY,
            view.getState().getIndex(SHARD_ID.index()).metadata().aliases());
    view.applyChange(new StateChange.PutIndex(former));
    promoteCopy(0, 1);
    master.holdsAcknowledgements = true;
    view.startNextVersion();
    view.applyChange(
        deletesIndex
            ? new StateChange.RemoveIndex(former.uuid())
            : new StateChange.PutIndex(former.withAliases(new TreeMap<>())));
    List<Object> jobResults = new ArrayList<>();

    submitWrites("cars", 1);
    coordinator.awaitKnownAliases(
        List.of("cars"),
        Callback.createCallback(jobResults::add, failure -> refusals.add(failure.getFailure())));
    assertThat(attempts).isEmpty();
    assertThat(jobResults).isEmpty();

    master.callbacks.getLast().onSuccess(view.getState());
    simulation.runFor(Nanos.ofMillis(5));
    assertThat(attempts).hasSize(1);
    assertThat(jobResults).hasSize(1);
  }

  @Test
  void writesToAnOldIndexWhileOnlyANewerOneIsUnacknowledged() {
    long oldVersion = view.getState().getIndex(SHARD_ID.index()).createdVersion();
    master.holdsAcknowledgements = true;
    master.acknowledgedVersion = oldVersion;
    view.startNextVersion();
    view.applyChange(
        new StateChange.PutIndex(
            new IndexMetadata(
                new IndexUuid(2), "other", 1, 1, Settings.EMPTY, Mapping.EMPTY, new TreeMap<>())));
    promoteCopy(0, 1);

    submitWrite();

    assertThat(master.callbacks).hasSize(1);
    assertThat(attempts).hasSize(1);
  }
}
