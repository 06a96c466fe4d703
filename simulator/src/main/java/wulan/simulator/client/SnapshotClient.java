package wulan.simulator.client;

import static java.util.Objects.requireNonNull;
import static wulan.simulator.check.Checks.checkCondition;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import wulan.api.write.WriteResult;
import wulan.runtime.Callback;
import wulan.runtime.Ids;
import wulan.runtime.Json;
import wulan.runtime.Nanos;
import wulan.runtime.ShardId;
import wulan.runtime.Unit;
import wulan.runtime.codec.FormatVersions;
import wulan.simulator.check.GuaranteeChecker;
import wulan.simulator.cluster.NodeProcess;
import wulan.simulator.cluster.SimulatedCluster;
import wulan.simulator.history.ClientHistory;
import wulan.simulator.history.WriteCall;
import wulan.snapshot.repository.Repository;
import wulan.snapshot.repository.RepositoryRoot;
import wulan.snapshot.repository.SnapshotEntry;
import wulan.snapshot.service.RestoreSpec;
import wulan.state.ClusterState;
import wulan.state.MasterClient;
import wulan.state.MasterRequest;
import wulan.state.admin.MetadataRequest;
import wulan.state.backup.BackupRequest;
import wulan.state.backup.BackupRun;
import wulan.state.backup.BackupState;
import wulan.state.backup.RepositoryDefinition;
import wulan.state.backup.SnapshotSpec;
import wulan.state.index.IndexMetadata;
import wulan.state.settings.Settings;
import wulan.state.shard.ShardCopy;
import wulan.state.shard.ShardRouting;

/**
 * Takes, deletes and restores snapshots through random nodes. It checks that each restored shard is
 * a state of its source that has every write acknowledged before the snapshot was requested.
 */
public final class SnapshotClient {
  private static final RepositoryDefinition DEFINITION =
      new RepositoryDefinition("backups", "memory", Settings.EMPTY);
  private static final long TIMEOUT_NANOS = Nanos.ofSeconds(30);
  private static final int MAX_RESTORE_COUNT = 3;

  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final ClientHistory history;
  private final GuaranteeChecker checker;
  private final Supplier<List<IndexMetadata>> indices;

  /** For each requested snapshot, the last acknowledged sequence number of each shard. */
  private final Map<String, Map<ShardId, Long>> requiredSeqNos = new TreeMap<>();

  private final List<BackupRun.Restore> restores = new ArrayList<>();

  /** The restores that started after the last fault, none of whose shards may fail. */
  private final Set<Long> finalRunIds = new TreeSet<>();

  private boolean stopped;
  private int restoreCount;

  public SnapshotClient(
      SimulatedCluster cluster,
      ClientHistory history,
      GuaranteeChecker checker,
      Supplier<List<IndexMetadata>> indices) {
    this.cluster = cluster;
    this.random = cluster.getSimulation().getRandom();
    this.history = history;
    this.checker = checker;
    this.indices = indices;
    cluster.getRepository().createRoot(DEFINITION);
  }

  public void startClient() {
    cluster
        .getRepository()
        .setFailureProbability(cluster.drawElement(List.of(0.0, 0.0, 0.01, 0.05)));
    runStep();
    deleteFailedRestores();
  }

  public void stopClient() {
    stopped = true;
    cluster.getRepository().setFailureProbability(0);
  }

  public @Nullable String findRemainingRun() {
    BackupState backups = checker.getLatestState().backups();
    if (readRoot().listSnapshots().stream()
        .anyMatch(
            entry ->
                backups.droppedSnapshots().stream()
                    .anyMatch(drop -> drop.runId() == entry.runId()))) {
      return "a deletion has not ended: " + backups.droppedSnapshots() + ", " + readRoot();
    }
    return backups.runs().isEmpty()
        ? history.findUnansweredRequest()
        : "runs have not ended: " + backups.runs() + ", " + backups.outcomes();
  }

  /** Restores each successful snapshot that the deletions of the others have left. */
  public void restoreRemainingSnapshots() {
    for (SnapshotEntry entry : readRoot().listSnapshots()) {
      if (entry.getState() == SnapshotEntry.State.SUCCESS
          && checker.getDamage().getRolledBackShards().isEmpty()) {
        restoreSnapshot(cluster.drawElement(cluster.listProcesses()), entry.name(), true);
      }
    }
  }

  /** Checks the copies of the restored shards, and returns a shard whose copy is not yet open. */
  public @Nullable String findUncheckedRestore() {
    ClusterState state = checker.getLatestState();
    for (BackupRun.Restore run : restores) {
      for (ShardId shardId : run.listShardIds()) {
        ShardId source =
            new ShardId(
                requireNonNull(run.indices().get(shardId.index())).source(), shardId.number());
        ShardRouting routing = state.getShard(shardId);
        if (routing == null || !checker.isChecked(shardId) || !checker.isChecked(source)) {
          continue;
        } else if (routing.findActivePrimary(state) == null) {
          return "the restored shard " + shardId + " has no primary: " + routing;
        }
        for (NodeProcess process : cluster.listProcesses()) {
          ShardCopy copy = routing.findCopy(process.getIdentity().id());
          if (copy == null || !copy.isActive(state)) {
            continue;
          } else if (process.engine().findStore(shardId) == null) {
            return process.node() + " has not opened the restored shard " + shardId;
          }
          checker.checkRestoredCopy(
              process,
              shardId,
              source,
              requireNonNull(requiredSeqNos.get(run.snapshotName())).getOrDefault(source, -1L));
          history.countEvent("checks of restored copies");
        }
      }
    }
    return null;
  }

  public void deleteAllSnapshots() {
    if (checker.getLatestState().backups().repositories().containsKey(DEFINITION.name())) {
      deleteSnapshots(cluster.drawElement(cluster.listProcesses()), UnaryOperator.identity());
    }
  }

  /** An upload that outlived its snapshot can leave blobs, but a listed snapshot leaves none. */
  public @Nullable String findRemainingBlob() {
    RepositoryRoot root = readRoot();
    return root.entries().isEmpty()
        ? history.findUnansweredRequest()
        : "the repository still has " + root;
  }

  /** Acts as the operator, from now on. */
  private void deleteFailedRestores() {
    BackupState backups = checker.getLatestState().backups();
    for (BackupRun run : backups.listRuns(BackupRun.Restore.class)) {
      if (backups.isFinished(run) && !cluster.listProcesses().isEmpty()) {
        checkCondition(
            !finalRunIds.contains(run.id()),
            () -> "a restore failed without a fault: " + backups.getOutcomes(run.id()));
        history.countEvent("deletions of failed restores");
        submitRequest(
            cluster.drawElement(cluster.listProcesses()),
            new MetadataRequest.DeleteIndices(List.copyOf(run.indices().keySet())));
      }
    }
    cluster.getSimulation().scheduleEvent(Nanos.ofSeconds(5), this::deleteFailedRestores);
  }

  private void runStep() {
    NodeProcess process = cluster.drawElement(cluster.listNodes()).findProcess();
    if (stopped) {
      return;
    }
    cluster.getSimulation().scheduleEvent(random.nextLong(Nanos.ofMillis(2500)), this::runStep);
    List<String> names = List.copyOf(requiredSeqNos.keySet());
    int choice = random.nextInt(6);
    if (process == null || indices.get().isEmpty()) {
      return;
    } else if (process.getState().backups().repositories().isEmpty()) {
      submitRequest(
          process,
          new BackupRequest.PutRepository(Ids.generateId(random), DEFINITION.name(), DEFINITION));
    } else if (choice < 3 || names.isEmpty()) {
      takeSnapshot(process);
    } else if (choice < 5) {
      String name = cluster.drawElement(names);
      deleteSnapshots(
          process, entries -> entries.stream().filter(entry -> entry.name().equals(name)).toList());
    } else if (restoreCount < MAX_RESTORE_COUNT) {
      restoreSnapshot(process, cluster.drawElement(names), false);
    }
  }

  private void takeSnapshot(NodeProcess process) {
    String name = "snapshot-" + history.advanceTick();
    Map<ShardId, Long> seqNos = new TreeMap<>();
    for (WriteCall write : history.listCalls(WriteCall.class)) {
      if (write.getResult() instanceof WriteResult.Success success) {
        seqNos.merge(write.computeShardId(write.getItem().id()), success.seqNo(), Math::max);
      }
    }
    requiredSeqNos.put(name, seqNos);
    List<String> indexNames = indices.get().stream().map(IndexMetadata::name).toList();
    SnapshotSpec spec =
        new SnapshotSpec(DEFINITION.name(), indexNames, false, false, true, Json.createObject());
    submitRequest(process, new BackupRequest.StartSnapshot(Ids.generateId(random), name, spec));
  }

  private void deleteSnapshots(NodeProcess process, UnaryOperator<List<SnapshotEntry>> select) {
    history.<Unit>sendRequest(
        process,
        "snapshot deletion",
        callback ->
            process
                .services()
                .getSnapshotService()
                .deleteSnapshots(
                    process.getState(), DEFINITION.name(), select, TIMEOUT_NANOS, callback),
        Callback.createCallback(_ -> {}, _ -> {}));
  }

  private void restoreSnapshot(NodeProcess process, String name, boolean mustSucceed) {
    String suffix = "-restored-" + restoreCount++;
    RestoreSpec spec =
        new RestoreSpec(
            name,
            _ -> true,
            List.of(),
            false,
            false,
            false,
            index -> index + suffix,
            UnaryOperator.identity(),
            Settings.EMPTY);
    history.<BackupRun.Restore>sendRequest(
        process,
        "restore",
        callback ->
            process
                .services()
                .getSnapshotService()
                .startRestore(process.getState(), DEFINITION.name(), spec, TIMEOUT_NANOS, callback),
        Callback.createCallback(
            run -> {
              restores.add(run);
              if (mustSucceed) {
                finalRunIds.add(run.id());
              }
            },
            failure ->
                checkCondition(
                    !mustSucceed, () -> "cannot restore " + name + ": " + failure.getMessage())));
  }

  private void submitRequest(NodeProcess process, MasterRequest request) {
    history.<ClusterState>sendRequest(
        process,
        request.getClass().getSimpleName(),
        callback ->
            process
                .getMasterClient()
                .submitRequest(
                    request, MasterClient.Completion.APPLIED_LOCALLY, TIMEOUT_NANOS, callback),
        Callback.createCallback(_ -> {}, _ -> {}));
  }

  private RepositoryRoot readRoot() {
    try {
      return new Repository(DEFINITION, cluster.getRepository(), FormatVersions.BASE).readRoot();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
