package wulan.dsl.search;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import wulan.api.document.SourceFilter;
import wulan.api.search.FetchOptions;
import wulan.api.search.HitsRequest;
import wulan.api.search.SortKey;
import wulan.dsl.json.JsonOptions;
import wulan.dsl.script.ScriptParser;
import wulan.runtime.WildcardLimits;
import wulan.runtime.WulanException;

/** Parses the options of a page of hits. Malformed input is a 400. */
public final class HitsParser {

  private static final int MAX_SCRIPT_FIELD_COUNT = 32;

  private HitsParser() {}

  /** Parses {@code top_hits} or {@code inner_hits}; the caller checks for unread keys. */
  public static HitsRequest parseInnerHits(JsonOptions options) {
    return parseHitsRequest(options, 3);
  }

  static HitsRequest parseHitsRequest(JsonOptions options, int defaultSize) {
    List<SortKey> sort = SortParser.parseSort(options.findNode("sort"));
    if (sort.size() == 1 && sort.getFirst().equals(new SortKey.Score(true))) {
      sort = List.of();
    }
    return new HitsRequest(
        parseCount(options, "from", 0),
        parseCount(options, "size", defaultSize),
        sort,
        options.getBoolean("track_scores", false),
        parseFetchOptions(options));
  }

  private static int parseCount(JsonOptions options, String key, int defaultValue) {
    int count = options.getInt(key, defaultValue, Integer.MIN_VALUE);
    if (count < 0) {
      throw WulanException.createIllegalArgument(
          "[" + key + "] parameter cannot be negative, found [" + count + "]");
    }
    return count;
  }

  private static FetchOptions parseFetchOptions(JsonOptions options) {
    JsonNode sourceJson = options.findNode("_source");
    List<String> storedFields = options.getPatterns("stored_fields");
    boolean includeId = !storedFields.contains("_none_");
    List<FetchOptions.ScriptField> scriptFields =
        options.findNode("script_fields") == null
            ? List.of()
            : parseScriptFields(options.getObject("script_fields"));
    SourceFilter source;
    if (sourceJson != null) {
      source = SourceFilter.parseFilter(sourceJson);
    } else {
      source =
          (options.findNode("stored_fields") == null && scriptFields.isEmpty())
                  || storedFields.contains("_source")
              ? SourceFilter.ALL
              : SourceFilter.NONE;
    }
    if (!includeId && (source.enabled() || storedFields.size() > 1)) {
      throw WulanException.createIllegalArgument(
          "[stored_fields] cannot be [_none_] if [_source] or another stored field is requested");
    }
    JsonNode highlight = options.findNode("highlight");
    return new FetchOptions(
        source,
        includeId,
        options.getBoolean("version", false),
        options.getBoolean("seq_no_primary_term", false),
        options.getBoolean("explain", false),
        includeId ? storedFields : List.of(),
        parseFieldList(options, "docvalue_fields"),
        highlight == null ? null : HighlightParser.parseHighlight(highlight),
        parseFieldList(options, "fields"),
        options.getBoolean("include_named_queries_score", false),
        scriptFields);
  }

  private static List<FetchOptions.ScriptField> parseScriptFields(JsonOptions fields) {
    List<String> names = fields.listKeys();
    if (names.size() > MAX_SCRIPT_FIELD_COUNT) {
      throw fields.createFailure(
          "can have at most " + MAX_SCRIPT_FIELD_COUNT + " fields, but had " + names.size());
    }
    return names.stream()
        .map(
            name -> {
              JsonOptions field = fields.getObject(name);
              FetchOptions.ScriptField parsed =
                  new FetchOptions.ScriptField(
                      name,
                      ScriptParser.parseScript(field),
                      field.getBoolean("ignore_failure", false));
              field.checkFullyRead();
              return parsed;
            })
        .toList();
  }

  private static List<FetchOptions.FormattedField> parseFieldList(JsonOptions options, String key) {
    List<FetchOptions.FormattedField> fields =
        JsonOptions.toList(
            options.findNode(key),
            json -> {
              if (json.isTextual()) {
                return new FetchOptions.FormattedField(json.asText(), null);
              }
              JsonOptions field = new JsonOptions(key, json);
              String format = field.findString("format");
              FetchOptions.FormattedField parsed =
                  new FetchOptions.FormattedField(
                      field.getString("field"), "use_field_mapping".equals(format) ? null : format);
              field.checkFullyRead();
              return parsed;
            });
    if (!fields.isEmpty()) {
      WildcardLimits.checkList(
          key, fields.stream().map(FetchOptions.FormattedField::pattern).toList());
    }
    return fields;
  }
}
