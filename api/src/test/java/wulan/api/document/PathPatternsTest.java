package wulan.api.document;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import wulan.runtime.Wildcards;

class PathPatternsTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void selectsAPathIfAPatternMatchesOneOfItsDottedPrefixes() {
    int selectedCount = 0;
    for (int round = 0; round < 200_000; round++) {
      List<String> patterns = List.of(createText("ab.**", 7), createText("ab.*", 5));
      PathPatterns matcher = new PathPatterns(patterns);
      String path = "";
      for (int depth = 0; depth < 4; depth++) {
        path += (path.isEmpty() ? "" : ".") + createText("aab.", 4);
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
