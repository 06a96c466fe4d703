package wulan.api.document;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.runtime.Wildcards;

class PathPatternsTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @ParameterizedTest
  @CsvSource({"ab.**, 7, aab., 4", "aaaaaab.*, 14, aaaaaab., 24", "aaabb*, 12, aaabb, 40"})
  void selectsAPathIfAPatternMatchesOneOfItsDottedPrefixes(
      String patternAlphabet, int patternLengthBound, String keyAlphabet, int keyLengthBound) {
    int selectedCount = 0;
    for (int round = 0; round < 200_000; round++) {
      List<String> patterns =
          List.of(createText(patternAlphabet, patternLengthBound), createText("ab.*", 5));
      PathPatterns matcher = new PathPatterns(patterns);
      String path = "";
      for (int depth = 0; depth < 4; depth++) {
        path += (path.isEmpty() ? "" : ".") + createText(keyAlphabet, keyLengthBound);
        boolean expected = matchesDottedPrefix(patterns, path);
        assertThat(matcher.selectsPath(path)).as("%s, %s", patterns, path).isEqualTo(expected);
        if (expected) {
          selectedCount++;
          break;
        }
        matcher = matcher.enterPath(path);
      }
    }
    assertThat(selectedCount).isBetween(20_000, 180_000);
  }

  @Test
  void readsALongKeyOnlyOnceForAllItsMembers() {
    List<String> patterns = List.of("*.phone", "*a.b*c", "a.*x*", "a.a.b");
    CountingText parent = new CountingText("a.".repeat(10_000) + "a");
    PathPatterns matcher = new PathPatterns(patterns).enterPath(parent);
    CountingText member = new CountingText(parent.text + ".price");

    assertThat(matcher.selectsPath(member)).isFalse();

    assertThat(parent.readCount).isLessThan(10 * parent.length());
    assertThat(member.readCount).isLessThan(100);
  }

  @ParameterizedTest
  @ValueSource(strings = {"b", "b*"})
  void readsEachCharacterOnceForAPatternThatNearlyMatches(String ending) {
    PathPatterns root = new PathPatterns(List.of("*" + "a.".repeat(500) + ending));
    CountingText parent = new CountingText("a.".repeat(10_000) + "a");
    CountingText member = new CountingText(parent.text + ".c");

    PathPatterns matcher = root.enterPath(parent);

    assertThat(matcher.selectsPath(member)).isFalse();
    assertThat(matcher.selectsPath(parent.text + ".b")).isTrue();
    assertThat(parent.readCount).isLessThan(3 * parent.length());
    assertThat(member.readCount).isLessThan(10);
  }

  private static boolean matchesDottedPrefix(List<String> patterns, String path) {
    return IntStream.rangeClosed(1, path.length())
        .filter(end -> end == path.length() || path.charAt(end) == '.')
        .anyMatch(end -> Wildcards.matchesAny(patterns, path.substring(0, end)));
  }

  private String createText(String alphabet, int lengthBound) {
    StringBuilder text = new StringBuilder();
    for (int length = random.nextInt(lengthBound); length > 0; length--) {
      text.append(alphabet.charAt(random.nextInt(alphabet.length())));
    }
    return text.toString();
  }

  private static final class CountingText implements CharSequence {
    private final String text;
    private int readCount;

    CountingText(String text) {
      this.text = text;
    }

    @Override
    public int length() {
      return text.length();
    }

    @Override
    public char charAt(int index) {
      readCount++;
      return text.charAt(index);
    }

    @Override
    public CharSequence subSequence(int start, int end) {
      readCount += end - start;
      return text.subSequence(start, end);
    }

    @Override
    public String toString() {
      readCount += text.length();
      return text;
    }
  }
}
