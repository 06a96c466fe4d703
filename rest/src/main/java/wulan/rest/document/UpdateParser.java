package wulan.rest.document;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectReader;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import wulan.api.document.SourceFilter;
import wulan.api.script.Script;
import wulan.api.write.WriteItem;
import wulan.dsl.script.ScriptParser;
import wulan.runtime.Json;
import wulan.runtime.NumberLiteralNode;
import wulan.runtime.WulanException;

/** Parses the body of an update. {@code doc} and {@code upsert} are kept as they were written. */
final class UpdateParser {
  private static final List<String> FIELD_NAMES =
      List.of(
          "doc",
          "script",
          "scripted_upsert",
          "upsert",
          "doc_as_upsert",
          "detect_noop",
          "_source",
          "if_seq_no",
          "if_primary_term");
  private static final ObjectReader VALUE_READER =
      Json.MAPPER.reader().without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  private UpdateParser() {}

  /**
   * Returns the action, and sets the body's other parameters in {@code spec}. Throws a 400 if
   * invalid.
   */
  static WriteItem.Update parseUpdate(byte[] body, WriteSpec spec) {
    byte[] partial = null;
    byte[] upsert = null;
    boolean docAsUpsert = spec.docAsUpsert;
    boolean detectNoop = true;
    Script script = null;
    boolean scriptedUpsert = false;
    try (JsonParser parser = Json.ENVELOPE_MAPPER.createParser(body)) {
      JsonToken firstToken = parser.nextToken();
      if (firstToken != null && firstToken != JsonToken.START_OBJECT) {
        throw createError(parser, "the body must be a JSON object");
      }
      for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
        parser.nextToken();
        switch (name) {
          case "doc" -> partial = readObject(parser, body, name);
          case "upsert" -> upsert = readObject(parser, body, name);
          case "doc_as_upsert" -> docAsUpsert = readBoolean(parser, name);
          case "detect_noop" -> detectNoop = readBoolean(parser, name);
          case "_source" -> spec.sourceFilter = readSourceFilter(parser);
          case "if_seq_no", "if_primary_term" -> spec.setParameter(name, parser.getText());
          case "script" ->
              script =
                  ScriptParser.parseScript(
                      requireNonNull(NumberLiteralNode.readTree(VALUE_READER, parser)));
          case "scripted_upsert" -> scriptedUpsert = readBoolean(parser, name);
          default -> throw createError(parser, "unknown field [" + name + "]" + suggestName(name));
        }
      }
      if (parser.nextToken() != null) {
        throw createError(parser, "found extra content after the end of the body");
      }
    } catch (IOException exception) {
      throw Json.toParseFailure(exception);
    }
    SourceFilter returnedSource = spec.sourceFilter == null ? SourceFilter.NONE : spec.sourceFilter;
    if (script != null) {
      if (partial != null || docAsUpsert) {
        throw WulanException.createValidationError(
            partial != null
                ? "can't provide both script and doc"
                : "doc must be specified if doc_as_upsert is enabled");
      }
      return WriteItem.Update.createScripted(script, upsert, scriptedUpsert, returnedSource);
    } else if (partial == null) {
      throw WulanException.createValidationError("script or doc is missing");
    }
    return new WriteItem.Update(
        partial, docAsUpsert ? partial : upsert, detectNoop, returnedSource);
  }

  /** Reads the {@code _source} value that starts at the current token. */
  static SourceFilter readSourceFilter(JsonParser parser) throws IOException {
    return SourceFilter.parseFilter(VALUE_READER.readTree(parser));
  }

  private static byte[] readObject(JsonParser parser, byte[] body, String name) throws IOException {
    long start = parser.currentTokenLocation().getByteOffset();
    // A parser that has detected another encoding reports no byte offsets.
    if (parser.currentToken() != JsonToken.START_OBJECT || start < 0) {
      throw createError(parser, "[" + name + "] must be a JSON object in UTF-8");
    }
    parser.skipChildren();
    return Arrays.copyOfRange(body, (int) start, (int) parser.currentLocation().getByteOffset());
  }

  private static boolean readBoolean(JsonParser parser, String name) throws IOException {
    return WriteSpec.parseChoice(name, parser.getText(), "true", "false").equals("true");
  }

  /**
   * Names a field that differs from {@code name} by one inserted, deleted or replaced character.
   */
  private static String suggestName(String name) {
    for (String candidate : FIELD_NAMES) {
      int prefixLength = Arrays.mismatch(name.toCharArray(), candidate.toCharArray());
      int suffixLength = Math.max(name.length(), candidate.length()) - prefixLength - 1;
      if (prefixLength + suffixLength <= Math.min(name.length(), candidate.length())
          && name.endsWith(candidate.substring(candidate.length() - suffixLength))) {
        return " did you mean [" + candidate + "]?";
      }
    }
    return "";
  }

  private static WulanException createError(JsonParser parser, String problem) {
    return new WulanException(
        400,
        "x_content_parse_exception",
        "["
            + parser.currentTokenLocation().getLineNr()
            + ":"
            + parser.currentTokenLocation().getColumnNr()
            + "] [UpdateRequest] "
            + problem);
  }
}
