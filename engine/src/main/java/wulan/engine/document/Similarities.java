package wulan.engine.document;

import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.apache.lucene.search.similarities.PerFieldSimilarityWrapper;
import org.apache.lucene.search.similarities.Similarity;
import wulan.engine.column.FieldSimilarity;
import wulan.runtime.Problems;
import wulan.runtime.WulanException;
import wulan.state.index.IndexSettings;
import wulan.state.mapping.FieldMapping;
import wulan.state.mapping.Mapping;
import wulan.state.mapping.MappingErrors;
import wulan.state.settings.Settings;

/** The similarity of each field of an index, from its settings and its mapping. Immutable. */
public final class Similarities extends PerFieldSimilarityWrapper {
  private static final Map<String, FieldSimilarity> BUILT_IN =
      Map.of("BM25", FieldSimilarity.BM25, "boolean", FieldSimilarity.BOOLEAN);

  private final FieldSimilarity defaultSimilarity;
  private final Map<String, FieldSimilarity> similaritiesByField = new HashMap<>();

  /** Throws a 400 for an invalid definition, or a field that names none. */
  Similarities(Mapping mapping, Settings settings) {
    Problems problems = new Problems();
    Map<String, FieldSimilarity> similaritiesByName = new HashMap<>(BUILT_IN);
    groupOptions(settings)
        .forEach(
            (name, options) ->
                problems.runCheck(
                    () -> similaritiesByName.put(name, parseDefinition(name, options))));
    problems.throwIfAny();
    defaultSimilarity = similaritiesByName.computeIfAbsent("default", _ -> FieldSimilarity.BM25);
    for (FieldMapping field : mapping.fields().values()) {
      String name = field.findString("similarity");
      if (name != null) {
        FieldSimilarity similarity = similaritiesByName.get(name);
        if (similarity == null) {
          throw MappingErrors.createParsingError(
              "Unknown Similarity type [" + name + "] for field [" + field.path() + "]");
        }
        similaritiesByField.put(field.path(), similarity);
        ImplicitFields.listShingleFields(field)
            .forEach(shingles -> similaritiesByField.put(shingles.path(), similarity));
      }
    }
  }

  public FieldSimilarity getSimilarity(String field) {
    return similaritiesByField.getOrDefault(field, defaultSimilarity);
  }

  @Override
  public Similarity get(String field) {
    return getSimilarity(field).toLuceneSimilarity();
  }

  /** Returns whether every field scores by BM25 with its default parameters. */
  boolean areDefault() {
    return defaultSimilarity.equals(FieldSimilarity.BM25)
        && similaritiesByField.values().stream().allMatch(FieldSimilarity.BM25::equals);
  }

  private static SortedMap<String, Map<String, String>> groupOptions(Settings settings) {
    String prefix = IndexSettings.SIMILARITY.key();
    SortedMap<String, Map<String, String>> optionsByName = new TreeMap<>();
    settings
        .values()
        .subMap(prefix, prefix + Character.MAX_VALUE)
        .forEach(
            (key, value) -> {
              String[] segments = key.substring(prefix.length()).split("\\.", 2);
              optionsByName
                  .computeIfAbsent(segments[0], _ -> new TreeMap<>())
                  .put(segments.length < 2 ? "" : segments[1], value.asText());
            });
    return optionsByName;
  }

  /** Removes the supported options from {@code options}. */
  private static FieldSimilarity parseDefinition(String name, Map<String, String> options) {
    String type = options.remove("type");
    FieldSimilarity similarity = type == null ? null : BUILT_IN.get(type);
    if (BUILT_IN.containsKey(name)) {
      throw createError(name, "a built-in similarity cannot be redefined");
    } else if (similarity == null) {
      throw createError(name, "option [type] must be BM25 or boolean, but was [" + type + "]");
    } else if (!similarity.constant()) {
      similarity =
          new FieldSimilarity(
              removeNumber(name, options, "k1", similarity.k1(), Float.MAX_VALUE),
              removeNumber(name, options, "b", similarity.b(), 1),
              false);
      options.remove("discount_overlaps", "true");
    }
    if (!options.isEmpty()) {
      throw createError(name, "unsupported options " + options);
    }
    return similarity;
  }

  private static float removeNumber(
      String name, Map<String, String> options, String key, float defaultValue, float maximum) {
    String text = options.remove(key);
    float value;
    try {
      value = text == null ? defaultValue : Float.parseFloat(text);
    } catch (NumberFormatException _) {
      value = Float.NaN;
    }
    if (!(value >= 0 && value <= maximum)) {
      throw createError(
          name, "option [%s] must be between 0 and %s, but was [%s]".formatted(key, maximum, text));
    }
    return value;
  }

  private static WulanException createError(String name, String problem) {
    return WulanException.createIllegalArgument("similarity [" + name + "]: " + problem);
  }
}
