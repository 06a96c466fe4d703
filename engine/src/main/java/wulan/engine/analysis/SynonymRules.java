package wulan.engine.analysis;

import java.io.IOException;
import java.io.StringReader;
import java.text.ParseException;
import java.util.Set;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.synonym.SolrSynonymParser;
import org.apache.lucene.analysis.synonym.SynonymMap;
import org.apache.lucene.util.CharsRef;
import org.apache.lucene.util.CharsRefBuilder;

/** Parses the rules of a synonym filter. */
final class SynonymRules {

  static final Set<String> TYPES = Set.of("synonym", "synonym_graph");

  private SynonymRules() {}

  static SynonymMap parseSynonyms(ComponentOptions options, ChainAnalyzer precedingChain) {
    // Every synonym filter of a search analyzer can be updated, so the option is only checked.
    options.getBoolean("updateable", false);
    String rules = String.join("\n", options.getRequiredRules("synonyms"));
    try (Analyzer ruleAnalyzer =
        precedingChain.withTokenFilters(
            precedingChain.getTokenFilters().stream()
                .filter(stage -> !TYPES.contains(stage.type()))
                .toList())) {
      SynonymRuleParser parser =
          new SynonymRuleParser(
              options.getBoolean("expand", true),
              options.getBoolean("lenient", false),
              ruleAnalyzer);
      parser.parse(new StringReader(rules));
      return parser.build();
    } catch (IOException | ParseException exception) {
      throw options.createError(
          "Failed to build synonyms: " + exception.getMessage() + ": " + exception.getCause());
    }
  }

  /** Returns an upper bound on the pairs of input and output that the rules expand to. */
  static long countPairs(ComponentOptions options) {
    boolean expands = options.getBoolean("expand", true);
    return options.getRules("synonyms").stream()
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

    SynonymRuleParser(boolean expand, boolean lenient, Analyzer analyzer) {
      super(true, expand, analyzer);
      this.lenient = lenient;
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
        super.add(input, output, includeOriginal);
      }
    }
  }
}
