package wulan.engine.search;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import wulan.api.aggregation.AggregationType;
import wulan.api.query.Query;
import wulan.api.query.ScoreFunction;
import wulan.api.search.SortKey;

/**
 * Generates an index with random analyzers and similarities, its documents, and searches from one
 * template for each type of query, score function, sort key and aggregation. A template is JSON
 * with apostrophes for quotation marks, and backticks for apostrophes.
 */
final class TypedSearches {
  static final String PROPERTIES =
      toJson(
          """
          {'name': {'type': 'text', 'analyzer': 'first', 'search_analyzer': 'searching', 'similarity': 'first'},
           'notes': {'type': 'text', 'analyzer': 'second', 'search_analyzer': 'searching', 'similarity': 'second'},
           'dates': {'type': 'date'}, 'weight': {'type': 'rank_feature'}, 'alert': {'type': 'percolator'},
           'v': {'type': 'knn_vector', 'dimension': 3},
           'offers': {'type': 'nested', 'properties': {'shop': {'type': 'keyword'}, 'cost': {'type': 'long'}}}}""");

  /** Two hours before America/St_Johns set its clocks back across midnight. */
  private static final long FIRST_DATE_MILLIS = 1_289_089_860_000L;

  private static final String[] WORDS = {
    "road", "bikes", "bike", "red", "the", "used", "café", "wi-fi", "cars", "car", "blue", "roads"
  };

  private final SplittableRandom random;
  private final Map<Class<?>, Supplier<String>> leaves = new LinkedHashMap<>();
  private final Map<Class<?>, Supplier<String>> compounds = new LinkedHashMap<>();
  private final Map<Class<?>, Supplier<String>> formulas = new LinkedHashMap<>();
  private final Map<Class<?>, Supplier<String>> sortKeys = new LinkedHashMap<>();
  private final Map<Class<?>, Supplier<String>> metrics = new LinkedHashMap<>();
  private final Map<Class<?>, Supplier<String>> buckets = new LinkedHashMap<>();
  private int queryDepth;
  private int aggregationDepth;

  TypedSearches(SplittableRandom random) {
    this.random = random;
    addLeaves();
    addCompounds();
    addFormulas();
    addSortKeys();
    addMetrics();
    addBuckets();
  }

  static String toJson(String template) {
    return template.replace('\'', '"').replace('`', '\'');
  }

  String generateSettings() {
    return toJson(
        """
        {'similarity': {'first': %s, 'second': %s}, 'analysis': {
          'filter': {'rules': {'type': 'synonym', 'synonyms': ['bike, bikes, car', 'red, blue']},
                     'folding': {'type': 'asciifolding', 'preserve_original': true},
                     'initial': {'type': 'truncate', 'length': 3},
                     'branches': {'type': 'multiplexer', 'filters': ['porter_stem', 'initial']}},
          'analyzer': {'first': {'tokenizer': 'standard', 'filter': ['keyword_repeat', 'porter_stem']},
                       'second': %s, 'searching': {'tokenizer': 'standard', 'filter': %s}}}}"""
            .formatted(
                generateSimilarity(),
                generateSimilarity(),
                generateAnalyzer(),
                pickChoice("['porter_stem']", "['rules', 'porter_stem']", "['rules']")));
  }

  private String generateSimilarity() {
    return pickChoice(
        "{'type': 'BM25', 'b': 0}",
        "{'type': 'BM25', 'k1': 3, 'b': 1}",
        "{'type': 'boolean'}",
        "{'type': 'BM25'}");
  }

  private String generateAnalyzer() {
    return "{'tokenizer': '%s', 'filter': [%s'porter_stem']}"
        .formatted(
            pickChoice("standard", "whitespace", "letter"),
            pickChoice(
                "",
                "'stop', ",
                "'rules', ",
                "'folding', ",
                "'branches', ",
                "'rules', 'initial', ",
                "'keyword_repeat', 'stop', "));
  }

  String generateDocument() {
    List<String> fields = new ArrayList<>();
    addField(fields, 95, "name", generateText(8));
    addField(fields, 80, "notes", generateText(25));
    addField(fields, 90, "title", generateText(5));
    addField(fields, 90, "kind", generateKeyword(6));
    addField(fields, 60, "tags", generateList(3, () -> generateKeyword(400)));
    addField(fields, 95, "seller", generateKeyword(300));
    addField(fields, 100, "price", 1 + random.nextInt(1000));
    addField(fields, 60, "stock", random.nextInt(9));
    addField(
        fields,
        80,
        "dates",
        generateList(
            3,
            () ->
                ""
                    + (FIRST_DATE_MILLIS
                        + random.nextInt(-4, 8)
                            * (random.nextBoolean() ? 1_790_000L : 30_000_000L))));
    addField(fields, 70, "weight", 1 + random.nextInt(50));
    addField(fields, 80, "place", generatePoint());
    addField(fields, 50, "v", generateVector());
    addField(fields, 2, "alert", "{'match': {'title': %s}}".formatted(generateText(1)));
    addField(
        fields,
        60,
        "offers",
        generateList(
            4,
            () -> "{'shop': %s, 'cost': %d}".formatted(generateKeyword(200), random.nextInt(50))));
    return toJson(joinFields(fields));
  }

  String generateBody() {
    List<String> fields = new ArrayList<>();
    queryDepth = random.nextInt(4);
    addField(fields, 95, "query", generateQuery());
    queryDepth = 1;
    addField(fields, 8, "post_filter", generateQuery());
    addField(fields, 70, "size", pickChoice(0, 1, 3, 20));
    addField(fields, 25, "sort", generateList(2, () -> pickTemplate(sortKeys)));
    addField(fields, 80, "track_total_hits", pickChoice("false", "false", "20", "true"));
    aggregationDepth = 3;
    addField(
        fields,
        35,
        "aggs",
        "{'a': %s}"
            .formatted(
                random.nextInt(15) == 0
                    ? "{'global': {}%s}".formatted(generateChildren())
                    : generateAggregation()));
    return toJson(joinFields(fields));
  }

  private void addLeaves() {
    leaves.put(Query.MatchAll.class, () -> "{'match_all': {}}");
    leaves.put(Query.MatchNone.class, () -> "{'match_none': {}}");
    leaves.put(Query.Term.class, () -> "{'term': {'kind': %s}}".formatted(generateKeyword(6)));
    leaves.put(
        Query.Terms.class,
        () -> "{'terms': {'tags': %s}}".formatted(generateList(60, () -> generateKeyword(400))));
    leaves.put(
        Query.Range.class,
        () -> "{'range': {'price': {'gte': %d}}}".formatted(random.nextInt(1000)));
    leaves.put(
        Query.Exists.class,
        () -> "{'exists': {'field': '%s'}}".formatted(pickChoice("stock", "notes", "offers", "v")));
    leaves.put(
        Query.Ids.class,
        () ->
            "{'ids': {'values': %s}}"
                .formatted(generateList(40, () -> "'id" + random.nextInt(900) + "'")));
    leaves.put(Query.Prefix.class, () -> "{'prefix': {'%s': 'b'}}".formatted(pickTextField()));
    leaves.put(
        Query.Wildcard.class,
        () -> "{'wildcard': {'seller': 'k*%d'}}".formatted(random.nextInt(10)));
    leaves.put(Query.Regexp.class, () -> "{'regexp': {'%s': 'r.*d'}}".formatted(pickTextField()));
    leaves.put(
        Query.Fuzzy.class,
        () -> "{'fuzzy': {'%s': %s}}".formatted(pickTextField(), generateText(1)));
    leaves.put(Query.Match.class, this::generateMatch);
    leaves.put(
        Query.MultiMatch.class,
        () ->
            "{'multi_match': {'query': %s, 'fields': ['name^2', 'notes', 'title'], 'type': '%s'}}"
                .formatted(
                    generateText(3),
                    pickChoice(
                        "best_fields",
                        "most_fields",
                        "cross_fields",
                        "phrase",
                        "phrase_prefix",
                        "bool_prefix")));
    leaves.put(
        Query.QueryString.class,
        () ->
            "{'query_string': {'query': %s, 'fields': ['name', 'notes']}}"
                .formatted(generateText(3)));
    leaves.put(
        Query.SimpleQueryString.class,
        () ->
            "{'simple_query_string': {'query': %s, 'fields': ['name', 'title']}}"
                .formatted(generateText(3)));
    leaves.put(
        Query.MoreLikeThis.class,
        () ->
            "{'more_like_this': {'fields': ['notes'], 'like': %s, 'min_term_freq': 1}}"
                .formatted(generateText(5)));
    leaves.put(
        Query.GeoDistance.class,
        () -> "{'geo_distance': {'distance': '20km', 'place': %s}}".formatted(generatePoint()));
    leaves.put(
        Query.GeoPolygon.class,
        () -> "{'geo_polygon': {'place': {'points': ['0,0', '0.5,0.1', '0.2,0.5']}}}");
    leaves.put(
        Query.GeoBoundingBox.class,
        () ->
            "{'geo_bounding_box': {'place': {'top': 0.4, 'bottom': 0.1, 'left': 0.2, 'right': 0.6}}}");
    leaves.put(
        Query.DistanceFeature.class,
        () ->
            "{'distance_feature': {'field': 'place', 'origin': %s, 'pivot': '9km'}}"
                .formatted(generatePoint()));
    leaves.put(
        Query.RankFeature.class,
        () ->
            "{'rank_feature': {'field': 'weight', %s}}"
                .formatted(
                    pickChoice(
                        "'saturation': {'pivot': 8}",
                        "'log': {'scaling_factor': 4}",
                        "'linear': {}")));
    leaves.put(
        Query.ScriptFilter.class,
        () ->
            "{'script': {'script': 'doc[`price`].value %% %d == 0'}}"
                .formatted(2 + random.nextInt(3)));
    leaves.put(
        Query.Percolate.class,
        () ->
            "{'percolate': {'field': 'alert', 'document': {'title': %s}}}"
                .formatted(generateText(4)));
    leaves.put(
        Query.Nested.class,
        () ->
            "{'nested': {'path': 'offers', 'score_mode': '%s', 'query': %s}}"
                .formatted(pickChoice("avg", "max", "sum", "none"), generateOfferFilter()));
  }

  private String generateMatch() {
    return random.nextInt(3) == 0
        ? "{'match_phrase': {'%s': {'query': '%s %s', 'slop': %d}}}"
            .formatted(pickTextField(), pickWord(), pickWord(), pickChoice(0, 0, 0, 1))
        : "{'match': {'%s': {'query': %s, 'operator': '%s'}}}"
            .formatted(pickTextField(), generateText(4), pickChoice("or", "or", "and"));
  }

  private void addCompounds() {
    compounds.put(Query.Bool.class, this::generateBool);
    compounds.put(
        Query.Boosted.class,
        () ->
            "{'bool': {'must': %s, 'boost': %s}}".formatted(generateQuery(), pickChoice(0.3, 2.0)));
    compounds.put(
        Query.Named.class,
        () -> "{'bool': {'must': %s, '_name': 'clause'}}".formatted(generateQuery()));
    compounds.put(
        Query.ConstantScore.class,
        () -> "{'constant_score': {'filter': %s}}".formatted(generateQuery()));
    compounds.put(
        Query.DisMax.class,
        () ->
            "{'dis_max': {'tie_breaker': %s, 'queries': %s}}"
                .formatted(pickChoice(0.0, 0.3), generateList(3, this::generateQuery)));
    compounds.put(
        Query.Boosting.class,
        () ->
            "{'boosting': {'positive': %s, 'negative': %s, 'negative_boost': 0.4}}"
                .formatted(generateQuery(), generateQuery()));
    compounds.put(
        Query.FunctionScore.class,
        () ->
            "{'function_score': {'query': %s, 'functions': %s, 'score_mode': '%s', 'boost_mode': '%s'%s}}"
                .formatted(
                    generateQuery(),
                    generateList(2, this::generateFunction),
                    pickChoice(ScoreFunction.ScoreMode.values()),
                    pickChoice(ScoreFunction.BoostMode.values()),
                    pickChoice("", "", "", ", 'max_boost': 2", ", 'min_score': 0.9003")));
    compounds.put(
        Query.ScriptScore.class,
        () ->
            "{'script_score': {'query': %s, 'script': %s%s}}"
                .formatted(
                    generateQuery(),
                    generateScoreScript(),
                    pickChoice("", "", ", 'min_score': 0.9003")));
    compounds.put(
        Query.Knn.class,
        () ->
            "{'knn': {'v': {'vector': %s, %s, 'filter': %s}}}"
                .formatted(
                    generateVector(), pickChoice("'k': 30", "'min_score': 0.1"), generateQuery()));
  }

  private String generateBool() {
    List<String> fields = new ArrayList<>();
    addField(fields, 55, "must", generateList(2, this::generateQuery));
    addField(fields, 35, "filter", generateQuery());
    addField(fields, 50, "should", generateList(3, this::generateQuery));
    addField(fields, 20, "must_not", generateList(2, this::generateQuery));
    return "{'bool': %s}".formatted(joinFields(fields));
  }

  private void addFormulas() {
    formulas.put(ScoreFunction.Constant.class, () -> "");
    formulas.put(
        ScoreFunction.FieldValueFactor.class,
        () ->
            ", 'field_value_factor': {'field': 'price', 'modifier': '%s'}"
                .formatted(pickChoice(ScoreFunction.Modifier.values())));
    formulas.put(
        ScoreFunction.Decay.class,
        () ->
            ", '%s': {'price': {'origin': 300, 'scale': 200}}"
                .formatted(pickChoice("gauss", "exp", "linear")));
    formulas.put(
        ScoreFunction.RandomScore.class, () -> ", 'random_score': {'seed': 3, 'field': 'price'}");
    formulas.put(
        ScoreFunction.ScriptValue.class,
        () -> ", 'script_score': {'script': %s}".formatted(generateScoreScript()));
  }

  private String generateFunction() {
    return "{'weight': %s%s%s}"
        .formatted(
            pickChoice(1.0, 0.4, 3.0),
            pickTemplate(formulas),
            random.nextInt(4) == 0 ? ", 'filter': " + pickTemplate(leaves) : "");
  }

  private String generateScoreScript() {
    return pickChoice(
        "'doc[`price`].value / (_score + 0.01)'",
        "'Math.abs(3 - _score)'",
        "'_score * 2'",
        "'doc[`price`].value'");
  }

  private void addSortKeys() {
    sortKeys.put(SortKey.Score.class, () -> "{'_score': {%s}}".formatted(generateOrder()));
    sortKeys.put(SortKey.Doc.class, () -> "{'_doc': {%s}}".formatted(generateOrder()));
    sortKeys.put(
        SortKey.Field.class,
        () ->
            "{'%s': {%s}}"
                .formatted(pickChoice("price", "stock", "dates", "tags"), generateOrder()));
    sortKeys.put(
        SortKey.Nested.class,
        () ->
            "{'offers.cost': {%s, 'nested': {'path': 'offers', 'filter': %s}}}"
                .formatted(generateOrder(), generateOfferFilter()));
    sortKeys.put(
        SortKey.GeoDistance.class,
        () -> "{'_geo_distance': {'place': %s, %s}}".formatted(generatePoint(), generateOrder()));
    sortKeys.put(
        SortKey.ScriptValue.class,
        () ->
            "{'_script': {'type': 'number', 'script': %s, %s}}"
                .formatted(generateScoreScript(), generateOrder()));
  }

  private void addMetrics() {
    metrics.put(
        AggregationType.Metric.class,
        () ->
            "{'%s': %s}"
                .formatted(
                    pickChoice("min", "max", "sum", "avg", "stats", "value_count"),
                    generateNumberSource()));
    metrics.put(
        AggregationType.Cardinality.class,
        () -> "{'cardinality': {'field': '%s'}}".formatted(pickChoice("kind", "tags", "stock")));
    metrics.put(
        AggregationType.TopHits.class,
        () ->
            "{'top_hits': {'size': 2, '_source': false%s}}"
                .formatted(pickChoice("", ", 'sort': ['price']")));
    metrics.put(
        AggregationType.ExtendedStats.class, () -> "{'extended_stats': {'field': 'stock'}}");
    metrics.put(
        AggregationType.Percentiles.class,
        () -> "{'percentiles': {'field': 'stock', 'percents': [0, 100]}}");
    metrics.put(AggregationType.GeoBounds.class, () -> "{'geo_bounds': {'field': 'place'}}");
    metrics.put(AggregationType.GeoCentroid.class, () -> "{'geo_centroid': {'field': 'place'}}");
  }

  private void addBuckets() {
    buckets.put(AggregationType.Terms.class, this::generateTerms);
    buckets.put(
        AggregationType.Range.class,
        () ->
            "{'range': {'field': 'price', 'ranges': [{'to': 400}, {'from': 300}]}%s}"
                .formatted(generateChildren()));
    buckets.put(
        AggregationType.Histogram.class,
        () -> "{%s%s}".formatted(generateHistogram(), generateChildren()));
    buckets.put(
        AggregationType.Filter.class,
        () -> "{'filter': %s%s}".formatted(generateQuery(), generateChildren()));
    buckets.put(
        AggregationType.Filters.class,
        () ->
            "{'filters': {'other_bucket': true, 'filters': %s}%s}"
                .formatted(generateList(2, this::generateQuery), generateChildren()));
    buckets.put(
        AggregationType.Missing.class,
        () -> "{'missing': {'field': 'stock'}%s}".formatted(generateChildren()));
    buckets.put(
        AggregationType.Nested.class,
        () ->
                // The outer terms repeat a document, and the inner ones are many enough to be
                // partitioned.
                """
{'terms': {'field': 'dates'}, 'aggs': {'a': {'terms': {'field': 'tags', 'size': 3}, 'aggs': {'a':
  {'nested': {'path': 'offers'}, 'aggs': {'a': {'filter': %s}}}}}}}"""
                .formatted(generateOfferFilter()));
    buckets.put(
        AggregationType.ReverseNested.class,
        () ->
            "{'nested': {'path': 'offers'}, 'aggs': {'a': {'terms': {'field': 'offers.shop', 'size': 2}, 'aggs': {'a': {'reverse_nested': {}%s}}}}}"
                .formatted(generateChildren()));
    buckets.put(
        AggregationType.Composite.class,
        () ->
            aggregationDepth < 2
                ? generateTerms()
                : "{'composite': {'size': %d, 'sources': [{'x': {%s}}, {'y': {'terms': {'field': 'kind', 'missing_bucket': true}}}]}%s}"
                    .formatted(pickChoice(2, 9), generateHistogram(), generateChildren()));
    buckets.put(
        AggregationType.Pipeline.class,
        () -> generatePipeline("'cumulative_sum': {'buckets_path': '_count'}"));
    buckets.put(
        AggregationType.BucketSort.class,
        () -> generatePipeline("'bucket_sort': {'sort': ['_count'], 'size': 2}"));
    buckets.put(
        AggregationType.BucketScript.class,
        () ->
            generatePipeline(
                "'bucket_script': {'buckets_path': {'n': '_count'}, 'script': 'params.n * 2'}"));
  }

  private String generatePipeline(String pipeline) {
    return "{%s, 'aggs': {'a': {%s}}}".formatted(generateHistogram(), pipeline);
  }

  private String generateTerms() {
    return "{'terms': {'field': '%s', 'size': %d, 'min_doc_count': %d, 'order': %s}, 'aggs': {'best': {'max': %s}, 'a': %s}}"
        .formatted(
            pickChoice("kind", "tags", "seller", "dates"),
            pickChoice(1, 3),
            // Empty buckets at each of several levels would multiply beyond the memory limit.
            pickChoice(aggregationDepth < 2 ? 1 : 0, 1, 1, 1),
            pickChoice(
                "{'_count': 'desc'}",
                "{'_key': 'desc'}",
                "{'best': 'desc'}",
                "[{'_count': 'desc'}, {'_key': 'desc'}, {'best': 'asc'}]"),
            generateNumberSource(),
            generateAggregation());
  }

  private String generateHistogram() {
    return random.nextInt(3) == 0
        ? "'histogram': {'field': 'price', 'interval': 300}"
        : "'date_histogram': {'field': 'dates', %s, 'time_zone': '%s'}"
            .formatted(
                pickChoice(
                    "'calendar_interval': 'day'",
                    "'calendar_interval': 'week'",
                    "'fixed_interval': '1d'"),
                pickChoice("UTC", "America/St_Johns"));
  }

  private String generateNumberSource() {
    return pickChoice("{'field': 'price'}", "{'field': 'stock'}", "{'script': '_score'}");
  }

  private String generateChildren() {
    return random.nextInt(4) == 0 ? "" : ", 'aggs': {'a': %s}".formatted(generateAggregation());
  }

  private String generateAggregation() {
    aggregationDepth--;
    int choice = aggregationDepth < 0 ? 0 : random.nextInt(6);
    String aggregation =
        choice == 0 ? pickTemplate(metrics) : choice < 3 ? generateTerms() : pickTemplate(buckets);
    aggregationDepth++;
    return aggregation;
  }

  /** Half of the leaves score by terms, for which most shortcuts exist. */
  private String generateQuery() {
    queryDepth--;
    String query =
        queryDepth >= 0 && random.nextInt(4) > 0
            ? pickTemplate(compounds)
            : random.nextBoolean() ? generateMatch() : pickTemplate(leaves);
    queryDepth++;
    return query;
  }

  private String generateOfferFilter() {
    return "{'range': {'offers.cost': {'lt': %d}}}".formatted(random.nextInt(50));
  }

  private String generateOrder() {
    return pickChoice("'order': 'asc'", "'order': 'desc'");
  }

  private String generatePoint() {
    return "{'lat': %s, 'lon': %s}"
        .formatted(random.nextInt(600) / 1000.0, random.nextInt(600) / 1000.0);
  }

  private String generateVector() {
    return "[%d, %d, %d]".formatted(random.nextInt(9), random.nextInt(9), random.nextInt(9));
  }

  private String generateKeyword(int valueCount) {
    return "'k" + random.nextInt(valueCount) + "'";
  }

  private String generateText(int maxWordCount) {
    return Stream.generate(this::pickWord)
        .limit(1 + random.nextInt(maxWordCount))
        .collect(Collectors.joining(" ", "'", "'"));
  }

  private String generateList(int maxLength, Supplier<String> element) {
    return Stream.generate(element).limit(1 + random.nextInt(maxLength)).toList().toString();
  }

  private String pickWord() {
    return WORDS[random.nextInt(1 + random.nextInt(WORDS.length))];
  }

  private String pickTextField() {
    return pickChoice("name", "notes", "title");
  }

  private String pickTemplate(Map<Class<?>, Supplier<String>> templates) {
    return List.copyOf(templates.values()).get(random.nextInt(templates.size())).get();
  }

  @SafeVarargs
  private <T> T pickChoice(T... choices) {
    return choices[random.nextInt(choices.length)];
  }

  private void addField(List<String> fields, int percent, String name, Object value) {
    if (random.nextInt(100) < percent) {
      fields.add("'" + name + "': " + value);
    }
  }

  private static String joinFields(List<String> fields) {
    return "{" + String.join(", ", fields) + "}";
  }
}
