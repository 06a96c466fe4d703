package wulan.engine.analysis;

import java.io.IOException;
import java.io.StringReader;
import java.text.ParseException;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.CharacterUtils;
import org.apache.lucene.analysis.synonym.SolrSynonymParser;
import org.apache.lucene.analysis.synonym.SynonymMap;
import org.apache.lucene.util.CharsRef;
import org.apache.lucene.util.CharsRefBuilder;

/** Parses the rules of a synonym filter. */
final class SynonymRules {

  static final Set<String> TYPES = Set.of("synonym", "synonym_graph");

  /** These filters keep each token and add others at its position, which no rule could express. */
  private static final Set<String> STACKING_TYPES =
      Set.of(Multiplexer.TYPE, Multiplexer.SYNONYM_STAGE_TYPE, "dictionary_decompounder");

  /** A line such as {@code s(100000001,1,'woods',n,1,0).}, with its synset ID and its term. */
  private static final Pattern WORDNET_ENTRY = Pattern.compile("s\\((\\d++),[^']*+'(.+)'[^']*+");

  private SynonymRules() {}

  /** With {@code ignoreCase}, the map's inputs are in lower case, as Lucene's filters require. */
  static SynonymMap parseSynonyms(
      ComponentOptions options, ChainAnalyzer precedingChain, boolean ignoreCase) {
    // Every synonym filter of a search analyzer can be updated, so the option is only checked.
    options.getBoolean("updateable", false);
    try (Analyzer ruleAnalyzer = createRuleAnalyzer(precedingChain)) {
      SynonymRuleParser parser =
          new SynonymRuleParser(
              options.getBoolean("expand", true),
              options.getBoolean("lenient", false),
              ignoreCase,
              ruleAnalyzer);
      parser.parse(openRules(options));
      return parser.build();
    } catch (IOException | ParseException exception) {
      throw options.createError(
          "Failed to build synonyms: " + exception.getMessage() + ": " + exception.getCause());
    }
  }

  /** Returns the analyzer of the rules of a filter that follows {@code precedingChain}. */
  static ChainAnalyzer createRuleAnalyzer(ChainAnalyzer precedingChain) {
    return precedingChain.withTokenFilters(
        precedingChain.getTokenFilters().stream()
            .filter(
                stage -> !TYPES.contains(stage.type()) && !STACKING_TYPES.contains(stage.type()))
            .toList());
  }

  /** Returns the unanalyzed synonyms of rules that {@link #parseSynonyms} has accepted. */
  static Set<String> listSynonyms(ComponentOptions options, Analyzer ruleAnalyzer) {
    Set<String> synonyms = new LinkedHashSet<>();
    try {
      new SolrSynonymParser(true, false, ruleAnalyzer) {
        @Override
        public CharsRef analyze(String text, CharsRefBuilder reuse) {
          synonyms.add(text);
          return new CharsRef(text);
        }

        @Override
        public void add(CharsRef input, CharsRef output, boolean includeOriginal) {}
      }.parse(openRules(options));
    } catch (IOException | ParseException exception) {
      throw new IllegalStateException("failed to parse accepted synonyms", exception);
    }
    return synonyms;
  }

  private static StringReader openRules(ComponentOptions options) {
    return new StringReader(
        String.join("\n", readSolrLines(options, options.getRequiredElements("synonyms"))));
  }

  /** Returns {@code elements} as lines of Solr's format, whatever the option {@code format} is. */
  private static List<String> readSolrLines(ComponentOptions options, List<String> elements) {
    String format = options.hasNewOption("format") ? options.getString("format", "solr") : "solr";
    if (!options.readsListsAsLines()) {
      return elements;
    }
    List<String> lines =
        ListLines.readLines(elements).stream().map(ListLines::stripSpaces).toList();
    return switch (format.toLowerCase(Locale.ROOT)) {
      case "solr" -> lines;
      case "wordnet" -> convertWordNetLines(options, ListLines.readRules(lines));
      default ->
          throw options.createError(
              "option [format] must be solr or wordnet, but was [" + format + "]");
    };
  }

  /** Returns one rule of equivalent terms for each synset. */
  private static List<String> convertWordNetLines(ComponentOptions options, List<String> lines) {
    Map<String, StringJoiner> rulesBySynset = new LinkedHashMap<>();
    for (String line : lines) {
      Matcher entry = WORDNET_ENTRY.matcher(line);
      if (!entry.matches()) {
        throw options.createError("Invalid WordNet rule: [" + line + "]");
      }
      rulesBySynset
          .computeIfAbsent(entry.group(1), _ -> new StringJoiner(","))
          .add(entry.group(2).replace("''", "'").replaceAll("[\\\\,=#]", "\\\\$0"));
    }
    return rulesBySynset.values().stream().map(StringJoiner::toString).toList();
  }

  /** Returns an upper bound on the pairs of input and output that the rules expand to. */
  static long countPairs(ComponentOptions options) {
    boolean expands = options.getBoolean("expand", true);
    return readSolrLines(options, options.getElements("synonyms")).stream()
        .flatMap(String::lines)
        .filter(rule -> !rule.startsWith("#"))
        .mapToLong(rule -> countRulePairs(rule, expands))
        .sum();
  }

  private static long countRulePairs(String rule, boolean expands) {
    long[] termCounts = {1, 1};
    int side = 0;
    for (int index = 0; index < rule.length(); index++) {
      if (rule.charAt(index) == '\\') {
        index++;
      } else if (rule.charAt(index) == ',') {
        termCounts[side]++;
      } else if (rule.startsWith("=>", index)) {
        side = 1;
      }
    }
    // Lucene drops an empty side, which turns a mapping into a list of equivalent terms.
    boolean equivalence = side == 0 || rule.startsWith("=>") || rule.endsWith("=>");
    long termCount = termCounts[0] + termCounts[1] - 1;
    return equivalence ? termCount * (expands ? termCount : 1) : termCounts[0] * termCounts[1];
  }

  /** Parses Solr's rule format; if lenient, it skips the terms that analysis eliminates. */
  private static final class SynonymRuleParser extends SolrSynonymParser {
    private final boolean lenient;
    private final boolean ignoreCase;

    SynonymRuleParser(boolean expand, boolean lenient, boolean ignoreCase, Analyzer analyzer) {
      super(true, expand, analyzer);
      this.lenient = lenient;
      this.ignoreCase = ignoreCase;
    }

    @Override
    public CharsRef analyze(String text, CharsRefBuilder reuse) throws IOException {
      try {
        return super.analyze(text, reuse);
      } catch (IllegalArgumentException exception) {
        if (!lenient) {
          throw exception;
        }
        return new CharsRef("");
      }
    }

    @Override
    public void add(CharsRef input, CharsRef output, boolean includeOriginal) {
      if (input.length > 0 && output.length > 0) {
        CharsRef key = input;
        if (ignoreCase) {
          key = CharsRef.deepCopyOf(input);
          CharacterUtils.toLowerCase(key.chars, 0, key.length);
        }
        super.add(key, output, includeOriginal);
      }
    }
  }
}
