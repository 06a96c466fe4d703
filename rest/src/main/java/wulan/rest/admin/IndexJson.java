package wulan.rest.admin;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Collection;
import java.util.HexFormat;
import wulan.runtime.Json;
import wulan.state.index.Alias;
import wulan.state.index.IndexMetadata;
import wulan.state.settings.Settings;

/** Renders index metadata as OpenSearch does. */
public final class IndexJson {
  private IndexJson() {}

  /** Pads an ID to the 22 characters of OpenSearch's UUIDs, which some tools expect. */
  public static String formatUuid(long value) {
    return "000000" + HexFormat.of().toHexDigits(value);
  }

  /** Returns the settings of {@code index} with the read-only ones that are derived from it. */
  public static Settings listSettings(IndexMetadata index) {
    return index
        .settings()
        .withSetting("index.uuid", formatUuid(index.uuid().value()))
        .withSetting("index.provided_name", index.name());
  }

  public static ObjectNode renderAliases(Collection<Alias> aliases) {
    ObjectNode json = Json.createObject();
    for (Alias alias : aliases) {
      ObjectNode fields = json.putObject(alias.name());
      fields.set("filter", alias.filter());
      fields
          .put("index_routing", alias.indexRouting())
          .put("search_routing", alias.searchRouting())
          .put("is_write_index", alias.writeIndex())
          .put("is_hidden", alias.hidden())
          .properties()
          .removeIf(field -> field.getValue().isNull());
    }
    return json;
  }
}
