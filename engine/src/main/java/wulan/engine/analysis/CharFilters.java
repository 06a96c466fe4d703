package wulan.engine.analysis;

import java.io.Reader;
import java.util.BitSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.lucene.analysis.charfilter.HTMLStripCharFilter;
import org.apache.lucene.analysis.charfilter.MappingCharFilter;
import org.apache.lucene.analysis.charfilter.NormalizeCharMap;

/** Lucene's character filters under OpenSearch's names. */
final class CharFilters {
  private static final Pattern ESCAPE = Pattern.compile("\\\\(u\\p{XDigit}{4}|.)");

  private CharFilters() {}

  /** Adds to {@code triggerCharacters} the characters at which the filter can start a change. */
  static UnaryOperator<Reader> createCharFilter(
      String type, ComponentOptions options, BitSet triggerCharacters) {
    return switch (type) {
      case "html_strip" -> {
        triggerCharacters.set('<');
        triggerCharacters.set('&');
        Set<String> escapedTags = new TreeSet<>(options.getWords("escaped_tags"));
        yield reader -> new HTMLStripCharFilter(reader, escapedTags.isEmpty() ? null : escapedTags);
      }
      case "mapping" -> {
        NormalizeCharMap.Builder builder = new NormalizeCharMap.Builder();
        for (String rule : options.getRequiredRules("mappings")) {
          int arrow = rule.lastIndexOf("=>");
          if (arrow < 0) {
            throw options.createError("Invalid mapping rule: [" + rule + "]");
          }
          String match = unescapeText(rule.substring(0, arrow).strip());
          builder.add(match, unescapeText(rule.substring(arrow + 2).strip()));
          triggerCharacters.set(match.charAt(0));
        }
        NormalizeCharMap mappings = builder.build();
        yield reader ->
            ExpansionLimits.limitOutput(reader, input -> new MappingCharFilter(mappings, input));
      }
      case "pattern_replace" -> {
        triggerCharacters.set(0, Character.MAX_VALUE + 1);
        yield new PatternReplacement(
                options.getPattern(null), options.getString("replacement", ""), true)
            ::createCharFilter;
      }
      case "icu_normalizer" -> {
        options.requireVersion(4, "type [" + type + "]");
        triggerCharacters.set(0, Character.MAX_VALUE + 1);
        yield IcuComponents.createCharFilter(options);
      }
      default -> throw options.createError("unknown type [" + type + "]");
    };
  }

  static String unescapeText(String text) {
    return ESCAPE
        .matcher(text)
        .replaceAll(
            match -> {
              String escape = match.group(1);
              return Matcher.quoteReplacement(
                  switch (escape) {
                    case "n", "t", "r", "b", "f" -> match.group().translateEscapes();
                    default ->
                        escape.length() == 1
                            ? escape
                            : Character.toString(Integer.parseInt(escape.substring(1), 16));
                  });
            });
  }
}
