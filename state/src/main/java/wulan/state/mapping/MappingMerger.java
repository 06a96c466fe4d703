package wulan.state.mapping;

import static wulan.state.mapping.MappingErrors.createParsingError;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Json;
import wulan.runtime.OptionLimits;
import wulan.runtime.Problems;
import wulan.runtime.WulanException;

/** Merges one patch in OpenSearch's JSON form into a mapping. Single use. */
final class MappingMerger {
  private static final List<String> POINT_PARAMETERS =
      List.of("ignore_malformed", "ignore_z_value", "null_value");

  private final Mapping base;

  /** Whether the patch only adds fields, and leaves the definitions of {@link #base} unchanged. */
  private final boolean dynamic;

  private final Problems problems = new Problems();
  private final long nextVersion;
  private final SortedMap<String, FieldMapping> fields;

  /**
   * Whether a client changes an existing index. A point then keeps the {@link #POINT_PARAMETERS}
   * that the patch omits.
   */
  private final boolean isClientUpdate;

  MappingMerger(Mapping base, boolean dynamic, boolean isClientUpdate) {
    this.isClientUpdate = isClientUpdate;
    this.base = base;
    this.dynamic = dynamic;
    nextVersion = base.version() + 1;
    fields = new TreeMap<>(base.fields());
  }

  Mapping mergePatch(JsonNode patch) {
    if (!patch.isObject()) {
      throw createParsingError("mapping must be an object, but was [" + patch.getNodeType() + "]");
    }
    if (patch.has("_doc")) {
      throw WulanException.createIllegalArgument(
          "The mapping definition cannot be nested under a type");
    }
    FieldMapping root = mergeParameters("", FieldType.OBJECT, false, base.root(), patch);
    mergeChildren("", patch.path("properties"), false);
    problems.throwIfAny();
    if (root.equals(base.root()) && fields.equals(base.fields())) {
      return base;
    }
    Mapping merged = new Mapping(nextVersion, root, Collections.unmodifiableSortedMap(fields));
    fields.values().forEach(field -> checkReferences(merged, field));
    return merged;
  }

  /**
   * As {@link #mergePatch}, with the rules that stored definitions and dynamic fields are exempt
   * from.
   */
  Mapping mergeClientPatch(JsonNode patch) {
    Mapping merged = mergePatch(patch);
    if (!OptionLimits.isAccepted()) {
      fields.values().forEach(field -> checkNewCopyTargets(merged, field));
      JsonNode templates = merged.root().findParameter("dynamic_templates");
      if (templates != null && !templates.equals(base.root().findParameter("dynamic_templates"))) {
        DynamicTemplate.checkLimits(templates);
      }
      checkNewTemplateTargets(merged);
    }
    return merged;
  }

  private void mergeChildren(String parentPath, JsonNode children, boolean multiFields) {
    if (children.isMissingNode() || (children.isArray() && children.isEmpty())) {
      return;
    }
    if (!children.isObject()) {
      throw createParsingError(
          "["
              + (multiFields ? "fields" : "properties")
              + "] of ["
              + parentPath
              + "] must be an object, but was ["
              + children
              + "]");
    }
    for (Map.Entry<String, JsonNode> child : children.properties()) {
      if (child.getKey().isEmpty()) {
        String problem = "name cannot be empty string";
        throw createParsingError(
            "Failed to parse mapping: " + problem, WulanException.createIllegalArgument(problem));
      }
      List<String> segments = FieldNames.splitName(child.getKey());
      if (multiFields && segments.size() > 1) {
        throw createParsingError(
            "Field name ["
                + child.getKey()
                + "] which is a multi field of ["
                + parentPath
                + "] cannot contain '.'");
      }
      String path = parentPath;
      for (String segment : segments.subList(0, segments.size() - 1)) {
        path = FieldNames.joinPath(path, segment);
        mergeField(path, Json.createObject(), false);
      }
      String fieldPath = FieldNames.joinPath(path, segments.getLast());
      problems.runCheck(() -> mergeField(fieldPath, child.getValue(), multiFields));
      if (dynamic) {
        problems.throwIfAny();
      }
    }
  }

  private void mergeField(String path, JsonNode definition, boolean multiField) {
    if (!definition.isObject()) {
      throw createParsingError(
          "Expected map for property [fields] on field ["
              + path
              + "] but got ["
              + definition
              + "]");
    }
    if (FieldNames.isMetadataField(path)) {
      throw createParsingError(
          "Field [" + path + "] is a metadata field and cannot be defined in [properties]");
    }
    FieldNames.checkDepth(path);
    FieldMapping existing = fields.get(path);
    FieldType type = parseType(path, definition, existing);
    if (multiField && (type.isContainer() || type == FieldType.ALIAS)) {
      throw createParsingError(
          "Type [" + type.getTypeName() + "] cannot be used in multi field [" + path + "]");
    }
    TypeVariant variant = TypeVariant.findByName(definition.path("type").textValue());
    if (variant != null) {
      checkVariant(path, variant, definition, multiField);
    }
    if (existing != null && (existing.type() != type || existing.findVariant() != variant)) {
      throw WulanException.createIllegalArgument(
          "mapper ["
              + path
              + "] cannot be changed from type ["
              + existing.getTypeName()
              + "] to ["
              + definition.path("type").asText(type.getTypeName())
              + "]");
    }
    if (!dynamic || base.getField(path) == null) {
      FieldMapping merged = mergeParameters(path, type, multiField, existing, definition);
      if (dynamic) {
        checkParentAcceptsField(merged);
      }
      fields.put(path, merged);
    } else if (!type.isContainer()) {
      return; // The multi-fields are part of the existing definition.
    }
    mergeChildren(
        path, definition.path(type.isContainer() ? "properties" : "fields"), !type.isContainer());
  }

  private void checkVariant(
      String path, TypeVariant variant, JsonNode definition, boolean multiField) {
    String problem = null;
    if (variant == TypeVariant.SEARCH_AS_YOU_TYPE) {
      if (Stream.of("_2gram", "_3gram", "_4gram").anyMatch(definition.path("fields")::has)) {
        problem = "cannot declare its shingle subfields";
      }
    } else if (variant != TypeVariant.RANK_FEATURE && (multiField || definition.has("fields"))) {
      problem = "can neither be nor have a multi-field";
    } else if (variant == TypeVariant.CONSTANT_KEYWORD && !definition.has("value")) {
      problem = "is missing the required parameter [value]";
    } else if (variant == TypeVariant.CONSTANT_KEYWORD
        && (base.version() > 0 || isClientUpdate)
        && base.getField(path) == null) {
      problem =
          "must be in the mapping with which its index is created, because stored documents would lack the value; reindex into a new index";
    }
    if (problem != null) {
      throw createParsingError(
          "Field [" + path + "] of type [" + variant.getTypeName() + "] " + problem);
    }
  }

  /** Throws a 400 if the parent of {@code field} is in {@link #base} and maps no dynamic field. */
  private void checkParentAcceptsField(FieldMapping field) {
    FieldMapping parent = findBaseParent(field);
    FieldMapping ancestor = parent;
    while (ancestor != null && ancestor.findString("dynamic") == null) {
      ancestor = findBaseParent(ancestor);
    }
    String mode = ancestor == null ? null : ancestor.findString("dynamic");
    if ("strict".equals(mode)
        || "false".equals(mode)
        || (parent != null && !parent.getBoolean("enabled", true))) {
      throw createParsingError(
          "[dynamic] or [enabled] of an enclosing object excludes the new field ["
              + field.path()
              + "]");
    }
  }

  private @Nullable FieldMapping findBaseParent(FieldMapping field) {
    if (field.path().isEmpty()) {
      return null;
    }
    return field.getParentPath().isEmpty() ? base.root() : base.getField(field.getParentPath());
  }

  private static FieldType parseType(
      String path, JsonNode definition, @Nullable FieldMapping existing) {
    if (!definition.has("type")) {
      if (!definition.isEmpty()
          && !definition.has("properties")
          && !definition.has("enabled")
          && !definition.has("dynamic")) {
        throw createParsingError("No type specified for field [" + path + "]");
      }
      return existing != null && existing.type().isContainer() ? existing.type() : FieldType.OBJECT;
    }
    String typeName = definition.path("type").asText();
    FieldType type = FieldType.findByName(typeName);
    if (type == null) {
      throw createParsingError(
          "No handler for type [" + typeName + "] declared on field [" + path + "]");
    } else if (typeName.equals(FieldType.SCALED_FLOAT) != definition.has("scaling_factor")) {
      throw createParsingError(
          "Field [scaling_factor] is required for, and only for, type [scaled_float], but ["
              + path
              + "] has type ["
              + typeName
              + "]");
    }
    return type;
  }

  /** An omitted parameter of an object keeps its value; that of a leaf field is reset. */
  private FieldMapping mergeParameters(
      String path,
      FieldType type,
      boolean multiField,
      @Nullable FieldMapping existing,
      JsonNode definition) {
    List<MappingParameter> supported =
        MappingParameter.listParameters(
            path, type, TypeVariant.findByName(definition.path("type").textValue()));
    checkKeys(path, type, definition, supported);
    SortedMap<String, JsonNode> parameters =
        existing != null && type.isContainer()
            ? new TreeMap<>(existing.getParameters())
            : new TreeMap<>();
    if (isClientUpdate && existing != null && type == FieldType.GEO_POINT) {
      parameters.putAll(existing.getParameters());
      parameters.keySet().retainAll(POINT_PARAMETERS);
    }
    for (MappingParameter parameter : supported) {
      if (definition.has(parameter.name())) {
        parameters.compute(
            parameter.name(), (name, _) -> parseValue(path, parameter, definition.path(name)));
      }
    }
    if (existing == null) {
      return new FieldMapping(
          path, type, multiField, List.of(new FieldMapping.Revision(nextVersion, parameters)));
    }
    boolean affectsIndexing = false;
    for (MappingParameter parameter : supported) {
      JsonNode oldValue = existing.findParameter(parameter.name());
      JsonNode newValue = parameters.get(parameter.name());
      if (!Objects.equals(oldValue, newValue)) {
        // The root object always exists, so its fixed parameters come with the first mapping.
        if (parameter.update() == MappingParameter.Update.FIXED && base.version() > 0) {
          throw WulanException.createIllegalArgument(
              "Mapper for ["
                  + (path.isEmpty() ? "_doc" : path)
                  + "] conflicts with existing mapper:\n\tCannot update parameter ["
                  + parameter.name()
                  + "] from ["
                  + describeValue(oldValue)
                  + "] to ["
                  + describeValue(newValue)
                  + "]");
        }
        affectsIndexing |= parameter.update() != MappingParameter.Update.UNVERSIONED;
      }
    }
    List<FieldMapping.Revision> revisions = new ArrayList<>(existing.revisions());
    FieldMapping.Revision previous = revisions.removeLast();
    if (affectsIndexing) {
      // A superseded revision must not refer to a search analyzer that can be deleted.
      SortedMap<String, JsonNode> indexingParameters = new TreeMap<>(previous.parameters());
      supported.stream()
          .filter(parameter -> parameter.update() == MappingParameter.Update.UNVERSIONED)
          .forEach(parameter -> indexingParameters.remove(parameter.name()));
      revisions.add(new FieldMapping.Revision(previous.sinceVersion(), indexingParameters));
    }
    revisions.add(
        new FieldMapping.Revision(
            affectsIndexing ? nextVersion : previous.sinceVersion(), parameters));
    return new FieldMapping(path, type, multiField, List.copyOf(revisions));
  }

  private static void checkKeys(
      String path, FieldType type, JsonNode definition, List<MappingParameter> supported) {
    for (Map.Entry<String, JsonNode> entry : definition.properties()) {
      String key = entry.getKey();
      boolean structural =
          switch (key) {
            case "type" -> !path.isEmpty();
            case "properties" -> type.isContainer();
            case "fields" -> !type.isContainer() && type != FieldType.ALIAS;
            default -> false;
          };
      if (!structural && supported.stream().noneMatch(parameter -> parameter.name().equals(key))) {
        throw createParsingError(
            path.isEmpty()
                ? "Root mapping definition has unsupported parameters:  ["
                    + key
                    + " : "
                    + entry.getValue()
                    + "]"
                : "unknown parameter ["
                    + key
                    + "] on mapper ["
                    + path
                    + "] of type ["
                    + definition.path("type").asText(type.getTypeName())
                    + "]");
      }
    }
  }

  private static @Nullable JsonNode parseValue(
      String path, MappingParameter parameter, JsonNode value) {
    try {
      return parameter.parser().parseValue(value);
    } catch (WulanException cause) {
      throw createParsingError(
          "Error parsing ["
              + parameter.name()
              + "] on field ["
              + path
              + "]: "
              + cause.getFailure().reason(),
          cause);
    }
  }

  private static String describeValue(@Nullable JsonNode value) {
    return value == null ? "default" : value.isValueNode() ? value.asText() : value.toString();
  }

  /** Refuses a copy into a key of a {@code flat_object}, unless {@link #base} already has it. */
  private void checkNewCopyTargets(Mapping mapping, FieldMapping field) {
    FieldMapping previous = base.getField(field.path());
    for (String targetPath : field.getList("copy_to")) {
      if (isKeyOfFlatObject(mapping, targetPath)
          && !(previous != null
              && previous.getList("copy_to").contains(targetPath)
              && isKeyOfFlatObject(base, targetPath))) {
        throw createCopyError(field.path(), targetPath);
      }
    }
  }

  /** As {@link #checkNewCopyTargets} for the dynamic templates, whose fields are not checked. */
  private void checkNewTemplateTargets(Mapping mapping) {
    List<String> previousPaths = listTemplateTargets(base);
    for (String targetPath : listTemplateTargets(mapping)) {
      if (isKeyOfFlatObject(mapping, targetPath)
          && !(previousPaths.contains(targetPath) && isKeyOfFlatObject(base, targetPath))) {
        throw createCopyError("dynamic_templates", targetPath);
      }
    }
  }

  private static List<String> listTemplateTargets(Mapping mapping) {
    JsonNode templates = mapping.root().findParameter("dynamic_templates");
    return templates == null
        ? List.of()
        : templates.findValues("copy_to").stream()
            .flatMap(targets -> targets.isArray() ? targets.valueStream() : Stream.of(targets))
            .map(JsonNode::asText)
            .toList();
  }

  private static WulanException createCopyError(String source, String targetPath) {
    return WulanException.createIllegalArgument(
        "Invalid [copy_to] from [%s] to [%s]: the target is inside a [flat_object] field"
            .formatted(source, targetPath));
  }

  private static boolean isKeyOfFlatObject(Mapping mapping, String path) {
    for (int end = path.indexOf('.'); end > 0; end = path.indexOf('.', end + 1)) {
      FieldMapping parent = mapping.getField(path.substring(0, end));
      if (parent != null && parent.type() == FieldType.ALIAS) {
        parent = mapping.getField(Objects.requireNonNull(parent.findString("path")));
      }
      if (parent != null && parent.findVariant() == TypeVariant.FLAT_OBJECT) {
        return true;
      }
    }
    return false;
  }

  private static void checkReferences(Mapping mapping, FieldMapping field) {
    String nestedPath = mapping.findNestedParent(field.path());
    TypeVariant variant = field.findVariant();
    if (nestedPath != null
        && (variant == TypeVariant.CONSTANT_KEYWORD || variant == TypeVariant.PERCOLATOR)) {
      throw createParsingError(
          "Field [%s] of type [%s] cannot be in a nested object"
              .formatted(field.path(), field.getTypeName()));
    }
    if (field.type() == FieldType.KNN_VECTOR) {
      VectorFormat.parseMapping(field);
      if (nestedPath != null || field.multiField()) {
        throw createParsingError(
            "Field ["
                + field.path()
                + "] of type [knn_vector] can neither be a multi-field nor in a nested object");
      }
    }
    if (field.type() == FieldType.ALIAS) {
      String targetPath = Objects.requireNonNullElse(field.findString("path"), "");
      FieldMapping target = mapping.getField(targetPath);
      if (target == null
          || target.type().isContainer()
          || target.type() == FieldType.ALIAS
          || !Objects.equals(nestedPath, mapping.findNestedParent(targetPath))) {
        throw createParsingError(
            "Invalid [path] value ["
                + targetPath
                + "] for field alias ["
                + field.path()
                + "]: an alias must refer to an existing field in the same nested scope");
      }
    }
    for (String targetPath : field.getList("copy_to")) {
      FieldNames.splitName(targetPath);
      FieldMapping target = mapping.getField(targetPath);
      String targetNestedPath = mapping.findNestedParent(targetPath);
      String problem = null;
      if (field.multiField() || (target != null && target.multiField())) {
        problem = "a multi-field is neither a valid source nor a valid target";
      } else if (FieldNames.isMetadataField(targetPath)
          || (target != null
              && (target.type().isContainer() || target.type() == FieldType.ALIAS))) {
        problem = "the target is an object, an alias or a metadata field";
      } else if (target != null && target.type() == FieldType.KNN_VECTOR) {
        problem = "the target is a vector";
      } else if (targetNestedPath != null && !field.path().startsWith(targetNestedPath + ".")) {
        problem = "the target must be in the same nested document or in an enclosing one";
      }
      if (problem != null) {
        throw WulanException.createIllegalArgument(
            "Invalid [copy_to] from [" + field.path() + "] to [" + targetPath + "]: " + problem);
      }
    }
  }
}
