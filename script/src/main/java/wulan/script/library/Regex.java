package wulan.script.library;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import wulan.runtime.regex.BoundedPattern;

/** A regex literal. Its static methods are those of patterns and matchers. Thread-safe. */
public final class Regex {
  /** Longer patterns take milliseconds to compile. */
  private static final int MAX_PATTERN_LENGTH = 4096;

  /** A pattern is compiled twice, and each character class has a table of 256 booleans. */
  private static final int BYTES_PER_CHARACTER_CLASS = 640;

  private static final int BYTES_PER_CHARACTER = 128;

  private static final String FLAG_LETTERS = "ilmsUux";
  private static final int[] FLAGS = {
    Pattern.CASE_INSENSITIVE,
    Pattern.LITERAL,
    Pattern.MULTILINE,
    Pattern.DOTALL,
    Pattern.UNICODE_CHARACTER_CLASS,
    Pattern.UNICODE_CASE,
    Pattern.COMMENTS
  };

  private final BoundedPattern pattern;
  private final int groupCount;
  private final String source;

  /** Throws an {@link IllegalArgumentException} if the pattern or a flag is invalid. */
  public Regex(String source, String flagLetters) {
    if (source.length() > MAX_PATTERN_LENGTH) {
      throw new IllegalArgumentException(
          "a regular expression can have at most %d characters, but had %d"
              .formatted(MAX_PATTERN_LENGTH, source.length()));
    }
    int flags = 0;
    for (int i = 0; i < flagLetters.length(); i++) {
      int index = FLAG_LETTERS.indexOf(flagLetters.charAt(i));
      if (index < 0) {
        throw new IllegalArgumentException(
            "the regex flag [" + flagLetters.charAt(i) + "] is not supported");
      }
      flags |= FLAGS[index];
    }
    this.source = source;
    pattern = BoundedPattern.compilePattern(source, flags);
    groupCount = pattern.getGroupCount();
  }

  /** Estimates the heap of the pattern that {@code source} compiles to. */
  public static long estimateBytes(String source) {
    return (long) BYTES_PER_CHARACTER * source.length()
        + BYTES_PER_CHARACTER_CLASS * source.chars().filter(character -> character == '[').count();
  }

  @Override
  public String toString() {
    return source;
  }

  /** The state of {@code Pattern.matcher}. */
  public static final class TextMatcher {
    private final Regex regex;
    private final String text;
    private @Nullable MatchResult match;
    private int nextOffset;

    private TextMatcher(Regex regex, String text) {
      this.regex = regex;
      this.text = text;
    }

    private boolean findMatch(Execution execution, Function<Matcher, Boolean> search) {
      execution.allocateBytes(Values.OBJECT_BYTES * (4L + regex.groupCount));
      List<MatchResult> results =
          execution.applyMatcher(
              regex.pattern,
              text,
              matcher -> search.apply(matcher) ? List.of(matcher.toMatchResult()) : List.of());
      match = results.isEmpty() ? null : results.getFirst();
      if (match != null) {
        Values.allocateString(execution, match.end() - match.start());
        // After an empty match, the next search starts one character later.
        nextOffset = Math.max(match.end(), match.start() + 1);
      }
      return match != null;
    }

    private MatchResult getMatch() {
      if (match == null) {
        throw new IllegalStateException("the matcher has no match");
      }
      return match;
    }
  }

  public static TextMatcher matcher(Execution execution, Regex target, String text) {
    execution.allocateBytes(Values.OBJECT_BYTES);
    return new TextMatcher(target, text);
  }

  public static boolean matches(Execution execution, TextMatcher target) {
    return target.findMatch(execution, Matcher::matches);
  }

  public static boolean find(Execution execution, TextMatcher target) {
    int offset = target.nextOffset;
    return target.findMatch(
        execution, matcher -> offset <= target.text.length() && matcher.find(offset));
  }

  public static @Nullable String group(Execution execution, TextMatcher target) {
    return group(execution, target, 0);
  }

  public static @Nullable String group(Execution execution, TextMatcher target, int group) {
    String text = target.getMatch().group(group);
    return text == null ? null : Values.countString(execution, text);
  }

  public static int start(TextMatcher target) {
    return target.getMatch().start();
  }

  public static int end(TextMatcher target) {
    return target.getMatch().end();
  }

  public static String replaceAll(Execution execution, TextMatcher target, String template) {
    return replaceMatches(
        execution, target, Integer.MAX_VALUE, match -> expandTemplate(execution, match, template));
  }

  public static String replaceFirst(Execution execution, TextMatcher target, String template) {
    return replaceMatches(
        execution, target, 1, match -> expandTemplate(execution, match, template));
  }

  public static String replaceAll(
      Execution execution, String target, Regex regex, Lambda function) {
    return replaceMatches(
        execution, new TextMatcher(regex, target), Integer.MAX_VALUE, function::applyTo);
  }

  public static String replaceFirst(
      Execution execution, String target, Regex regex, Lambda function) {
    return replaceMatches(execution, new TextMatcher(regex, target), 1, function::applyTo);
  }

  private static String replaceMatches(
      Execution execution,
      TextMatcher matcher,
      int limit,
      Function<TextMatcher, @Nullable Object> replacer) {
    matcher.nextOffset = 0;
    Values.allocateString(execution, 2L * matcher.text.length());
    StringBuilder result = new StringBuilder();
    int copiedLength = 0;
    for (int count = 0; count < limit && find(execution, matcher); count++) {
      result.append(matcher.text, copiedLength, start(matcher));
      copiedLength = end(matcher);
      Values.appendValue(execution, result, replacer.apply(matcher));
    }
    return result.append(matcher.text, copiedLength, matcher.text.length()).toString();
  }

  /** Replaces {@code $N} with a group; a backslash escapes the next character. */
  private static String expandTemplate(Execution execution, TextMatcher matcher, String template) {
    Values.allocateString(execution, template.length());
    StringBuilder text = new StringBuilder();
    for (int i = 0; i < template.length(); ) {
      char character = template.charAt(i++);
      if (character == '$') {
        int end = i + 1;
        while (end < template.length()
            && Character.isDigit(template.charAt(end))
            && Integer.parseInt(template, i, end + 1, 10) <= matcher.regex.groupCount) {
          end++;
        }
        String group = group(execution, matcher, Integer.parseInt(template, i, end, 10));
        text.append(group == null ? "" : group);
        i = end;
      } else {
        text.append(character == '\\' ? template.charAt(i++) : character);
      }
    }
    return text.toString();
  }

  /** Splits as {@code Pattern.split} does, which drops the trailing empty parts. */
  public static Object split(Execution execution, Regex target, String text) {
    TextMatcher matcher = new TextMatcher(target, text);
    List<String> parts = new ArrayList<>();
    int start = 0;
    while (find(execution, matcher)) {
      if (end(matcher) > 0) {
        parts.add(StringMethods.substring(execution, text, start, start(matcher)));
        start = end(matcher);
      }
    }
    parts.add(StringMethods.substring(execution, text, start));
    while (!text.isEmpty() && !parts.isEmpty() && parts.getLast().isEmpty()) {
      parts.removeLast();
    }
    return TypedArray.copyElements(execution, String.class, parts);
  }
}
