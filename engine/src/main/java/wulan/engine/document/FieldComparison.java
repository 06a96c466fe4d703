package wulan.engine.document;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import wulan.api.query.Query;
import wulan.api.query.QueryFields;
import wulan.api.write.WriteFilter;
import wulan.engineapi.search.FilterPaths;
import wulan.runtime.codec.RecordTrees;
import wulan.state.index.IndexMetadata;
import wulan.state.index.IndexSettings;
import wulan.state.mapping.FieldInputs;
import wulan.state.mapping.FieldMapping;
import wulan.state.mapping.FieldType;
import wulan.state.mapping.Mapping;

/**
 * Tells whether a filter selects the same documents in two indices with equal sources. Every
 * difference counts, unless a rule here shows that it changes no match.
 *
 * @param isRestore whether the documents differ in any case, so that a filter may depend on them
 */
record FieldComparison(IndexMetadata source, IndexMetadata destination, boolean isRestore) {
  /** The parameters that change the storage, the scores or the output of a field, but no match. */
  private static final Set<String> NEUTRAL_PARAMETERS =
      Set.of(
          "type",
          "meta",
          "store",
          "similarity",
          "term_vector",
          "eager_global_ordinals",
          "print_format",
          "dynamic");

  /** The metadata fields whose values a live reindex copies. */
  private static final Set<String> COPIED_METADATA_FIELDS = Set.of("_id", "_routing");

  /** Returns why {@code filter} can select other documents in the destination, or null. */
  @Nullable String findDifference(Query filter) {
    SortedSet<String> paths = new TreeSet<>();
    for (Mapping mapping : List.of(source.mapping(), destination.mapping())) {
      for (String path : FilterPaths.listReadPaths(filter, mapping)) {
        paths.add(path);
        FieldMapping field = mapping.getField(path);
        if (field != null && field.type() == FieldType.ALIAS) {
          paths.add(Objects.requireNonNull(field.findString("path")));
        }
      }
    }
    for (String path : paths) {
      String difference = findFieldDifference(path);
      if (difference != null) {
        return "the field [" + path + "] " + difference;
      }
    }
    return findQueryDifference(filter, paths);
  }

  private @Nullable String findQueryDifference(Query filter, Set<String> paths) {
    List<String> analyzerNames =
        Stream.of("analyzer", "quoteAnalyzer")
            .flatMap(component -> RecordTrees.listComponents(filter, component).stream())
            .map(name -> "analyzer." + name)
            .toList();
    boolean isDecidable = WriteFilter.isDecidable(filter);
    if (!isDecidable && !isRestore) {
      return "its matches depend on the other documents of each shard";
    } else if (!isDecidable
        && !describeScoring(source, paths).equals(describeScoring(destination, paths))) {
      return "its matches can depend on the shard count or on a similarity, which differs";
    } else if (!analyzerNames.isEmpty() && !hasEqualDefinitions(analyzerNames)) {
      return "its analyzer has another definition";
    } else if (QueryFields.collectFields(filter).patterns().contains("*")
        && !IndexSettings.DEFAULT_FIELD
            .getValue(source.settings())
            .equals(IndexSettings.DEFAULT_FIELD.getValue(destination.settings()))) {
      return "[index.query.default_field] has another value";
    }
    return null;
  }

  private static List<Object> describeScoring(IndexMetadata index, Set<String> paths) {
    String prefix = IndexSettings.SIMILARITY.key();
    List<Object> description = new ArrayList<>();
    description.add(index.shardCount());
    description.add(index.settings().values().subMap(prefix, prefix + Character.MAX_VALUE));
    for (String path : paths) {
      FieldMapping field = index.mapping().getField(path);
      description.add(field == null ? "" : Objects.toString(field.findString("similarity"), ""));
    }
    return description;
  }

  private @Nullable String findFieldDifference(String path) {
    FieldMapping before = source.mapping().getField(path);
    FieldMapping after = destination.mapping().getField(path);
    if (before == null && after == null) {
      return path.startsWith("_") && !COPIED_METADATA_FIELDS.contains(path)
          ? "can be a metadata field whose values change"
          : null;
    } else if (before == null || after == null) {
      return hasNoValues(
              path, before == null ? source : destination, before == null ? destination : source)
          ? null
          : before == null ? "is newly mapped" : "is not mapped";
    } else if (!before.getTypeName().equals(after.getTypeName())
        && !(before.type().isIntegral() && after.type().isIntegral() && !dropsValues(path))) {
      return (before.type() == FieldType.NESTED || after.type() == FieldType.NESTED
              ? "is on another nesting level, and "
              : "")
          + "has the type [%s] instead of [%s]"
              .formatted(after.getTypeName(), before.getTypeName());
    } else if (!listNestedAncestors(source.mapping(), path)
        .equals(listNestedAncestors(destination.mapping(), path))) {
      return "is on another nesting level";
    } else if (before.multiField() != after.multiField()
        || !hasEqualParameters(path)
        || !hasEqualInputs(path)) {
      return "has other parameters, now or for earlier documents";
    } else if (mayLackValues(source.mapping(), before)
        || mayLackValues(destination.mapping(), after)) {
      return "was mapped after documents with its values could be stored";
    } else if (!hasEqualAnalysis(before)) {
      return "has another analysis";
    }
    return null;
  }

  /**
   * An index that maps each new field has no document with a value at a path that it lacks. So the
   * other index has none either, unless its field gets values in another way. For a destination
   * that is still empty, the comparison at the swap decides.
   */
  private static boolean hasNoValues(String path, IndexMetadata lacking, IndexMetadata mapped) {
    FieldMapping field = Objects.requireNonNull(mapped.mapping().getField(path));
    String valuePath = field.multiField() ? field.getParentPath() : path;
    return mapsDynamically(lacking.mapping(), path)
        && field.findVariant() == null
        && field.type() != FieldType.NESTED
        && field.findParameter("null_value") == null
        && FieldInputs.listInputPaths(mapped.mapping(), path).equals(Set.of(valuePath))
        && FieldInputs.listInputPaths(lacking.mapping(), valuePath).equals(Set.of(valuePath));
  }

  /** Returns whether documents that precede the mapping of {@code field} can have its values. */
  private static boolean mayLackValues(Mapping mapping, FieldMapping field) {
    return field.isAddedLater()
        && field.type() != FieldType.ALIAS
        && (field.findParameter("null_value") != null
            || !mapsDynamically(
                mapping.getAtVersion(field.revisions().getFirst().sinceVersion() - 1),
                field.path()));
  }

  private static boolean mapsDynamically(Mapping mapping, String path) {
    List<FieldMapping> ancestors = listAncestors(mapping, path);
    if (!ancestors.stream()
        .allMatch(object -> object.type().isContainer() && object.getBoolean("enabled", true))) {
      return false;
    }
    for (FieldMapping object : ancestors) {
      List<String> modes =
          object.revisions().stream()
              .flatMap(revision -> Stream.ofNullable(revision.parameters().get("dynamic")))
              .map(JsonNode::asText)
              .toList();
      if (modes.stream().anyMatch(mode -> mode.startsWith("false"))) {
        return false;
      } else if (modes.size() == object.revisions().size()) {
        break;
      }
    }
    return true;
  }

  /** Returns the mapped ancestors of {@code path}, from the nearest one to the root. */
  private static List<FieldMapping> listAncestors(Mapping mapping, String path) {
    List<FieldMapping> ancestors = new ArrayList<>();
    for (int end = path.lastIndexOf('.'); end > 0; end = path.lastIndexOf('.', end - 1)) {
      Stream.ofNullable(mapping.getField(path.substring(0, end))).forEach(ancestors::add);
    }
    ancestors.add(mapping.root());
    return ancestors;
  }

  /** Describes the ancestors that decide which Lucene documents, if any, have the field. */
  private static List<List<Object>> listNestedAncestors(Mapping mapping, String path) {
    return listAncestors(mapping, path).stream()
        .filter(object -> object.type() == FieldType.NESTED || !object.getBoolean("enabled", true))
        .map(
            object ->
                List.<Object>of(
                    object.path(),
                    object.getBoolean("enabled", true),
                    object.getBoolean("include_in_parent", false),
                    object.getBoolean("include_in_root", false)))
        .toList();
  }

  /** A field that copies its values to {@code path} must do so alike, and for every document. */
  private boolean hasEqualInputs(String path) {
    Set<String> inputPaths = FieldInputs.listInputPaths(source.mapping(), path);
    return inputPaths.equals(FieldInputs.listInputPaths(destination.mapping(), path))
        && inputPaths.stream().allMatch(this::copiesAlike);
  }

  private boolean copiesAlike(String path) {
    FieldMapping before = source.mapping().getField(path);
    FieldMapping after = destination.mapping().getField(path);
    if (before == null || after == null) {
      return false;
    } else if (Stream.of(before, after)
        .flatMap(field -> field.revisions().stream())
        .noneMatch(revision -> revision.parameters().containsKey("copy_to"))) {
      return true;
    }
    return Stream.of(before, after)
            .allMatch(
                field ->
                    field.revisions().stream()
                            .map(revision -> String.valueOf(revision.parameters().get("copy_to")))
                            .distinct()
                            .count()
                        == 1)
        && Objects.equals(before.findParameter("null_value"), after.findParameter("null_value"))
        && listNestedAncestors(source.mapping(), path)
            .equals(listNestedAncestors(destination.mapping(), path))
        && !mayLackValues(source.mapping(), before)
        && !mayLackValues(destination.mapping(), after);
  }

  /** Compares every revision, because a document keeps the parameters that it was indexed with. */
  private boolean hasEqualParameters(String path) {
    boolean dropsValues = dropsValues(path);
    Set<Map<String, JsonNode>> variants = new HashSet<>();
    for (IndexMetadata index : List.of(source, destination)) {
      FieldMapping field = Objects.requireNonNull(index.mapping().getField(path));
      for (FieldMapping.Revision revision : field.revisions()) {
        SortedMap<String, JsonNode> parameters = new TreeMap<>(revision.parameters());
        parameters.keySet().removeAll(NEUTRAL_PARAMETERS);
        parameters.remove("copy_to");
        if (!dropsValues) {
          parameters.keySet().removeAll(Set.of("coerce", "ignore_malformed"));
        }
        variants.add(parameters);
      }
    }
    return variants.size() == 1
        && (!dropsValues
            || Stream.of(IndexSettings.COERCE, IndexSettings.IGNORE_MALFORMED)
                .allMatch(
                    setting ->
                        setting
                            .getValue(source.settings())
                            .equals(setting.getValue(destination.settings()))));
  }

  /** Without {@code ignore_malformed}, a value that the destination cannot index fails the job. */
  private boolean dropsValues(String path) {
    for (IndexMetadata index : List.of(source, destination)) {
      FieldMapping field = Objects.requireNonNull(index.mapping().getField(path));
      boolean defaultValue =
          !field.type().isString()
              && !field.type().isContainer()
              && IndexSettings.IGNORE_MALFORMED.getValue(index.settings());
      for (FieldMapping.Revision revision : field.revisions()) {
        JsonNode value = revision.parameters().get("ignore_malformed");
        if (value == null ? defaultValue : value.asBoolean()) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean hasEqualAnalysis(FieldMapping field) {
    if (field.type() == FieldType.DATE) {
      return (source.analysisVersion() < 3) == (destination.analysisVersion() < 3);
    } else if (field.type() == FieldType.TEXT) {
      String analyzer = Objects.requireNonNullElse(field.findString("analyzer"), "default");
      // Version 5 differs from version 4 only in the synonyms of an index analyzer.
      if (source.analysisVersion() != destination.analysisVersion()
          && IndexMetadata.definesFlatSynonyms(
              selectDefinitions(source, List.of("analyzer." + analyzer)))) {
        return false;
      }
      return hasEqualDefinitions(
          Stream.of(
                  analyzer,
                  Objects.requireNonNullElse(field.findString("search_analyzer"), "default_search"),
                  Objects.requireNonNullElse(
                      field.findString("search_quote_analyzer"), "default_search_quoted"))
              .map(name -> "analyzer." + name)
              .toList());
    }
    String normalizer = field.findString("normalizer");
    return normalizer == null || hasEqualDefinitions(List.of("normalizer." + normalizer));
  }

  /** Compares the analyzers or normalizers {@code names}, and each component that they can name. */
  private boolean hasEqualDefinitions(List<String> names) {
    return (source.analysisVersion() == destination.analysisVersion()
            || Math.min(source.analysisVersion(), destination.analysisVersion()) >= 4)
        && selectDefinitions(source, names).equals(selectDefinitions(destination, names));
  }

  private static Map<String, JsonNode> selectDefinitions(IndexMetadata index, List<String> names) {
    SortedMap<String, JsonNode> definitions = new TreeMap<>();
    Set<String> visited = new HashSet<>();
    List<String> pending = new ArrayList<>(names);
    while (!pending.isEmpty()) {
      String prefix = IndexSettings.ANALYSIS.key() + pending.removeLast() + ".";
      if (!visited.add(prefix)) {
        continue;
      }
      for (Map.Entry<String, JsonNode> entry :
          index.settings().values().subMap(prefix, prefix + Character.MAX_VALUE).entrySet()) {
        JsonNode value = entry.getValue();
        definitions.put(entry.getKey(), value);
        (value.isArray() ? value.valueStream() : Stream.of(value))
            .flatMap(element -> Stream.of(element.asText().split(",", -1)))
            .flatMap(
                name ->
                    Stream.of("analyzer.", "tokenizer.", "filter.", "char_filter.")
                        .map(kind -> kind + name.strip()))
            .forEach(pending::add);
      }
    }
    return definitions;
  }
}
