package wulan.runtime.regex;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.runtime.WulanException;

class BoundedPatternTest {
  private static final List<String> PATTERN_TOKENS =
      List.of(
          ("a~b~a~b~1~.~ ~#~\n~(~(~(~)~)~)~|~|~*~+~?~?~{2}~{0,2}~{1, }~[~[~]~]~[^~^~$~&&~-~(?:~(?=~(?!"
                  + "~(?<=~(?<!~(?>~(?<n>~\\k<n>~\\1~(?i)~(?x)~(?-x)~(?x:~(?d)~\\Q~\\E~\\(~\\|~\\[~\\]"
                  + "~\\\\~\\b~\\b{g}~\\G~\\z~\\R~\\X~\\p{L}~\\pL~\\x{61}~\\c(~\\N{SPACE}~\\s~😀~}")
              .split("~"));
  private static final List<String> TEXT_TOKENS =
      List.of("a", "a", "b", "A", "1", " ", "\n", "(", ")", "|", "]", "?", "#", "0", "!", "😀");

  /** A long first alternative makes a probe precede the second one. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void findsTheMatchesOfTheUnchangedPattern(boolean hasLongAlternative) {
    String prefix = hasLongAlternative ? "z".repeat(64) + "|" : "";
    Random random = new Random(1);
    int validCount = 0;
    while (validCount < Integer.getInteger("wulan.patterns", 30_000)) {
      String source = prefix + joinRandomTokens(PATTERN_TOKENS, random);
      int flags = List.of(0, 0, Pattern.COMMENTS, Pattern.LITERAL).get(random.nextInt(4));
      String text = joinRandomTokens(TEXT_TOKENS, random);
      List<String> expected;
      try {
        expected = listMatches(Pattern.compile(source, flags).matcher(text));
      } catch (PatternSyntaxException | IndexOutOfBoundsException | NullPointerException _) {
        continue; // The JDK's matcher fails for a few valid patterns.
      }
      validCount++;
      List<String> actual =
          BoundedPattern.compilePattern(source, flags)
              .applyMatcher(text, StepBudget.createForText(), BoundedPatternTest::listMatches);
      assertThat(actual).as("/%s/ with flags %d on [%s]", source, flags, text).isEqualTo(expected);
    }
  }

  static Stream<String> listUnboundedPatterns() {
    return Stream.of(
        "([a-z]+[0-9]*){1,12}[0-9]",
        "(|)".repeat(60) + "\\z\\A",
        "\\z" + "(a?|b?)".repeat(60) + "\\A",
        "(|)".repeat(60) + "(?:" + "\\z|".repeat(5000) + "\\z)",
        "^?".repeat(60) + "\\z",
        "(?:(?:(?:){2000}){2000}){2000000}",
        "(?:^{1000000}){1000000}",
        "(?x)" + "( | ) # [\n".repeat(60) + "\\z\\A");
  }

  @ParameterizedTest
  @MethodSource("listUnboundedPatterns")
  void refusesAMatchThatExceedsItsSteps(String source) {
    BoundedPattern pattern = BoundedPattern.compilePattern(source, 0);
    assertThatThrownBy(
            () -> pattern.applyMatcher("wk".repeat(40), StepBudget.createForText(), Matcher::find))
        .isInstanceOf(WulanException.class)
        .hasMessageContaining("steps");
  }

  @ParameterizedTest
  @ValueSource(longs = {256 << 10, 256 << 20})
  void givesTheSameResultsOnAnyStack(long stackBytes) {
    BoundedPattern pattern = BoundedPattern.compilePattern("<([^>]|\\n)*>", 0);
    CompletableFuture.runAsync(
            () -> {
              assertThat(
                      pattern.matchesText(
                          "<" + "a".repeat(25_000) + ">", StepBudget.createForText()))
                  .isTrue();
              assertThatThrownBy(
                      () ->
                          pattern.matchesText(
                              "<" + "a".repeat(100_000) + ">", StepBudget.createForText()))
                  .hasMessageContaining("nested calls");
            },
            Thread.ofPlatform().stackSize(stackBytes)::start)
        .join();
  }

  @Test
  void sharesTheStepsOfARequestBetweenItsTexts() {
    BoundedPattern pattern = BoundedPattern.compilePattern("a*b", 0);
    String text = "a".repeat(2000);
    Runnable matchTexts =
        () ->
            IntStream.range(0, 20)
                .forEach(
                    _ -> pattern.applyMatcher(text, StepBudget.createForText(), Matcher::find));
    matchTexts.run();
    assertThatThrownBy(
            () ->
                StepBudget.runInRequestScope(
                    () -> {
                      matchTexts.run();
                      return true;
                    }))
        .hasMessageContaining("steps");
  }

  private static List<String> listMatches(Matcher matcher) {
    return matcher
        .results()
        .map(
            match ->
                IntStream.rangeClosed(0, match.groupCount())
                    .mapToObj(group -> match.start(group) + "-" + match.end(group))
                    .collect(Collectors.joining(",")))
        .toList();
  }

  private static String joinRandomTokens(List<String> tokens, Random random) {
    return random
        .ints(1 + random.nextInt(10), 0, tokens.size())
        .mapToObj(tokens::get)
        .collect(Collectors.joining());
  }
}
