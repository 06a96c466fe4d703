package wulan.server.query;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;
import wulan.runtime.Json;

/**
 * Generates documents, queries, sorts and aggregations for one mapping from a seed. It avoids the
 * cases in which OpenSearch contradicts itself, which docs/queries.md lists.
 */
final class RandomRequests {
  private static final String INDEX_DEFINITION =
      """
      {"settings": {"number_of_shards": SHARD_COUNT, "number_of_replicas": 0, "refresh_interval": -1, "analysis": {
         "filter": {"stops": {"type": "stop", "stopwords": ["dan", "di"]},
                    "synonyms": {"type": "synonym_graph", "synonyms": ["hp, ponsel", "rice cooker, penanak nasi"]}},
         "normalizer": {"folded": {"type": "custom", "filter": ["lowercase"]}},
         "analyzer": {"indexing": {"tokenizer": "standard", "filter": ["lowercase", "stops"]},
                      "searching": {"tokenizer": "standard", "filter": ["lowercase", "synonyms", "stops"]}}}},
       "mappings": {"properties": {
         "id": {"type": "keyword"},
         "title": {"type": "text", "analyzer": "indexing", "search_analyzer": "searching"},
         "body": {"type": "text"}, "note": {"type": "text"},
         "city": {"type": "keyword", "fields": {"folded": {"type": "keyword", "normalizer": "folded"}}},
         "tags": {"type": "keyword"}, "code": {"type": "keyword", "index": false},
         "price": {"type": "long"}, "sizes": {"type": "integer"}, "rating": {"type": "float"},
         "weight": {"type": "double"}, "sold": {"type": "boolean"}, "posted": {"type": "date"},
         "address": {"type": "ip"}, "location": {"type": "geo_point"},
         "parts": {"type": "nested", "properties": {
           "name": {"type": "keyword"}, "text": {"type": "text"}, "count": {"type": "integer"}}}}}}
      """;

  private static final String[] WORDS =
      ("hp ponsel rice cooker penanak nasi dan di sepatu sepeda Sepeda murah merah meja baru bekas"
              + " kamera kemeja celana pendek 12 anak")
          .split(" ");
  private static final String[] CITIES = {
    "Depok", "depok", "Bandung", "Jakarta Utara", "Medan", "Malang"
  };
  private static final String[] KEYWORD_FIELDS = {"city", "city.folded", "tags", "code"};
  private static final String[] NUMBER_FIELDS = {"price", "sizes", "rating", "weight"};
  private static final String[] ZONES = {
    "Z", "+07:00", "Europe/Berlin", "America/Sao_Paulo", "Asia/Kolkata"
  };

  private final Random random;

  RandomRequests(long seed) {
    random = new Random(seed);
  }

  static String createIndexDefinition(int shardCount) {
    return INDEX_DEFINITION.replace("SHARD_COUNT", Integer.toString(shardCount));
  }

  ObjectNode createDocument(int number) {
    ObjectNode document = createObject("id", "d%04d".formatted(number));
    for (String field :
        "title body note city tags code price sizes rating weight sold posted address location parts"
            .split(" ")) {
      if (random.nextInt(8) > 0) {
        Object value =
            switch (field) {
              case "title" -> createText(6);
              case "body" -> String.join(". ", repeat(6, () -> "Ada " + createText(14)));
              case "note" -> repeat(2, () -> createText(4));
              case "tags", "sizes" -> repeat(3, () -> createValue(field));
              case "location" -> createPoint();
              case "parts" ->
                  repeat(
                      3,
                      () ->
                          createObject(
                              "name",
                              pick(CITIES),
                              "text",
                              createText(3),
                              "count",
                              random.nextInt(5)));
              default -> createValue(field);
            };
        document.set(field, Json.MAPPER.valueToTree(value));
      }
    }
    return document;
  }

  /** Returns a search that returns every match, so that ties in score do not matter. */
  ObjectNode createQuerySearch() {
    return createObject(
        "size",
        1000,
        "_source",
        false,
        "query",
        createQuery(2),
        "sort",
        random.nextInt(4) > 0 ? null : List.of(createSortKey(), "id"));
  }

  ObjectNode createAggregationSearch() {
    return createObject(
        "size",
        0,
        "query",
        maybe(createObject("match", createObject("body", createText(1)))),
        "aggs",
        createAggregations(2));
  }

  ObjectNode createHighlightSearch() {
    ObjectNode options =
        createObject(
            "fragment_size",
            maybe(pick(0, 10, 30, 60)),
            "number_of_fragments",
            maybe(pick(0, 1, 2)),
            "no_match_size",
            maybe(20),
            "require_field_match",
            maybe(false),
            "order",
            maybe("score"),
            "boundary_scanner",
            maybe(pick("sentence", "sentence", "word")));
    return createObject(
        "size",
        5,
        "_source",
        false,
        "sort",
        "id",
        "query",
        createTextQuery(),
        "highlight",
        createObject(
            "fields",
            createObject("title", options, "body", options, "note", options, "city", options)));
  }

  private ObjectNode createQuery(int depth) {
    Supplier<ObjectNode> child = () -> createQuery(depth - 1);
    return switch (random.nextInt(depth == 0 ? 6 : 12)) {
      case 0, 1, 2 -> createTextQuery();
      case 3, 4, 5 -> createValueQuery();
      case 6, 7 ->
          createCompound(
              "bool",
              "must",
              maybe(repeat(2, child)),
              "should",
              maybe(repeat(3, child)),
              "filter",
              maybe(child.get()),
              "must_not",
              maybe(child.get()),
              "minimum_should_match",
              maybe(pick("1", "2", "50%", "-1")));
      case 8 -> createCompound("dis_max", "queries", repeat(3, child), "tie_breaker", maybe(0.3));
      case 9 ->
          random.nextBoolean()
              ? createCompound("constant_score", "filter", child.get())
              : createCompound(
                  "boosting",
                  "positive",
                  child.get(),
                  "negative",
                  child.get(),
                  "negative_boost",
                  0.25);
      case 10 ->
          createCompound(
              "nested",
              "path",
              "parts",
              "score_mode",
              maybe(pick("sum", "min", "max", "none")),
              "query",
              pick(
                  createObject("match", createObject("parts.text", createText(2))),
                  createObject("term", createObject("parts.name", pick(CITIES)))));
      default ->
          createCompound(
              "function_score",
              "query",
              maybe(child.get()),
              "functions",
              repeat(3, this::createScoreFunction),
              "score_mode",
              maybe(pick("sum", "avg", "first", "max", "min")),
              "boost_mode",
              maybe(pick("replace", "sum", "avg", "max", "min")),
              "max_boost",
              maybe(2.5),
              "min_score",
              maybe(maybe(0.77)));
    };
  }

  private ObjectNode createTextQuery() {
    String field = pick("title", "title", "body", "note");
    String word = pick(WORDS);
    List<String> fields =
        Stream.of("title^2", "body", "note", "city").filter(_ -> random.nextInt(3) > 0).toList();
    String operator = maybe("and");
    return switch (random.nextInt(11)) {
      case 0, 1 ->
          createLeaf(
              "match",
              random.nextInt(6) > 0 ? field : pick(KEYWORD_FIELDS),
              "query",
              createText(4),
              "operator",
              operator,
              "minimum_should_match",
              maybe(pick("2", "75%", "2<-1")),
              "fuzziness",
              maybe(maybe(pick("AUTO", "1"))),
              "zero_terms_query",
              maybe("all"));
      case 2 -> createLeaf("match_phrase", field, "query", createText(3), "slop", maybe(2));
      case 3 ->
          createLeaf(
              "match_phrase_prefix",
              field,
              "query",
              pick("", createText(2) + " ") + word.substring(0, 2),
              "slop",
              field.equals("title") ? null : maybe(1));
      case 4 ->
          createLeaf(
              "match_bool_prefix",
              field,
              "query",
              createText(2) + " " + word.substring(0, 2) + pick("", "", " "),
              "operator",
              operator);
      case 5, 6 ->
          createCompound(
              "multi_match",
              "query",
              createText(3),
              "fields",
              fields,
              "operator",
              operator,
              "type",
              pick(
                  "best_fields",
                  "most_fields",
                  "cross_fields",
                  "phrase",
                  "phrase_prefix",
                  "bool_prefix"),
              "tie_breaker",
              maybe(0.3),
              "minimum_should_match",
              maybe("2"));
      case 7 ->
          createCompound(
              "query_string",
              "query",
              createSyntax(true),
              "fields",
              fields,
              "default_operator",
              operator,
              "analyze_wildcard",
              maybe(true),
              "minimum_should_match",
              maybe(maybe("2")),
              "type",
              maybe(pick("most_fields", "cross_fields")));
      case 8 ->
          createCompound(
              "simple_query_string",
              "query",
              createSyntax(false),
              "fields",
              fields,
              "default_operator",
              operator,
              "analyze_wildcard",
              maybe(true),
              "minimum_should_match",
              maybe(maybe("2")));
      case 9 ->
          createLeaf(
              "fuzzy",
              pick(field, "tags"),
              "value",
              word.replace('e', 'a'),
              "fuzziness",
              maybe(1),
              "prefix_length",
              maybe(1));
      default -> {
        String type = pick("prefix", "wildcard", "regexp", "term");
        String text = pick(word, pick(CITIES));
        String suffix = type.equals("wildcard") ? "?*" : type.equals("regexp") ? "[a-m].*" : "";
        yield createLeaf(
            type,
            pick(field, pick("city", "city.folded", "tags")),
            "value",
            type.equals("term") ? text : text.substring(0, 2) + suffix,
            "case_insensitive",
            maybe(true));
      }
    };
  }

  private String createSyntax(boolean isLuceneSyntax) {
    Supplier<String> clause =
        () ->
            pick("", "", "", "+", "-")
                + (isLuceneSyntax ? pick("", "", "", "title:", "body:", "city:") : "")
                + pick(
                    pick(WORDS),
                    pick(WORDS),
                    '"' + createText(2) + '"' + pick("", "~1"),
                    pick(WORDS).substring(0, 2) + "*",
                    pick(WORDS) + "~1",
                    "(" + createText(2) + ")",
                    isLuceneSyntax ? pick("k?me*", "*", "[m TO n}", "meja^3") : "12");
    return String.join(
            isLuceneSyntax ? pick(" ", " ", " AND ", " OR ") : pick(" ", " | ", " + "),
            repeat(3, clause))
        + (isLuceneSyntax ? pick("", "", " price:>=500", " _exists_:tags") : "");
  }

  private ObjectNode createValueQuery() {
    String field = pickValueField();
    return switch (random.nextInt(9)) {
      case 0, 1 -> createLeaf("term", field, "value", createValue(field));
      case 2 -> createCompound("terms", field, repeat(4, () -> createValue(field)));
      case 3, 4 ->
          createLeaf(
              "range",
              field,
              pick("gt", "gte"),
              maybe(createValue(field)),
              pick("lt", "lte"),
              createValue(field));
      case 5 ->
          createLeaf(
              "range",
              "posted",
              pick("gt", "gte", "lt", "lte"),
              "2025-0%d-11".formatted(1 + random.nextInt(9)) + pick("", "||/M", "||-3d/w"),
              "time_zone",
              maybe(pick(ZONES)));
      case 6 ->
          pick(
              createCompound("exists", "field", pick(field, "title", "parts", "location", "c*")),
              createCompound("ids", "values", List.of("d0003", "d0017", "none")));
      case 7 ->
          createCompound(
              "geo_distance", "location", createPoint(), "distance", pick("20km", "30mi", "50000"));
      default ->
          createCompound(
              "geo_bounding_box",
              "location",
              createObject(
                  "top_left",
                  "-6.2,106.3",
                  "bottom_right",
                  List.of(106.4 + random.nextDouble(), -6.8)));
    };
  }

  private ObjectNode createScoreFunction() {
    String curve = pick("gauss", "exp", "linear");
    ObjectNode function =
        switch (random.nextInt(5)) {
          case 0 -> createObject("weight", 3);
          case 1 ->
              createObject(
                  "field_value_factor",
                  createObject(
                      "field",
                      pick(NUMBER_FIELDS),
                      "missing",
                      2,
                      "factor",
                      maybe(1.5),
                      "modifier",
                      maybe(pick("log1p", "ln2p", "sqrt", "square"))));
          case 2 ->
              createObject(
                  curve,
                  createObject(
                      "posted",
                      createObject("origin", "2025-05-01", "scale", "60d", "offset", maybe("5d"))));
          case 3 ->
              createObject(
                  curve,
                  createObject(
                      "location",
                      createObject("origin", createPoint(), "scale", "40km", "decay", maybe(0.2))));
          default ->
              createObject(
                  curve,
                  createObject(
                      "sizes",
                      createObject("origin", 5, "scale", 4),
                      "multi_value_mode",
                      maybe(pick("max", "avg", "sum"))));
        };
    return function.setAll(createObject("weight", maybe(1.5), "filter", maybe(createValueQuery())));
  }

  private ObjectNode createSortKey() {
    return createObject(
        pickValueField(),
        createObject(
            "order",
            pick("asc", "desc"),
            "missing",
            maybe("_first"),
            "mode",
            maybe(pick("min", "max"))));
  }

  private ObjectNode createAggregations(int depth) {
    return createObject("a", createAggregation(depth), "b", maybe(createAggregation(0)));
  }

  private ObjectNode createAggregation(int depth) {
    String field = pickValueField();
    String number = pick(NUMBER_FIELDS);
    int scale = number.equals("price") ? 100 : 1;
    int choice = random.nextInt(depth == 0 ? 3 : 13);
    ObjectNode aggregation =
        switch (choice) {
          case 0 -> {
            String metricField = pick(number, number, "posted");
            yield createObject(
                pick("min", "max", "sum", "avg", "stats"),
                createObject(
                    "field",
                    metricField,
                    "missing",
                    metricField.equals(number) ? maybe(pick(3, 2.5)) : null));
          }
          case 1 ->
              createObject(
                  pick("value_count", "cardinality"),
                  createObject("field", pick(field, field, "absent")));
          case 2 ->
              createObject(
                  "top_hits",
                  createObject(
                      "size",
                      2,
                      "from",
                      maybe(1),
                      "_source",
                      "price",
                      "sort",
                      List.of(createSortKey(), "id")));
          case 3, 4, 5 ->
              createObject(
                  "terms",
                  createObject(
                      "field",
                      field.equals("rating") ? "weight" : field,
                      "size",
                      maybe(3),
                      "shard_size",
                      1000,
                      "min_doc_count",
                      maybe(depth == 2 ? pick(0, 3) : 3),
                      "missing",
                      maybe(createValue(field)),
                      "order",
                      maybe(createObject(pick("_key", "_count"), pick("asc", "desc"))),
                      pick("include", "exclude"),
                      field.equals("tags")
                          ? maybe("[km].*")
                          : maybe(maybe(repeat(3, () -> createValue(field))))));
          case 6 ->
              createObject(
                  "range",
                  createObject(
                      "field",
                      number,
                      "keyed",
                      maybe(true),
                      "ranges",
                      List.of(
                          createObject("from", 2.1 * scale, "to", 4.3 * scale),
                          createObject("to", 3 * scale, "key", maybe("low")),
                          createObject("from", 3 * scale))));
          case 7 ->
              createObject(
                  "histogram",
                  createObject(
                      "field",
                      number,
                      "interval",
                      pick(1, 2.5).doubleValue() * scale,
                      "offset",
                      maybe(0.5),
                      "min_doc_count",
                      maybe(2),
                      "keyed",
                      maybe(true),
                      "extended_bounds",
                      maybe(createObject("min", pick(-3, 1) * scale, "max", pick(4, 12) * scale))));
          case 8 -> {
            boolean isCalendar = random.nextBoolean();
            yield createObject(
                "date_histogram",
                createObject(
                    "field",
                    "posted",
                    isCalendar ? "calendar_interval" : "fixed_interval",
                    isCalendar
                        ? pick("week", "month", "quarter", "1y", "day")
                        : pick("30d", "100h"),
                    "time_zone",
                    maybe(pick(ZONES)),
                    "offset",
                    maybe(pick("+6h", "-1d")),
                    "min_doc_count",
                    maybe(1),
                    "format",
                    maybe("yyyy-MM-dd"),
                    "extended_bounds",
                    depth < 2
                        ? null
                        : maybe(
                            createObject(
                                "min",
                                pick("2024-11-05", "2025-02-10"),
                                "max",
                                pick("2025-08-01", "2026-03-02")))));
          }
          case 9 ->
              pick(
                  createObject("filter", createValueQuery()),
                  createObject("missing", createObject("field", field)));
          case 10 ->
              createObject(
                  "filters",
                  createObject(
                      "other_bucket",
                      maybe(true),
                      "filters",
                      pick(
                          repeat(2, this::createValueQuery),
                          createObject("y", createValueQuery(), "x", createValueQuery()))));
          case 11 ->
              createObject(
                  "date_range",
                  createObject(
                      "field",
                      "posted",
                      "time_zone",
                      maybe(pick(ZONES)),
                      "ranges",
                      List.of(
                          createObject("to", "2025-04-02||/M"),
                          createObject("from", "2025-03-01"))));
          default ->
              createObject(
                  "nested",
                  createObject("path", "parts"),
                  "aggs",
                  createObject(
                      "names",
                      createObject(
                          "terms",
                              createObject(
                                  "field",
                                  "parts.name",
                                  "order",
                                  maybe(createObject("total", "desc"))),
                          "aggs",
                              createObject(
                                  "total",
                                  createObject("sum", createObject("field", "parts.count")),
                                  "roots",
                                  createObject(
                                      "reverse_nested",
                                      createObject(),
                                      "aggs",
                                      createAggregations(0))))));
        };
    return choice > 2 && choice < 12 && random.nextBoolean()
        ? aggregation.set("aggs", createAggregations(depth - 1))
        : aggregation;
  }

  private String pickValueField() {
    return pick(pick(KEYWORD_FIELDS), pick(NUMBER_FIELDS), pick("sold", "posted", "address"));
  }

  private Object createValue(String field) {
    return switch (field) {
      case "price" -> random.nextInt(100) * 10;
      case "sizes" -> random.nextInt(10);
      case "rating", "weight" -> random.nextInt(50) / 10.0;
      case "sold" -> random.nextBoolean();
      case "posted" ->
          Instant.parse("2025-01-01T00:00:00Z")
              .plus(Duration.ofMinutes(random.nextInt(500_000)))
              .toString();
      case "address" -> pick("10.0.0.", "192.168.1.", "2001:db8::") + (1 + random.nextInt(5));
      case "tags" -> pick(WORDS);
      default -> pick(CITIES);
    };
  }

  private ObjectNode createPoint() {
    return createObject("lat", -7 + random.nextDouble(), "lon", 106 + random.nextDouble());
  }

  private String createText(int maxWordCount) {
    return String.join(
        " ",
        repeat(
            maxWordCount,
            () -> random.nextInt(12) > 0 ? pick(WORDS) : pick("rice cooker", "penanak nasi")));
  }

  private ObjectNode createLeaf(String type, String field, Object... keysAndValues) {
    return createObject(type, createObject(field, createCompound(type, keysAndValues).get(type)));
  }

  private ObjectNode createCompound(String type, Object... keysAndValues) {
    return createObject(
        type, createObject(keysAndValues).setAll(createObject("boost", maybe(maybe(2.5)))));
  }

  /** Omits the keys whose value is null. */
  private static ObjectNode createObject(Object... keysAndValues) {
    ObjectNode object = Json.createObject();
    for (int i = 0; i < keysAndValues.length; i += 2) {
      if (keysAndValues[i + 1] != null) {
        object.set((String) keysAndValues[i], Json.MAPPER.valueToTree(keysAndValues[i + 1]));
      }
    }
    return object;
  }

  private <T> List<T> repeat(int maxCount, Supplier<T> supplier) {
    return Stream.generate(supplier).limit(1L + random.nextInt(maxCount)).toList();
  }

  private <T> T maybe(T value) {
    return random.nextInt(3) == 0 ? value : null;
  }

  @SafeVarargs
  private <T> T pick(T... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
