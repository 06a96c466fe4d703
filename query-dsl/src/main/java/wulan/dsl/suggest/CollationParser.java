package wulan.dsl.suggest;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import wulan.api.suggest.Suggester.Collation;
import wulan.dsl.json.JsonOptions;
import wulan.dsl.query.QueryParser;
import wulan.runtime.Json;
import wulan.runtime.LosslessUtf8;

/**
 * Parses the {@code collate} of a phrase suggester, whose template has only Mustache's variables.
 */
final class CollationParser {
  private static final Pattern TAG = Pattern.compile("\\{\\{([^{}]*+)(}})?");
  private static final int MAX_QUERY_LENGTH = 1 << 20;

  private CollationParser() {}

  static Collation parseCollation(JsonOptions options) {
    JsonNode template = options.getNode("query");
    if (template.isObject()) {
      JsonOptions script = options.getObject("query");
      script.getChoice("lang", "mustache");
      template = script.getNode(script.findNode("inline") != null ? "inline" : "source");
      script.checkFullyRead();
    }
    JsonOptions params = options.getObject("params");
    StringBuilder text = new StringBuilder();
    Matcher tag = TAG.matcher(template.isTextual() ? template.textValue() : template.toString());
    while (tag.find()) {
      String name = tag.group(1).strip();
      if (tag.group(2) == null || !name.matches("[\\w-]+")) {
        throw options.createFailure(
            "[query] supports only tags such as {{suggestion}}, but found [" + tag.group() + "]");
      }
      tag.appendReplacement(text, "");
      text.append(
          name.equals("suggestion")
              ? Collation.PLACEHOLDER
              : new String(JsonStringEncoder.getInstance().quoteAsString(params.getText(name))));
      if (text.length() > MAX_QUERY_LENGTH) {
        throw options.createFailure(
            "[query] can have at most " + MAX_QUERY_LENGTH + " characters with its params");
      }
    }
    byte[] json = LosslessUtf8.encodeJson(tag.appendTail(text).toString());
    Collation collation =
        new Collation(
            QueryParser.parseQuery(Json.parseRequest(json, 0, json.length)),
            options.getBoolean("prune", false));
    options.checkFullyRead();
    return collation;
  }
}
