package wulan.engine.percolate;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import wulan.engine.document.IndexSchema;
import wulan.runtime.Wildcards;
import wulan.state.mapping.FieldMapping;
import wulan.state.mapping.FieldType;

/** The fields that the writes of some documents would add to a mapping. */
record DynamicFields(Map<String, Definition> definitionsByPath) {
  /** All but the name of a field on which the compilation of a clause depends. */
  record Definition(
      FieldType type, Map<String, JsonNode> parameters, @Nullable String nestedPath) {}

  /** Returns the fields of {@code extended} that {@code indexSchema} lacks. */
  static DynamicFields collectFields(IndexSchema indexSchema, IndexSchema extended) {
    Map<String, Definition> definitions = new HashMap<>();
    if (extended != indexSchema) {
      for (FieldMapping field : extended.getMapping().fields().values()) {
        if (indexSchema.getMapping().getField(field.path()) == null) {
          definitions.put(
              field.path(),
              new Definition(
                  field.type(),
                  field.revisions().getLast().parameters(),
                  requireNonNull(extended.findField(field.path())).getNestedPath()));
        }
      }
    }
    return new DynamicFields(definitions);
  }

  int getCount() {
    return definitionsByPath.size();
  }

  /** Returns the definitions of the fields that a lookup of a name or pattern can find. */
  Set<Definition> findDefinitions(String name) {
    Set<Definition> definitions = new HashSet<>();
    definitionsByPath.forEach(
        (path, definition) -> {
          // A key of a flat_object or an implicit subfield has no definition of its own.
          if (Wildcards.matchesPattern(name, path)
              || (!definition.type.isContainer() && name.startsWith(path + "."))) {
            definitions.add(definition);
          }
        });
    return definitions;
  }

  /** Returns the fields of both, or null if they define one path differently. */
  @Nullable DynamicFields mergeFields(DynamicFields other) {
    Map<String, Definition> definitions = new HashMap<>(definitionsByPath);
    for (Map.Entry<String, Definition> entry : other.definitionsByPath.entrySet()) {
      Definition previous = definitions.put(entry.getKey(), entry.getValue());
      if (previous != null && !previous.equals(entry.getValue())) {
        return null;
      }
    }
    return new DynamicFields(definitions);
  }
}
