package wulan.engine.analysis;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import wulan.engine.analysis.TokenGraph.Token;
import wulan.runtime.regex.StepBudget;

/**
 * Finds the words that precede a term inside the synonyms of one filter: {@code cell} for {@code
 * phone} in {@code cell phone}. The table is built at its first use. Thread-safe.
 */
final class SynonymPrefixes {
  private final ComponentOptions options;
  private final ChainAnalyzer ruleAnalyzer;
  private @Nullable Map<String, Set<String>> prefixesByTerm;

  SynonymPrefixes(ComponentOptions options, ChainAnalyzer precedingChain) {
    this.options = options;
    ruleAnalyzer = SynonymRules.createRuleAnalyzer(precedingChain);
  }

  /** Returns the part of each synonym that precedes the first word of {@code text}. */
  Set<String> findPrefixes(String text) {
    Map<String, Set<String>> table = getTable();
    if (table.isEmpty()) {
      return Set.of();
    }
    var first =
        TokenGraph.analyzeDocument(ruleAnalyzer, "", text).getTermsByPosition().firstEntry();
    return first == null
        ? Set.of()
        : table.getOrDefault(toKey(first.getValue().getFirst()), Set.of());
  }

  private synchronized Map<String, Set<String>> getTable() {
    if (prefixesByTerm == null) {
      // The rules were analyzed when the filter was built, so the request is not charged for them.
      prefixesByTerm =
          StepBudget.createShared(StepBudget.Origin.VALIDATED).runInSharedScope(this::buildTable);
    }
    return prefixesByTerm;
  }

  private Map<String, Set<String>> buildTable() {
    Map<String, Set<String>> table = new HashMap<>();
    for (String synonym : SynonymRules.listSynonyms(options, ruleAnalyzer)) {
      TokenGraph graph;
      try {
        graph = TokenGraph.analyzeDocument(ruleAnalyzer, "", synonym);
      } catch (IllegalArgumentException _) {
        continue; // A lenient filter has skipped this synonym too.
      }
      for (List<Token> tokens : graph.getTokensByPosition().values()) {
        Token token = tokens.getFirst();
        if (token.startOffset() > 0) {
          table
              .computeIfAbsent(toKey(requireNonNull(token.term())), _ -> new LinkedHashSet<>(2))
              .add(synonym.substring(0, token.startOffset()));
        }
      }
    }
    return table;
  }

  /** The key has no case, because the filter can have {@code ignore_case}. */
  private static String toKey(BytesRef term) {
    return term.utf8ToString().toLowerCase(Locale.ROOT);
  }
}
