package wulan.master.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongFunction;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wulan.master.allocation.ModelMaster;
import wulan.master.shard.ShardDescriptions;
import wulan.master.shard.ShardSupervisor;
import wulan.runtime.Failure;
import wulan.runtime.Ids;
import wulan.runtime.IndexUuid;
import wulan.runtime.Json;
import wulan.runtime.Nanos;
import wulan.runtime.ShardId;
import wulan.runtime.codec.FormatVersions;
import wulan.state.MasterRequest;
import wulan.state.StateChange;
import wulan.state.admin.AliasAction;
import wulan.state.admin.MetadataRequest;
import wulan.state.backup.BackupRequest;
import wulan.state.backup.BackupRun;
import wulan.state.backup.RepositoryDefinition;
import wulan.state.backup.ShardOutcome;
import wulan.state.backup.SnapshotSpec;
import wulan.state.index.Alias;
import wulan.state.index.IndexBlock;
import wulan.state.index.IndexMetadata;
import wulan.state.index.Template;
import wulan.state.job.IndexSwap;
import wulan.state.mapping.Mapping;
import wulan.state.node.NodeInfo;
import wulan.state.settings.Settings;
import wulan.state.shard.AcceptDataLossRequest;
import wulan.state.shard.ShardCopy;
import wulan.state.shard.ShardRouting;

/** The orders of requests that the master decides between. */
class BackupComponentTest {
  private static final long SNAPSHOT_RUN_ID = 7;
  private static final IndexUuid RESTORED = new IndexUuid(8);
  private static final long RESTORE_RUN_ID = 9;
  private static final RepositoryDefinition DEFINITION = defineRepository("backups", "original");
  private static final ShardOutcome STORED =
      new ShardOutcome("manifest", 1, ShardOutcome.Size.ZERO, ShardOutcome.Size.ZERO, 0, 0, null);

  private final ModelMaster master = new ModelMaster(1);
  private final BackupComponent component = new BackupComponent(master, _ -> {});
  private NodeInfo node;

  @BeforeEach
  void registerRepositories() {
    node = master.addNodes(1, 1).getFirst();
    setFormatVersion(FormatVersions.getLatest());
    putRepository(DEFINITION);
    putRepository(defineRepository("reader", "original"));
  }

  @Test
  void refusesARestoreThatHasReadASnapshotBeforeTheEndOfItsDeletion() {
    executeRequest(
        new BackupRequest.DropSnapshots("backups", List.of(SNAPSHOT_RUN_ID), DEFINITION));
    BackupRequest.StartRestore early = createRestore(List.of());
    assertThatThrownBy(() -> executeRequest(early)).hasMessageContaining("is being deleted");

    executeRequest(new BackupRequest.EndDeletions("backups", List.of(SNAPSHOT_RUN_ID)));

    assertThatThrownBy(() -> executeRequest(early)).hasMessageContaining("is being deleted");
    executeRequest(createRestore(List.of()));
    assertThat(master.getState().getIndex(RESTORED)).isNotNull();
  }

  @Test
  void appliesNoDeletionToTheNextLocationOfAName() {
    MasterRequest drop =
        new BackupRequest.DropSnapshots("backups", List.of(SNAPSHOT_RUN_ID), DEFINITION);
    executeRequest(drop);

    putRepository(defineRepository("backups", "copy"));

    assertThatThrownBy(() -> executeRequest(drop)).hasMessageContaining("nothing was deleted");
    assertThat(master.getState().backups().listPendingDeletions("backups")).isEmpty();
  }

  @Test
  void replacesAClosedIndexOnlyAfterASnapshotOfItHasEnded() {
    IndexUuid closed = createClosedIndex();
    executeRequest(createRestore(List.of()));
    startSnapshot();

    reportRestoredShard();
    assertThat(master.getState().indexNames()).containsEntry("cars", closed);
    executeRequest(new BackupRequest.EndSnapshot(1, null));

    assertThat(master.getState().indexNames()).isEqualTo(Map.of("cars", RESTORED));
    assertThat(master.getState().backups().runs()).isEmpty();
  }

  /** Two runs of {@code force-master} on a backup of this state take their terms from the clock. */
  @Test
  void restoreSoonAfterARollbackPutsNoTermAheadOfTheClock() {
    master.advanceClock(Nanos.ofSeconds(86_400));
    long rollbackTerm = master.getWallMillis() - 60_000;
    executeRequest(createRestore(List.of()));

    reportRestoredShard(
        new ShardOutcome(
            "manifest", rollbackTerm, ShardOutcome.Size.ZERO, ShardOutcome.Size.ZERO, 0, 0, null));

    assertThat(master.getState().getIndex(RESTORED).findMaxPrimaryTerm())
        .isEqualTo(master.getWallMillis());
  }

  @Test
  void restoredTermPassesThatOfTheReplacedIndexWhileTheClockIsBehind() {
    ShardId closedShard = new ShardId(createClosedIndex(), 0);
    long closedTerm = 1_800_000_000_000L;
    ShardRouting routing = master.getState().getShard(closedShard);
    master.commitBatch(
        builder ->
            builder.applyChange(
                new StateChange.PutShard(
                    closedShard, routing.withPrimary(closedTerm, routing.primaryAllocationId()))));
    executeRequest(createRestore(List.of()));

    reportRestoredShard();

    assertThat(master.getState().getIndex(RESTORED).findMaxPrimaryTerm()).isGreaterThan(closedTerm);
  }

  @Test
  void refusesAnAliasThatAnotherIndexHasGotWhileTheSnapshotWasRead() {
    BackupRequest.StartRestore restore = createRestore(List.of());
    master.createIndex("other", 1, 0);
    master.executeRequest(
        new MetadataRequest.UpdateAliases(
            3, List.of(new AliasAction.Add(List.of("other"), defineAlias("stored-alias")))));

    assertThatThrownBy(() -> executeRequest(restore))
        .hasMessageContaining("alias [stored-alias] would point to both [other]");
  }

  @Test
  void takesNoSnapshotOfTheIncompleteDestinationOfALiveReindex() {
    IndexUuid source = master.createIndex("cars-1", 1, 0);
    IndexUuid destination = master.createIndex("cars-2", 1, 0);
    IndexMetadata filling =
        master
            .getState()
            .getIndex(destination)
            .metadata()
            .withSwap(new IndexSwap(5, IndexSwap.Phase.FILLING, 1, 1));
    master.commitBatch(builder -> builder.applyChange(new StateChange.PutIndex(filling)));
    SnapshotSpec named =
        new SnapshotSpec("backups", List.of("cars-2"), false, true, false, Json.createObject());
    SnapshotSpec all =
        new SnapshotSpec("backups", List.of(), false, true, false, Json.createObject());

    executeRequest(new BackupRequest.StartSnapshot(1, "monday", all));

    assertThat(master.getState().backups().runs().get(1L).indices()).containsOnlyKeys(source);
    assertThatThrownBy(() -> executeRequest(new BackupRequest.StartSnapshot(2, "tuesday", named)))
        .hasMessageContaining("incomplete destination");
  }

  /** The snapshot has the alias on {@code vans}, and it has moved to {@code cars} since. */
  @ParameterizedTest
  @CsvSource({"false,cars", "true,cars", "true,vans"})
  void keepsAMovedAliasOnItsClosedIndexIfAReplacementFails(
      boolean hasClosedVans, String failedName) {
    IndexUuid closedCars = createClosedIndex();
    if (hasClosedVans) {
      master.putIndexSetting(master.createIndex("vans", 1, 0), IndexBlock.CLOSED.getKey(), true);
    }

    failRestoreThatMovesAlias(failedName);

    assertThat(master.getState().getAliasedIndices("live-alias"))
        .extracting(index -> index.metadata().uuid())
        .containsExactly(closedCars);
  }

  @Test
  void keepsAnAliasThatIsAddedAfterAFailedReplacement() {
    createClosedIndex();
    failRestoreThatMovesAlias("cars");

    master.executeRequest(
        new MetadataRequest.UpdateAliases(
            4, List.of(new AliasAction.Add(List.of("vans"), defineAlias("live-alias")))));
    master.commitBatch(component::reconcileState);

    assertThat(master.getState().backups().runs()).containsKey(RESTORE_RUN_ID);
    assertThat(master.getState().getAliasedIndices("live-alias"))
        .extracting(index -> index.metadata().name())
        .containsExactlyInAnyOrder("cars", "vans");
  }

  private void failRestoreThatMovesAlias(String failedName) {
    List<IndexMetadata> indices =
        List.of(
            new IndexMetadata(
                RESTORED, "cars", 1, 0, Settings.EMPTY, Mapping.EMPTY, new TreeMap<>()),
            new IndexMetadata(
                new IndexUuid(10),
                "vans",
                1,
                0,
                Settings.EMPTY,
                Mapping.EMPTY,
                new TreeMap<>(Map.of("live-alias", defineAlias("live-alias")))));
    SortedMap<IndexUuid, BackupRun.RestoredIndex> members = new TreeMap<>();
    indices.forEach(
        index ->
            members.put(
                index.uuid(),
                new BackupRun.RestoredIndex(index.name(), index.uuid(), List.of(STORED), null)));
    executeRequest(
        new BackupRequest.StartRestore(
            new BackupRun.Restore(RESTORE_RUN_ID, "reader", "sunday", SNAPSHOT_RUN_ID, 0, members),
            indices,
            Settings.EMPTY,
            null,
            List.of(),
            master.getState().version(),
            true));

    indices.forEach(
        index ->
            reportRestoredShard(
                index.uuid(),
                index.name().equals(failedName)
                    ? ShardOutcome.createFailure("a blob is damaged")
                    : STORED));
  }

  @Test
  void restoresNoDeclaredZones() {
    BackupRequest.StartRestore plain = createRestore(List.of());
    Settings stored = Settings.EMPTY.withSetting("cluster.zones", "former-zone");

    executeRequest(
        new BackupRequest.StartRestore(
            plain.run(),
            plain.indices(),
            Settings.EMPTY,
            stored,
            List.of(),
            plain.readVersion(),
            false));

    assertThat(master.getState().persistentSettings().values()).doesNotContainKey("cluster.zones");
  }

  @Test
  void keepsAClosedIndexIfARestoredAliasHasBecomeAnIndex() {
    IndexUuid closed = createClosedIndex();
    executeRequest(createRestore(List.of()));
    master.createIndex("stored-alias", 1, 0);

    reportRestoredShard();

    assertThat(master.getState().indexNames()).containsEntry("cars", closed);
    assertThat(master.getState().backups().getOutcomes(RESTORE_RUN_ID).values())
        .singleElement()
        .matches(outcome -> outcome.failure().contains("[stored-alias]"));
  }

  @Test
  void keepsAClosedIndexIfAnOperatorEmptiesARestoredShard() {
    IndexUuid closed = loseStagedShard();
    NodeInfo other = master.addNodes(1, 1).getFirst();

    master.commitBatch(
        builder -> {
          new ShardSupervisor(master)
              .executeRequest(
                  builder,
                  other.identity(),
                  AcceptDataLossRequest.createRequest(
                      builder.getState(), new ShardId(RESTORED, 0), other.getId()));
          component.reconcileState(builder);
        });

    assertThat(master.getState().indexNames()).containsEntry("cars", closed);
    assertThat(master.getState().backups().getOutcomes(RESTORE_RUN_ID).values())
        .singleElement()
        .matches(ShardOutcome::isFailed);
  }

  @Test
  void deletesNoSnapshotWhileItsRestoreWaitsToReplaceAClosedIndex() {
    loseStagedShard();

    assertThatThrownBy(
            () ->
                executeRequest(
                    new BackupRequest.DropSnapshots(
                        "backups", List.of(SNAPSHOT_RUN_ID), DEFINITION)))
        .hasMessageContaining("while it is restored");
  }

  @Test
  void recommendsAbortingARestoreThatHasLostAStagedShard() {
    loseStagedShard();

    assertThat(ShardDescriptions.explainMissingPrimary(master.getState(), new ShardId(RESTORED, 0)))
        .contains(node.name(), "delete index [.restore-")
        .doesNotContain("accept-data-loss");
  }

  /**
   * Returns the closed index. A snapshot of it defers the replacement until the node has failed.
   */
  private IndexUuid loseStagedShard() {
    IndexUuid closed = createClosedIndex();
    executeRequest(createRestore(List.of()));
    startSnapshot();
    reportRestoredShard();
    master.setOnline(List.of(node), false);
    executeRequest(new BackupRequest.EndSnapshot(1, null));
    return closed;
  }

  @Test
  void refusesToRemoveAnIndexOfARunningSnapshotByAnAliasAction() {
    master.createIndex("cars", 1, 0);
    startSnapshot();
    MasterRequest removal =
        new MetadataRequest.UpdateAliases(2, List.of(new AliasAction.RemoveIndex(List.of("cars"))));

    assertThatThrownBy(() -> master.executeRequest(removal))
        .hasMessageContaining("while snapshot [backups:monday] reads it");
  }

  @Test
  void storesTheBlocksThatAnIndexHadWithItsAliases() {
    IndexUuid index = master.createIndex("cars", 1, 0);
    startSnapshot();
    master.putIndexSetting(index, IndexBlock.WRITE.getKey(), true);

    BackupRun.Snapshot run = (BackupRun.Snapshot) master.getState().backups().runs().get(1L);
    IndexMetadata stored =
        run.indices().get(index).combineMetadata(master.getState().getIndex(index).metadata());

    assertThat(IndexBlock.findWriteBlock(stored)).isNull();
  }

  @Test
  void refusesToRestoreATemplateThatOverlapsAnother() {
    master.executeRequest(new MetadataRequest.PutTemplate(1, defineTemplate("live"), false));

    assertThatThrownBy(() -> executeRequest(createRestore(List.of(defineTemplate("stored")))))
        .hasMessageContaining("with the same priority");
    assertThat(master.getState().indices()).isEmpty();
    executeRequest(createRestore(List.of(defineTemplate("live"))));
  }

  @Test
  void placesRestoredShardsWhereTheyFit() {
    NodeInfo emptyNode = master.addNodes(1, 1).getFirst();
    reportDiskUsage(Map.of(node, 70, emptyNode, 0));

    startSizedRestore(4, 0, 18);

    assertThat(countCopies(node)).isZero();
    assertThat(countCopies(emptyNode)).isEqualTo(4);
  }

  @Test
  void placesEveryRestoredShardOnceBeforeAReplica() {
    reportDiskUsage(Map.of(node, 0, master.addNodes(1, 1).getFirst(), 0));

    startSizedRestore(4, 1, 40);

    assertThat(master.getState().getIndex(RESTORED).shards())
        .allMatch(shard -> shard.copies().size() == 1);
  }

  @Test
  void placesARestoredShardWhenSpaceIsFreed() {
    reportDiskUsage(Map.of(node, 60));
    startSizedRestore(2, 0, 20);
    master.electMaster();
    assertThat(countCopies(node)).isOne();

    reportDiskUsage(Map.of(node, 10));

    assertThat(countCopies(node)).isEqualTo(2);
  }

  @Test
  void ignoresTheFailuresThatANodeHadWhileItWasOffline() {
    executeRequest(createRestore(List.of()));
    ShardId shardId = new ShardId(RESTORED, 0);
    long allocationId = master.getState().getShard(shardId).copies().getFirst().allocationId();
    LongFunction<MasterRequest> createReport =
        statusVersion ->
            new BackupRequest.ReportOutcome(
                RESTORE_RUN_ID,
                List.of(shardId),
                master.getState().getShard(shardId).copies().stream()
                    .mapToLong(ShardCopy::allocationId)
                    .findFirst()
                    .orElse(allocationId),
                ShardOutcome.createFailure("the mount is gone"),
                statusVersion);
    master.setOnline(List.of(node), true);
    long oldVersion = master.getState().getNode(node.getId()).statusVersion();

    master.setOnline(List.of(node), false);
    executeRequest(createReport.apply(oldVersion));
    master.setOnline(List.of(node), true);
    executeRequest(createReport.apply(oldVersion));

    assertThat(master.getState().backups().getOutcomes(RESTORE_RUN_ID)).isEmpty();
    executeRequest(createReport.apply(master.getState().getNode(node.getId()).statusVersion()));
    assertThat(master.getState().backups().getOutcomes(RESTORE_RUN_ID)).hasSize(1);
  }

  @Test
  void ignoresTheFailuresOfADeposedMaster() {
    ShardId shardId = new ShardId(master.createIndex("cars", 1, 0), 0);
    startSnapshot();

    executeRequest(
        new BackupRequest.ReportOutcome(
            1, List.of(shardId), 0, ShardOutcome.createFailure("no primary"), 0));
    executeRequest(
        new BackupRequest.EndSnapshot(1, new Failure(500, "repository_exception", "gone")));

    assertThat(master.getState().backups().runs()).containsOnlyKeys(1L);
    assertThat(master.getState().backups().getOutcomes(1)).isEmpty();
  }

  /** Each disk has 100 bytes. */
  private void reportDiskUsage(Map<NodeInfo, Integer> usedBytes) {
    usedBytes.forEach(master::setDiskUsage);
    master.runSeconds(3);
  }

  private void startSizedRestore(int shardCount, int replicaCount, long shardBytes) {
    ShardOutcome.Size size = new ShardOutcome.Size(1, shardBytes);
    executeRequest(
        createRestore(
            new IndexMetadata(
                RESTORED,
                "cars",
                shardCount,
                replicaCount,
                Settings.EMPTY,
                Mapping.EMPTY,
                new TreeMap<>()),
            new ShardOutcome("manifest", 1, size, size, 0, 0, null),
            List.of()));
  }

  private long countCopies(NodeInfo holder) {
    return master.getState().getIndex(RESTORED).shards().stream()
        .filter(shard -> shard.findCopy(holder.getId()) != null)
        .count();
  }

  private IndexUuid createClosedIndex() {
    IndexUuid index = master.createIndex("cars", 1, 0);
    master.executeRequest(
        new MetadataRequest.UpdateAliases(
            3, List.of(new AliasAction.Add(List.of("cars"), defineAlias("live-alias")))));
    master.putIndexSetting(index, IndexBlock.CLOSED.getKey(), true);
    return index;
  }

  private void startSnapshot() {
    SnapshotSpec spec =
        new SnapshotSpec("backups", List.of(), false, false, false, Json.createObject());
    executeRequest(new BackupRequest.StartSnapshot(1, "monday", spec));
  }

  private BackupRequest.StartRestore createRestore(List<Template> templates) {
    IndexMetadata metadata =
        new IndexMetadata(
            RESTORED,
            "cars",
            1,
            0,
            Settings.EMPTY,
            Mapping.EMPTY,
            new TreeMap<>(Map.of("stored-alias", defineAlias("stored-alias"))));
    return createRestore(metadata, STORED, templates);
  }

  private BackupRequest.StartRestore createRestore(
      IndexMetadata metadata, ShardOutcome stored, List<Template> templates) {
    BackupRun.RestoredIndex index =
        new BackupRun.RestoredIndex(
            "cars", new IndexUuid(1), Collections.nCopies(metadata.shardCount(), stored), null);
    return new BackupRequest.StartRestore(
        new BackupRun.Restore(
            RESTORE_RUN_ID,
            "reader",
            "sunday",
            SNAPSHOT_RUN_ID,
            0,
            new TreeMap<>(Map.of(RESTORED, index))),
        List.of(metadata),
        Settings.EMPTY,
        null,
        templates,
        master.getState().version(),
        true);
  }

  private void reportRestoredShard() {
    reportRestoredShard(STORED);
  }

  private void reportRestoredShard(ShardOutcome outcome) {
    reportRestoredShard(RESTORED, outcome);
  }

  private void reportRestoredShard(IndexUuid index, ShardOutcome outcome) {
    ShardId shardId = new ShardId(index, 0);
    long allocationId = master.getState().getShard(shardId).copies().getFirst().allocationId();
    executeRequest(
        new BackupRequest.ReportOutcome(
            RESTORE_RUN_ID, List.of(shardId), allocationId, outcome, 0));
  }

  private void putRepository(RepositoryDefinition definition) {
    executeRequest(
        new BackupRequest.PutRepository(
            Ids.generateId(master.getRandom()), definition.name(), definition));
  }

  private void setFormatVersion(int version) {
    master.commitBatch(builder -> builder.applyChange(new StateChange.SetFormatVersion(version)));
  }

  private void executeRequest(MasterRequest request) {
    master.commitBatch(
        builder -> {
          component.executeRequest(builder, node.identity(), request);
          component.reconcileState(builder);
        });
  }

  private static RepositoryDefinition defineRepository(String name, String location) {
    return new RepositoryDefinition(name, "fs", Settings.EMPTY.withSetting("location", location));
  }

  private static Alias defineAlias(String name) {
    return new Alias(name, null, null, null, null, null);
  }

  private static Template defineTemplate(String name) {
    return new Template(
        Template.Kind.INDEX,
        name,
        List.of("boats*"),
        null,
        List.of(),
        Settings.EMPTY,
        Json.createObject(),
        List.of(),
        Json.createObject());
  }
}
