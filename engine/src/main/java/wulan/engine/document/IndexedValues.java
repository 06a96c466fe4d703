package wulan.engine.document;

import java.util.List;
import wulan.engineapi.source.ValueSelector;
import wulan.state.mapping.FieldType;

/**
 * Selects the large values that indexing or validating a source needs. For any other value, an
 * empty string, array or object gives the same Lucene documents.
 */
record IndexedValues(SchemaField root) implements ValueSelector {
  @Override
  public boolean selectsValue(List<String> keys, byte firstByte) {
    SchemaField field = root;
    boolean hasDottedKey = keys.stream().anyMatch(key -> key.contains("."));
    for (String name : String.join(".", keys).split("\\.", -1)) {
      SchemaField child = field.properties.get(name);
      if (!field.enabled) {
        return false;
      } else if (hasDottedKey && field.getType() == FieldType.NESTED) {
        return true; // A dotted name that leads into a nested object is refused.
      } else if (child == null) {
        return name.isBlank() || !ignoresUnmappedMembers(field);
      }
      field = child;
    }
    FieldType type = field.getType();
    if (type.isContainer()) {
      return field.enabled
          && (firstByte == '"'
              || type == FieldType.NESTED
              || !field.properties.isEmpty()
              || field.getMapping().isAddedLater()
              || !ignoresUnmappedMembers(field));
    }
    return !(type.isString() || type == FieldType.BINARY)
        || field.isIndexed()
        || mayBeRefused(field, firstByte)
        || field.hasDocValues()
        || field.listedInFieldNames
        || field.ignoreAbove != Integer.MAX_VALUE
        || !field.multiFields.isEmpty()
        || !field.copyToPaths.isEmpty();
  }

  /** Returns whether a stored value of a leaf field can be one that is skipped as malformed. */
  private static boolean mayBeRefused(SchemaField field, byte firstByte) {
    return (field.ignoresObjects || field.getMapping().isAddedLater())
        && (firstByte != '"' || field.getType() == FieldType.BINARY);
  }

  private static boolean ignoresUnmappedMembers(SchemaField field) {
    return field.getType().isContainer() && field.dynamic.equals("false");
  }
}
