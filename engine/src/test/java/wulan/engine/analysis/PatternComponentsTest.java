package wulan.engine.analysis;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.Reader;
import java.io.StringReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.lucene.analysis.CharFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.Tokenizer;
import org.apache.lucene.analysis.core.WhitespaceTokenizer;
import org.apache.lucene.analysis.miscellaneous.PatternKeywordMarkerFilter;
import org.apache.lucene.analysis.pattern.PatternCaptureGroupTokenFilter;
import org.apache.lucene.analysis.pattern.PatternReplaceCharFilter;
import org.apache.lucene.analysis.pattern.PatternReplaceFilter;
import org.apache.lucene.analysis.pattern.PatternTokenizer;
import org.junit.jupiter.api.Test;
import wulan.runtime.regex.BoundedPattern;

/** The bounded components give the tokens of Lucene's, with which existing indices were built. */
class PatternComponentsTest {
  private static final List<String> PATTERNS =
      List.of(
          "(a+)",
          "(a*)",
          "()",
          "(\\W+)",
          "(a)|(b)",
          "((a)b)?(1)",
          "(?=(ab))",
          "(?<=(a))(b+)",
          "(.*)",
          "^(.)",
          "(b)$",
          "(a|b|\\s)+");
  private static final List<String> REPLACEMENTS = List.of("", "x", "$1", "<$1$0>", "x y z");

  private final Random random = new Random(1);

  @Test
  void givesTheTokensAndOffsetsOfLucene() throws IOException {
    for (int round = 0; round < 5000; round++) {
      String text =
          random
              .ints(random.nextInt(14), 0, 7)
              .mapToObj(List.of("a", "a", "b", "1", " ", "-", "😀")::get)
              .collect(Collectors.joining());
      String source = pickElement(PATTERNS);
      String secondSource = pickElement(PATTERNS);
      String replacement = pickElement(REPLACEMENTS);
      boolean option = random.nextBoolean();
      int group = random.nextInt(3) - 1;
      Pattern pattern = Pattern.compile(source);
      BoundedPattern bounded = BoundedPattern.compilePattern(source, 0);

      List<List<String>> expected =
          List.of(
              listOffsets(
                  new PatternReplaceCharFilter(pattern, replacement, new StringReader(text))),
              listTokens(setText(new PatternTokenizer(pattern, group), text)),
              listTokens(new PatternKeywordMarkerFilter(splitWords(text), pattern)),
              listTokens(new PatternReplaceFilter(splitWords(text), pattern, replacement, option)),
              listTokens(
                  new PatternCaptureGroupTokenFilter(
                      splitWords(text), option, pattern, Pattern.compile(secondSource))));
      List<List<String>> actual =
          List.of(
              listOffsets(
                  new PatternReplacement(bounded, replacement, true)
                      .createCharFilter(new StringReader(text))),
              listTokens(setText(new BoundedPatternTokenizer(bounded, group), text)),
              listTokens(new PatternFilters.KeywordMarker(splitWords(text), bounded)),
              listTokens(
                  new PatternFilters.Replacer(
                      splitWords(text), new PatternReplacement(bounded, replacement, option))),
              listTokens(
                  new PatternFilters.Capturer(
                      splitWords(text),
                      List.of(bounded, BoundedPattern.compilePattern(secondSource, 0)),
                      option)));
      for (int index = 0; index < expected.size(); index++) {
        assertThat(actual.get(index))
            .as("component %d, /%s/, /%s/, %s on [%s]", index, source, secondSource, option, text)
            .isEqualTo(expected.get(index));
      }
    }
  }

  private String pickElement(List<String> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  private static Tokenizer splitWords(String text) {
    return setText(new WhitespaceTokenizer(), text);
  }

  private static Tokenizer setText(Tokenizer tokenizer, String text) {
    tokenizer.setReader(new StringReader(text));
    return tokenizer;
  }

  private static List<String> listOffsets(Reader filter) throws IOException {
    String output = filter.readAllAsString();
    List<String> offsets = new ArrayList<>(List.of(output));
    for (int offset = 0; offset <= output.length(); offset++) {
      offsets.add(Integer.toString(((CharFilter) filter).correctOffset(offset)));
    }
    return offsets;
  }

  private static List<String> listTokens(TokenStream stream) throws IOException {
    try (stream) {
      List<String> tokens = new ArrayList<>();
      stream.reset();
      while (stream.incrementToken()) {
        tokens.add(stream.reflectAsString(false));
      }
      stream.end();
      tokens.add(stream.reflectAsString(false));
      return tokens;
    }
  }
}
