package wulan.master.metadata;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Json;
import wulan.runtime.WulanException;
import wulan.state.ClusterState;
import wulan.state.index.IndexMetadata;
import wulan.state.index.IndexState;
import wulan.state.index.PutMappingRequest;
import wulan.state.job.IndexSwap;
import wulan.state.job.Job;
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
    for (Map.Entry<String, JsonNode> entry : patch.path("properties").properties()) {
      FieldMapping field = source.getField(entry.getKey());
      if (field != null && !field.multiField() && !field.type().isContainer()) {
        entry.setValue(
            selectDefinition(
                field,
                entry.getValue(),
                describeInference(source.root(), field),
                describeInference(destination.mapping().root(), field)));
      }
    }
    return new PutMappingRequest(request.indices(), patch, true);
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
      FieldMapping field, JsonNode inferred, Inference source, Inference destination) {
    FieldType inferredType = getType(inferred);
    if (inferredType.isContainer() || definesField(inferred, field)) {
      return inferred;
    }
    if (source.equals(destination)) {
      for (JsonNode definition : destination.definitions) {
        if (definesField(definition, field)) {
          return definition;
        }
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
                infer.apply("boolean", createDefinition("boolean")),
                infer.apply("string", DynamicTemplate.createStringDefault())));
    if (root.getBoolean("date_detection", true)) {
      ObjectNode date = createDefinition("date");
      String format = field.findString("format");
      definitions.add(infer.apply("date", format == null ? date : date.put("format", format)));
    }
    return new Inference(
        fraction,
        definitions,
        root.getBoolean("numeric_detection", false),
        root.getList("dynamic_date_formats"));
  }

  /** Returns whether {@code definition} gives the type and the parameters of {@code field}. */
  private static boolean definesField(JsonNode definition, FieldMapping field) {
    if (!definition.path("type").asText().equals(field.getTypeName())) {
      return false;
    }
    ObjectNode patch = Json.createObject();
    patch.putObject("properties").set(field.path(), definition);
    try {
      FieldMapping defined = Mapping.EMPTY.mergePatch(patch).getField(field.path());
      return defined != null && defined.getParameters().equals(field.getParameters());
    } catch (WulanException _) {
      return false; // A template can be invalid for a kind of value that never occurs.
    }
  }

  private static ObjectNode createDefinition(String typeName) {
    return Json.createObject().put("type", typeName);
  }

  private static FieldType getType(JsonNode definition) {
    return requireNonNullElse(
        FieldType.findByName(definition.path("type").asText()), FieldType.OBJECT);
  }
}
