package wulan.engine.analysis;

import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Reads the elements of a list of words or rules as the lines of a file: an element can hold
 * several lines, and a byte order mark, a line end or surrounding whitespace is not part of a line.
 */
public final class ListLines {
  /** A byte order mark before {@code =>} is the left side of a rule. */
  private static final Pattern BYTE_ORDER_MARK = Pattern.compile("^\\uFEFF(?!\\s*+=>)");

  /** {@code # => x} is a rule for the character {@code #}. */
  private static final Pattern COMMENT = Pattern.compile("#(?!\\s*+=>)");

  private ListLines() {}

  /**
   * Returns the words of {@code elements}, without blank lines and comments; {@code #tag} is a
   * word.
   */
  public static List<String> readWords(List<String> elements) {
    return readLines(elements).stream()
        .map(ListLines::stripSpaces)
        .filter(word -> !word.isEmpty() && !word.startsWith("# "))
        .toList();
  }

  /** Returns the rules of {@code elements}, without blank lines and comments. */
  static List<String> readRules(List<String> elements) {
    return readLines(elements).stream()
        .filter(line -> !stripSpaces(line).isEmpty() && !COMMENT.matcher(line).lookingAt())
        .toList();
  }

  /** Returns every line, so that line numbers are those of the file. A blank one is empty. */
  static List<String> readLines(List<String> elements) {
    return elements.stream()
        .flatMap(element -> element.isEmpty() ? Stream.of(element) : element.lines())
        .map(line -> removeByteOrderMark(line.strip()).strip())
        .toList();
  }

  /** Returns regular expressions, in which spaces are significant, without blank lines. */
  static List<String> readPatterns(List<String> elements) {
    return elements.stream()
        .map(
            element ->
                removeByteOrderMark(element).replaceFirst("(?<=[^\\\\])(\\r\\n?|\\n)\\z", ""))
        .filter(pattern -> !pattern.isEmpty())
        .toList();
  }

  /** Also removes no-break spaces, which a rule of a character filter can consist of. */
  static String stripSpaces(String text) {
    int start = 0;
    int end = text.length();
    while (start < end && isSpace(text.charAt(start))) {
      start++;
    }
    while (start < end && isSpace(text.charAt(end - 1))) {
      end--;
    }
    return text.substring(start, end);
  }

  private static boolean isSpace(char character) {
    return Character.isWhitespace(character)
        || Character.isSpaceChar(character)
        || character == '\uFEFF';
  }

  private static String removeByteOrderMark(String line) {
    return BYTE_ORDER_MARK.matcher(line).replaceFirst("");
  }
}
