package wulan.dsl.search;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import wulan.api.query.Highlight;
import wulan.dsl.json.JsonOptions;
import wulan.dsl.query.QueryParser;
import wulan.runtime.WildcardLimits;
import wulan.runtime.WulanException;

/** Parses the {@code highlight} section of a search. */
public final class HighlightParser {
  private static final String ERROR_TYPE = "x_content_parse_exception";
  private static final Highlight.Field DEFAULTS =
      new Highlight.Field(
          "",
          Highlight.Type.UNIFIED,
          Highlight.Fragmenter.SPAN,
          List.of("<em>"),
          List.of("</em>"),
          false,
          100,
          5,
          0,
          false,
          true,
          Highlight.BoundaryScanner.CHARS,
          "",
          null,
          null,
          List.of(),
          new Highlight.VectorOptions(".,!? \t\n", 20, 6, 256));
  private static final List<String> STYLED_TAGS =
      IntStream.rangeClosed(1, 10).mapToObj(number -> "<em class=\"hlt" + number + "\">").toList();

  private HighlightParser() {}

  public static Highlight parseHighlight(JsonNode json) {
    JsonOptions options = new JsonOptions("highlight", json, ERROR_TYPE);
    Highlight.Field defaults = parseField("", options, DEFAULTS);
    List<Highlight.Field> fields = new ArrayList<>();
    for (JsonNode group : JsonOptions.toList(options.findNode("fields"), node -> node)) {
      if (!group.isObject()) {
        throw options.createFailure("[fields] must contain objects, but had [" + group + "]");
      }
      for (Map.Entry<String, JsonNode> entry : group.properties()) {
        JsonOptions fieldOptions = new JsonOptions("highlight_field", entry.getValue(), ERROR_TYPE);
        fields.add(parseField(entry.getKey(), fieldOptions, defaults));
        fieldOptions.checkFullyRead();
      }
    }
    options.checkFullyRead();
    WildcardLimits.checkList("fields", fields.stream().map(Highlight.Field::pattern).toList());
    return new Highlight(fields);
  }

  private static Highlight.Field parseField(
      String pattern, JsonOptions options, Highlight.Field defaults) {

    // Text always comes from the source, whatever this option says.
    options.findBoolean("force_source");
    List<String> preTags = options.getTexts("pre_tags");
    List<String> postTags = options.getTexts("post_tags");
    if (!preTags.isEmpty() && postTags.isEmpty()) {
      throw WulanException.createParsingError("pre_tags are set but post_tags are not set");
    }
    boolean isStyled = options.getChoice("tags_schema", "default", "styled").equals("styled");
    List<String> defaultPreTags = isStyled ? STYLED_TAGS : defaults.preTags();
    JsonNode query = options.findNode("highlight_query");
    return new Highlight.Field(
        pattern,
        options.getEnum("type", defaults.type()),
        options.getEnum("fragmenter", defaults.fragmenter()),
        preTags.isEmpty() ? defaultPreTags : preTags,
        postTags.isEmpty() ? defaults.postTags() : postTags,
        options.findNode("encoder") == null
            ? defaults.encodesHtml()
            : options.getChoice("encoder", "default", "html").equals("html"),
        options.getInt("fragment_size", defaults.fragmentSize(), 0),
        options.getInt("number_of_fragments", defaults.fragmentCount(), 0),
        options.getInt("no_match_size", defaults.noMatchSize(), 0),
        options.findNode("order") == null
            ? defaults.ordersByScore()
            : options.getChoice("order", "none", "score").equals("score"),
        options.getBoolean("require_field_match", defaults.requiresFieldMatch()),
        options.getEnum("boundary_scanner", defaults.boundaryScanner()),
        options.getString("boundary_scanner_locale", defaults.boundaryLocale()),
        options.findNode("max_analyzer_offset") == null
            ? defaults.maxAnalyzerOffset()
            : Integer.valueOf(options.getInt("max_analyzer_offset", 1, 1)),
        query == null ? defaults.query() : QueryParser.parseQuery(query),
        options.getStrings("matched_fields"),
        parseVectorOptions(options, defaults.vectorOptions()));
  }

  private static Highlight.VectorOptions parseVectorOptions(
      JsonOptions options, Highlight.VectorOptions defaults) {
    return new Highlight.VectorOptions(
        options.getString("boundary_chars", defaults.boundaryCharacters()),
        options.getInt("boundary_max_scan", defaults.boundaryMaxScan(), 0),
        options.getInt("fragment_offset", defaults.fragmentOffset(), 0, 1 << 20),
        options.getInt("phrase_limit", defaults.phraseLimit(), 0));
  }
}
