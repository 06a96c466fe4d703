package wulan.engine.document;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.IntNode;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import wulan.state.mapping.FieldMapping;
import wulan.state.mapping.TypeVariant;

/** Derives the definitions of the subfields that a type has without declaring them. */
final class ImplicitFields {
  /** The parameter of a shingle field that gives the number of words in each of its terms. */
  static final String SHINGLE_SIZE = "shingle_size";

  private static final Set<String> UNINHERITED_PARAMETERS = Set.of("type", "copy_to", "store");

  private ImplicitFields() {}

  /** Returns {@code _2gram} and its longer siblings for a {@code search_as_you_type} field. */
  static List<FieldMapping> listShingleFields(FieldMapping field) {
    if (field.findVariant() != TypeVariant.SEARCH_AS_YOU_TYPE) {
      return List.of();
    }
    return IntStream.rangeClosed(2, field.getInt("max_shingle_size", 3))
        .mapToObj(
            size ->
                deriveField(
                    field, "_" + size + "gram", Map.of(SHINGLE_SIZE, IntNode.valueOf(size))))
        .toList();
  }

  /** Returns the field with the keys and values of a {@code flat_object}. */
  static FieldMapping createKeyedField(FieldMapping flatObject) {
    return deriveField(flatObject, "_keyed", Map.of("doc_values", BooleanNode.FALSE));
  }

  private static FieldMapping deriveField(
      FieldMapping parent, String name, Map<String, JsonNode> addedParameters) {
    List<FieldMapping.Revision> revisions =
        parent.revisions().stream()
            .map(
                revision -> {
                  SortedMap<String, JsonNode> parameters = new TreeMap<>(revision.parameters());
                  parameters.keySet().removeAll(UNINHERITED_PARAMETERS);
                  parameters.putAll(addedParameters);
                  return new FieldMapping.Revision(revision.sinceVersion(), parameters);
                })
            .toList();
    return new FieldMapping(parent.path() + "." + name, parent.type(), true, revisions);
  }
}
