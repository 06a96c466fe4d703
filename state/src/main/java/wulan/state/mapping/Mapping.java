package wulan.state.mapping;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import wulan.runtime.Json;

/** The fields of an index. Immutable. Placeholder: only the signatures are fixed. */
public record Mapping(long version, ObjectNode definition) {
  public static final Mapping EMPTY = new Mapping(0, Json.createObject());

  /**
   * Merges {@code patch}, a mapping in OpenSearch's JSON form. Returns this instance if nothing
   * changes, and otherwise a mapping with the next version. Deterministic. Throws a 400 on
   * conflict.
   */
  public Mapping merge(JsonNode patch) {
    ObjectNode merged = definition.deepCopy().setAll((ObjectNode) patch);
    return merged.equals(definition) ? this : new Mapping(version + 1, merged);
  }

  /** Returns the mapping as {@code GET _mapping} shows it. */
  public ObjectNode toJson() {
    return definition;
  }
}
