package wulan.engine.document;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import wulan.runtime.Json;
import wulan.state.mapping.FieldType;

/** Serves {@code stored_fields} from the source, with the values that the mapping indexes. */
public final class StoredFields {
  private record Reader(SourceFieldReader values, boolean hasPoints) {}

  private final Map<String, Reader> readersByName = new LinkedHashMap<>();

  /**
   * Selects each field with {@code store: true} whose path or alias matches one of {@code
   * patterns}.
   */
  public StoredFields(IndexSchema schema, List<String> patterns) {
    for (String pattern : patterns) {
      schema
          .findFieldsByName(pattern)
          .forEach(
              (name, field) -> {
                if (field.getMapping().getBoolean("store", false)
                    && schema.getMapping().findNestedParent(field.getPath()) == null) {
                  readersByName.put(
                      name,
                      new Reader(
                          new SourceFieldReader(schema, field, null),
                          field.getType() == FieldType.GEO_POINT));
                }
              });
    }
  }

  public List<String> listSourcePaths() {
    return readersByName.values().stream()
        .flatMap(reader -> reader.values.getSourcePaths().stream())
        .toList();
  }

  /** Returns the values of each selected field that has any. */
  public ObjectNode extractFields(byte[] source) {
    ObjectNode fields = Json.createObject();
    JsonNode document = SourceJson.parseWithNumberText(source);
    readersByName.forEach(
        (name, reader) -> {
          ArrayNode values = reader.values.readValues(document);
          for (int index = 0; reader.hasPoints && index < values.size(); index++) {
            JsonNode coordinates = values.get(index).get("coordinates");
            values.set(index, coordinates.get(1).asDouble() + ", " + coordinates.get(0).asDouble());
          }
          if (!values.isEmpty()) {
            fields.set(name, values);
          }
        });
    return fields;
  }
}
