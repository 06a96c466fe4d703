package wulan.runtime.regex;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Rewrites a valid pattern so that backtracking is observable even where it reads no character, as
 * in {@code (|)(|)(|)}. A probe is a lookahead that always succeeds; with transparent bounds, it
 * calls {@link CharSequence#length}. One follows each quantifier and each alternative, and one
 * precedes an alternative at intervals, because alternatives can fail without a read.
 */
final class PatternProbes {
  private static final String PROBE = "(?!\\z0)";

  /** The pattern characters or empty repetitions that take about as long as one step. */
  private static final int OPERATIONS_PER_STEP = 64;

  private static final Pattern QUOTATION = Pattern.compile("(?s)\\\\Q(.*?)(?:\\\\E|\\z)|\\\\.");
  private static final Pattern ESCAPE =
      Pattern.compile("(?s)\\\\(?:[pPxN]\\s*+\\{[^}]*+}|b\\{g}|c.|.)");

  /** The state of an enclosing group, which its closing parenthesis restores. */
  private record Group(int flags, int branchProbeOffset) {}

  private final String pattern;
  private final StringBuilder output = new StringBuilder();
  private final Deque<Group> enclosingGroups = new ArrayDeque<>();
  private int flags;
  private int offset;

  /** The offset of the current group, or of its last alternative that starts with a probe. */
  private int branchProbeOffset;

  private int lastProbeOffset;
  private int maxProbeDistance;
  private int maxGroupDepth;
  private long maxRepetitionCount;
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
    int probeDistance = Math.max(maxProbeDistance, pattern.length() - lastProbeOffset);
    long unobservedLength =
        Math.min(pattern.length(), (maxGroupDepth + 1L) * (OPERATIONS_PER_STEP + probeDistance));
    return 1 + (unobservedLength + maxRepetitionCount) / OPERATIONS_PER_STEP;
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
        insertProbe(output.length());
        if (!enclosingGroups.isEmpty()) {
          Group group = enclosingGroups.pop();
          flags = group.flags();
          branchProbeOffset = group.branchProbeOffset();
        }
        copyCharacter();
      }
      case '|' -> {
        insertProbe(output.length());
        copyCharacter();
        if (offset - branchProbeOffset >= OPERATIONS_PER_STEP) {
          insertProbe(output.length());
          branchProbeOffset = offset;
        }
      }
      case '*', '+', '?', '{' -> copyQuantifier();
      default -> copyCharacter();
    }
  }

  private void insertProbe(int outputOffset) {
    output.insert(outputOffset, PROBE);
    maxProbeDistance = Math.max(maxProbeDistance, offset - lastProbeOffset);
    lastProbeOffset = offset;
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
    enclosingGroups.push(new Group(flags, branchProbeOffset));
    maxGroupDepth = Math.max(maxGroupDepth, enclosingGroups.size());
    branchProbeOffset = offset;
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
      // The flags apply to the rest of the enclosing group.
      branchProbeOffset = enclosingGroups.pop().branchProbeOffset();
    }
  }

  private void copyQuantifier() {
    if (copyCharacter() == '{') {
      long minimum = 0;
      while (tryCopyCharacter("0123456789")) {
        minimum = 10 * minimum + pattern.charAt(offset - 1) - '0';
      }
      maxRepetitionCount = Math.max(maxRepetitionCount, minimum);
      boolean closed = false;
      while (!closed && hasToken()) {
        closed = copyCharacter() == '}';
      }
    }
    int end = output.length();
    insertProbe(tryCopyCharacter("?+") ? output.length() : end);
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
