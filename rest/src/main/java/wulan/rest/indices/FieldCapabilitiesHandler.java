package wulan.rest.indices;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import wulan.dsl.json.JsonOptions;
import wulan.dsl.query.QueryParser;
import wulan.rest.admin.AdminContext;
import wulan.rest.http.RestHandler;
import wulan.rest.http.RestRequest;
import wulan.rest.http.RestResponse;
import wulan.runtime.Json;
import wulan.runtime.WildcardLimits;
import wulan.runtime.Wildcards;
import wulan.runtime.WulanException;
import wulan.state.index.IndexOptions;
import wulan.state.index.IndexState;
import wulan.state.mapping.FieldMapping;
import wulan.state.mapping.FieldType;
import wulan.state.mapping.Mapping;

/** {@code _field_caps}: the types of fields across indices, from their mappings. */
public record FieldCapabilitiesHandler(AdminContext context) implements RestHandler {
  /** What one index can do with one field. {@code meta} is missing or an object. */
  private record Capability(String type, boolean searchable, boolean aggregatable, JsonNode meta) {
    Capability(String type, boolean searchable, boolean aggregatable) {
      this(type, searchable, aggregatable, Json.MAPPER.missingNode());
    }
  }

  /** The heap of one field of one index while the response is written. */
  private static final int BYTES_PER_FIELD = 128;

  private static final Capability UNMAPPED = new Capability("unmapped", false, false);

  private static final Map<String, Capability> METADATA_FIELDS =
      Map.of(
          "_id", new Capability("_id", true, true),
          "_ignored", new Capability("_ignored", true, false),
          "_index", new Capability("_index", true, true),
          "_routing", new Capability("_routing", true, false),
          "_seq_no", new Capability("_seq_no", true, true),
          "_source", new Capability("_source", false, false),
          "_version", new Capability("_version", false, false));

  @Override
  public Action prepareAction(RestRequest request) {
    var resolveIndices = IndexParameters.parseIndices(request, IndexOptions.DEFAULT);
    JsonOptions body = new JsonOptions("field_caps_request", request.getJsonBody());
    List<String> patterns = new ArrayList<>(request.getList("fields"));
    patterns.addAll(body.getTexts("fields"));
    WildcardLimits.checkList("fields", patterns);
    // As in OpenSearch, the response can include an index that has no match of this filter.
    JsonNode indexFilter = body.findNode("index_filter");
    if (indexFilter != null) {
      QueryParser.parseQuery(indexFilter);
    }
    body.checkFullyRead();
    if (patterns.isEmpty()) {
      throw WulanException.createValidationError("no fields specified");
    }
    boolean includesUnmapped = request.getBoolean("include_unmapped", false);
    return context.prepareAction(
        request,
        (state, callback) -> {
          List<IndexState> indices = resolveIndices.apply(state);
          // A large estimate moves the rendering off the event loops.
          long fieldCount =
              indices.stream()
                  .mapToLong(
                      index -> index.metadata().mapping().fields().size() + METADATA_FIELDS.size())
                  .sum();
          callback.onSuccess(
              RestResponse.ofJson(
                      200,
                      generator -> writeResponse(generator, indices, patterns, includesUnmapped))
                  .withAdmittedBytes(BYTES_PER_FIELD * fieldCount));
        });
  }

  /** Writes one field at a time, so that the limit of a response's size ends a large one. */
  private static void writeResponse(
      JsonGenerator generator,
      List<IndexState> indices,
      List<String> patterns,
      boolean includesUnmapped)
      throws IOException {
    SortedSet<String> indexNames = new TreeSet<>();
    SortedMap<String, SortedMap<String, Capability>> capabilitiesByField = new TreeMap<>();
    Predicate<String> isSelected = Wildcards.createMatcher(patterns);
    for (IndexState index : indices) {
      String indexName = index.metadata().name();
      indexNames.add(indexName);
      selectFields(index.metadata().mapping(), isSelected)
          .forEach(
              (field, capability) ->
                  capabilitiesByField
                      .computeIfAbsent(field, _ -> new TreeMap<>())
                      .put(indexName, capability));
    }
    generator.writeStartObject();
    generator.writeObjectField("indices", indexNames);
    generator.writeObjectFieldStart("fields");
    while (!capabilitiesByField.isEmpty()) {
      Map.Entry<String, SortedMap<String, Capability>> field = capabilitiesByField.pollFirstEntry();
      if (includesUnmapped) {
        indexNames.forEach(name -> field.getValue().putIfAbsent(name, UNMAPPED));
      }
      ObjectNode json = Json.createObject();
      renderField(json, field.getValue());
      generator.writeObjectField(field.getKey(), json);
    }
    generator.writeEndObject();
    generator.writeEndObject();
  }

  /** Returns the fields whose paths are selected, and the objects that contain them. */
  private static Map<String, Capability> selectFields(
      Mapping mapping, Predicate<String> isSelected) {
    Map<String, Capability> selected = new TreeMap<>(METADATA_FIELDS);
    selected.keySet().removeIf(isSelected.negate());
    for (FieldMapping field : mapping.fields().values()) {
      if (field.type().isContainer() || !isSelected.test(field.path())) {
        continue;
      }
      for (FieldMapping next = field; next != null; next = mapping.getField(next.getParentPath())) {
        if (next == field || next.type().isContainer()) {
          selected.put(next.path(), describeField(mapping, next));
        }
      }
    }
    return selected;
  }

  private static Capability describeField(Mapping mapping, FieldMapping field) {
    String targetPath = field.type() == FieldType.ALIAS ? field.findString("path") : null;
    FieldMapping target = targetPath == null ? null : mapping.getField(targetPath);
    if (target != null) {
      return describeField(mapping, target);
    }
    JsonNode meta = field.findParameter("meta");
    boolean indexable = field.type().isIndexable();
    return new Capability(
        field.getTypeName(),
        indexable && field.isIndexed(),
        indexable && field.hasDocValues(),
        meta == null ? Json.MAPPER.missingNode() : meta);
  }

  private static void renderField(ObjectNode json, Map<String, Capability> capabilitiesByIndex) {
    SortedMap<String, SortedMap<String, Capability>> groupsByType = new TreeMap<>();
    capabilitiesByIndex.forEach(
        (index, capability) ->
            groupsByType
                .computeIfAbsent(capability.type(), _ -> new TreeMap<>())
                .put(index, capability));
    groupsByType.forEach(
        (type, group) -> {
          ObjectNode entry = json.putObject(type).put("type", type);
          renderProperty(entry, "searchable", group, Capability::searchable);
          renderProperty(entry, "aggregatable", group, Capability::aggregatable);
          if (groupsByType.size() > 1) {
            group.keySet().forEach(entry.putArray("indices")::add);
          }
          mergeMeta(group.values())
              .forEach(
                  (key, values) ->
                      values.forEach(entry.withObjectProperty("meta").putArray(key)::add));
        });
  }

  /** Writes whether all indices have the property, and those that lack it if only some do. */
  private static void renderProperty(
      ObjectNode entry, String name, Map<String, Capability> group, Predicate<Capability> holds) {
    List<String> lackingIndices =
        group.entrySet().stream()
            .filter(index -> !holds.test(index.getValue()))
            .map(Map.Entry::getKey)
            .toList();
    entry.put(name, lackingIndices.isEmpty());
    if (!lackingIndices.isEmpty() && lackingIndices.size() < group.size()) {
      lackingIndices.forEach(entry.putArray("non_" + name + "_indices")::add);
    }
  }

  private static Map<String, SortedSet<String>> mergeMeta(Collection<Capability> capabilities) {
    Map<String, SortedSet<String>> valuesByKey = new TreeMap<>();
    for (Capability capability : capabilities) {
      capability
          .meta()
          .forEachEntry(
              (key, value) ->
                  valuesByKey.computeIfAbsent(key, _ -> new TreeSet<>()).add(value.asText()));
    }
    return valuesByKey;
  }
}
