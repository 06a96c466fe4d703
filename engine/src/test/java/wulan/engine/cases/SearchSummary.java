package wulan.engine.cases;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import wulan.runtime.Json;

/** Reduces a search response to what is comparable between Wulan Search and OpenSearch. */
public final class SearchSummary {
  private static final Map<String, String> SECTIONS_BY_POINTER =
      Map.of(
          "/_score",
          "scores",
          "/sort",
          "sort",
          "/highlight",
          "highlight",
          "/fields",
          "fields",
          "/_explanation",
          "explanation",
          "/matched_queries",
          "matched");

  private SearchSummary() {}

  /**
   * Returns the {@code status} and {@code error} of a failure. Otherwise returns {@code total},
   * {@code failed}, {@code aggregations}, the sorted {@code ids}, and by ID the hits' {@code
   * scores}, {@code sort} values, {@code highlight}, {@code fields}, {@code explanation} and {@code
   * matched} queries. With a sort, {@code order} lists the IDs in rank order.
   */
  public static ObjectNode summarizeResponse(JsonNode response) {
    ObjectNode summary = Json.createObject();
    if (response.has("error")) {
      return summary
          .put("status", response.path("status").asInt())
          .put(
              "error",
              response.at("/error/reason").asText()
                  + " "
                  + response.at("/error/root_cause/0/reason").asText());
    }
    // OpenSearch writes this sort value as a number.
    for (JsonNode values : response.findValues("sort")) {
      for (int i = 0; values.isArray() && i < values.size(); i++) {
        if ("-0.0".equals(values.get(i).textValue())) {
          ((ArrayNode) values).set(i, -0.0);
        }
      }
    }
    summary.set("total", response.at("/hits/total/value"));
    summary.put("failed", response.at("/_shards/failed").asInt());
    if (response.has("aggregations")) {
      // OpenSearch adds an empty "meta" object to some filter aggregations.
      response.findParents("meta").forEach(parent -> ((ObjectNode) parent).remove("meta"));
      summary.set("aggregations", response.get("aggregations"));
    }
    List<String> ids = new ArrayList<>();
    for (JsonNode hit : response.at("/hits/hits")) {
      String id = hit.get("_id").asText();
      ids.add(id);
      if (hit.has("sort")) {
        summary.withArrayProperty("order").add(id);
      }
      SECTIONS_BY_POINTER.forEach(
          (pointer, section) -> {
            if (!hit.at(pointer).isMissingNode() && !hit.at(pointer).isNull()) {
              summary.withObjectProperty(section).set(id, hit.at(pointer));
            }
          });
    }
    return summary.set("ids", Json.MAPPER.valueToTree(ids.stream().sorted().toList()));
  }
}
