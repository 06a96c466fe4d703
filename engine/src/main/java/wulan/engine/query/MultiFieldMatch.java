package wulan.engine.query;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.search.DisjunctionMaxQuery;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;
import wulan.api.query.MatchOptions;
import wulan.api.query.Query.MultiMatch;
import wulan.api.query.Query.MultiMatchType;
import wulan.engine.document.IndexSchema;
import wulan.engine.document.SchemaField;
import wulan.runtime.Wildcards;
import wulan.state.index.IndexSettings;
import wulan.state.mapping.FieldType;

/** Analyzes text into a query on the fields of a multi_match, query_string or similar query. */
final class MultiFieldMatch {
  private final Compilation compilation;
  private final MultiMatch match;
  private final Map<String, Float> defaultPatterns;
  private final boolean lenient;

  /** Each clause of a query string without a field resolves the query's own fields. */
  private final Map<@Nullable String, List<BoostedField>> ownFieldsBySuffix = new HashMap<>();

  MultiFieldMatch(Compilation compilation, MultiMatch match) {
    this.compilation = compilation;
    this.match = match;
    defaultPatterns =
        match.fields().isEmpty() ? readDefaultFields(compilation.schema) : match.fields();
    lenient =
        Objects.requireNonNullElse(match.options().lenient(), defaultPatterns.containsKey("*"));
  }

  Query compileQuery() {
    MatchOptions options = match.options();
    List<BoostedField> fields = expandFields(null, null);
    Query query =
        findQuery(fields, match.type(), match.text(), options, options.minimumShouldMatch());
    if (query != null) {
      return query;
    }
    return options.matchesAllWithoutTerms() && !fields.isEmpty()
        ? Compilation.MATCH_ALL
        : Compilation.MATCH_NONE;
  }

  boolean searchesAllFields() {
    return defaultPatterns.containsKey("*");
  }

  /**
   * Returns the mapped fields that {@code pattern} names, or the query's own fields if it is null.
   *
   * @param suffix appended to a field's name if the result is mapped too
   */
  List<BoostedField> resolveFields(@Nullable String pattern, @Nullable String suffix) {
    return pattern == null
        ? ownFieldsBySuffix.computeIfAbsent(suffix, _ -> expandFields(null, suffix))
        : expandFields(pattern, suffix);
  }

  private List<BoostedField> expandFields(@Nullable String pattern, @Nullable String suffix) {
    Set<String> requestedPatterns = pattern == null ? match.fields().keySet() : Set.of(pattern);
    boolean mergesAliases = compilation.schema.getAnalyzers().getSettings().analysisVersion() < 3;
    Map<String, BoostedField> fieldsByName = new LinkedHashMap<>();
    for (Map.Entry<String, Float> entry :
        (pattern == null ? defaultPatterns : Map.of(pattern, 1f)).entrySet()) {
      listFields(entry.getKey())
          .forEach(
              (name, field) -> {
                SchemaField suffixed =
                    suffix == null ? null : compilation.findLeafField(field.getPath() + suffix);
                String key = mergesAliases ? field.getPath() : name;
                fieldsByName.merge(
                    suffixed == null ? key : key + suffix,
                    new BoostedField(
                        suffixed == null ? field : suffixed, entry.getValue(), requestedPatterns),
                    (left, right) ->
                        new BoostedField(
                            left.field(), left.boost() * right.boost(), requestedPatterns));
              });
    }
    if (match.options().minimumShouldMatch() != null
        && fieldsByName.values().stream()
                .map(boosted -> boosted.field().getPath())
                .distinct()
                .count()
            < fieldsByName.size()) {
      compilation.version3Syntax =
          "a field and its alias are two clauses for [minimum_should_match]";
    }
    return List.copyOf(fieldsByName.values());
  }

  /** Returns the query, or null if analysis leaves no term for any field. */
  @Nullable Query findQuery(
      List<BoostedField> fields,
      MultiMatchType type,
      String text,
      MatchOptions options,
      @Nullable String minimumShouldMatch) {
    return compilation.compileOnFields(
        fields,
        validFields -> findDisjunction(validFields, type, text, options, minimumShouldMatch));
  }

  private @Nullable Query findDisjunction(
      List<BoostedField> fields,
      MultiMatchType type,
      String text,
      MatchOptions options,
      @Nullable String minimumShouldMatch) {
    float tieBreaker = Objects.requireNonNullElse(match.tieBreaker(), type.defaultTieBreaker);
    List<Query> disjuncts = new ArrayList<>();
    for (List<BoostedField> group : groupFields(fields, type, options)) {
      FieldMatch fieldMatch =
          group.size() == 1
              ? new FieldMatch(compilation, group.getFirst().field(), options, lenient)
              : new CrossFieldMatch(compilation, group, options, lenient, tieBreaker);
      Query query = fieldMatch.findQuery(type.matchType, text, options.slop());
      if (query != null) {
        query = compilation.minimumShouldMatch.applyToText(query, minimumShouldMatch);
        disjuncts.add(
            group.size() == 1
                ? Compilation.applyBoost(
                    compilation.adaptToLevel(group.getFirst().field(), query),
                    group.getFirst().boost())
                : query);
      } else if (options.matchesAllWithoutTerms()) {
        disjuncts.add(
            Compilation.applyBoost(
                Compilation.MATCH_ALL, group.size() == 1 ? group.getFirst().boost() : 1));
      }
    }
    return combineDisjuncts(disjuncts, tieBreaker);
  }

  /** Combines the queries that {@code factory} returns for each field; null if there is none. */
  @Nullable Query createPerField(
      List<BoostedField> fields, float tieBreaker, Function<SchemaField, @Nullable Query> factory) {
    return compilation.compileOnFields(
        fields, validFields -> combinePerField(validFields, tieBreaker, factory));
  }

  private @Nullable Query combinePerField(
      List<BoostedField> fields, float tieBreaker, Function<SchemaField, @Nullable Query> factory) {
    List<Query> disjuncts = new ArrayList<>();
    for (BoostedField boosted : fields) {
      compilation.countLeaf();
      Query query = FieldMatch.createLeniently(lenient, () -> factory.apply(boosted.field()));
      if (query != null) {
        disjuncts.add(
            Compilation.applyBoost(
                compilation.adaptToLevel(boosted.field(), query), boosted.boost()));
      }
    }
    return combineDisjuncts(disjuncts, tieBreaker);
  }

  private static @Nullable Query combineDisjuncts(List<Query> disjuncts, float tieBreaker) {
    return switch (disjuncts.size()) {
      case 0 -> null;
      case 1 -> disjuncts.getFirst();
      default -> new DisjunctionMaxQuery(disjuncts, tieBreaker);
    };
  }

  private Collection<List<BoostedField>> groupFields(
      List<BoostedField> fields, MultiMatchType type, MatchOptions options) {
    if (type != MultiMatchType.CROSS_FIELDS) {
      List<List<BoostedField>> singleFields = new ArrayList<>(fields.size());
      fields.forEach(field -> singleFields.add(List.of(field)));
      return singleFields;
    }
    Map<Analyzer, List<BoostedField>> groups = new LinkedHashMap<>();
    for (BoostedField boosted : fields) {
      Analyzer analyzer =
          FieldMatch.selectAnalyzer(compilation, boosted.field(), options.analyzer(), false);
      groups.computeIfAbsent(analyzer, _ -> new ArrayList<>()).add(boosted);
    }
    return groups.values();
  }

  /** Returns the fields by name, without an alias whose target {@code pattern} also matches. */
  private Map<String, SchemaField> listFields(String pattern) {
    if (!Wildcards.isPattern(pattern)) {
      SchemaField field = compilation.findLeafField(pattern);
      return field == null ? Map.of() : Map.of(pattern, field);
    }
    Map<String, SchemaField> fieldsByName = new LinkedHashMap<>();
    compilation
        .schema
        .findFieldsByName(pattern)
        .forEach(
            (name, field) -> {
              if (field.getType().isOrdered()
                  && (field.isIndexed()
                      || (field.hasDocValues() && field.getType() != FieldType.TEXT))) {
                fieldsByName.put(
                    Wildcards.matchesPattern(pattern, field.getPath()) ? field.getPath() : name,
                    field);
              }
            });
    return fieldsByName;
  }

  private static Map<String, Float> readDefaultFields(IndexSchema schema) {
    Map<String, Float> boosts = new LinkedHashMap<>();
    for (String entry : IndexSettings.DEFAULT_FIELD.getValue(schema.getSettings())) {
      String[] parts = entry.split("\\^", 2);
      boosts.put(parts[0], parts.length == 1 ? 1 : Float.parseFloat(parts[1]));
    }
    return boosts.isEmpty() ? Map.of("*", 1f) : boosts;
  }
}
