package wulan.engine.query;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.AutomatonQuery;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.MultiTermQuery;
import org.apache.lucene.search.MultiTermQuery.RewriteMethod;
import org.apache.lucene.search.PrefixQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.search.WildcardQuery;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.automaton.Automata;
import org.apache.lucene.util.automaton.Automaton;
import org.apache.lucene.util.automaton.Operations;
import org.jspecify.annotations.Nullable;
import wulan.api.query.Fuzziness;
import wulan.api.query.Query.Prefix;
import wulan.api.query.Query.Regexp;
import wulan.api.query.Query.Wildcard;
import wulan.engine.document.SchemaField;
import wulan.runtime.Limit;
import wulan.runtime.WulanException;
import wulan.state.mapping.FieldType;

/** Creates the prefix, wildcard, regexp and fuzzy queries of one search, in bounded memory. */
final class PatternQueries {

  private static final int MAX_FUZZY_LENGTH = 255;
  private static final long MAX_AUTOMATON_BYTES = 16 << 20;
  private static final Pattern TOP_TERMS =
      Pattern.compile("top_terms_(boost_|blended_freqs_)?(\\d{1,9})");
  private static final Pattern ESCAPE = Pattern.compile("\\\\(.)");
  private static final Pattern WILDCARD_LITERAL =
      Pattern.compile("[^\\\\?*]+|(\\\\.|[?*])", Pattern.DOTALL);

  /** The automaton of a fuzzy term grows with the square of its length; this limits their sum. */
  private static final long MAX_FUZZY_COST = 200_000;

  private final AtomicLong automatonBytes = new AtomicLong();
  private final AtomicLong fuzzyCost = new AtomicLong();

  /** Counts the queries that {@code other} has created toward the limits of this instance. */
  void addUsage(PatternQueries other) {
    automatonBytes.addAndGet(other.automatonBytes.get());
    fuzzyCost.addAndGet(other.fuzzyCost.get());
  }

  static void checkLength(int length) {
    if (length > Limit.PATTERN_LENGTH.getCount()) {
      throw new PatternLimitException(
          "The length of the pattern ["
              + length
              + "] has exceeded the allowed maximum of ["
              + Limit.PATTERN_LENGTH.getCount()
              + "], set by "
              + Limit.PATTERN_LENGTH);
    }
  }

  static boolean supportsPatterns(SchemaField field) {
    return field.getType().isString();
  }

  Query createFuzzyQuery(SchemaField field, String value, Fuzziness fuzziness) {
    checkType(field, "fuzzy");
    checkNotKeyed(field, "fuzzy");
    if (value.length() > MAX_FUZZY_LENGTH) {
      throw new PatternLimitException(
          "a fuzzy term must have at most "
              + MAX_FUZZY_LENGTH
              + " characters, but had "
              + value.length());
    }
    if (fuzzyCost.addAndGet((long) value.length() * value.length()) > MAX_FUZZY_COST) {
      throw new PatternLimitException(
          "the fuzzy terms are too complex: the squares of their lengths exceed "
              + MAX_FUZZY_COST
              + " in total");
    }
    return new SharedFuzzyQuery(
        new Term(field.getPath(), ValueQueries.createTerm(field, value)),
        fuzziness.getMaxEdits(value),
        fuzziness,
        fuzziness.rewrite() == null && field.isIndexed()
            ? new BlendedTerm.TopTermsRewrite(
                Math.min(fuzziness.maxExpansions(), IndexSearcher.getMaxClauseCount()))
            : parseRewrite(field, fuzziness.rewrite()));
  }

  /** Normalizes the literal parts of a wildcard pattern as {@code analyzer} would a term. */
  static String normalizeWildcard(SchemaField field, Analyzer analyzer, String pattern) {
    return WILDCARD_LITERAL
        .matcher(pattern)
        .replaceAll(
            part ->
                Matcher.quoteReplacement(
                    part.group(1) != null
                        ? part.group()
                        : analyzer.normalize(field.getPath(), part.group()).utf8ToString()));
  }

  Query createPrefixQuery(SchemaField field, Prefix prefix) {
    checkType(field, "prefix");
    checkLength(prefix.value().length());
    BytesRef term = ValueQueries.createTerm(field, prefix.value());
    if (prefix.caseInsensitive()) {
      return createCaseInsensitiveQuery(
          field, escapeWildcard(term.utf8ToString()) + "*", prefix.rewrite());
    }
    Term keyed = new Term(field.getPath(), field.addKey(term));
    RewriteMethod rewrite = parseRewrite(field, prefix.rewrite());
    return rewrite == TermUnionQuery.REWRITE
            && keyed.bytes().length > 0
            && keyed.bytes().length <= ShortPrefixQuery.MAX_PREFIX_BYTES
        ? new ShortPrefixQuery(keyed)
        : countBytes(new PrefixQuery(keyed, rewrite));
  }

  Query createCaseInsensitiveTermQuery(SchemaField field, String value) {
    checkType(field, "case-insensitive term");
    checkLength(value.length());
    return createCaseInsensitiveQuery(
        field, escapeWildcard(field.toTerm(value).utf8ToString()), null);
  }

  Query createWildcardQuery(SchemaField field, Wildcard wildcard) {
    checkType(field, "wildcard");
    String pattern = wildcard.pattern();
    if ("scoring_boolean".equals(wildcard.rewrite())
        && !wildcard.caseInsensitive()
        && field.isIndexed()
        && field.getType() == FieldType.KEYWORD) {
      String literal = ESCAPE.matcher(pattern).replaceAll("$1");
      if (escapeWildcard(literal).equals(pattern)) {
        // This is how _termvectors scores a keyword. Without an automaton, it needs no limit.
        return new TermQuery(
            new Term(field.getPath(), field.addKey(ValueQueries.createTerm(field, literal))));
      }
    }
    checkLength(pattern.length());
    if (field.getType() == FieldType.KEYWORD) {
      pattern = normalizeWildcard(field, field.getSearchAnalyzer().analyzer(), pattern);
    }
    // Lucene's automaton of an empty pattern accepts nothing.
    if (wildcard.caseInsensitive() || pattern.isEmpty()) {
      return createCaseInsensitiveQuery(field, pattern, wildcard.rewrite());
    }
    pattern = escapeWildcard(field.getTermPrefix()) + pattern;
    Term term = new Term(field.getPath(), pattern);
    RewriteMethod rewrite = parseRewrite(field, wildcard.rewrite());
    return countBytes(
        pattern.startsWith("*")
            ? new SubstringQuery(term, rewrite)
            : new WildcardQuery(term, Operations.DEFAULT_DETERMINIZE_WORK_LIMIT, rewrite));
  }

  Query createRegexpQuery(SchemaField field, Regexp regexp) {
    checkType(field, "regexp");
    String pattern = field.toTerm(regexp.pattern()).utf8ToString();
    Automaton automaton =
        Regexps.compilePattern(
            pattern, regexp.flags(), regexp.caseInsensitive(), regexp.maxDeterminizedStates());
    return createAutomatonQuery(field, pattern, automaton, regexp.rewrite());
  }

  private Query createCaseInsensitiveQuery(
      SchemaField field, String pattern, @Nullable String rewrite) {
    List<Automaton> parts = new ArrayList<>(List.of(Automata.makeEmptyString()));
    int[] codePoints = pattern.codePoints().toArray();
    for (int i = 0; i < codePoints.length; i++) {
      parts.add(
          switch (codePoints[i]) {
            case '*' -> Automata.makeAnyString();
            case '?' -> Automata.makeAnyChar();
            case '\\' ->
                Automata.makeCaseInsensitiveChar(codePoints[i + 1 < codePoints.length ? ++i : i]);
            default -> Automata.makeCaseInsensitiveChar(codePoints[i]);
          });
    }
    Automaton automaton =
        Regexps.determinizeAutomaton(
            Operations.concatenate(parts), Operations.DEFAULT_DETERMINIZE_WORK_LIMIT);
    return createAutomatonQuery(field, pattern, automaton, rewrite);
  }

  private Query createAutomatonQuery(
      SchemaField field, String pattern, Automaton automaton, @Nullable String rewrite) {
    Automaton keyed =
        field.getTermPrefix().isEmpty()
            ? automaton
            : Regexps.determinizeAutomaton(
                Operations.concatenate(
                    List.of(Automata.makeString(field.getTermPrefix()), automaton)),
                Operations.DEFAULT_DETERMINIZE_WORK_LIMIT);
    return countBytes(
        new LabelledAutomatonQuery(
            new Term(field.getPath(), field.getTermPrefix() + pattern),
            keyed,
            parseRewrite(field, rewrite)));
  }

  private Query countBytes(AutomatonQuery query) {
    if (automatonBytes.addAndGet(query.ramBytesUsed()) > MAX_AUTOMATON_BYTES) {
      throw new PatternLimitException(
          "the query's patterns are too complex: they need more than "
              + MAX_AUTOMATON_BYTES
              + " bytes");
    }
    return query;
  }

  private static String escapeWildcard(String literal) {
    return literal.replaceAll("[\\\\?*]", "\\\\$0");
  }

  static void checkNotKeyed(SchemaField field, String queryType) {
    if (!field.getTermPrefix().isEmpty()) {
      throw new PatternLimitException(
          "a [%s] query cannot name a key of the [flat_object] field [%s]"
              .formatted(queryType, field.getMapping().getParentPath()));
    }
  }

  private static void checkType(SchemaField field, String queryType) {
    if (!supportsPatterns(field)) {
      throw WulanException.createIllegalArgument(
          "Can only use "
              + queryType
              + " queries on keyword and text fields - not on ["
              + field.getPath()
              + "] which is of type ["
              + field.getMapping().getTypeName()
              + "]");
    }
    ValueQueries.checkSearchable(field);
  }

  private static RewriteMethod parseRewrite(SchemaField field, @Nullable String name) {
    if (!field.isIndexed()) {
      return MultiTermQuery.DOC_VALUES_REWRITE;
    }
    return switch (name) {
      case null -> TermUnionQuery.REWRITE;
      case "constant_score" -> TermUnionQuery.REWRITE;
      case "constant_score_boolean" -> MultiTermQuery.CONSTANT_SCORE_BOOLEAN_REWRITE;
      case "scoring_boolean" -> MultiTermQuery.SCORING_BOOLEAN_REWRITE;
      default -> {
        Matcher topTerms = TOP_TERMS.matcher(name);
        if (!topTerms.matches()) {
          throw WulanException.createIllegalArgument(
              "Failed to parse rewrite_method [" + name + "]");
        }
        int size =
            Math.clamp(Integer.parseInt(topTerms.group(2)), 1, IndexSearcher.getMaxClauseCount());
        yield switch (topTerms.group(1)) {
          case null -> new MultiTermQuery.TopTermsScoringBooleanQueryRewrite(size);
          case "boost_" -> new MultiTermQuery.TopTermsBoostOnlyBooleanQueryRewrite(size);
          default -> new BlendedTerm.TopTermsRewrite(size);
        };
      }
    };
  }

  /**
   * Prints its pattern instead of its automaton's identity. The unified highlighter scores patterns
   * with equal texts as one term.
   */
  private static final class LabelledAutomatonQuery extends AutomatonQuery {
    LabelledAutomatonQuery(Term pattern, Automaton automaton, RewriteMethod rewrite) {
      super(pattern, automaton, false, rewrite);
    }

    @Override
    public String toString(String defaultField) {
      return term.field() + ":/" + term.text() + "/";
    }
  }
}
