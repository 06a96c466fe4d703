package wulan.rest.indices;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import wulan.rest.admin.AdminContext;
import wulan.rest.admin.IndexJson;
import wulan.rest.admin.SettingsJson;
import wulan.rest.http.RestHandler;
import wulan.rest.http.RestRequest;
import wulan.runtime.Json;
import wulan.state.IndexMetadata;
import wulan.state.IndexOptions;
import wulan.state.IndexSettings;
import wulan.state.IndexState;
import wulan.state.Settings;
import wulan.state.mapping.DateFormat;

/**
 * {@code GET} of {@code /{index}}, {@code _mapping} and {@code _settings}; {@code HEAD /{index}}.
 */
public record GetIndexHandler(AdminContext context, List<Section> sections) implements RestHandler {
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
    return context.prepareRead(
        request,
        state -> {
          ObjectNode response = Json.createObject();
          for (IndexState index : resolveIndices.apply(state)) {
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
              json.set("settings", renderMatches(settings, keyPatterns, flat));
              if (includeDefaults) {
                json.set(
                    "defaults",
                    renderMatches(
                        IndexSettings.REGISTRY.listDefaults(settings), keyPatterns, flat));
              }
            }
            if (keyPatterns.isEmpty() || !json.valueStream().allMatch(JsonNode::isEmpty)) {
              response.set(metadata.name(), json);
            }
          }
          return response;
        });
  }

  private static ObjectNode renderMatches(
      Settings settings, List<String> keyPatterns, boolean flat) {
    SortedMap<String, JsonNode> matches = new TreeMap<>(settings.values());
    matches.keySet().removeIf(key -> !IndexParameters.matchName(keyPatterns, key));
    return SettingsJson.renderSettings(new Settings(matches), flat);
  }
}
