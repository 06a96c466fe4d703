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
    if (!language.equals("painless")) {
      throw WulanException.createIllegalArgument("script_lang not supported [" + language + "]");
    } else if (options.findNode("id") != null) {
      throw WulanException.createIllegalArgument(
          "stored scripts are not supported: send the script's [source] instead of its [id]");
    }
    String source = options.getString(options.findNode("inline") != null ? "inline" : "source");
    JsonNode params = options.findNode("params");
    // PHP encodes an empty map as an array.
    if (params != null && !params.isObject() && !(params.isArray() && params.isEmpty())) {
      throw options.createFailure("[params] must be an object, but was " + params.getNodeType());
    }
    options.getObject("options").checkFullyRead();
    options.checkFullyRead();
    return new Script(source, params == null || params.isEmpty() ? null : params);
  }
}
