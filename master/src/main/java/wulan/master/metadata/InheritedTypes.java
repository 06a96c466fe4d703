package wulan.master.metadata;

import static java.util.Comparator.comparing;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Json;
import wulan.runtime.WulanException;
import wulan.state.ClusterState;
import wulan.state.index.IndexMetadata;
import wulan.state.index.IndexState;
import wulan.state.index.PutMappingRequest;
import wulan.state.job.IndexSwap;
import wulan.state.job.Job;
import wulan.state.mapping.DateFormat;
import wulan.state.mapping.DynamicTemplate;
import wulan.state.mapping.FieldMapping;
import wulan.state.mapping.FieldType;
import wulan.state.mapping.Mapping;

/**
 * Keeps the type of a field that both indices of a live reindex map dynamically by the same rules.
 * The job copies the values in another order than clients wrote them, so a first value of 2 would
 * otherwise turn a {@code float} into a {@code long}.
 */
final class InheritedTypes {
  /**
   * The definitions that the dynamic mapping of one index gives one field, by the kind of value.
   */
  private record Inference(
      JsonNode fraction,
      List<JsonNode> definitions,
      boolean detectsNumbers,
      List<String> dateFormats) {}

  private InheritedTypes() {}

  /** Returns {@code request} itself unless it adds dynamic fields to such a destination. */
  static PutMappingRequest adaptRequest(
      ClusterState state, IndexMetadata destination, PutMappingRequest request) {
    Mapping source = request.dynamic() ? findSourceMapping(state, destination) : null;
    if (source == null) {
      return request;
    }
    JsonNode patch = request.patch().deepCopy();
    List<String> replacedPrefixes = new ArrayList<>();
    for (Map.Entry<String, JsonNode> entry : patch.path("properties").properties()) {
      FieldMapping field = source.getField(entry.getKey());
      if (field != null && !field.multiField() && canHoldScalar(field)) {
        JsonNode definition =
            selectDefinition(
                source,
                field,
                entry.getValue(),
                describeInference(source.root(), field),
                describeInference(destination.mapping().root(), field));
        if (!definition.equals(entry.setValue(definition))) {
          replacedPrefixes.add(field.path() + ".");
        }
      }
    }
    // A value that was inferred as an object has brought its members as fields.
    patch
        .path("properties")
        .properties()
        .removeIf(entry -> replacedPrefixes.stream().anyMatch(entry.getKey()::startsWith));
    return new PutMappingRequest(request.indices(), patch, true);
  }

  private static boolean canHoldScalar(FieldMapping field) {
    return !field.type().isContainer() || !field.getBoolean("enabled", true);
  }

  private static boolean canHoldObject(FieldMapping field) {
    return field.type() == FieldType.GEO_POINT
        || field.type().isContainer()
        || field.getBoolean("ignore_malformed", false);
  }

  private static @Nullable Mapping findSourceMapping(ClusterState state, IndexMetadata index) {
    IndexSwap part = index.swap();
    Job job =
        part == null || part.phase() != IndexSwap.Phase.FILLING
            ? null
            : state.jobs().running().get(part.jobId());
    Job.Swap swap = job == null ? null : job.header().swap();
    IndexState source = swap == null ? null : state.getIndex(swap.source());
    return source == null ? null : source.metadata().mapping();
  }

  private static JsonNode selectDefinition(
      Mapping sourceMapping,
      FieldMapping field,
      JsonNode inferred,
      Inference source,
      Inference destination) {
    FieldType inferredType = getType(inferred);
    if (inferredType.isContainer() && !canHoldObject(field)) {
      return inferred;
    }
    if (source.equals(destination)) {
      // A client can have added a multi-field, which no inferred definition has.
      JsonNode definition =
          Stream.concat(Stream.of(inferred), destination.definitions.stream())
              .filter(candidate -> definesField(candidate, field))
              .min(comparing(candidate -> !hasSameSubfields(candidate, field, sourceMapping)))
              .orElse(null);
      if (definition != null) {
        return definition;
      }
    }
    boolean truncates =
        inferredType.isIntegral()
            && field.type().isFloatingPoint()
            && getType(destination.fraction).isFloatingPoint();
    return truncates ? destination.fraction : inferred;
  }

  private static Inference describeInference(FieldMapping root, FieldMapping field) {
    JsonNode templatesJson = root.findParameter("dynamic_templates");
    List<DynamicTemplate> templates =
        templatesJson == null ? List.of() : DynamicTemplate.parseTemplates(templatesJson);
    BiFunction<String, ObjectNode, JsonNode> infer =
        (jsonType, defaultDefinition) ->
            requireNonNullElse(
                DynamicTemplate.applyFirstMatch(
                    templates, field.path(), field.getName(), jsonType, defaultDefinition),
                defaultDefinition);
    JsonNode fraction = infer.apply("double", createDefinition("float"));
    List<JsonNode> definitions =
        new ArrayList<>(
            List.of(
                fraction,
                infer.apply("double", createDefinition("double")),
                infer.apply("long", createDefinition("long")),
                infer.apply("object", createDefinition("object")),
                infer.apply("boolean", createDefinition("boolean")),
                infer.apply("string", DynamicTemplate.createStringDefault())));
    List<String> dateFormats =
        root.findParameter("dynamic_date_formats") == null
            ? DateFormat.DYNAMIC_PATTERNS
            : root.getList("dynamic_date_formats");
    if (root.getBoolean("date_detection", true)) {
      for (String format : dateFormats) {
        definitions.add(infer.apply("date", createDefinition("date").put("format", format)));
      }
    }
    return new Inference(
        fraction, definitions, root.getBoolean("numeric_detection", false), dateFormats);
  }

  /** Returns whether {@code definition} gives the type and the parameters of {@code field}. */
  private static boolean definesField(JsonNode definition, FieldMapping field) {
    try {
      FieldMapping defined = compileDefinition(definition, field).getField(field.path());
      return defined != null && describeField(defined).equals(describeField(field));
    } catch (WulanException _) {
      return false; // A template can be invalid for a kind of value that never occurs.
    }
  }

  private static boolean hasSameSubfields(JsonNode definition, FieldMapping field, Mapping source) {
    return describeSubfields(compileDefinition(definition, field), field)
        .equals(describeSubfields(source, field));
  }

  private static Mapping compileDefinition(JsonNode definition, FieldMapping field) {
    ObjectNode patch = Json.createObject();
    patch.putObject("properties").set(field.path(), definition);
    return Mapping.EMPTY.mergePatch(patch);
  }

  private static List<List<Object>> describeSubfields(Mapping mapping, FieldMapping field) {
    // The slash is the character after the dot.
    return mapping.fields().subMap(field.path() + ".", field.path() + "/").values().stream()
        .map(InheritedTypes::describeField)
        .toList();
  }

  private static List<Object> describeField(FieldMapping field) {
    return List.of(field.path(), field.getTypeName(), field.getParameters());
  }

  private static ObjectNode createDefinition(String typeName) {
    return Json.createObject().put("type", typeName);
  }

  private static FieldType getType(JsonNode definition) {
    return requireNonNullElse(
        FieldType.findByName(definition.path("type").asText()), FieldType.OBJECT);
  }
}
