package wulan.simulator.client;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import wulan.api.document.WriteOptions;
import wulan.api.write.RefreshPolicy;
import wulan.coordinator.search.routing.Preference;
import wulan.runtime.Nanos;
import wulan.runtime.ShardId;
import wulan.simulator.cluster.NodeProcess;
import wulan.simulator.cluster.SimulatedCluster;
import wulan.state.admin.MoveCopyRequest;
import wulan.state.index.CreateIndexRequest;
import wulan.state.index.IndexMetadata;
import wulan.state.index.IndexSettings;
import wulan.state.settings.ClusterSettings;
import wulan.state.settings.Settings;
import wulan.state.shard.ShardRouting;

/**
 * Sends random requests to random nodes, isolated and paused ones included. Each run draws its own
 * mix.
 */
public final class RandomWorkload {
  private static final List<String> REFRESH_INTERVALS =
      List.of("0s", "0s", "0s", "0s", "-1", "50ms", "1s", "10s");
  private static final List<String> PREFERENCES =
      List.of("", "", "_local", "_local", "_primary", "_replica_first", "session");
  private static final List<Integer> TIMEOUT_MILLIS = List.of(200, 2_000, 10_000, 60_000, 60_000);

  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final DocumentClient documents;
  private final AdminClient admin;
  private final TemporaryIndexClient temporaryIndex;
  private final List<CreateIndexRequest> plannedIndices = new ArrayList<>();
  private final List<IndexMetadata> indices = new ArrayList<>();

  /** Each action appears as often as its weight in this run. */
  private final List<BiConsumer<NodeProcess, IndexMetadata>> actions = new ArrayList<>();

  private final int idCount;
  private final int maxReplicaCount;
  private final long meanIntervalNanos;
  private boolean stopped;

  public RandomWorkload(
      SimulatedCluster cluster,
      DocumentClient documents,
      AdminClient admin,
      TemporaryIndexClient temporaryIndex) {
    this.cluster = cluster;
    this.random = cluster.getSimulation().getRandom();
    this.documents = documents;
    this.admin = admin;
    this.temporaryIndex = temporaryIndex;
    idCount = cluster.drawElement(List.of(1, 3, 6, 12));
    meanIntervalNanos = Nanos.ofMillis(cluster.drawElement(List.of(30, 80, 200, 1000)));
    int dataNodeCount = cluster.getShape().dataNodeCount();
    boolean drains =
        dataNodeCount > 2 && cluster.getShape().zoneCount() == 1 && random.nextInt(3) == 0;
    maxReplicaCount = Math.min(3, dataNodeCount - (drains ? 2 : 1));
    for (int i = random.nextInt(1, 3); i > 0; i--) {
      plannedIndices.add(
          admin.describeIndex(
              "index-" + i,
              random.nextInt(1, 4),
              drawReplicaCount(),
              Settings.EMPTY.withSetting(
                  IndexSettings.REFRESH_INTERVAL.key(), cluster.drawElement(REFRESH_INTERVALS))));
    }
    addDocumentActions();
    addMetadataActions(drains);
  }

  /** Returns the indices whose creation has been acknowledged. */
  public List<IndexMetadata> listIndices() {
    return List.copyOf(indices);
  }

  public void startClients() {
    scheduleNextRequest();
    createNextIndex();
  }

  public void stopClients() {
    stopped = true;
  }

  /**
   * Sends a few requests within {@code spanNanos}, so that they are in flight when a fault begins
   * or ends.
   */
  public void sendBurst(long spanNanos) {
    for (int i = random.nextInt(8); i > 0; i--) {
      cluster.getSimulation().scheduleEvent(random.nextLong(spanNanos), this::sendRequest);
    }
  }

  private void addDocumentActions() {
    addAction(
        20,
        60,
        (process, index) ->
            documents.writeDocuments(process, index, drawIds(1), drawWriteOptions()));
    addAction(
        0,
        20,
        (process, index) ->
            documents.writeDocuments(process, index, drawIds(8), drawWriteOptions()));
    // About half of these are long enough to be imports.
    addAction(
        0,
        1,
        (process, index) ->
            documents.writeDocuments(process, index, drawIds(128), drawWriteOptions()));
    addAction(5, 30, (process, index) -> documents.getDocuments(process, index, drawIds(3)));
    addAction(0, 20, this::searchIndex);
    addAction(
        2,
        15,
        (process, index) ->
            documents
                .writeDocuments(process, index, drawIds(2), drawWriteOptions())
                .getLast()
                .runOnCompletion(() -> runOnSomeNodes(other -> searchIndex(other, index))));
    addAction(
        0,
        8,
        (process, index) ->
            documents.refreshShards(
                process,
                index,
                drawIds(4),
                () -> runOnSomeNodes(other -> searchIndex(other, index))));
  }

  private void addMetadataActions(boolean drains) {
    addAction(
        0,
        2,
        (process, index) ->
            admin.addField(process, index.uuid(), () -> runOnSomeNodes(admin::readMetadata)));
    addAction(0, 2, (process, _) -> admin.readMetadata(process));
    addAction(
        0,
        1,
        (process, index) ->
            admin.updateIndexSetting(
                process, index.uuid(), IndexSettings.REPLICA_COUNT.key(), drawReplicaCount()));
    addAction(
        0,
        1,
        (process, index) ->
            admin.updateIndexSetting(
                process,
                index.uuid(),
                IndexSettings.REFRESH_INTERVAL.key(),
                cluster.drawElement(REFRESH_INTERVALS)));
    addAction(
        0,
        1,
        (process, index) ->
            admin.updateIndexSetting(
                process,
                index.uuid(),
                IndexSettings.NODE_LEFT_DELAY.key(),
                random.nextInt(5) + "s"));
    addAction(0, 3, this::moveCopy);
    addAction(0, 6, this::useTemporaryIndex);
    if (drains) {
      addAction(
          1,
          1,
          (process, _) ->
              admin.updateClusterSetting(
                  process,
                  ClusterSettings.EXCLUDED_NAMES.key(),
                  cluster.drawElement(cluster.listNodes()).getName()));
    }
  }

  /** An action with a minimum weight of 0 is absent from a third of the runs. */
  private void addAction(
      int minWeight, int maxWeight, BiConsumer<NodeProcess, IndexMetadata> action) {
    if (minWeight > 0 || random.nextInt(3) > 0) {
      actions.addAll(
          Collections.nCopies(random.nextInt(Math.max(1, minWeight), maxWeight + 1), action));
    }
  }

  private void createNextIndex() {
    if (stopped || plannedIndices.isEmpty()) {
      return;
    }
    CreateIndexRequest request = plannedIndices.getFirst();
    List<NodeProcess> processes = cluster.listProcesses();
    if (!processes.isEmpty()) {
      admin.createIndex(
          cluster.drawElement(processes),
          request,
          index -> {
            if (plannedIndices.remove(request)) {
              indices.add(index);
            }
          });
    }
    cluster
        .getSimulation()
        .scheduleEvent(random.nextLong(Nanos.ofSeconds(3)), this::createNextIndex);
  }

  private void scheduleNextRequest() {
    if (!stopped) {
      sendRequest();
      cluster
          .getSimulation()
          .scheduleEvent(
              (long) (random.nextExponential() * meanIntervalNanos), this::scheduleNextRequest);
    }
  }

  private void sendRequest() {
    NodeProcess process = cluster.drawElement(cluster.listNodes()).findProcess();
    if (!stopped && process != null && !indices.isEmpty()) {
      cluster.drawElement(actions).accept(process, cluster.drawElement(indices));
    }
  }

  private void runOnSomeNodes(Consumer<NodeProcess> action) {
    cluster.listProcesses().stream().filter(_ -> random.nextBoolean()).toList().forEach(action);
  }

  private void searchIndex(NodeProcess process, IndexMetadata index) {
    documents.searchIndex(
        process,
        index,
        Preference.parsePreference(cluster.drawElement(PREFERENCES)),
        drawTimeoutNanos(),
        random.nextBoolean());
  }

  private void moveCopy(NodeProcess process, IndexMetadata index) {
    ShardId shardId = new ShardId(index.uuid(), random.nextInt(index.shardCount()));
    ShardRouting routing = process.getState().getShard(shardId);
    NodeProcess target = cluster.drawElement(cluster.listDataNodes()).findProcess();
    if (routing != null && !routing.copies().isEmpty() && target != null) {
      admin.submitRequest(
          process,
          new MoveCopyRequest(
              shardId,
              cluster.drawElement(routing.copies()).allocationId(),
              target.getIdentity().id()),
          _ -> {});
    }
  }

  private void useTemporaryIndex(NodeProcess process, IndexMetadata unusedIndex) {
    switch (random.nextInt(8)) {
      case 0 -> temporaryIndex.createIndex(process);
      case 1 -> temporaryIndex.deleteIndex(process);
      case 2, 3, 4 -> temporaryIndex.writeDocument(process);
      default -> temporaryIndex.getDocument(process);
    }
  }

  private List<String> drawIds(int maxCount) {
    return Stream.generate(() -> "id" + random.nextInt(idCount))
        .limit(random.nextInt(1, maxCount + 1))
        .toList();
  }

  private WriteOptions drawWriteOptions() {
    RefreshPolicy refresh =
        random.nextInt(8) == 0
            ? cluster.drawElement(List.of(RefreshPolicy.values()))
            : RefreshPolicy.NONE;
    return new WriteOptions(drawTimeoutNanos(), refresh, random.nextInt(8) == 0 ? 2 : 1);
  }

  private long drawTimeoutNanos() {
    return Nanos.ofMillis(cluster.drawElement(TIMEOUT_MILLIS));
  }

  private int drawReplicaCount() {
    return random.nextInt(8) == 0 ? 0 : random.nextInt(1, maxReplicaCount + 1);
  }
}
