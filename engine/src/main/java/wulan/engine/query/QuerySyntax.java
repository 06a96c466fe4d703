package wulan.engine.query;

import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;
import wulan.api.query.MatchOptions;
import wulan.api.query.Query.Prefix;
import wulan.engine.document.SchemaField;
import wulan.runtime.WulanException;
import wulan.state.mapping.FieldType;

/** What query_string and simple_query_string have in common. */
final class QuerySyntax {
  private static final int MAX_LENGTH = 32_000;

  private static final int MAX_DEPTH = 100;

  private QuerySyntax() {}

  /** Refuses text whose parsing would take too long or recurse too deeply. */
  static void checkSize(String text) {
    int depth = 0;
    int maxDepth = 0;
    int openCount = 0;
    for (int i = 0; i < text.length(); i++) {
      openCount += text.charAt(i) == '(' ? 1 : 0;
      depth = Math.max(0, depth + (text.charAt(i) == '(' ? 1 : text.charAt(i) == ')' ? -1 : 0));
      maxDepth = Math.max(maxDepth, depth);
    }
    // A quoted or escaped ')' hides depth, so the number of '(' is limited as well.
    if (text.length() > MAX_LENGTH || maxDepth > MAX_DEPTH || openCount > 5 * MAX_DEPTH) {
      throw WulanException.createIllegalArgument(
          "a query string can have "
              + MAX_LENGTH
              + " characters and "
              + 5 * MAX_DEPTH
              + " groups with depth "
              + MAX_DEPTH
              + ", but had "
              + text.length()
              + " and "
              + openCount
              + " with depth "
              + maxDepth);
    }
  }

  /** Returns {@code text} with the character-level filters of the field's analyzer applied. */
  static String normalizeTerm(
      Compilation compilation, SchemaField field, MatchOptions options, String text) {
    Analyzer analyzer = FieldMatch.selectAnalyzer(compilation, field, options.analyzer(), false);
    return analyzer.normalize(field.getPath(), text).utf8ToString();
  }

  /** Returns the query for {@code text*}, or null if analysis leaves no term. */
  static @Nullable Query findPrefixQuery(
      Compilation compilation,
      SchemaField field,
      MatchOptions options,
      String text,
      boolean analyzeWildcard,
      @Nullable String rewrite) {
    if (analyzeWildcard && field.getType() == FieldType.TEXT) {
      return new FieldMatch(compilation, field, options, false)
          .findAnalyzedPrefixQuery(text, rewrite);
    }
    String prefix = normalizeTerm(compilation, field, options, text);
    return compilation.compilePrefix(field, new Prefix(field.getPath(), prefix, false, rewrite));
  }
}
