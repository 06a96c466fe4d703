package wulan.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class WildcardLimitsTest {
  static Stream<List<String>> listExcessivePatterns() {
    return Stream.of(
        Collections.nCopies(2, "*".repeat(513)),
        Collections.nCopies(1025, "_all"),
        Collections.nCopies(1025, "-a"),
        List.of("a".repeat(1024) + "*"));
  }

  @ParameterizedTest
  @MethodSource("listExcessivePatterns")
  void limitsARequestButNotAnAcceptedDefinition(List<String> patterns) {
    assertThatThrownBy(() -> WildcardLimits.checkList("fields", patterns))
        .hasMessageContaining("[fields] can have at most 1024");
    assertThat(OptionLimits.parseAccepted(() -> WildcardLimits.checkList("fields", patterns)))
        .isSameAs(patterns);
  }
}
