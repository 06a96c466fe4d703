package wulan.master.metadata;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Json;
import wulan.state.ClusterState;
import wulan.state.index.IndexMetadata;
import wulan.state.index.IndexState;
import wulan.state.index.PutMappingRequest;
import wulan.state.job.IndexSwap;
import wulan.state.job.Job;
import wulan.state.mapping.FieldMapping;
import wulan.state.mapping.FieldType;
import wulan.state.mapping.Mapping;

/**
 * Gives a field that the destination of a live reindex maps dynamically the type that it has in the
 * source. The job copies the values in another order than clients wrote them, so a first value of 2
 * would otherwise turn a {@code float} into a {@code long}.
 */
final class InheritedTypes {
  private static final List<String> INFERENCE_PARAMETERS =
      List.of("dynamic_templates", "date_detection", "dynamic_date_formats", "numeric_detection");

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
      FieldType inferredType = FieldType.findByName(entry.getValue().path("type").asText());
      if (field == null || inferredType == null || inferredType == field.type()) {
        continue;
      }
      ObjectNode definition = (ObjectNode) entry.getValue();
      if (isInferable(inferredType)
          && hasInferredDefinition(source, field)
          && hasSameInference(source, destination.mapping())) {
        definition.removeAll().setAll(describeField(source, field));
      } else if (inferredType == FieldType.LONG
          && field.type().isFloatingPoint()
          && !namesLong(destination.mapping())) {
        definition.put("type", field.type() == FieldType.DOUBLE ? "double" : "float");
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

  private static boolean isInferable(FieldType type) {
    return List.of(
            FieldType.LONG,
            FieldType.FLOAT,
            FieldType.DOUBLE,
            FieldType.BOOLEAN,
            FieldType.DATE,
            FieldType.TEXT)
        .contains(type);
  }

  /** The destination need not have the analyzers or the fields that other definitions name. */
  private static boolean hasInferredDefinition(Mapping source, FieldMapping field) {
    Map<String, FieldMapping> children = listChildren(source, field);
    FieldMapping keyword = children.get(field.path() + ".keyword");
    return !field.multiField()
        && isInferable(field.type())
        && field.getParameters().keySet().stream().allMatch("format"::equals)
        && (field.type() == FieldType.TEXT
            ? children.size() == 1
                && keyword != null
                && keyword.getParameters().keySet().stream().allMatch("ignore_above"::equals)
            : children.isEmpty());
  }

  private static boolean hasSameInference(Mapping source, Mapping destination) {
    return INFERENCE_PARAMETERS.stream()
        .allMatch(
            name ->
                Objects.equals(
                    source.root().findParameter(name), destination.root().findParameter(name)));
  }

  /** Returns whether a dynamic template can have asked for a {@code long}. */
  private static boolean namesLong(Mapping mapping) {
    JsonNode templates = mapping.root().findParameter("dynamic_templates");
    return templates != null && templates.findValuesAsText("type").contains("long");
  }

  private static Map<String, FieldMapping> listChildren(Mapping mapping, FieldMapping field) {
    return mapping.fields().subMap(field.path() + ".", field.path() + "/");
  }

  private static ObjectNode describeField(Mapping mapping, FieldMapping field) {
    ObjectNode definition = Json.createObject().put("type", field.getTypeName());
    definition.setAll(field.getParameters());
    for (FieldMapping child : listChildren(mapping, field).values()) {
      definition.withObjectProperty("fields").set(child.getName(), describeField(mapping, child));
    }
    return definition;
  }
}
