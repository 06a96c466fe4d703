package wulan.coordinator.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import wulan.coordinator.cluster.ControlPlaneCluster.Node;
import wulan.master.MetadataLimits;
import wulan.runtime.IndexUuid;
import wulan.runtime.Json;
import wulan.runtime.WulanException;
import wulan.runtime.codec.EncodedMessage;
import wulan.runtime.codec.TypeId;
import wulan.runtime.network.Message;
import wulan.state.ClusterState;
import wulan.state.MasterClient;
import wulan.state.MasterRequest;
import wulan.state.StateBuilder;
import wulan.state.StateChange;
import wulan.state.StateSnapshot;
import wulan.state.admin.MetadataRequest;
import wulan.state.index.Alias;
import wulan.state.index.CreateIndexRequest;
import wulan.state.index.IndexMetadata;
import wulan.state.index.PutMappingRequest;
import wulan.state.index.Template;
import wulan.state.job.Job;
import wulan.state.job.JobRequest;
import wulan.state.settings.ClusterSettings;
import wulan.state.settings.Settings;

/** The master commits only what every node can decode and hold. */
class MetadataLimitsTest {
  private static final String LIMIT = ClusterSettings.MAX_METADATA_SIZE.key();
  private static final String SYNONYMS = "index.analysis.filter.slang.synonyms";

  @TypeId(60008)
  record Payload(byte[] bytes) implements Message {}

  private final ControlPlaneCluster cluster = ControlPlaneCluster.startCluster(1, 3, 1);
  private final Node client = cluster.awaitLeader();
  private long nextId = 1;

  @AfterEach
  void verifyThatChangesStillCommit() {
    client.addIndex("final");
    cluster.awaitConvergence();
    assertThat(cluster.nodes).allMatch(node -> node.machine.isRunning());
  }

  @Test
  void boundsTheTotalSize() {
    MasterRequest request =
        new CreateIndexRequest(
            new IndexUuid(nextId++),
            "large",
            createSynonyms("word", 26_000),
            Json.createObject(),
            List.of());
    StateChange change =
        new StateChange.PutIndex(submitRequest(request).getIndex("large").metadata());
    StateBuilder builder = new StateBuilder(ClusterState.EMPTY);
    builder.applyChange(
        new StateChange.PutSettings(Settings.EMPTY.withSetting(LIMIT, "1mb"), Settings.EMPTY));
    ClusterState before = builder.getState();
    builder.applyChange(change);

    assertThatCode(
            () ->
                new MetadataLimits()
                    .checkChanges(request, List.of(change), before, builder.getState()))
        .hasMessageContaining(LIMIT);
  }

  @Test
  void refusesAnUnpairedSurrogateUntilFinalization() {
    IndexMetadata index = ControlPlaneCluster.createMetadata(cluster.createAddIndex("cars"));
    Alias alias = new Alias("seller", null, "shop\ud83d", null, null, null);
    List<StateChange> changes =
        List.of(
            new StateChange.PutIndex(index.withAliases(new TreeMap<>(Map.of("seller", alias)))));
    MasterRequest request = new MetadataRequest.UpdateAliases(nextId++, List.of());
    IntConsumer checkInVersion =
        formatVersion -> {
          StateBuilder builder = new StateBuilder(ClusterState.EMPTY);
          builder.applyChange(new StateChange.SetFormatVersion(formatVersion));
          ClusterState before = builder.getState();
          changes.forEach(builder::applyChange);
          new MetadataLimits().checkChanges(request, changes, before, builder.getState());
        };

    assertThatThrownBy(() -> checkInVersion.accept(4)).hasMessageContaining("unpaired surrogate");
    assertThatCode(() -> checkInVersion.accept(5)).doesNotThrowAnyException();
  }

  @Test
  void synonymListOnManyIndicesIsStoredOnce() {
    List<IndexUuid> indices = createIndices(120);
    Settings synonyms = createSynonyms("word", 26_000);

    submitRequest(new MetadataRequest.UpdateIndexSettings(nextId++, indices, synonyms, false));
    ClusterState state =
        submitRequest(
            new CreateIndexRequest(
                new IndexUuid(nextId++), "later", synonyms, Json.createObject(), List.of()));

    JsonNode rules = state.getIndex("later").metadata().settings().values().get(SYNONYMS);
    assertThat(rules).isEqualTo(synonyms.values().get(SYNONYMS));
    assertThat(state.indices().values())
        .allMatch(index -> index.metadata().settings().values().get(SYNONYMS) == rules);
    assertThat(StateSnapshot.createSnapshot(state).toBytes().length)
        .isBetween(1_000_000, 1_200_000);
    Node joining = cluster.addDataNode("joining");
    joining.startNode();
    cluster.awaitConvergence();
    assertThat(joining.getState().indices()).isEqualTo(client.getState().indices());
  }

  @Test
  void clusterOverItsLimitDeletesAndShrinksButDoesNotGrow() {
    List<IndexUuid> indices = createIndices(3);
    for (IndexUuid index : indices) {
      updateSettings(index, createSynonyms(index.toString(), 5000));
    }
    submitRequest(createTemplateRequest("first", Json.createObject()));
    putLimit("1mb");

    assertRefused(createTemplateRequest("second", Json.createObject()), 400, LIMIT);
    assertRefused(
        new PutMappingRequest(
            indices.subList(0, 1), Json.parseJson("{\"properties\":{\"a\":{\"type\":\"long\"}}}")),
        400,
        LIMIT);
    assertThat(client.getState().templates()).hasSize(1);

    updateSettings(indices.get(0), Settings.EMPTY.withSetting("index.blocks.write", true));
    updateSettings(indices.get(0), createSynonyms("a", 10));
    submitRequest(new MetadataRequest.DeleteTemplates(nextId++, Template.Kind.COMPONENT, "*"));
    submitRequest(new MetadataRequest.DeleteIndices(indices.subList(1, 3)));
    submitRequest(createTemplateRequest("second", Json.createObject()));
  }

  @Test
  void fullClusterRefusesNewFieldsWithoutMeasuringAgainUntilItHasRoom() {
    List<IndexUuid> indices = createIndices(3);
    for (IndexUuid index : indices) {
      updateSettings(index, createSynonyms(index.toString(), 5000));
    }
    putLimit("1mb");
    PutMappingRequest newField =
        new PutMappingRequest(
            indices.subList(0, 1),
            Json.parseJson("{\"properties\":{\"a\":{\"type\":\"long\"}}}"),
            true);

    assertRefused(newField, 400, "metadata would take");
    assertRefused(newField, 400, "no room for new fields");

    submitRequest(new MetadataRequest.DeleteIndices(indices.subList(1, 3)));
    assertThat(
            submitRequest(newField).getIndex(indices.getFirst()).metadata().mapping().getField("a"))
        .isNotNull();
  }

  @Test
  void templatesAreRefusedOnceTheirSumExceedsTheLimit() {
    putLimit("1mb");
    for (int i = 0; i < 5; i++) {
      submitRequest(
          createTemplateRequest("t" + i, Json.createObject().put("a", i + "x".repeat(100_000))));
    }
    assertRefused(
        createTemplateRequest("t5", Json.createObject().put("a", "y".repeat(100_000))),
        400,
        "metadata would take");
  }

  @Test
  void oversizedRequestsAndEntriesAreRefused() {
    List<IndexUuid> indices = createIndices(4);
    for (IndexUuid index : indices) {
      updateSettings(index, createSynonyms(index.toString(), 4000));
    }
    putLimit("1mb");
    ObjectNode manyNodes = Json.createObject();
    ArrayNode numbers = manyNodes.putArray("a");
    IntStream.range(0, 50_000).forEach(_ -> numbers.add(1));

    assertRefused(
        createTemplateRequest("t", Json.createObject().put("a", "x".repeat(300_000))),
        400,
        "a quarter of");
    assertRefused(createTemplateRequest("t", manyNodes), 400, "the request would take");
    assertRefused(
        new MetadataRequest.UpdateIndexSettings(
            nextId++, indices, Settings.EMPTY.withSetting("index.refresh_interval", "5s"), false),
        400,
        "change fewer indices");
  }

  @Test
  void undecodableRequestOfTheMastersOwnNodeIsRefused() {
    assertRefused(
        createTemplateRequest("t", Json.createObject().putRawValue("a", new RawValue("{"))),
        400,
        "cannot be stored");
    assertRefused(
        createTemplateRequest("t", Json.createObject().put("a\ud83d", 1)), 400, "cannot be stored");
    assertRefused(
        new CreateIndexRequest(
            new IndexUuid(nextId++), "a\ud83d", Settings.EMPTY, Json.createObject(), List.of()),
        400,
        "Invalid index name");
  }

  @Test
  void undecodableChangeIsNeverProposed() {
    assertRefused(new ControlPlaneCluster.AddUndecodableSetting(false), 400, "cannot be stored");
    assertRefused(new ControlPlaneCluster.AddUndecodableSetting(true), 500, "discarded a batch");
    assertThat(client.getState().persistentSettings().values()).isEmpty();
  }

  @Test
  void storedIndicesWithOneNameAreDeletedInTurn() {
    for (int i = 0; i < 2; i++) {
      IndexMetadata metadata = ControlPlaneCluster.createMetadata(cluster.createAddIndex("a?"));
      submitRequest(
          new ControlPlaneCluster.ApplyUncheckedChanges(
              List.of(new StateChange.PutIndex(metadata))));
    }
    for (int i = 0; i < 2; i++) {
      assertThat(client.hasIndex("a?")).isTrue();
      submitRequest(
          new MetadataRequest.DeleteIndices(
              List.of(client.getState().getIndex("a?").metadata().uuid())));
    }
    assertThat(client.getState().indices()).isEmpty();
  }

  @Test
  void jobDefinitionsAndOutcomesAreBoundedInBytes() {
    List<Job> jobs = new ArrayList<>();
    for (int i = 0; i < 5; i++) {
      Job.Header header =
          new Job.Header(
              nextId++,
              client.getId(),
              "action",
              "",
              "",
              0,
              true,
              List.of(),
              null,
              null,
              List.of(),
              0);
      jobs.add(Job.createJob(header, new Payload(new byte[4_000_000]), 1));
    }
    jobs.subList(0, 4).forEach(job -> submitRequest(new JobRequest.Start(job)));
    assertRefused(new JobRequest.Start(jobs.getLast()), 429, "definitions of all running jobs");

    for (Job job : jobs.subList(0, 4)) {
      submitRequest(
          new JobRequest.Finish(
              job.getId(), 1, EncodedMessage.encodeMessage(new Payload(new byte[6_000_000]))));
    }
    assertThat(client.getState().jobs().ended())
        .map(Job::getId)
        .containsExactly(jobs.get(2).getId(), jobs.get(3).getId());
    submitRequest(new JobRequest.Start(jobs.getLast()));
  }

  private List<IndexUuid> createIndices(int count) {
    List<IndexUuid> indices = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      indices.add(new IndexUuid(nextId++));
      submitRequest(
          new CreateIndexRequest(
              indices.getLast(), "listings-" + i, Settings.EMPTY, Json.createObject(), List.of()));
    }
    return indices;
  }

  private static Settings createSynonyms(String prefix, int ruleCount) {
    ArrayNode rules = Json.MAPPER.createArrayNode();
    for (int i = 0; i < ruleCount; i++) {
      rules.add("%s%dx, other%dy, third%dz".formatted(prefix, i, i, i));
    }
    return new Settings(new TreeMap<>(Map.of(SYNONYMS, rules)));
  }

  private MasterRequest createTemplateRequest(String name, JsonNode meta) {
    return new MetadataRequest.PutTemplate(
        nextId++,
        new Template(
            Template.Kind.COMPONENT,
            name,
            List.of(),
            null,
            List.of(),
            Settings.EMPTY,
            Json.createObject(),
            List.of(),
            Json.createObject().set("_meta", meta)),
        false);
  }

  private void updateSettings(IndexUuid index, Settings changes) {
    submitRequest(
        new MetadataRequest.UpdateIndexSettings(nextId++, List.of(index), changes, false));
  }

  private void putLimit(String size) {
    submitRequest(
        new MetadataRequest.UpdateClusterSettings(
            nextId++, Settings.EMPTY.withSetting(LIMIT, size), Settings.EMPTY));
  }

  private ClusterState submitRequest(MasterRequest request) {
    return client.submitRequest(request, MasterClient.Completion.ACKNOWLEDGED);
  }

  private void assertRefused(MasterRequest request, int status, String reason) {
    assertThatThrownBy(() -> submitRequest(request))
        .hasMessageContaining(reason)
        .isInstanceOfSatisfying(
            WulanException.class,
            failure -> assertThat(failure.getFailure().status()).isEqualTo(status));
  }
}
