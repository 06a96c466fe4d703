package wulan.engine.search;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Generates listings and search bodies, with many ties, missing values and nested clauses. */
final class RandomSearches {
  static final String PROPERTIES =
      """
      {"title": {"type": "text"}, "body": {"type": "text"}, "plain": {"type": "text", "norms": false},
       "kind": {"type": "keyword"}, "tags": {"type": "keyword"}, "seller": {"type": "keyword"},
       "price": {"type": "long"}, "rating": {"type": "float"}, "stock": {"type": "integer"},
       "sizes": {"type": "integer"}, "time": {"type": "date"}, "sold": {"type": "boolean"},
       "place": {"type": "geo_point"},
       "parts": {"type": "nested", "properties": {"name": {"type": "keyword"}}}}""";

  private static final double[][] CENTERS = {
    {-6.2, 106.8}, {-6.2, 106.8}, {0, 179.99}, {89.9, 10}, {40, -74}
  };

  private final SplittableRandom random;
  private final boolean hasNestedDocuments;
  private int documentCount;

  RandomSearches(SplittableRandom random) {
    this.random = random;
    this.hasNestedDocuments = random.nextInt(3) == 0;
  }

  String generateDocument() {
    List<String> fields = new ArrayList<>();
    addField(fields, 97, "title", generateText(6));
    addField(fields, 80, "body", generateText(60));
    addField(fields, 30, "plain", generateText(4));
    addField(fields, 95, "kind", generateKeyword(6));
    addField(fields, 50, "tags", "[" + generateKeyword(40) + "," + generateKeyword(40) + "]");
    addField(fields, 99, "seller", generateKeyword(300));
    addField(fields, 100, "price", generatePrice());
    addField(fields, 70, "rating", random.nextInt(-10, 50) / 10f);
    addField(fields, 50, "stock", random.nextInt(-3, 4));
    addField(fields, 40, "sizes", "[" + random.nextInt(9) + "," + random.nextInt(9) + "]");
    addField(fields, 100, "time", 100_000 + 1_000L * (documentCount++ / 3));
    addField(fields, 90, "sold", random.nextInt(5) == 0);
    addField(fields, 90, "place", generatePoint());
    addField(
        fields,
        hasNestedDocuments ? 30 : 0,
        "parts",
        "[{\"name\":" + generateKeyword(4) + "},{\"name\":\"k9\"}]");
    return "{" + String.join(",", fields) + "}";
  }

  String generateBody() {
    List<String> fields = new ArrayList<>();
    addField(fields, 95, "query", generateQuery(3));
    addField(fields, 15, "post_filter", generateQuery(1));
    addField(fields, 70, "size", pickChoice(0, 1, 3, 20, 20, 150));
    addField(fields, 20, "from", random.nextInt(40));
    boolean rescores = random.nextInt(20) == 0;
    addField(
        fields,
        rescores ? 100 : 0,
        "rescore",
        "{\"window_size\":30,\"query\":{\"rescore_query\":" + generateQuery(0) + "}}");
    addField(fields, 6, "min_score", pickChoice(0.5, 1, 2.5));
    addField(fields, 8, "terminate_after", pickChoice(1, 40, 700));
    addField(fields, 5, "track_scores", true);
    addField(
        fields,
        rescores ? 0 : 50,
        "sort",
        "["
            + generateSortKey()
            + (random.nextInt(3) == 0
                ? ","
                    + pickChoice(
                        generateSortKey(),
                        "\"_id\"",
                        "{\"kind\":{\"missing\":\"k3\"}}",
                        "\"seller\"",
                        "{\"tags\":\"desc\"}")
                : "")
            + "]");
    addField(fields, 50, "track_total_hits", pickChoice("true", "false", "50"));
    addField(
        fields,
        rescores ? 0 : 8,
        "collapse",
        "{\"field\":\"" + pickChoice("seller", "kind", "stock") + "\"}");
    addField(
        fields,
        20,
        "aggs",
        """
        {"kinds": {"terms": {"field": "kind"}, "aggs": {"highest": {"max": {"field": "price"}}}},
         "tags": {"terms": {"field": "tags", "size": 50}}, "sellers": {"terms": {"field": "seller", "size": 400}},
         "prices": {"range": {"field": "price", "ranges": [{"to": 10}, {"from": 5, "to": 900}, {"from": 900}]}},
         "stock": {"stats": {"field": "stock"}}, "sizes": {"terms": {"field": "sizes"}}%s}"""
            .formatted(pickChoice("", "", ",\"best\": {\"top_hits\": {\"size\": 2}}")));
    return "{" + String.join(",", fields) + "}";
  }

  /** Returns a search of terms and column filters with a low count limit, which prunes the most. */
  String generatePrunedBody() {
    List<String> clauses = new ArrayList<>();
    addField(clauses, 65, "must", generateTermQuery(2));
    addField(clauses, 10, "should", generateTermQuery(1));
    addField(clauses, 10, "must_not", generateLeaf(14, 22));
    addField(
        clauses,
        70,
        "filter",
        "[" + generateLeaf(14, 22) + pickChoice("", "," + generateLeaf(14, 19)) + "]");
    List<String> fields = new ArrayList<>();
    addField(fields, 100, "query", "{\"bool\":{" + String.join(",", clauses) + "}}");
    addField(fields, 10, "post_filter", generateLeaf(14, 22));
    addField(fields, 70, "size", pickChoice(1, 3, 20, 20, 150));
    addField(fields, 45, "sort", "[" + generateSortKey() + pickChoice("", "", ",\"time\"") + "]");
    addField(fields, 90, "track_total_hits", pickChoice("false", "50", "700", "2500"));
    return "{" + String.join(",", fields) + "}";
  }

  /** Returns an autocomplete or fuzzy search, a deep page, or a rescored or faceted search. */
  String generateSiteBody() {
    List<String> clauses = new ArrayList<>();
    addField(clauses, 80, pickChoice("must", "must", "must", "filter"), generateExpandedQuery());
    addField(clauses, 10, "should", generateExpandedQuery());
    addField(clauses, 5, "must_not", generateExpandedQuery());
    String query =
        "{\"bool\":{\"must\":{\"bool\":{%s}},\"filter\":[%s]}}"
            .formatted(
                String.join(",", clauses),
                pickChoice(
                    "", generateLeaf(14, 22), generateLeaf(14, 16) + "," + generateLeaf(17, 19)));
    List<String> fields = new ArrayList<>();
    addField(fields, 100, "query", random.nextInt(3) == 0 ? generateExpandedQuery() : query);
    addField(fields, 70, "track_total_hits", pickChoice("false", "50", "700"));
    switch (random.nextInt(6)) {
      case 0 -> {
        addField(fields, 100, "from", pickChoice(300, 1_000, 4_000));
        addField(
            fields, 70, "sort", "[" + generateSortKey() + pickChoice("", "", ",\"time\"") + "]");
      }
      case 1 ->
          addField(
              fields,
              100,
              "rescore",
              "{\"window_size\":%d,\"query\":{\"score_mode\":\"%s\",\"rescore_query\":%s}}"
                  .formatted(
                      pickChoice(5, 500), pickChoice("total", "multiply"), generateTermQuery(1)));
      case 2 ->
          addField(
              fields,
              100,
              "aggs",
              """
              {"kinds": {"terms": {"field": "kind"}}, "sold": {"terms": {"field": "sold"}},
               "prices": {"range": {"field": "price", "ranges": [{"to": %d}, {"from": %d, "to": %d}]}}}"""
                  .formatted(generatePrice(), generatePrice() / 8, generatePrice()));
      default -> {}
    }
    return "{" + String.join(",", fields) + "}";
  }

  /** Returns a query with a prefix or with fuzzy terms. */
  private String generateExpandedQuery() {
    String field = pickChoice("title", "title", "body", "plain");
    return switch (random.nextInt(5)) {
      case 0, 1 ->
          "{\"match_bool_prefix\":{\"%s\":{\"query\":%s,\"boost\":%s,%s}}}"
              .formatted(field, generateText(3), generateBoost(), generateOperator());
      case 2 ->
          "{\"prefix\":{\"%s\":\"%s\"}}"
              .formatted(pickChoice(field, "tags"), pickChoice("", "w", "w2", "k1", "x"));
      default ->
          "{\"match\":{\"%s\":{\"query\":%s,\"fuzziness\":%s,\"max_expansions\":%d,\"prefix_length\":%d,%s}}}"
              .formatted(
                  field,
                  generateText(2),
                  pickChoice("1", "2", "\"AUTO\""),
                  pickChoice(3, 50),
                  pickChoice(0, 0, 2),
                  generateOperator());
    };
  }

  private String generateTermQuery(int depth) {
    return switch (random.nextInt(depth == 0 ? 4 : 0, 9)) {
      case 4 -> generatePhrase();
      case 0, 1 -> generateFunctionScore(generateTermQuery(depth - 1));
      case 2 ->
          "{\"bool\":{\"%s\":%s,\"should\":[%s,%s]}}"
              .formatted(
                  pickChoice("must", "filter", "must_not"),
                  generateTermQuery(0),
                  generateTermQuery(depth - 1),
                  generateLeaf(14, 16));
      case 3 ->
          "{\"dis_max\":{\"tie_breaker\":%s,\"queries\":[%s,%s,%s]}}"
              .formatted(
                  pickChoice(0, 0.3, 1),
                  generateTermQuery(depth - 1),
                  generateTermQuery(0),
                  generateTermQuery(0));
      default -> generateLeaf(8, 14);
    };
  }

  private String generatePhrase() {
    String words =
        Stream.generate(() -> "w" + (int) Math.exp(random.nextDouble(2)))
            .limit(pickChoice(2, 2, 3))
            .collect(Collectors.joining(" "));
    return "{\"multi_match\":{\"type\":\"phrase\",\"query\":\"%s\",\"fields\":%s}}"
        .formatted(words, pickChoice("[\"body\"]", "[\"plain\"]", "[\"title^3\",\"body\"]"));
  }

  private String generateLeaf(int firstKind, int endKind) {
    return generateQuery(0, random.nextInt(firstKind, endKind));
  }

  private String generateQuery(int depth) {
    return generateQuery(depth, random.nextInt(depth == 0 ? 8 : -2, 27));
  }

  private String generateQuery(int depth, int kind) {
    return switch (kind) {
      case -2, -1 -> generateFunctionScore(generateQuery(depth - 1));
      case 0, 1, 2, 3, 4, 5 -> generateBool(depth);
      case 6 ->
          "{\"dis_max\":{\"tie_breaker\":%s,\"queries\":%s}}"
              .formatted(pickChoice(0, 0.3, 1), generateQueries(depth - 1, 1));
      case 7 ->
          "{\"constant_score\":{\"boost\":%s,\"filter\":%s}}"
              .formatted(generateBoost(), generateQuery(depth - 1));
      case 8, 9, 10 ->
          "{\"match\":{\"%s\":{\"query\":%s,\"boost\":%s,%s}}}"
              .formatted(
                  pickChoice("title", "body", "plain"),
                  generateText(4),
                  generateBoost(),
                  generateOperator());
      case 11, 12, 13 ->
          "{\"multi_match\":{\"query\":%s,\"fields\":[\"title^3\",\"body\"],\"type\":\"%s\",\"tie_breaker\":%s,%s}}"
              .formatted(
                  generateText(3),
                  pickChoice("best_fields", "best_fields", "most_fields", "cross_fields"),
                  pickChoice(0, 0, 0.4),
                  generateOperator());
      case 14, 15 ->
          "{\"term\":{\"%s\":%s}}"
              .formatted(pickChoice("kind", "kind", "tags", "seller"), generateKeyword(6));
      case 16 ->
          "{\"terms\":{\"%s\":[%s,%s]}}"
              .formatted(pickChoice("kind", "tags"), generateKeyword(7), generateKeyword(40));
      case 17, 18 ->
          "{\"range\":{\"price\":{\"%s\":%d,\"%s\":%d}}}"
              .formatted(
                  pickChoice("gt", "gte"),
                  generatePrice() / 8,
                  pickChoice("lt", "lte"),
                  generatePrice());
      case 19 ->
          "{\"range\":{\"%s\":{\"%s\":%d}}}"
              .formatted(
                  pickChoice("rating", "stock", "sizes"),
                  pickChoice("gt", "lte"),
                  random.nextInt(-2, 5));
      case 20, 21 ->
          "{\"geo_distance\":{\"distance\":\"%skm\",\"place\":%s}}"
              .formatted(pickChoice(1, 12.5, 30, 3_000, 19_000), generatePoint());
      case 22 -> "{\"match_phrase\":{\"body\":%s}}".formatted(generateText(2));
      case 24 -> generateBox(pickChoice(CENTERS));
      case 23 ->
          "{\"match\":{\"title\":{\"query\":%s,\"fuzziness\":1}}}".formatted(generateText(2));
      default ->
          pickChoice(
              "{\"match_all\":{}}",
              "{\"match_none\":{}}",
              "{\"term\":{\"sold\":false}}",
              "{\"exists\":{\"field\":\"body\"}}",
              "{\"exists\":{\"field\":\"stock\"}}",
              "{\"prefix\":{\"seller\":\"k1\"}}",
              "{\"regexp\":{\"seller\":\"k[0-9]+[27]\"}}",
              "{\"range\":{\"tags\":{\"gt\":\"k2\",\"lte\":\"k31x\"}}}",
              "{\"range\":{\"seller\":{\"gte\":\"k19\",\"lt\":\"k4\"}}}",
              "{\"terms\":{\"seller\":%s}}"
                  .formatted(Stream.generate(() -> generateKeyword(400)).limit(90).toList()),
              "{\"constant_score\":{\"filter\":{\"nested\":{\"path\":\"parts\",\"query\":{\"terms\":{\"parts.name\":[\"k2\",\"k0\"]}}}}}}",
              "{\"term\":{\"stock\":1}}",
              "{\"boosting\":{\"positive\":{\"range\":{\"price\":{\"gt\":9,\"boost\":2}}},\"negative\":{\"terms\":{\"sizes\":[2,5]}},\"negative_boost\":0.5}}",
              "{\"geo_polygon\":{\"place\":{\"points\":[\"-6.1,106.7\",\"-6.3,106.7\",\"-6.2,106.9\"]}}}",
              "{\"terms\":{\"sizes\":[7,1,3]}}",
              "{\"distance_feature\":{\"field\":\"place\",\"origin\":\"-6.2,106.8\",\"pivot\":\"9km\"}}",
              "{\"range\":{\"time\":{\"gte\":300000}}}",
              "{\"nested\":{\"path\":\"parts\",\"query\":{\"term\":{\"parts.name\":\"k1\"}}}}",
              "{\"function_score\":{\"query\":{\"match\":{\"title\":\"w1 w2\"}},\"field_value_factor\":{\"field\":\"time\",\"modifier\":\"log1p\"}}}");
    };
  }

  private String generateBool(int depth) {
    List<String> fields = new ArrayList<>();
    addField(fields, 55, "must", generateQueries(depth - 1, 1));
    addField(fields, 45, "filter", generateQueries(depth - 1, 1));
    addField(fields, 45, "should", generateQueries(depth - 1, 2));
    addField(fields, 15, "must_not", generateQuery(0));
    addField(fields, 12, "minimum_should_match", random.nextInt(3));
    addField(fields, 15, "boost", generateBoost());
    return "{\"bool\":{" + String.join(",", fields) + "}}";
  }

  private String generateFunctionScore(String query) {
    String functions =
        Stream.generate(this::generateFunction)
            .limit(pickChoice(1, 1, 2, 3))
            .collect(Collectors.joining(","));
    return "{\"function_score\":{\"query\":%s,\"functions\":[%s],\"score_mode\":\"%s\",\"boost_mode\":\"%s\"}}"
        .formatted(
            query,
            functions,
            pickChoice("multiply", "multiply", "multiply", "sum", "avg", "first", "max", "min"),
            pickChoice("multiply", "multiply", "multiply", "replace", "sum", "avg", "max", "min"));
  }

  private String generateFunction() {
    List<String> fields = new ArrayList<>();
    addField(fields, 20, "filter", generateQuery(0));
    addField(fields, 100, "weight", pickChoice(1, 1, 0.4, 3));
    if (random.nextInt(3) == 0) {
      String field = pickChoice("time", "time", "sizes", "price", "rating", "stock");
      boolean isNonNegative = field.equals("time") || field.equals("sizes");
      fields.add(
          "\"field_value_factor\":{\"field\":\"%s\",\"missing\":7,\"factor\":%s,\"modifier\":\"%s\"}"
              .formatted(
                  field,
                  pickChoice(1, 0.01, 3.5),
                  isNonNegative
                      ? pickChoice("none", "log1p", "log2p", "ln1p", "ln2p", "sqrt")
                      : "square"));
      return "{" + String.join(",", fields) + "}";
    }
    addField(
        fields,
        80,
        pickChoice("exp", "gauss", "linear"),
        pickChoice(
            "{\"time\":{\"origin\":\"900000\",\"scale\":\"60s\",\"offset\":\"5s\"}}",
            "{\"price\":{\"origin\":300,\"scale\":200,\"decay\":0.2}}",
            "{\"sizes\":{\"origin\":2,\"scale\":3},\"multi_value_mode\":\"avg\"}"));
    return "{" + String.join(",", fields) + "}";
  }

  private String generateBox(double[] center) {
    double right = center[1] + random.nextDouble(0.2);
    return "{\"geo_bounding_box\":{\"place\":{\"top\":%s,\"bottom\":%s,\"left\":%s,\"right\":%s}}}"
        .formatted(
            Math.min(90, center[0] + random.nextDouble(0.2)),
            center[0] - random.nextDouble(0.2),
            center[1] - random.nextDouble(0.2),
            right > 180 ? right - 360 : right);
  }

  private String generateQueries(int depth, int minCount) {
    return Stream.generate(() -> generateQuery(depth))
        .limit(minCount + random.nextInt(2))
        .collect(Collectors.joining(",", "[", "]"));
  }

  private String generateSortKey() {
    String order = "\"order\":\"" + pickChoice("asc", "desc") + "\"";
    return switch (random.nextInt(11)) {
      case 6 -> "{\"%s\":{%s}}".formatted(pickChoice("seller", "tags"), order);
      case 0 -> "{\"_score\":{" + order + "}}";
      case 1 -> "{\"_doc\":{" + order + "}}";
      case 2, 3 ->
          "{\"_geo_distance\":{\"place\":%s,\"unit\":\"%s\",%s}}"
              .formatted(generatePoint(), pickChoice("m", "km"), order);
      case 4 ->
          "{\"%s\":{%s,\"missing\":%s}}"
              .formatted(pickChoice("rating", "stock"), order, pickChoice("\"_first\"", "1"));
      case 5 ->
          "{\"%s\":{%s,\"mode\":\"%s\"}}"
              .formatted(pickChoice("sizes", "price"), order, pickChoice("max", "avg"));
      default ->
          "{\"%s\":{%s}}"
              .formatted(
                  pickChoice("price", "price", "time", "time", "rating", "stock", "sold"), order);
    };
  }

  private String generateOperator() {
    return pickChoice(
        "\"operator\":\"or\"",
        "\"operator\":\"or\"",
        "\"operator\":\"and\"",
        "\"minimum_should_match\":2");
  }

  private double generateBoost() {
    return pickChoice(1.0, 1.0, 2.0, 0.3, 1.7, 0.0);
  }

  private long generatePrice() {
    return Math.round(Math.exp(random.nextDouble(random.nextInt(20) == 0 ? 43 : 12)))
        * (random.nextInt(30) == 0 ? -1 : 1);
  }

  private String generatePoint() {
    double[] center = pickChoice(CENTERS);
    double longitude = center[1] + random.nextDouble(-0.2, 0.2);
    return "{\"lat\":%s,\"lon\":%s}"
        .formatted(
            Math.min(90, center[0] + random.nextDouble(-0.2, 0.2)),
            longitude > 180 ? longitude - 360 : longitude);
  }

  private String generateKeyword(int valueCount) {
    return "\"k" + random.nextInt(valueCount) + "\"";
  }

  private String generateText(int maxWordCount) {
    return Stream.generate(() -> "w" + (int) Math.exp(random.nextDouble(6)))
        .limit(random.nextInt(1, maxWordCount + 1))
        .collect(Collectors.joining(" ", "\"", "\""));
  }

  private void addField(List<String> fields, int percent, String name, Object value) {
    if (random.nextInt(100) < percent) {
      fields.add("\"" + name + "\":" + value);
    }
  }

  @SafeVarargs
  private <T> T pickChoice(T... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
