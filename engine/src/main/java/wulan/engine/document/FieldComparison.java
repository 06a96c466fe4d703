package wulan.engine.document;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import wulan.api.query.QueryFields;
import wulan.state.index.IndexMetadata;
import wulan.state.index.IndexSettings;
import wulan.state.mapping.FieldMapping;
import wulan.state.mapping.FieldType;
import wulan.state.mapping.Mapping;

/** Tells whether a filter selects the same documents in two indices with equal sources. */
record FieldComparison(IndexMetadata source, IndexMetadata destination) {
  /** The parameters that change the storage, the scores or the cost of a field, but no match. */
  private static final Set<String> NEUTRAL_PARAMETERS =
      Set.of(
          "type",
          "meta",
          "store",
          "index",
          "doc_values",
          "norms",
          "similarity",
          "term_vector",
          "fielddata",
          "eager_global_ordinals",
          "index_prefixes",
          "index_options",
          "copy_to",
          "coerce",
          "ignore_malformed");

  /** Returns how one of {@code fields} differs in the destination, or null. */
  @Nullable String findDifference(QueryFields fields) {
    return Stream.of(source, destination)
        .flatMap(index -> index.mapping().fields().values().stream())
        .filter(
            field ->
                !field.type().isContainer()
                    && fields.mayReadField(field.path(), field.getTypeName()))
        .flatMap(
            field ->
                Stream.of(
                    field.path(),
                    field.type() == FieldType.ALIAS ? field.findString("path") : null))
        .filter(Objects::nonNull)
        .distinct()
        .map(this::findFieldDifference)
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  private @Nullable String findFieldDifference(String path) {
    FieldMapping before = source.mapping().getField(path);
    FieldMapping after = destination.mapping().getField(path);
    String difference = null;
    if (before == null || after == null) {
      // An index that maps each new field has no value of a field that it lacks.
      if (!mapsDynamically((before == null ? source : destination).mapping(), path)) {
        difference = before == null ? "is newly mapped" : "is not mapped";
      }
    } else if (!before.getTypeName().equals(after.getTypeName())
        && !(before.type().isIntegral() && after.type().isIntegral())) {
      difference =
          "has the type [%s] instead of [%s]".formatted(after.getTypeName(), before.getTypeName());
    } else if (!Objects.equals(
        source.mapping().findNestedParent(path), destination.mapping().findNestedParent(path))) {
      difference = "is on another nesting level";
    } else if (!selectMatchParameters(before).equals(selectMatchParameters(after))
        || !listCopiedPaths(source.mapping(), path)
            .equals(listCopiedPaths(destination.mapping(), path))) {
      difference = "has other parameters";
    } else if ((before.type() == FieldType.TEXT || before.findString("normalizer") != null)
        && !hasEqualAnalysis(before)) {
      difference = "has another analysis";
    }
    return difference == null ? null : "the field [" + path + "] " + difference;
  }

  private static boolean mapsDynamically(Mapping mapping, String path) {
    for (int end = path.lastIndexOf('.'); end > 0; end = path.lastIndexOf('.', end - 1)) {
      FieldMapping ancestor = mapping.getField(path.substring(0, end));
      if (ancestor != null
          && (!ancestor.type().isContainer() || !ancestor.getBoolean("enabled", true))) {
        return false;
      } else if (ancestor != null && ancestor.findString("dynamic") != null) {
        return refusesOrMapsNewFields(ancestor);
      }
    }
    return refusesOrMapsNewFields(mapping.root());
  }

  private static boolean refusesOrMapsNewFields(FieldMapping object) {
    String mode = object.findString("dynamic");
    return (mode == null || !mode.startsWith("false")) && object.getBoolean("enabled", true);
  }

  private static Map<String, JsonNode> selectMatchParameters(FieldMapping field) {
    SortedMap<String, JsonNode> parameters = new TreeMap<>(field.getParameters());
    parameters.keySet().removeAll(NEUTRAL_PARAMETERS);
    return parameters;
  }

  private static List<String> listCopiedPaths(Mapping mapping, String path) {
    return mapping.fields().values().stream()
        .filter(other -> other.getList("copy_to").contains(path))
        .map(FieldMapping::path)
        .toList();
  }

  /** Compares the field's analyzers and normalizer, and each component that the source defines. */
  private boolean hasEqualAnalysis(FieldMapping field) {
    String analysis = IndexSettings.ANALYSIS.key();
    List<String> prefixes =
        field.type() == FieldType.TEXT
            ? Stream.of(
                    Objects.requireNonNullElse(field.findString("analyzer"), "default"),
                    Objects.requireNonNullElse(
                        field.findString("search_analyzer"), "default_search"),
                    field.findString("search_quote_analyzer"))
                .filter(Objects::nonNull)
                .map(name -> analysis + "analyzer." + name + ".")
                .toList()
            : List.of(analysis + "normalizer." + field.findString("normalizer") + ".");
    Map<String, JsonNode> definitions = selectSettings(source, prefixes);
    List<String> componentPrefixes =
        source.settings().values().keySet().stream()
            .filter(
                key ->
                    Stream.of("tokenizer.", "filter.", "char_filter.")
                        .anyMatch(kind -> key.startsWith(analysis + kind)))
            .map(key -> key.substring(0, key.lastIndexOf('.') + 1))
            .distinct()
            .toList();
    return definitions.equals(selectSettings(destination, prefixes))
        && (definitions.isEmpty()
            || selectSettings(source, componentPrefixes)
                .equals(selectSettings(destination, componentPrefixes)));
  }

  private static Map<String, JsonNode> selectSettings(IndexMetadata index, List<String> prefixes) {
    SortedMap<String, JsonNode> values = new TreeMap<>(index.settings().values());
    values.keySet().removeIf(key -> prefixes.stream().noneMatch(key::startsWith));
    return values;
  }
}
