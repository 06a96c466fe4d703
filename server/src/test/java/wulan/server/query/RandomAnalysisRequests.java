package wulan.server.query;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import wulan.runtime.Json;

/**
 * Generates texts, and full-text queries on one field for each analyzer of {@code analyzers.json},
 * which together have every type of tokenizer, token filter, character filter and analyzer.
 */
final class RandomAnalysisRequests extends RandomJson {
  private static final String[] WORDS =
      ("sepeda Sepeda murah hemat bekas hp telepon genggam rice cooker penanak nasi dan di the"
              + " dijual menjual running runs shoes café l'avion Straße wi-fi PowerShot 128GB"
              + " U.S.A. Ani's a/b/c <b>baru</b> toko@contoh.id ٤٢ ＴＶ أحمد книги")
          .split(" ");
  private static final String[] PHRASES = {"telepon genggam", "rice cooker", "penanak nasi"};
  private static final JsonNode ANALYZERS = readAnalyzers();

  private final List<String> fields = ANALYZERS.propertyStream().map(Map.Entry::getKey).toList();
  private final List<String> texts = Stream.generate(() -> createText(8)).limit(60).toList();
  private int searchCount;

  RandomAnalysisRequests(long seed) {
    super(seed);
  }

  /**
   * Wulan Search indexes a {@code synonym} filter with several words as a flattened graph, so the
   * definition {@code forPeer} says that explicitly.
   */
  static String createIndexDefinition(boolean forPeer) {
    ObjectNode analysis = Json.createObject();
    ObjectNode properties = createObject("id", createObject("type", "keyword"));
    ANALYZERS.forEachEntry(
        (name, definition) -> {
          ObjectNode analyzer = definition.deepCopy();
          analysis.withObjectProperty("analyzer").set(name, analyzer);
          if (analyzer.has("tokenizer")) {
            analyzer.set(
                "tokenizer", defineComponent(analysis, "tokenizer", analyzer.get("tokenizer")));
          }
          for (String kind : List.of("char_filter", "filter")) {
            for (int i = 0; i < analyzer.path(kind).size(); i++) {
              analyzer
                  .withArrayProperty(kind)
                  .set(i, defineComponent(analysis, kind, analyzer.get(kind).get(i)));
            }
          }
          properties.putObject(name).put("type", "text").put("analyzer", name);
          if (name.equals("synonym_graph_filter")) {
            properties
                .withObjectProperty(name)
                .put("analyzer", "whitespace")
                .put("search_analyzer", name);
          } else if (forPeer && name.equals("synonym_filter")) {
            properties
                .withObjectProperty(name)
                .put("analyzer", "flatten_graph_filter")
                .put("search_analyzer", name);
          }
        });
    return createObject(
            "settings",
            createObject("number_of_shards", 1, "number_of_replicas", 0, "analysis", analysis),
            "mappings",
            createObject("properties", properties))
        .toString();
  }

  List<ObjectNode> createDocuments() {
    List<ObjectNode> documents = new ArrayList<>();
    for (String text : texts) {
      ObjectNode document = createObject("id", "d%04d".formatted(documents.size()));
      fields.forEach(field -> document.put(field, text));
      documents.add(document);
    }
    return documents;
  }

  /** Takes the fields in turn, so that each one is searched. */
  ObjectNode createSearch() {
    String field = fields.get(searchCount++ % fields.size());
    return createObject(
        "size",
        texts.size(),
        "_source",
        false,
        "query",
        createQuery(field, random.nextBoolean() ? pickExcerpt() : createText(3)),
        "highlight",
        // OpenSearch ends a tag at the end of the last overlapping token, instead of the longest
        // one.
        field.startsWith("catenated")
            ? null
            : pickOrNull(
                createObject(
                    "type",
                    pickChoice("unified", "plain"),
                    "fields",
                    createObject(field, createObject()))));
  }

  private ObjectNode createQuery(String field, String text) {
    String operator = pickOrNull("and");
    // Without slop, OpenSearch tries only the shortest of the alternatives at one position.
    Integer slop =
        field.matches("(catenated_graph|flatten_graph|synonym)_filter")
            ? Integer.valueOf(1)
            : pickOrNull(1);
    String shortenedText = text.substring(0, text.length() - random.nextInt(2));
    return switch (random.nextInt(10)) {
      case 0, 1 ->
          createLeaf(
              "match",
              field,
              "query",
              text,
              "operator",
              operator,
              "minimum_should_match",
              pickMinimum(field, "2"),
              "auto_generate_synonyms_phrase_query",
              pickOrNull(false));
      case 2, 3 -> createLeaf("match_phrase", field, "query", text, "slop", slop);
      case 4 -> createLeaf("match_phrase_prefix", field, "query", shortenedText, "slop", slop);
      case 5 ->
          createLeaf("match_bool_prefix", field, "query", shortenedText, "operator", operator);
      case 6 ->
          createCompound(
              "multi_match",
              "query",
              text,
              "operator",
              operator,
              "fields",
              List.of(field + "^2", fields.get(random.nextInt(fields.size()))),
              "type",
              pickChoice("best_fields", "most_fields", "cross_fields"));
      case 7 ->
          createCompound(
              "more_like_this",
              "fields",
              List.of(field),
              "like",
              pickChoice(text, createObject("doc", createObject(field, text))),
              "min_term_freq",
              1,
              "min_doc_freq",
              1,
              "max_query_terms",
              100,
              "boost_terms",
              pickOrNull(2));
      default -> createSyntaxQuery(field, text, operator);
    };
  }

  private ObjectNode createSyntaxQuery(String field, String text, String operator) {
    String type = pickChoice("query_string", "simple_query_string");
    // OpenSearch's lowercase tokenizer does not apply to a prefix that is not analyzed.
    boolean analyzesWildcard = field.equals("lowercase_tokenizer") || random.nextInt(3) == 0;
    // In its simple syntax, a prefix without tokens is a clause that matches nothing.
    String words = analyzesWildcard && type.startsWith("simple") ? text.split(" ")[0] : text;
    return createCompound(
        type,
        "query",
        words.replaceAll("[-/<>]", "\\\\$0") + pickChoice("", "*", ".*", " -murah"),
        "fields",
        List.of(field + pickChoice("", "^2")),
        "default_operator",
        operator,
        "analyze_wildcard",
        analyzesWildcard,
        "minimum_should_match",
        pickMinimum(field, "100%"));
  }

  /** With alternatives, OpenSearch can require more clauses than the text itself matches. */
  private String pickMinimum(String field, String minimum) {
    String choice = pickOrNull(minimum);
    return field.matches("(synonym|flatten|catenated).*") ? null : choice;
  }

  private String pickExcerpt() {
    List<String> words = List.of(texts.get(random.nextInt(texts.size())).split(" "));
    int start = random.nextInt(words.size());
    return String.join(
        " ", words.subList(start, Math.min(words.size(), start + 1 + random.nextInt(4))));
  }

  private String createText(int maxWordCount) {
    return String.join(
        " ",
        generateList(maxWordCount, () -> pickChoice(random.nextInt(10) > 0 ? WORDS : PHRASES)));
  }

  /** Returns the name of a component, after adding an inline definition to {@code analysis}. */
  private static JsonNode defineComponent(ObjectNode analysis, String kind, JsonNode component) {
    if (component.isTextual()) {
      return component;
    }
    String name = kind + "_" + analysis.path(kind).size();
    analysis.withObjectProperty(kind).set(name, component);
    return TextNode.valueOf(name);
  }

  private static JsonNode readAnalyzers() {
    try (InputStream input = RandomAnalysisRequests.class.getResourceAsStream("analyzers.json")) {
      return Json.parseJson(input.readAllBytes());
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
