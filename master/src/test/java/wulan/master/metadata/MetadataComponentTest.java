package wulan.master.metadata;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.master.allocation.ModelMaster;
import wulan.runtime.IndexUuid;
import wulan.runtime.Json;
import wulan.runtime.WulanException;
import wulan.state.MasterRequest;
import wulan.state.admin.AliasAction;
import wulan.state.admin.MetadataRequest;
import wulan.state.index.Alias;
import wulan.state.index.CreateIndexRequest;
import wulan.state.index.IndexMetadata;
import wulan.state.index.PutMappingRequest;
import wulan.state.mapping.FieldMapping;
import wulan.state.mapping.Mapping;
import wulan.state.settings.Settings;

class MetadataComponentTest {
  private final ModelMaster master = new ModelMaster(1);

  @BeforeEach
  void addNodes() {
    master.addNodes(2, 1);
  }

  @Test
  void retriedCreationDoesNotUndoADeletion() {
    CreateIndexRequest create =
        new CreateIndexRequest(
            new IndexUuid(5), "cars", Settings.EMPTY, Json.createObject(), List.of());
    master.executeRequest(create);
    master.executeRequest(create);
    master.executeRequest(new MetadataRequest.DeleteIndices(List.of(create.uuid())));
    master.electMaster();
    master.executeRequest(create);
    assertThat(master.getState().indices()).isEmpty();
  }

  @Test
  void retriedSettingsUpdateDoesNotUndoALaterOne() {
    IndexUuid index = master.createIndex("cars", 1, 0);
    MasterRequest first =
        new MetadataRequest.UpdateIndexSettings(
            1, List.of(index), Settings.EMPTY.withSetting("index.refresh_interval", "5s"), false);
    master.executeRequest(first);
    master.putIndexSetting(index, "index.refresh_interval", "7s");
    master.executeRequest(first);
    assertThat(getMetadata(index).settings().getString("index.refresh_interval")).isEqualTo("7s");
  }

  @Test
  void mappingConflictOnOneIndexChangesNone() {
    IndexUuid cars = master.createIndex("cars", 1, 0);
    IndexUuid boats =
        master.createIndex(
            "boats", Settings.EMPTY, "{\"properties\":{\"price\":{\"type\":\"keyword\"}}}");
    long version = master.getState().version();
    assertThatThrownBy(
            () ->
                master.executeRequest(
                    new PutMappingRequest(
                        List.of(cars, boats),
                        Json.parseJson("{\"properties\":{\"price\":{\"type\":\"long\"}}}"))))
        .isInstanceOf(WulanException.class);
    assertThat(master.getState().version()).isEqualTo(version);
  }

  @Test
  void aliasUpdateIsCheckedAsAWhole() {
    master.createIndex("old", 1, 0);
    IndexUuid newIndex = master.createIndex("new", 1, 0);
    Alias alias = new Alias("cars", null, null, null, true, null);
    master.executeRequest(
        new MetadataRequest.UpdateAliases(1, List.of(new AliasAction.Add(List.of("old"), alias))));
    AliasAction addToNew = new AliasAction.Add(List.of("new"), alias);
    assertThatThrownBy(
            () -> master.executeRequest(new MetadataRequest.UpdateAliases(2, List.of(addToNew))))
        .hasMessageContaining("more than one write index");
    assertThat(getMetadata(newIndex).aliases()).isEmpty();
    MasterRequest swap =
        new MetadataRequest.UpdateAliases(
            3, List.of(addToNew, new AliasAction.Remove(List.of("old"), List.of("cars"), true)));
    master.executeRequest(swap);
    master.executeRequest(swap);
    assertThat(master.getState().aliasIndices().get("cars")).containsExactly(newIndex);
    assertThatThrownBy(() -> master.createIndex("cars", 1, 0))
        .hasMessageContaining("already exists as alias");
  }

  @Test
  void refusesMoreCopiesThanTheShardLimit() {
    master.putClusterSetting("cluster.max_shards_per_node", 5);
    IndexUuid index = master.createIndex("cars", 5, 1);
    assertThatThrownBy(() -> master.createIndex("boats", 1, 0))
        .hasMessageContaining("cluster.max_shards_per_node");
    assertThatThrownBy(() -> master.putIndexSetting(index, "index.number_of_replicas", 2))
        .hasMessageContaining("[10]/[10]");
  }

  @Test
  void countsTheMinimumOfAnExpandingReplicaCountTowardTheShardLimit() {
    master.putClusterSetting("cluster.max_shards_per_node", 5);
    String key = "index.auto_expand_replicas";
    assertThatThrownBy(
            () -> master.createIndex("boats", Settings.EMPTY.withSetting(key, "20-all"), "{}"))
        .hasMessageContaining("cluster.max_shards_per_node");
    IndexUuid index = master.createIndex("cars", 1, 0);
    assertThatThrownBy(() -> master.putIndexSetting(index, key, "20-all"))
        .hasMessageContaining("cluster.max_shards_per_node");
  }

  @Test
  void refusesUnknownInvalidAndStaticSettings() {
    IndexUuid index = master.createIndex("cars", 1, 0);
    assertThatThrownBy(() -> master.putIndexSetting(index, "index.colour", 1))
        .hasMessageContaining("unknown setting [index.colour]");
    assertThatThrownBy(() -> master.putIndexSetting(index, "index.number_of_replicas", -1))
        .hasMessageContaining("must be >= 0");
    assertThatThrownBy(() -> master.putIndexSetting(index, "index.number_of_shards", 2))
        .hasMessageContaining("non dynamic");
    assertThatThrownBy(
            () -> master.putClusterSetting("cluster.routing.allocation.disk.watermark.low", "120%"))
        .hasMessageContaining("at most 100%");
  }

  private IndexMetadata getMetadata(IndexUuid uuid) {
    return requireNonNull(master.getState().getIndex(uuid)).metadata();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'properties':{'car':{'properties':{'brand':{'type':'text','copy_to':'all'}}}}}",
        "{'properties':{'car.brand':{'type':'text','fields':{'keyword':{'type':'keyword','ignore_above':9}}}}}",
        "{'properties':{'car':{'dynamic':'true','properties':{'brand':{'type':'text'}}}}}"
      })
  void dynamicFieldsChangeNoExistingDefinition(String explicitMapping) {
    IndexUuid index =
        master.createIndex("cars", Settings.EMPTY, explicitMapping.replace('\'', '"'));
    Mapping explicit = getMetadata(index).mapping();

    master.executeRequest(createDynamicRequest(index));

    Mapping merged = getMetadata(index).mapping();
    assertThat(merged.listChangedFields(explicit))
        .map(FieldMapping::path)
        .containsExactly("car.year");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'dynamic':'strict'}",
        "{'dynamic':'false','properties':{'car':{'type':'object'}}}",
        "{'properties':{'car':{'enabled':false}}}",
        "{'properties':{'car':{'type':'keyword'}}}"
      })
  void dynamicFieldsThatTheMappingExcludesAreRefused(String explicitMapping) {
    IndexUuid index =
        master.createIndex("cars", Settings.EMPTY, explicitMapping.replace('\'', '"'));

    assertThatThrownBy(() -> master.executeRequest(createDynamicRequest(index)))
        .isInstanceOfSatisfying(
            WulanException.class,
            failure -> assertThat(failure.getFailure().status()).isEqualTo(400));
  }

  private static PutMappingRequest createDynamicRequest(IndexUuid index) {
    return new PutMappingRequest(
        List.of(index),
        Json.parseJson(
            """
            {"properties": {"car": {"type": "object"}, "car.year": {"type": "long"},
              "car.brand": {"type": "text", "fields": {"keyword": {"type": "keyword", "ignore_above": 256}}}}}
            """),
        true);
  }

  @Test
  void refusesOver200000ChangedFieldsOnlyInDistinctMappings() {
    Settings settings = Settings.EMPTY.withSetting("index.mapping.total_fields.limit", 50_000);
    List<IndexUuid> equalIndices = new ArrayList<>();
    List<IndexUuid> distinctIndices = new ArrayList<>();
    for (int number = 0; number < 11; number++) {
      equalIndices.add(master.createIndex("equal-" + number, settings, "{}"));
      distinctIndices.add(
          master.createIndex(
              "distinct-" + number, settings, "{\"_meta\": {\"number\": %d}}".formatted(number)));
    }
    ObjectNode patch = createLargePatch();

    master.executeRequest(new PutMappingRequest(equalIndices, patch));

    assertThat(getMetadata(equalIndices.getLast()).mapping().fields()).hasSize(20_000);
    assertThatThrownBy(() -> master.executeRequest(new PutMappingRequest(distinctIndices, patch)))
        .hasMessageContaining("at most 200000 fields");
  }

  private static ObjectNode createLargePatch() {
    ObjectNode patch = Json.createObject();
    ObjectNode properties = patch.putObject("properties");
    IntStream.range(0, 20_000)
        .forEach(number -> properties.putObject("field" + number).put("type", "long"));
    return patch;
  }

  @Test
  void refusesAMappingChangeOfOverAMillionFieldsInAllIndices() {
    Settings settings = Settings.EMPTY.withSetting("index.mapping.total_fields.limit", 50_000);
    List<IndexUuid> indices =
        IntStream.range(0, 51)
            .mapToObj(number -> master.createIndex("index-" + number, settings, "{}"))
            .toList();
    ObjectNode patch = createLargePatch();

    assertThatThrownBy(() -> master.executeRequest(new PutMappingRequest(indices, patch)))
        .hasMessageContaining("at most 1000000 fields");
    assertThat(getMetadata(indices.getFirst()).mapping().fields()).isEmpty();
  }
}
