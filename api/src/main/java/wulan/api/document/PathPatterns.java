package wulan.api.document;

import java.util.List;

/**
 * Matches the patterns of a {@link SourceFilter} against a path that grows by one key at a time.
 * Each pattern is a Knuth-Morris-Pratt automaton, which reads each character of the new key once.
 * So a long key costs nothing for the members below it. Not thread-safe.
 */
final class PathPatterns {
  private static final int[] NO_STATES = {};

  /** The state of a pattern whose text before the first wildcard differs from the path. */
  private static final int FAILED_STATE = -1;

  private final List<String> patterns;

  /** The result of {@link #computeFallbacks} for each pattern, or null until it is needed. */
  private final int[][] fallbackTables;

  /** The length of the path that has been read. No pattern has selected a part of it. */
  private final int readLength;

  /** For each pattern, the index of the next character to match. Empty at the root. */
  private final int[] states;

  PathPatterns(List<String> patterns) {
    this(patterns, new int[patterns.size()][], 0, NO_STATES);
  }

  private PathPatterns(
      List<String> patterns, int[][] fallbackTables, int readLength, int[] states) {
    this.patterns = patterns;
    this.fallbackTables = fallbackTables;
    this.readLength = readLength;
    this.states = states;
  }

  /**
   * Returns whether a pattern matches {@code path} or a part of it that ends before a dot, because
   * a key can contain dots. {@code path} extends the one that has been read.
   */
  boolean selectsPath(CharSequence path) {
    for (int index = 0; index < patterns.size(); index++) {
      if (matchPattern(index, path, NO_STATES)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the matcher for the members of {@code path}, which no pattern selects. */
  PathPatterns enterPath(CharSequence path) {
    if (patterns.isEmpty()) {
      return this;
    }
    int[] newStates = new int[patterns.size()];
    for (int index = 0; index < patterns.size(); index++) {
      matchPattern(index, path, newStates);
    }
    return new PathPatterns(patterns, fallbackTables, path.length(), newStates);
  }

  /** Returns whether a pattern can match a path below {@code path}. */
  boolean maySelectBelow(CharSequence path) {
    int length = path.length();
    for (String pattern : patterns) {
      int wildcardIndex = pattern.indexOf('*');
      if ((wildcardIndex >= 0 && wildcardIndex <= length)
          ? hasPrefix(path, pattern, wildcardIndex)
          : length == 0 || (pattern.startsWith(".", length) && hasPrefix(path, pattern, length))) {
        return true;
      }
    }
    return false;
  }

  /** Stores the pattern's state after {@code path} in {@code newStates}, unless that is empty. */
  private boolean matchPattern(int index, CharSequence path, int[] newStates) {
    String pattern = patterns.get(index);
    int firstWildcardIndex = pattern.indexOf('*');
    if (firstWildcardIndex < 0) {
      return pattern.length() > readLength
          && isKeyEnd(path, pattern.length())
          && hasPrefix(path, pattern, pattern.length());
    }
    int state = states.length == 0 ? skipWildcards(pattern, 0) : states[index];
    for (int offset = readLength; offset < path.length() && state != FAILED_STATE; offset++) {
      char character = path.charAt(offset);
      if (state < pattern.length() && pattern.charAt(state) == character) {
        state = skipWildcards(pattern, state + 1);
      } else if (state < firstWildcardIndex) {
        state = FAILED_STATE;
      } else if (pattern.charAt(state - 1) != '*') {
        state = advanceState(pattern, getFallbacks(index, state), state, character);
      }
      if (state == pattern.length() && isKeyEnd(path, offset + 1)) {
        return true;
      }
    }
    if (newStates.length > 0) {
      newStates[index] = state;
    }
    return false;
  }

  /**
   * Returns a table that covers {@code state}. It grows on demand, as the path bounds the state.
   */
  private int[] getFallbacks(int index, int state) {
    if (fallbackTables[index] == null || fallbackTables[index].length <= state) {
      String pattern = patterns.get(index);
      fallbackTables[index] = computeFallbacks(pattern, Math.min(pattern.length(), 2 * state));
    }
    return fallbackTables[index];
  }

  /**
   * Returns, for each state from the first wildcard to {@code maxState}, the one to try after a
   * mismatch. That is at least the index of the preceding wildcard, because the earliest match of
   * each text between two wildcards leaves the most room for the rest.
   */
  private static int[] computeFallbacks(String pattern, int maxState) {
    int[] fallbacks = new int[maxState + 1];
    int candidate = 0;
    for (int state = pattern.indexOf('*') + 1; state <= maxState; state++) {
      char previous = pattern.charAt(state - 1);
      candidate =
          previous == '*' ? state - 1 : advanceState(pattern, fallbacks, candidate, previous);
      // Skipping a candidate that fails on the same character keeps each step logarithmic.
      fallbacks[state] =
          state < pattern.length() && pattern.charAt(state) == pattern.charAt(candidate)
              ? fallbacks[candidate]
              : candidate;
    }
    return fallbacks;
  }

  /** Returns the index after the first of {@code state} and its fallbacks that fits. */
  private static int advanceState(String pattern, int[] fallbacks, int state, char character) {
    while (state == pattern.length()
        || (pattern.charAt(state) != character && pattern.charAt(state) != '*')) {
      state = fallbacks[state];
    }
    return state + 1;
  }

  private static int skipWildcards(String pattern, int state) {
    while (state < pattern.length() && pattern.charAt(state) == '*') {
      state++;
    }
    return state;
  }

  private static boolean isKeyEnd(CharSequence path, int offset) {
    return offset == path.length() || (offset < path.length() && path.charAt(offset) == '.');
  }

  /** Returns whether both texts start with the same {@code length} characters, which must exist. */
  private static boolean hasPrefix(CharSequence path, String pattern, int length) {
    for (int index = 0; index < length; index++) {
      if (path.charAt(index) != pattern.charAt(index)) {
        return false;
      }
    }
    return true;
  }
}
