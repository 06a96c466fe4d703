package wulan.rest.indices;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import wulan.rest.admin.AdminContext;
import wulan.rest.admin.IndexJson;
import wulan.rest.admin.SettingsJson;
import wulan.rest.http.ResponseStream;
import wulan.rest.http.RestHandler;
import wulan.rest.http.RestRequest;
import wulan.rest.http.RestResponse;
import wulan.runtime.Json;
import wulan.runtime.memory.ResponseBudget;
import wulan.state.index.IndexMetadata;
import wulan.state.index.IndexOptions;
import wulan.state.index.IndexSettings;
import wulan.state.index.IndexState;
import wulan.state.mapping.DateFormat;
import wulan.state.settings.Settings;

/**
 * {@code GET} of {@code /{index}}, {@code _mapping} and {@code _settings}; {@code HEAD /{index}}.
 */
public record GetIndexHandler(AdminContext context, List<Section> sections) implements RestHandler {
  private static final long RENDERED_BYTES_PER_FIELD = 48;

  /** The parts of an index's description. */
  public enum Section {
    ALIASES,
    MAPPINGS,
    SETTINGS
  }

  @Override
  public Action prepareAction(RestRequest request) {
    var resolveIndices =
        IndexParameters.parseIndices(
            request,
            new IndexOptions(false, !request.getMethod().equals("HEAD"), true, false, false));
    boolean hasSettings = sections.contains(Section.SETTINGS);
    boolean human = request.getBoolean("human", false);
    boolean flat = hasSettings && request.getBoolean("flat_settings", false);
    boolean includeDefaults = hasSettings && request.getBoolean("include_defaults", false);
    List<String> keyPatterns =
        sections.equals(List.of(Section.SETTINGS)) ? request.getList("name") : List.of();
    Function<IndexState, ObjectNode> renderIndex =
        index -> {
          IndexMetadata metadata = index.metadata();
          ObjectNode json = Json.createObject();
          if (sections.contains(Section.ALIASES)) {
            json.set("aliases", IndexJson.renderAliases(metadata.aliases().values()));
          }
          if (sections.contains(Section.MAPPINGS)) {
            json.set("mappings", metadata.mapping().toJson());
          }
          if (hasSettings) {
            Settings settings = IndexJson.listSettings(metadata);
            if (human) {
              settings =
                  settings.withSetting(
                      "index.creation_date_string",
                      DateFormat.DEFAULT.formatMillis(
                          IndexSettings.CREATION_DATE.getValue(settings)));
            }
            json.set("settings", renderMatches(settings, keyPatterns, flat, Set.of()));
            if (includeDefaults) {
              json.set(
                  "defaults",
                  renderMatches(
                      IndexSettings.REGISTRY.listDefaults(settings),
                      keyPatterns,
                      flat,
                      settings.values().keySet()));
            }
          }
          return json;
        };
    return context.prepareAction(
        request,
        (state, callback) -> {
          List<IndexState> indices = resolveIndices.apply(state);
          long byteCount = estimateMappingBytes(indices);
          try (ResponseBudget budget = context.runtime().getMemory().createResponseBudget()) {
            budget.reserveBytes(byteCount);
          }
          // The trees of many mappings can exceed the heap, so only one exists at a time.
          RestResponse.JsonWriter writer =
              generator -> {
                ResponseStream.enforceSizeLimit(generator);
                generator.writeStartObject();
                for (IndexState index : indices) {
                  ObjectNode json = renderIndex.apply(index);
                  if (keyPatterns.isEmpty() || !json.valueStream().allMatch(JsonNode::isEmpty)) {
                    generator.writeFieldName(index.metadata().name());
                    generator.writeTree(json);
                  }
                }
                generator.writeEndObject();
              };
          callback.onSuccess(RestResponse.ofJson(200, writer).withAdmittedBytes(byteCount));
        });
  }

  private long estimateMappingBytes(List<IndexState> indices) {
    return sections.contains(Section.MAPPINGS)
        ? RENDERED_BYTES_PER_FIELD
            * indices.stream().mapToLong(index -> index.metadata().mapping().fields().size()).sum()
        : 0;
  }

  private static ObjectNode renderMatches(
      Settings settings, List<String> keyPatterns, boolean flat, Set<String> scalarKeys) {
    SortedMap<String, JsonNode> matches = new TreeMap<>(settings.values());
    matches.keySet().removeIf(key -> !IndexParameters.matchName(keyPatterns, key));
    return SettingsJson.renderSettings(new Settings(matches), flat, scalarKeys);
  }
}
