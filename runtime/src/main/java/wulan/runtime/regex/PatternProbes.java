package wulan.runtime.regex;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Rewrites a valid pattern so that backtracking is observable even where it reads no character, as
 * in {@code (|)(|)(|)}. A probe is a lookahead that always succeeds; with transparent bounds, it
 * calls {@link CharSequence#length}. One follows each quantifier and each alternative.
 */
final class PatternProbes {
  private static final String PROBE = "(?!\\z0)";

  /** The pattern characters or empty repetitions that take about as long as one step. */
  private static final int OPERATIONS_PER_STEP = 64;

  private static final Pattern QUOTATION = Pattern.compile("(?s)\\\\Q(.*?)(?:\\\\E|\\z)|\\\\.");
  private static final Pattern ESCAPE =
      Pattern.compile("(?s)\\\\(?:[pPxN]\\s*+\\{[^}]*+}|b\\{g}|c.|.)");

  private final String pattern;
  private final StringBuilder output = new StringBuilder();
  private final Deque<Integer> enclosingFlags = new ArrayDeque<>();
  private int flags;
  private int offset;
  private long repetitionCount;
  private int maxClassLength;

  PatternProbes(String source, int flags) {
    this.flags = flags;
    pattern = expandQuotations(source);
    while (hasToken()) {
      copyToken();
    }
  }

  String getProbedPattern() {
    return output.toString();
  }

  /** Returns the steps of one probe, which stand for the unobserved work since the last one. */
  long getProbeStepCount() {
    return 1 + (pattern.length() + repetitionCount) / OPERATIONS_PER_STEP;
  }

  /** Returns the steps of one read, which can test every range of a character class. */
  long getReadStepCount() {
    return 1L + maxClassLength / OPERATIONS_PER_STEP;
  }

  /** Replaces quotations by escapes, as {@link Pattern} does before it parses. */
  private static String expandQuotations(String source) {
    return QUOTATION
        .matcher(source)
        .replaceAll(
            match ->
                Matcher.quoteReplacement(
                    match.group(1) == null ? match.group() : escapeLiteral(match.group(1))));
  }

  private static String escapeLiteral(String literal) {
    StringBuilder escaped = new StringBuilder();
    for (int index = 0; index < literal.length(); index++) {
      char character = literal.charAt(index);
      if (character < 0x80 && !Character.isLetter(character)) {
        escaped.append(Character.isDigit(character) ? "\\x3" : "\\");
      }
      escaped.append(character);
    }
    return escaped.toString();
  }

  private void copyToken() {
    switch (pattern.charAt(offset)) {
      case '\\' -> copyEscape();
      case '[' -> copyClass();
      case '(' -> copyGroupStart();
      case ')' -> {
        output.append(PROBE);
        flags = enclosingFlags.isEmpty() ? flags : enclosingFlags.pop();
        copyCharacter();
      }
      case '|' -> {
        output.append(PROBE);
        copyCharacter();
      }
      case '*', '+', '?', '{' -> copyQuantifier();
      default -> copyCharacter();
    }
  }

  private void copyEscape() {
    Matcher escape = ESCAPE.matcher(pattern).region(offset, pattern.length());
    int end = escape.lookingAt() ? escape.end() : offset + 1;
    output.append(pattern, offset, end);
    offset = end;
  }

  private void copyClass() {
    int start = offset;
    int depth = 0;
    // A bracket that is the first member of a class is a literal.
    boolean empty = true;
    do {
      if (pattern.charAt(offset) == '\\') {
        copyEscape();
        empty = false;
        continue;
      }
      char character = copyCharacter();
      if (character == '[') {
        depth++;
        if (pattern.startsWith("^", offset)) {
          copyCharacter();
        }
      } else if (character == ']' && !empty) {
        depth--;
      }
      empty = character == '[';
    } while (depth > 0 && hasToken());
    maxClassLength = Math.max(maxClassLength, offset - start);
  }

  private void copyGroupStart() {
    enclosingFlags.push(flags);
    copyCharacter();
    if (!tryCopyCharacter("?")) {
      return;
    }
    boolean enabling = true;
    while (tryCopyCharacter("idmsuxUc-")) {
      char letter = pattern.charAt(offset - 1);
      enabling &= letter != '-';
      int flag = letter == 'x' ? Pattern.COMMENTS : letter == 'd' ? Pattern.UNIX_LINES : 0;
      flags = enabling ? flags | flag : flags & ~flag;
    }
    if (tryCopyCharacter(")")) {
      enclosingFlags.pop(); // The flags apply to the rest of the enclosing group.
    }
  }

  private void copyQuantifier() {
    if (copyCharacter() == '{') {
      long minimum = 0;
      while (tryCopyCharacter("0123456789")) {
        minimum = 10 * minimum + pattern.charAt(offset - 1) - '0';
      }
      repetitionCount += minimum;
      boolean closed = false;
      while (!closed && hasToken()) {
        closed = copyCharacter() == '}';
      }
    }
    int end = output.length();
    output.insert(tryCopyCharacter("?+") ? output.length() : end, PROBE);
  }

  private boolean tryCopyCharacter(String candidates) {
    boolean found = hasToken() && candidates.indexOf(pattern.charAt(offset)) >= 0;
    if (found) {
      copyCharacter();
    }
    return found;
  }

  private char copyCharacter() {
    output.append(pattern.charAt(offset));
    return pattern.charAt(offset++);
  }

  /** Copies what {@link Pattern#COMMENTS} ignores, and returns whether a token follows. */
  private boolean hasToken() {
    String lineEnds = (flags & Pattern.UNIX_LINES) != 0 ? "\n\0" : "\n\0\r\u0085\u2028\u2029";
    boolean inComment = false;
    while ((flags & Pattern.COMMENTS) != 0 && offset < pattern.length()) {
      char character = pattern.charAt(offset);
      inComment = character == '#' || (inComment && lineEnds.indexOf(character) < 0);
      if (!inComment && " \t\n\u000b\f\r".indexOf(character) < 0) {
        break;
      }
      copyCharacter();
    }
    return offset < pattern.length();
  }
}
