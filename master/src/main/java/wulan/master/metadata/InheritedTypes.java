package wulan.master.metadata;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Json;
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
 * Chooses among the types that the destination of a live reindex can infer for a field the one that
 * the field has in the source. The job copies the values in another order than clients wrote them,
 * so a first value of 2 would otherwise turn a {@code float} into a {@code long}.
 *
 * @param root that of the destination's mapping
 * @param field of the source
 */
record InheritedTypes(FieldMapping root, List<DynamicTemplate> templates, FieldMapping field) {
  /** Returns {@code request} itself unless it adds dynamic fields to such a destination. */
  static PutMappingRequest adaptRequest(
      ClusterState state, IndexMetadata destination, PutMappingRequest request) {
    Mapping source = request.dynamic() ? findSourceMapping(state, destination) : null;
    if (source == null) {
      return request;
    }
    FieldMapping root = destination.mapping().root();
    JsonNode templatesJson = root.findParameter("dynamic_templates");
    List<DynamicTemplate> templates =
        templatesJson == null ? List.of() : DynamicTemplate.parseTemplates(templatesJson);
    JsonNode patch = request.patch().deepCopy();
    for (Map.Entry<String, JsonNode> entry : patch.path("properties").properties()) {
      FieldMapping field = source.getField(entry.getKey());
      if (field != null && !field.multiField() && !field.type().isContainer()) {
        entry.setValue(
            new InheritedTypes(root, templates, field).selectDefinition(entry.getValue()));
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

  private JsonNode selectDefinition(JsonNode inferred) {
    FieldType inferredType = getType(inferred);
    if (inferredType.isContainer() || hasSourceType(inferred)) {
      return inferred;
    }
    JsonNode fraction = inferDefinition("double", "float");
    JsonNode string = inferDefinition("string", DynamicTemplate.createStringDefault());
    List<JsonNode> candidates =
        new ArrayList<>(
            List.of(
                inferDefinition("long", "long"),
                fraction,
                inferDefinition("double", "double"),
                inferDefinition("boolean", "boolean")));
    if (!isDetectedOnRequest(inferredType)) {
      candidates.add(string);
    }
    // A string that was not detected as a date has a format that the destination does not know.
    if (root.getBoolean("date_detection", true) && !inferred.equals(string)) {
      ObjectNode date = Json.createObject().put("type", "date");
      String format = field.findString("format");
      candidates.add(inferDefinition("date", format == null ? date : date.put("format", format)));
    }
    boolean truncates =
        inferredType.isIntegral()
            && field.type().isFloatingPoint()
            && getType(fraction).isFloatingPoint();
    return candidates.stream()
        .filter(this::hasSourceType)
        .findFirst()
        .orElse(truncates ? fraction : inferred);
  }

  /** Returns whether the destination's own parameters ask for strings to get {@code type}. */
  private boolean isDetectedOnRequest(FieldType type) {
    return type.isNumeric()
        ? root.getBoolean("numeric_detection", false)
        : type == FieldType.DATE
            && (root.getBoolean("date_detection", false)
                || root.findParameter("dynamic_date_formats") != null);
  }

  private JsonNode inferDefinition(String jsonType, String defaultTypeName) {
    return inferDefinition(jsonType, Json.createObject().put("type", defaultTypeName));
  }

  private JsonNode inferDefinition(String jsonType, ObjectNode defaultDefinition) {
    return requireNonNullElse(
        DynamicTemplate.applyFirstMatch(
            templates, field.path(), field.getName(), jsonType, defaultDefinition),
        defaultDefinition);
  }

  private boolean hasSourceType(JsonNode definition) {
    return definition.path("type").asText().equals(field.getTypeName());
  }

  private static FieldType getType(JsonNode definition) {
    return requireNonNullElse(
        FieldType.findByName(definition.path("type").asText()), FieldType.OBJECT);
  }
}
