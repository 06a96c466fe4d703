package wulan.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class WildcardsTest {
  private final Random random = new Random(1);

  @Test
  void matchesAsTheEqualRegularExpressionDoes() {
    for (int i = 0; i < 50_000; i++) {
      String pattern = generateText("ab*");
      String name = generateText("aab*");

      assertThat(Wildcards.matchesPattern(pattern, name))
          .as("%s on %s", pattern, name)
          .isEqualTo(name.matches(pattern.replace("*", ".*")));
    }
  }

  private String generateText(String alphabet) {
    return random
        .ints(random.nextInt(8), 0, alphabet.length())
        .mapToObj(index -> alphabet.substring(index, index + 1))
        .collect(Collectors.joining());
  }
}
