package wulan.engine.query;

import java.util.Locale;
import org.apache.lucene.util.automaton.Automaton;
import org.apache.lucene.util.automaton.Operations;
import org.apache.lucene.util.automaton.RegExp;
import org.jspecify.annotations.Nullable;
import wulan.runtime.WulanException;

/** Compiles regular expressions of Lucene's syntax within bounded time and memory. */
public final class Regexps {
  /** The most states of an automaton, before and after determinization. */
  private static final int MAX_STATE_COUNT = 20_000;

  /** The most states that a repetition can have; removing its empty transitions is quadratic. */
  private static final int MAX_EXPANDED_STATE_COUNT = 2_000;

  private static final int MAX_WORK_LIMIT = 100_000;

  private Regexps() {}

  /** Returns a deterministic automaton for {@code pattern} with all operators; else a 400. */
  public static Automaton compilePattern(String pattern) {
    try {
      return compilePattern(pattern, "ALL", false, Operations.DEFAULT_DETERMINIZE_WORK_LIMIT);
    } catch (IllegalArgumentException exception) {
      throw WulanException.createIllegalArgument(
          "invalid regular expression [" + pattern + "]: " + exception.getMessage());
    } catch (RuntimeException exception) {
      throw QueryCompiler.translateFailure(exception);
    }
  }

  /** Compiles the pattern of an index's definition, which can predate the limits of a request. */
  public static Automaton compileAcceptedPattern(String pattern) {
    return Operations.determinize(
        new RegExp(pattern).toAutomaton(), Operations.DEFAULT_DETERMINIZE_WORK_LIMIT);
  }

  static Automaton compilePattern(
      String pattern, String flags, boolean caseInsensitive, int workLimit) {
    PatternQueries.checkLength(pattern.length());
    RegExp expression =
        new RegExp(pattern, parseFlags(flags), caseInsensitive ? RegExp.CASE_INSENSITIVE : 0);
    estimateStateCount(expression);
    return determinizeAutomaton(expression.toAutomaton(), workLimit);
  }

  static Automaton determinizeAutomaton(Automaton automaton, int workLimit) {
    Automaton deterministic =
        Operations.determinize(automaton, Math.min(workLimit, MAX_WORK_LIMIT));
    checkStateCount(deterministic.getNumStates(), MAX_STATE_COUNT);
    return deterministic;
  }

  /** Returns a bound on the states of the nondeterministic automaton; throws if it is too high. */
  @SuppressWarnings("deprecation") // Lucene 10 deprecates the complement, which OpenSearch accepts.
  private static long estimateStateCount(@Nullable RegExp expression) {
    if (expression == null) {
      return 0;
    }
    long left = estimateStateCount(expression.exp1);
    long right = estimateStateCount(expression.exp2);
    long stateCount =
        switch (expression.kind) {
          case REGEXP_STRING -> expression.s.length();
          case REGEXP_REPEAT_MIN -> left * (expression.min + 1L);
          case REGEXP_REPEAT_MINMAX -> left * Math.max(1, expression.max);
          case REGEXP_INTERSECTION -> (left + 1) * (right + 1);
          case REGEXP_DEPRECATED_COMPLEMENT -> expression.toAutomaton().getNumStates();
          case REGEXP_INTERVAL -> 30;
          default -> left + right;
        };
    checkStateCount(stateCount, MAX_EXPANDED_STATE_COUNT);
    return Math.max(1, stateCount);
  }

  private static void checkStateCount(long stateCount, int limit) {
    if (stateCount > limit) {
      throw new PatternLimitException(
          "the pattern is too complex: it needs "
              + stateCount
              + " states, and the limit is "
              + limit);
    }
  }

  @SuppressWarnings("deprecation")
  private static int parseFlags(String names) {
    int flags = RegExp.NONE;
    for (String name : names.toUpperCase(Locale.ROOT).split("\\|")) {
      flags |=
          switch (name) {
            case "ALL", "" -> RegExp.ALL;
            case "ANYSTRING" -> RegExp.ANYSTRING;
            case "COMPLEMENT" -> RegExp.DEPRECATED_COMPLEMENT;
            case "EMPTY" -> RegExp.EMPTY;
            case "INTERSECTION" -> RegExp.INTERSECTION;
            case "INTERVAL" -> RegExp.INTERVAL;
            case "NONE" -> RegExp.NONE;
            default ->
                throw WulanException.createIllegalArgument("Unknown regexp flag [" + name + "]");
          };
    }
    return flags;
  }
}
