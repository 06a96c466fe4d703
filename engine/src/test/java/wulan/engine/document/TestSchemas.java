package wulan.engine.document;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.SortedMap;
import java.util.TreeMap;
import wulan.runtime.IndexUuid;
import wulan.runtime.Json;
import wulan.state.IndexMetadata;
import wulan.state.Settings;
import wulan.state.mapping.Mapping;

/** Index definitions for tests. JSON is written with single quotes. */
final class TestSchemas {
  private TestSchemas() {}

  static byte[] toBytes(String json) {
    return json.replace('\'', '"').getBytes(UTF_8);
  }

  static JsonNode toJson(String json) {
    return Json.parseJson(toBytes(json));
  }

  /** {@code settings} has flat keys without the prefix {@code index.}. */
  static IndexMetadata createIndex(String mapping, String settings) {
    SortedMap<String, JsonNode> values = new TreeMap<>();
    toJson(settings).forEachEntry((key, value) -> values.put("index." + key, value));
    return new IndexMetadata(
        new IndexUuid(1),
        "listings",
        1,
        0,
        new Settings(values),
        Mapping.EMPTY.mergePatch(toJson(mapping)),
        new TreeMap<>());
  }
}
