package wulan.simulator.engine;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import wulan.engineapi.document.DocumentProcessor;
import wulan.engineapi.source.ValueSelector;
import wulan.engineapi.store.Operation;
import wulan.runtime.Invariants;
import wulan.runtime.Json;
import wulan.runtime.WulanException;
import wulan.state.index.IndexMetadata;
import wulan.state.mapping.FieldMapping;
import wulan.state.mapping.FieldType;
import wulan.state.mapping.Mapping;

/**
 * Processes flat JSON documents, whose numbers map to {@code long} and strings to {@code keyword}.
 */
public final class FlatDocuments implements DocumentProcessor {
  /** Returns a mapping patch that adds the field {@code name}. */
  public static ObjectNode createPatch(String name, String type) {
    ObjectNode patch = Json.createObject();
    patch.putObject("properties").putObject(name).put("type", type);
    return patch;
  }

  /** Throws unless the mapping, at the operation's version, has each field with the right type. */
  static void checkIndexable(IndexMetadata index, Operation operation) {
    Mapping mapping = index.mapping();
    Invariants.checkInvariant(
        mapping.version() >= operation.mappingVersion(),
        "%s is applied with mapping version %s",
        operation,
        mapping.version());
    Mapping operationMapping =
        mapping.version() == operation.mappingVersion()
            ? mapping
            : mapping.getAtVersion(operation.mappingVersion());
    byte[] source = operation.source();
    if (source == null) {
      return;
    }
    for (Map.Entry<String, JsonNode> property : Json.parseJson(source).properties()) {
      FieldMapping field = operationMapping.getField(property.getKey());
      Invariants.checkInvariant(
          field != null && field.type() == inferType(property.getValue()),
          "%s has %s, which is mapped as %s",
          operation,
          property,
          field);
    }
  }

  @Override
  public @Nullable JsonNode validateDocument(
      IndexMetadata index,
      String id,
      byte[] source,
      Supplier<@Nullable StoredSource> storedSource) {
    ObjectNode newFields = Json.createObject();
    for (Map.Entry<String, JsonNode> property : Json.parseJson(source).properties()) {
      FieldMapping field = index.mapping().getField(property.getKey());
      FieldType type = inferType(property.getValue());
      if (field == null) {
        newFields.putObject(property.getKey()).put("type", type.getTypeName());
      } else if (field.type() != type) {
        throw new WulanException(
            400,
            "mapper_parsing_exception",
            "field ["
                + field.path()
                + "] has type "
                + field.type()
                + ", but the value has type "
                + type);
      }
    }
    return newFields.isEmpty() ? null : Json.createObject().set("properties", newFields);
  }

  /** A placeholder has the type of its value. */
  @Override
  public ValueSelector selectIndexedValues(IndexMetadata index) {
    return ValueSelector.NONE;
  }

  @Override
  public ValueSelector selectUpdatedValues(byte[] partial) {
    JsonNode updates = Json.parseJson(partial);
    return (keys, _) -> updates.has(keys.getFirst());
  }

  @Override
  public byte @Nullable [] mergeSource(IndexMetadata index, byte[] source, byte[] partial) {
    ObjectNode original = (ObjectNode) Json.parseJson(source);
    ObjectNode merged = original.deepCopy().setAll((ObjectNode) Json.parseJson(partial));
    return merged.equals(original) ? null : Json.toBytes(merged);
  }

  private static FieldType inferType(JsonNode value) {
    return value.isNumber() ? FieldType.LONG : FieldType.KEYWORD;
  }
}
