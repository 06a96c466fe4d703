package wulan.server.query;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import wulan.runtime.Json;

/**
 * Generates documents, queries, sorts and aggregations for one mapping from a seed. It avoids the
 * cases in which OpenSearch contradicts itself, which docs/reference/queries.md lists.
 */
final class RandomRequests extends RandomJson {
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
         "body": {"type": "text"}, "note": {"type": "text", "term_vector": "with_positions_offsets"},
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

  RandomRequests(long seed) {
    super(seed);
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
              case "body" -> String.join(". ", generateList(6, () -> "Ada " + createText(14)));
              case "note" -> generateList(2, () -> createText(4));
              case "tags", "sizes" -> generateList(3, () -> createValue(field));
              case "location" -> createPoint();
              case "parts" ->
                  generateList(
                      3,
                      () ->
                          createObject(
                              "name",
                              pickChoice(CITIES),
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
    ObjectNode query = createQuery(2);
    // If a fuzzy term expands to the term of another clause, OpenSearch scores both with the
    // frequency of either one.
    boolean hasArbitraryScores =
        !query.has("fuzzy") && query.toString().matches(".*(fuzz|\\w~1).*");
    return createObject(
        "size",
        1000,
        "_source",
        false,
        "query",
        hasArbitraryScores ? createCompound("constant_score", "filter", query) : query,
        // Without scores, OpenSearch drops the boosts that decide what reaches a min_score.
        "track_scores",
        query.toString().contains("min_score") ? true : null,
        "sort",
        random.nextInt(4) > 0 ? null : List.of(createSortKey(), "id"));
  }

  ObjectNode createAggregationSearch() {
    return createObject(
        "size",
        0,
        "query",
        pickOrNull(createObject("match", createObject("body", createText(1)))),
        "aggs",
        createAggregations(2));
  }

  ObjectNode createHighlightSearch() {
    ObjectNode query =
        random.nextInt(5) > 0
            ? createTextQuery()
            : createCompound("bool", "should", generateList(3, this::createTextQuery));
    // With a phrase prefix, OpenSearch's plain type also marks values that lack the prefix.
    String type =
        query.toString().contains("_prefix") ? "unified" : pickChoice("unified", "plain", "fvh");
    ObjectNode options =
        createObject(
            "type",
            type,
            "fragment_size",
            pickOrNull(type.equals("fvh") ? 20 : pickChoice(0, 10, 30, 60)),
            "number_of_fragments",
            pickOrNull(pickChoice(0, 1, 2)),
            "no_match_size",
            type.equals("fvh") ? null : pickOrNull(20),
            // OpenSearch's other types weight a term by whichever field comes last in a hash order.
            "require_field_match",
            type.equals("unified") ? pickOrNull(false) : null,
            "order",
            type.equals("fvh") ? null : pickOrNull("score"),
            // OpenSearch's span fragmenter carries the end of a phrase over to the next value.
            "fragmenter",
            type.equals("plain") && query.toString().matches(".*(phrase|string|cooker|nasi).*")
                ? "simple"
                : null,
            "boundary_scanner",
            pickOrNull(pickChoice("sentence", "sentence", "word")));
    return createObject(
        "size",
        5,
        "_source",
        false,
        "sort",
        "id",
        "query",
        query,
        "highlight",
        createObject(
            "fields",
            type.equals("fvh")
                ? createObject("note", options)
                : createObject(
                    "title", options, "body", options, "note", options, "city", options)));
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
              pickOrNull(generateList(2, child)),
              "should",
              pickOrNull(generateList(3, child)),
              "filter",
              pickOrNull(child.get()),
              "must_not",
              pickOrNull(child.get()),
              "minimum_should_match",
              pickOrNull(pickChoice("1", "2", "50%", "-1")));
      case 8 ->
          createCompound(
              "dis_max", "queries", generateList(3, child), "tie_breaker", pickOrNull(0.3));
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
              pickOrNull(pickChoice("sum", "min", "max", "none")),
              "query",
              pickChoice(
                  createObject("match", createObject("parts.text", createText(2))),
                  createObject("term", createObject("parts.name", pickChoice(CITIES)))));
      default ->
          createCompound(
              "function_score",
              "query",
              pickOrNull(child.get()),
              "functions",
              generateList(3, this::createScoreFunction),
              "score_mode",
              pickOrNull(pickChoice("sum", "avg", "first", "max", "min")),
              "boost_mode",
              pickOrNull(pickChoice("replace", "sum", "avg", "max", "min")),
              "max_boost",
              pickOrNull(2.5),
              "min_score",
              pickOrNull(pickOrNull(0.77)));
    };
  }

  private ObjectNode createTextQuery() {
    String field = pickChoice("title", "title", "body", "note");
    String word = pickChoice(WORDS);
    List<String> fields =
        Stream.of("title^2", "body", "note", "city").filter(_ -> random.nextInt(3) > 0).toList();
    String operator = pickOrNull("and");
    ObjectNode query =
        switch (random.nextInt(11)) {
          case 0, 1 ->
              createLeaf(
                  "match",
                  random.nextInt(6) > 0 ? field : pickChoice(KEYWORD_FIELDS),
                  "query",
                  createText(4),
                  "operator",
                  operator,
                  "minimum_should_match",
                  pickOrNull(pickChoice("2", "75%", "2<-1")),
                  "fuzziness",
                  pickOrNull(pickOrNull(pickChoice("AUTO", "1"))),
                  "zero_terms_query",
                  pickOrNull("all"));
          case 2 ->
              createLeaf("match_phrase", field, "query", createPhrase(3), "slop", pickOrNull(2));
          case 3 ->
              createLeaf(
                  "match_phrase_prefix",
                  field,
                  "query",
                  pickChoice("", createPhrase(2) + " ") + word.substring(0, 2),
                  "slop",
                  pickOrNull(1));
          case 4 ->
              createLeaf(
                  "match_bool_prefix",
                  field,
                  "query",
                  createText(2) + " " + word.substring(0, 2) + pickChoice("", "", " "),
                  "operator",
                  operator);
          case 5, 6 ->
              createCompound(
                  "multi_match",
                  "query",
                  createPhrase(3),
                  "fields",
                  fields,
                  "operator",
                  operator,
                  "type",
                  pickChoice(
                      "best_fields",
                      "most_fields",
                      "cross_fields",
                      "phrase",
                      "phrase_prefix",
                      "bool_prefix"),
                  "tie_breaker",
                  pickOrNull(0.3),
                  "minimum_should_match",
                  pickOrNull("2"));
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
                  pickOrNull(true),
                  "minimum_should_match",
                  pickOrNull(pickOrNull("2")),
                  "type",
                  pickOrNull(pickChoice("most_fields", "cross_fields")));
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
                  pickOrNull(true),
                  "minimum_should_match",
                  pickOrNull(pickOrNull("2")));
          case 9 ->
              createLeaf(
                  "fuzzy",
                  pickChoice(field, "tags"),
                  "value",
                  word.replace('e', 'a'),
                  "fuzziness",
                  pickOrNull(1),
                  "prefix_length",
                  pickOrNull(1));
          default -> {
            String type = pickChoice("prefix", "wildcard", "regexp", "term");
            String text = pickChoice(word, pickChoice(CITIES));
            String suffix = type.equals("wildcard") ? "?*" : type.equals("regexp") ? "[a-m].*" : "";
            yield createLeaf(
                type,
                pickChoice(field, pickChoice("city", "city.folded", "tags")),
                "value",
                type.equals("term") ? text : text.substring(0, 2) + suffix,
                "case_insensitive",
                pickOrNull(true));
          }
        };
    // With these synonyms, OpenSearch can require more clauses than the text itself matches.
    if (query.toString().matches(".*(rice cooker|penanak nasi|(dan|di) (hp|ponsel)).*")) {
      query.findParents("minimum_should_match").stream()
          .filter(options -> options.get("minimum_should_match").asText().equals("2"))
          .forEach(options -> ((ObjectNode) options).remove("minimum_should_match"));
    }
    return query;
  }

  private String createSyntax(boolean isLuceneSyntax) {
    Supplier<String> clause =
        () ->
            pickChoice("", "", "", "+", "-")
                + (isLuceneSyntax ? pickChoice("", "", "", "title:", "body:", "city:") : "")
                + pickChoice(
                    pickChoice(WORDS),
                    pickChoice(WORDS),
                    '"' + createPhrase(2) + '"' + pickChoice("", "~1"),
                    pickChoice(WORDS).substring(0, 2) + "*",
                    pickChoice(WORDS) + "~1",
                    "(" + createText(2) + ")",
                    isLuceneSyntax
                        ? pickChoice("k?me*", "/se[a-z]+/", "/m.*h/", "*", "[m TO n}", "meja^3")
                        : "12");
    return String.join(
            isLuceneSyntax ? pickChoice(" ", " ", " AND ", " OR ") : pickChoice(" ", " | ", " + "),
            generateList(3, clause))
        + (isLuceneSyntax ? pickChoice("", "", " price:>=500", " _exists_:tags") : "");
  }

  private ObjectNode createValueQuery() {
    String field = pickValueField();
    return switch (random.nextInt(9)) {
      case 0, 1 -> createLeaf("term", field, "value", createValue(field));
      case 2 -> createCompound("terms", field, generateList(4, () -> createValue(field)));
      case 3, 4 ->
          createLeaf(
              "range",
              field,
              pickChoice("gt", "gte"),
              pickOrNull(createValue(field)),
              pickChoice("lt", "lte"),
              createValue(field));
      case 5 ->
          createLeaf(
              "range",
              "posted",
              pickChoice("gt", "gte", "lt", "lte"),
              "2025-0%d-11".formatted(1 + random.nextInt(9)) + pickChoice("", "||/M", "||-3d/w"),
              "time_zone",
              pickOrNull(pickChoice(ZONES)));
      case 6 ->
          pickChoice(
              createCompound(
                  "exists", "field", pickChoice(field, "title", "parts", "location", "c*")),
              createCompound("ids", "values", List.of("d0003", "d0017", "none")));
      case 7 ->
          createCompound(
              "geo_distance",
              "location",
              createPoint(),
              "distance",
              pickChoice("20km", "30mi", "50000"));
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
    String curve = pickChoice("gauss", "exp", "linear");
    ObjectNode function =
        switch (random.nextInt(5)) {
          case 0 -> createObject("weight", 3);
          case 1 ->
              createObject(
                  "field_value_factor",
                  createObject(
                      "field",
                      pickChoice(NUMBER_FIELDS),
                      "missing",
                      2,
                      "factor",
                      pickOrNull(1.5),
                      "modifier",
                      pickOrNull(pickChoice("log1p", "ln2p", "sqrt", "square"))));
          case 2 ->
              createObject(
                  curve,
                  createObject(
                      "posted",
                      createObject(
                          "origin", "2025-05-01", "scale", "60d", "offset", pickOrNull("5d"))));
          case 3 ->
              createObject(
                  curve,
                  createObject(
                      "location",
                      createObject(
                          "origin", createPoint(), "scale", "40km", "decay", pickOrNull(0.2))));
          default ->
              createObject(
                  curve,
                  createObject(
                      "sizes",
                      createObject("origin", 5, "scale", 4),
                      "multi_value_mode",
                      pickOrNull(pickChoice("max", "avg", "sum"))));
        };
    return function.setAll(
        createObject("weight", pickOrNull(1.5), "filter", pickOrNull(createValueQuery())));
  }

  private ObjectNode createSortKey() {
    return createObject(
        pickValueField(),
        createObject(
            "order",
            pickChoice("asc", "desc"),
            "missing",
            pickOrNull("_first"),
            "mode",
            pickOrNull(pickChoice("min", "max"))));
  }

  private ObjectNode createAggregations(int depth) {
    return createObject("a", createAggregation(depth), "b", pickOrNull(createAggregation(0)));
  }

  private ObjectNode createAggregation(int depth) {
    String field = pickValueField();
    String number = pickChoice(NUMBER_FIELDS);
    int scale = number.equals("price") ? 100 : 1;
    int choice = random.nextInt(depth == 0 ? 3 : 13);
    ObjectNode aggregation =
        switch (choice) {
          case 0 -> {
            String metricField = pickChoice(number, number, "posted");
            yield createObject(
                pickChoice("min", "max", "sum", "avg", "stats"),
                createObject(
                    "field",
                    metricField,
                    "missing",
                    metricField.equals(number) ? pickOrNull(pickChoice(3, 2.5)) : null));
          }
          case 1 ->
              createObject(
                  pickChoice("value_count", "cardinality"),
                  createObject("field", pickChoice(field, field, "absent")));
          case 2 ->
              createObject(
                  "top_hits",
                  createObject(
                      "size",
                      2,
                      "from",
                      pickOrNull(1),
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
                      pickOrNull(3),
                      "shard_size",
                      1000,
                      "min_doc_count",
                      pickOrNull(depth == 2 ? pickChoice(0, 3) : 3),
                      "missing",
                      pickOrNull(createValue(field)),
                      "order",
                      pickOrNull(
                          createObject(pickChoice("_key", "_count"), pickChoice("asc", "desc"))),
                      pickChoice("include", "exclude"),
                      field.equals("tags")
                          ? pickOrNull("[km].*")
                          : pickOrNull(pickOrNull(generateList(3, () -> createValue(field))))));
          case 6 ->
              createObject(
                  "range",
                  createObject(
                      "field",
                      number,
                      "keyed",
                      pickOrNull(true),
                      "ranges",
                      List.of(
                          // OpenSearch rounds a bound to a float in some executions only.
                          createObject("from", 2.25 * scale, "to", 4.25 * scale),
                          createObject("to", 3 * scale, "key", pickOrNull("low")),
                          createObject("from", 3 * scale))));
          case 7 ->
              createObject(
                  "histogram",
                  createObject(
                      "field",
                      number,
                      "interval",
                      pickChoice(1, 2.5).doubleValue() * scale,
                      "offset",
                      pickOrNull(0.5),
                      "min_doc_count",
                      pickOrNull(2),
                      "keyed",
                      pickOrNull(true),
                      "extended_bounds",
                      pickOrNull(
                          createObject(
                              "min",
                              pickChoice(-3, 1) * scale,
                              "max",
                              pickChoice(4, 12) * scale))));
          case 8 -> {
            boolean isCalendar = random.nextBoolean();
            yield createObject(
                "date_histogram",
                createObject(
                    "field",
                    "posted",
                    isCalendar ? "calendar_interval" : "fixed_interval",
                    isCalendar
                        ? pickChoice("week", "month", "quarter", "1y", "day")
                        : pickChoice("30d", "100h"),
                    "time_zone",
                    pickOrNull(pickChoice(ZONES)),
                    "offset",
                    pickOrNull(pickChoice("+6h", "-1d")),
                    "min_doc_count",
                    pickOrNull(1),
                    "format",
                    pickOrNull("yyyy-MM-dd"),
                    "extended_bounds",
                    depth < 2
                        ? null
                        : pickOrNull(
                            createObject(
                                "min",
                                pickChoice("2024-11-05", "2025-02-10"),
                                "max",
                                pickChoice("2025-08-01", "2026-03-02")))));
          }
          case 9 ->
              pickChoice(
                  createObject("filter", createValueQuery()),
                  createObject("missing", createObject("field", field)));
          case 10 ->
              createObject(
                  "filters",
                  createObject(
                      "other_bucket",
                      pickOrNull(true),
                      "filters",
                      pickChoice(
                          generateList(2, this::createValueQuery),
                          createObject("y", createValueQuery(), "x", createValueQuery()))));
          case 11 ->
              createObject(
                  "date_range",
                  createObject(
                      "field",
                      "posted",
                      "time_zone",
                      pickOrNull(pickChoice(ZONES)),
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
                                  pickOrNull(createObject("total", "desc"))),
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
    return pickChoice(
        pickChoice(KEYWORD_FIELDS),
        pickChoice(NUMBER_FIELDS),
        pickChoice("sold", "posted", "address"));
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
      case "address" -> pickChoice("10.0.0.", "192.168.1.", "2001:db8::") + (1 + random.nextInt(5));
      case "tags" -> pickChoice(WORDS);
      default -> pickChoice(CITIES);
    };
  }

  private ObjectNode createPoint() {
    return createObject("lat", -7 + random.nextDouble(), "lon", 106 + random.nextDouble());
  }

  /** OpenSearch loses the gap of a stop word next to a synonym of several words. */
  private String createPhrase(int maxWordCount) {
    String text = createText(maxWordCount);
    return text.matches(".*(cooker|nasi).*") ? text.replaceAll("\\b(dan|di)\\b", "baru") : text;
  }

  private String createText(int maxWordCount) {
    return String.join(
        " ",
        generateList(
            maxWordCount,
            () ->
                random.nextInt(12) > 0
                    ? pickChoice(WORDS)
                    : pickChoice("rice cooker", "penanak nasi")));
  }
}
