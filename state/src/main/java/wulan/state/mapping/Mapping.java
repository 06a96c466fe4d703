package wulan.state.mapping;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Json;
import wulan.runtime.codec.Shareable;

/**
 * The fields of an index. Immutable, and shared between indices that have equal mappings.
 *
 * @param root the root object, whose parameters are the top-level keys such as {@code dynamic}
 * @param fields all objects, fields, multi-fields and aliases by full path
 */
@Shareable
public record Mapping(long version, FieldMapping root, SortedMap<String, FieldMapping> fields) {
  public static final Mapping EMPTY =
      new Mapping(
          0,
          new FieldMapping(
              "",
              FieldType.OBJECT,
              false,
              List.of(new FieldMapping.Revision(0, Collections.emptySortedMap()))),
          Collections.emptySortedMap());

  /**
   * Merges {@code patch}, a mapping in OpenSearch's JSON form. Returns this instance if nothing
   * changes, and otherwise a mapping with the next version. Deterministic. Throws a 400 on
   * conflict. Limits and analyzer names depend on the index settings: {@code IndexValidator} checks
   * them.
   */
  public Mapping mergePatch(JsonNode patch) {
    return new MappingMerger(this, false, false).mergePatch(patch);
  }

  /**
   * As {@link #mergePatch}, for a client's change: a {@code geo_point} keeps the parameters that
   * {@code patch} omits, as in OpenSearch. The logs of release 0.1.0 are replayed without that
   * rule.
   */
  public Mapping mergeUpdate(JsonNode patch) {
    return new MappingMerger(this, false, true).mergeClientPatch(patch);
  }

  /** As {@link #mergePatch}, for the mapping with which a client creates an index. */
  public static Mapping parseDefinition(JsonNode definition) {
    return new MappingMerger(EMPTY, false, false).mergeClientPatch(definition);
  }

  /**
   * As {@link #mergePatch}, for a {@code patch} that was inferred from a document under an earlier
   * version. Existing definitions stay as they are. Throws a 400 if one has another type, or if an
   * object no longer accepts new fields.
   */
  public Mapping addDynamicFields(JsonNode patch) {
    return new MappingMerger(this, true, false).mergePatch(patch);
  }

  /** Returns the definitions, the root's among them, that differ from those of {@code previous}. */
  public List<FieldMapping> listChangedFields(Mapping previous) {
    return Stream.concat(
            Stream.of(root).filter(_ -> !root.equals(previous.root)),
            fields.values().stream()
                .filter(field -> !field.equals(previous.getField(field.path()))))
        .toList();
  }

  /** Returns this mapping with the result of {@link #listChangedFields}, without validating it. */
  public Mapping withFields(long newVersion, List<FieldMapping> changedFields) {
    SortedMap<String, FieldMapping> newFields = new TreeMap<>(fields);
    changedFields.forEach(field -> newFields.put(field.path(), field));
    FieldMapping newRoot = requireNonNullElse(newFields.remove(""), root);
    return new Mapping(newVersion, newRoot, Collections.unmodifiableSortedMap(newFields));
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Mapping mapping
        && version == mapping.version
        && root.equals(mapping.root)
        && fields.equals(mapping.fields);
  }

  /** Takes constant time, because every node hashes a mapping several times for each new field. */
  @Override
  public int hashCode() {
    return fields.isEmpty()
        ? Long.hashCode(version)
        : Objects.hash(version, fields.size(), fields.firstKey(), fields.lastKey());
  }

  /** Returns the definition at {@code path}, without resolving an alias. */
  public @Nullable FieldMapping getField(String path) {
    return fields.get(path);
  }

  /** Returns the path of the innermost nested object that encloses {@code path}, or null. */
  public @Nullable String findNestedParent(String path) {
    for (int end = path.lastIndexOf('.'); end > 0; end = path.lastIndexOf('.', end - 1)) {
      FieldMapping ancestor = fields.get(path.substring(0, end));
      if (ancestor != null && ancestor.type() == FieldType.NESTED) {
        return ancestor.path();
      }
    }
    return null;
  }

  public boolean hasNestedFields() {
    return fields.values().stream().anyMatch(field -> field.type() == FieldType.NESTED);
  }

  /** Returns the {@code includes} and {@code excludes} of {@code _source}, or null. */
  public @Nullable JsonNode findSourceFilter() {
    return root.findParameter("_source");
  }

  public boolean isRoutingRequired() {
    return root.findParameter("_routing") != null;
  }

  /** Returns the fields and indexing parameters that were in force at an earlier version. */
  public Mapping getAtVersion(long earlierVersion) {
    SortedMap<String, FieldMapping> earlierFields = new TreeMap<>();
    for (FieldMapping field : fields.values()) {
      FieldMapping earlier = field.findAtVersion(earlierVersion);
      if (earlier != null) {
        earlierFields.put(earlier.path(), earlier);
      }
    }
    return new Mapping(
        earlierVersion, requireNonNull(root.findAtVersion(earlierVersion)), earlierFields);
  }

  /** Returns the mapping as {@code GET _mapping} shows it. */
  public ObjectNode toJson() {
    ObjectNode json = Json.createObject();
    root.getParameters().forEach((name, value) -> json.set(name, value.deepCopy()));
    Map<String, ObjectNode> definitions = new HashMap<>();
    definitions.put("", json);
    // A path sorts before its extensions, so each parent is written before its children.
    for (FieldMapping field : fields.values()) {
      ObjectNode parent = requireNonNull(definitions.get(field.getParentPath()));
      ObjectNode definition =
          parent
              .withObjectProperty(field.multiField() ? "fields" : "properties")
              .putObject(field.getName());
      if (field.type() != FieldType.OBJECT
          || fields.subMap(field.path() + ".", field.path() + "/").isEmpty()) {
        definition.put("type", field.getTypeName());
      }
      field.getParameters().forEach((name, value) -> definition.set(name, value.deepCopy()));
      definitions.put(field.path(), definition);
    }
    return json;
  }
}
