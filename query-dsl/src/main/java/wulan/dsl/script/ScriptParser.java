package wulan.dsl.script;

import com.fasterxml.jackson.databind.JsonNode;
import org.jspecify.annotations.Nullable;
import wulan.api.script.Script;
import wulan.dsl.json.JsonOptions;
import wulan.runtime.WulanException;

/** Parses a {@code script} option, without compiling its source. Malformed input is a 400. */
public final class ScriptParser {
  private ScriptParser() {}

  /** Parses the required option {@code script} of {@code options}. */
  public static Script parseScript(JsonOptions options) {
    return parseScript(options.getNode("script"));
  }

  public static @Nullable Script findScript(JsonOptions options) {
    return options.findNode("script") == null ? null : parseScript(options);
  }

  /** Parses a source, or an object with a source and params. */
  public static Script parseScript(JsonNode json) {
    if (json.isTextual()) {
      return new Script(json.textValue(), null);
    }
    JsonOptions options = new JsonOptions("script", json, "x_content_parse_exception");
    String language = options.getString("lang", "painless");
    if (language.equals("knn")) {
      return parseKnnScore(options);
    } else if (!language.equals("painless")) {
      throw WulanException.createIllegalArgument("script_lang not supported [" + language + "]");
    } else if (options.findNode("id") != null) {
      throw WulanException.createIllegalArgument(
          "stored scripts are not supported: send the script's [source] instead of its [id]");
    }
    String source = options.getText(options.findNode("inline") != null ? "inline" : "source");
    JsonNode params = options.findNode("params");
    // PHP encodes an empty map as an array.
    if (params != null && !params.isObject() && !(params.isArray() && params.isEmpty())) {
      throw options.createFailure("[params] must be an object, but was " + params.getNodeType());
    }
    options.getObject("options").checkFullyRead();
    options.checkFullyRead();
    return new Script(source, params == null || params.isEmpty() ? null : params);
  }

  /** Returns the Painless equivalent of {@code knn_score}, the only script of its language. */
  private static Script parseKnnScore(JsonOptions options) {
    options.getChoice("source", "knn_score");
    options.getNode("source");
    JsonOptions params = options.getObject("params");
    params.getString("field");
    params.getNode("query_value");
    params.getNode("space_type");
    String space =
        params.getChoice("space_type", "l2", "l1", "linf", "cosinesimil", "innerproduct");
    options.checkFullyRead();
    return new Script(
        "knnScore(params.query_value, doc[params.field], '" + space + "')",
        options.getNode("params"));
  }
}
