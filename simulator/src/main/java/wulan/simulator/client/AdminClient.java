package wulan.simulator.client;

import static java.util.Objects.requireNonNull;
import static wulan.simulator.check.Checks.checkCondition;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import wulan.runtime.Callback;
import wulan.runtime.Ids;
import wulan.runtime.IndexUuid;
import wulan.runtime.Nanos;
import wulan.simulator.cluster.NodeProcess;
import wulan.simulator.engine.FlatDocuments;
import wulan.simulator.history.ClientHistory;
import wulan.state.ClusterState;
import wulan.state.MasterClient;
import wulan.state.MasterRequest;
import wulan.state.admin.MetadataRequest;
import wulan.state.index.CreateIndexRequest;
import wulan.state.index.IndexMetadata;
import wulan.state.index.IndexSettings;
import wulan.state.index.PutMappingRequest;
import wulan.state.settings.Settings;

/**
 * Changes metadata, and checks that no node serves from a state that lacks an acknowledged change
 * (P3).
 */
public final class AdminClient {
  private static final long TIMEOUT_NANOS = Nanos.ofSeconds(30);

  /** A condition that holds in every state from an acknowledged change on. */
  private record Fact(String description, Predicate<ClusterState> condition) {}

  private final ClientHistory history;
  private final RandomGenerator random;
  private final List<Fact> facts = new ArrayList<>();
  private int fieldCount;

  public AdminClient(ClientHistory history, RandomGenerator random) {
    this.history = history;
    this.random = random;
  }

  /** Returns a request that can be repeated until it is acknowledged. */
  public CreateIndexRequest describeIndex(
      String name, int shardCount, int replicaCount, Settings settings) {
    ObjectNode mapping = FlatDocuments.createPatch("write", "long");
    mapping.withObjectProperty("properties").putObject("flag").put("type", "long");
    return new CreateIndexRequest(
        new IndexUuid(Ids.generateId(random)),
        name,
        settings
            .withSetting(IndexSettings.SHARD_COUNT.key(), shardCount)
            .withSetting(IndexSettings.REPLICA_COUNT.key(), replicaCount),
        mapping,
        List.of());
  }

  /** Creates an index that is never deleted. */
  public void createIndex(
      NodeProcess process, CreateIndexRequest request, Consumer<IndexMetadata> onAcknowledged) {
    submitRequest(
        process,
        request,
        state -> {
          facts.add(
              new Fact(
                  "index " + request.name() + " exists",
                  later -> later.getIndex(request.uuid()) != null));
          onAcknowledged.accept(requireNonNull(state.getIndex(request.uuid())).metadata());
        });
  }

  public void deleteIndex(NodeProcess process, IndexUuid uuid, Runnable onAcknowledged) {
    submitRequest(
        process,
        new MetadataRequest.DeleteIndices(List.of(uuid)),
        _ -> {
          facts.add(
              new Fact("index " + uuid + " is deleted", state -> state.getIndex(uuid) == null));
          onAcknowledged.run();
        });
  }

  public void addField(NodeProcess process, IndexUuid uuid, Runnable onAcknowledged) {
    String name = "field" + fieldCount++;
    submitRequest(
        process,
        new PutMappingRequest(List.of(uuid), FlatDocuments.createPatch(name, "keyword")),
        _ -> {
          facts.add(
              new Fact(
                  "index " + uuid + " has " + name,
                  state ->
                      requireNonNull(state.getIndex(uuid)).metadata().mapping().getField(name)
                          != null));
          onAcknowledged.run();
        });
  }

  public void updateIndexSetting(NodeProcess process, IndexUuid uuid, String key, Object value) {
    submitRequest(
        process,
        new MetadataRequest.UpdateIndexSettings(
            Ids.generateId(random), List.of(uuid), Settings.EMPTY.withSetting(key, value), false),
        _ -> {});
  }

  public void updateClusterSetting(NodeProcess process, String key, Object value) {
    submitRequest(
        process,
        new MetadataRequest.UpdateClusterSettings(
            Ids.generateId(random), Settings.EMPTY.withSetting(key, value), Settings.EMPTY),
        _ -> {});
  }

  public void submitRequest(
      NodeProcess process, MasterRequest request, Consumer<ClusterState> onAcknowledged) {
    history.sendRequest(
        process,
        request.getClass().getSimpleName(),
        callback ->
            process
                .getMasterClient()
                .submitRequest(
                    request, MasterClient.Completion.ACKNOWLEDGED, TIMEOUT_NANOS, callback),
        Callback.createCallback(onAcknowledged, _ -> {}));
  }

  /**
   * Reads the state as every client request does, and checks it against the changes acknowledged so
   * far.
   */
  public void readMetadata(NodeProcess process) {
    int factCount = facts.size();
    history.sendRequest(
        process,
        "metadata read",
        callback -> process.getClusterView().awaitLease(Nanos.ofSeconds(5), callback),
        Callback.<ClusterState>createCallback(
            state ->
                facts
                    .subList(0, factCount)
                    .forEach(
                        fact ->
                            checkCondition(
                                fact.condition.test(state),
                                () ->
                                    "P3: "
                                        + process.node()
                                        + " serves version "
                                        + state.version()
                                        + ", which lacks the acknowledged change: "
                                        + fact.description)),
            _ -> {}));
  }
}
