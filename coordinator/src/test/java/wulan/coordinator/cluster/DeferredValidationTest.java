package wulan.coordinator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.coordinator.cluster.ControlPlaneCluster.Node;
import wulan.runtime.Callback;
import wulan.runtime.IndexUuid;
import wulan.runtime.Json;
import wulan.runtime.NodeRuntime;
import wulan.runtime.WulanException;
import wulan.state.ClusterState;
import wulan.state.MasterClient;
import wulan.state.MasterRequest;
import wulan.state.StateChange;
import wulan.state.admin.AliasAction;
import wulan.state.admin.MetadataRequest;
import wulan.state.backup.BackupRequest;
import wulan.state.backup.BackupRun;
import wulan.state.backup.RepositoryDefinition;
import wulan.state.backup.ShardOutcome;
import wulan.state.index.Alias;
import wulan.state.index.CreateIndexRequest;
import wulan.state.index.IndexMetadata;
import wulan.state.index.IndexValidator;
import wulan.state.index.PutMappingRequest;
import wulan.state.index.Template;
import wulan.state.mapping.Mapping;
import wulan.state.settings.Settings;

/** The master commits other changes while the slow part of a validation runs. */
class DeferredValidationTest {
  private final ControlPlaneCluster cluster = ControlPlaneCluster.startCluster(1, 1, 1);
  private final List<String> preparedNames = new ArrayList<>();
  private final List<String> validatedNames = new ArrayList<>();
  private final List<String> outcomes = new ArrayList<>();

  @Test
  void servesOtherRequestsDuringAPreparation() {
    cluster.validator = new PreparingValidator();
    cluster.awaitLeader().restartNode();
    Node master = cluster.awaitLeader();
    master.machine.setPoolStalled(NodeRuntime.Pool.BACKGROUND, true);
    submitCreation(master, 101, "invalid");
    submitCreation(master, 102, "slow");

    master.addIndex("other");
    assertThat(outcomes).isEmpty();

    master.machine.setPoolStalled(NodeRuntime.Pool.BACKGROUND, false);
    cluster.simulation.runUntil(() -> outcomes.size() == 2, ControlPlaneCluster.TIMEOUT_NANOS);
    assertThat(outcomes).containsExactlyInAnyOrder("invalid 400", "slow created");
    assertThat(preparedNames).containsExactlyInAnyOrder("invalid", "slow");
    assertThat(master.hasIndex("slow")).isTrue();
    assertThat(master.hasIndex("invalid")).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"mapping", "settings", "alias"})
  void validatesManyIndicesInTheBackgroundAndKeepsAConcurrentChange(String kind) {
    Node master = startRecordingMaster();
    List<IndexUuid> uuids = new ArrayList<>();
    for (String name : List.of("a", "b", "c")) {
      master.addIndex(name);
      uuids.add(master.getState().getIndex(name).metadata().uuid());
    }
    master.machine.setPoolStalled(NodeRuntime.Pool.BACKGROUND, true);
    submitRequest(
        master,
        kind,
        switch (kind) {
          case "mapping" -> new PutMappingRequest(uuids, createPatch("price"));
          case "settings" ->
              new MetadataRequest.UpdateIndexSettings(
                  1, uuids, Settings.EMPTY.withSetting("index.refresh_interval", "2s"), false);
          default ->
              new MetadataRequest.UpdateAliases(
                  1,
                  List.of(
                      new AliasAction.Add(
                          List.of("*"), new Alias("all", null, null, null, null, null))));
        });

    master.submitRequest(
        new PutMappingRequest(uuids.subList(0, 1), createPatch("concurrent")),
        MasterClient.Completion.ACKNOWLEDGED);
    assertThat(validatedNames).containsExactly("a");
    ClusterState before = master.getState();

    finishBackgroundWork(master);
    assertThat(outcomes).containsExactly(kind + " created");
    assertThat(validatedNames).containsExactlyInAnyOrder("a", "a", "b", "c", "a");
    assertThat(master.getState().getIndex("a").metadata().mapping().fields())
        .containsKey("concurrent");
    assertThat(uuids)
        .noneMatch(uuid -> master.getState().getIndex(uuid).equals(before.getIndex(uuid)));
  }

  @Test
  void validatesTheTemplatesOfAComponentInTheBackground() {
    Node master = startRecordingMaster();
    master.submitRequest(
        createPutTemplate(1, "component", List.of()), MasterClient.Completion.ACKNOWLEDGED);
    for (int requestId = 2; requestId <= 4; requestId++) {
      master.submitRequest(
          createPutTemplate(requestId, "template-" + requestId, List.of("component")),
          MasterClient.Completion.ACKNOWLEDGED);
    }
    validatedNames.clear();
    master.machine.setPoolStalled(NodeRuntime.Pool.BACKGROUND, true);
    submitRequest(master, "component", createPutTemplate(5, "component", List.of()));

    master.addIndex("other");
    assertThat(validatedNames).isEmpty();

    finishBackgroundWork(master);
    assertThat(outcomes).containsExactly("component created");
    assertThat(validatedNames).containsExactly("template-2", "template-3", "template-4");
  }

  @Test
  void validatesTheChangedSettingsOfARestoreInTheBackground() {
    Node master = startRecordingMaster();
    master.submitRequest(
        new BackupRequest.PutRepository(
            1, "backups", new RepositoryDefinition("backups", "fs", Settings.EMPTY)),
        MasterClient.Completion.ACKNOWLEDGED);
    List<IndexMetadata> indices = new ArrayList<>();
    SortedMap<IndexUuid, BackupRun.RestoredIndex> members = new TreeMap<>();
    for (String name : List.of("a", "b", "c")) {
      IndexUuid uuid = new IndexUuid(100 + indices.size());
      indices.add(
          new IndexMetadata(uuid, name, 1, 0, Settings.EMPTY, Mapping.EMPTY, new TreeMap<>()));
      members.put(
          uuid,
          new BackupRun.RestoredIndex(
              name, uuid, List.of(ShardOutcome.createFailure("absent")), null));
    }
    master.machine.setPoolStalled(NodeRuntime.Pool.BACKGROUND, true);

    submitRequest(
        master,
        "restore",
        new BackupRequest.StartRestore(
            new BackupRun.Restore(2, "backups", "monday", 3, 0, members),
            indices,
            Settings.EMPTY.withSetting("index.refresh_interval", "2s"),
            null,
            List.of(),
            0,
            false));
    master.addIndex("other");
    assertThat(validatedNames).isEmpty();

    finishBackgroundWork(master);
    assertThat(outcomes).containsExactly("restore created");
    assertThat(validatedNames).containsExactly("a", "b", "c");
    assertThat(
            master
                .getState()
                .getIndex("c")
                .metadata()
                .settings()
                .getString("index.refresh_interval"))
        .isEqualTo("2s");
  }

  @Test
  void publishesALargeChangeOfASharedMappingOnce() {
    Node master = cluster.awaitLeader();
    List.of("a", "b", "c", "d").forEach(master::addIndex);
    ObjectNode patch = Json.createObject();
    IntStream.range(0, 4000)
        .forEach(
            number ->
                patch
                    .withObjectProperty("properties")
                    .putObject("field" + number)
                    .put("type", "long"));
    Node dataNode = cluster.dataNodes.getFirst();
    List<StateChange> changes = new ArrayList<>();
    dataNode
        .service
        .getClusterView()
        .addListener((_, _, applied) -> changes.addAll(applied == null ? List.of() : applied));

    master.submitRequest(
        new PutMappingRequest(List.copyOf(master.getState().indices().keySet()), patch),
        MasterClient.Completion.ACKNOWLEDGED);

    assertThat(changes).noneMatch(StateChange.PutFields.class::isInstance);
    assertThat(dataNode.getState().indices().values())
        .allMatch(index -> index.metadata().mapping().fields().size() == 4000);
  }

  private Node startRecordingMaster() {
    cluster.validator = index -> validatedNames.add(index.name());
    cluster.awaitLeader().restartNode();
    cluster.awaitConvergence();
    return cluster.awaitLeader();
  }

  private void finishBackgroundWork(Node master) {
    assertThat(outcomes).isEmpty();
    master.machine.setPoolStalled(NodeRuntime.Pool.BACKGROUND, false);
    cluster.runUntil(() -> !outcomes.isEmpty());
  }

  private static JsonNode createPatch(String fieldName) {
    return Json.parseJson("{\"properties\": {\"%s\": {\"type\": \"long\"}}}".formatted(fieldName));
  }

  private static MasterRequest createPutTemplate(
      long requestId, String name, List<String> componentNames) {
    boolean component = componentNames.isEmpty();
    return new MetadataRequest.PutTemplate(
        requestId,
        new Template(
            component ? Template.Kind.COMPONENT : Template.Kind.INDEX,
            name,
            component ? List.of() : List.of(name + "-*"),
            null,
            componentNames,
            Settings.EMPTY,
            Json.createObject(),
            List.of(),
            Json.createObject()),
        false);
  }

  private void submitCreation(Node client, long uuid, String name) {
    submitRequest(
        client,
        name,
        new CreateIndexRequest(
            new IndexUuid(uuid), name, Settings.EMPTY, Json.createObject(), List.of()));
  }

  private void submitRequest(Node client, String name, MasterRequest request) {
    client
        .service
        .getMasterClient()
        .submitRequest(
            request,
            MasterClient.Completion.ACKNOWLEDGED,
            ControlPlaneCluster.TIMEOUT_NANOS,
            Callback.createCallback(
                _ -> outcomes.add(name + " created"),
                failure -> outcomes.add(name + " " + failure.getFailure().status())));
  }

  private final class PreparingValidator implements IndexValidator {
    @Override
    public void validateIndex(IndexMetadata index) {
      assertThat(preparedNames).contains(index.name());
    }

    @Override
    public Supplier<?> findPreparation(IndexMetadata index, boolean newAnalysis) {
      if (preparedNames.contains(index.name())) {
        return null;
      }
      return () -> {
        preparedNames.add(index.name());
        if (index.name().equals("invalid")) {
          throw WulanException.createIllegalArgument("the analyzer is invalid");
        }
        return index;
      };
    }
  }
}
