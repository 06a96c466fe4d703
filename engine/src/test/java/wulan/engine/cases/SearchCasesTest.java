package wulan.engine.cases;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs every {@link Scenario}, with its documents in the tails and then in sealed segments. The
 * server's {@code DifferentialTest} checks the expected values against OpenSearch.
 */
class SearchCasesTest {
  static Stream<Named<Scenario>> listScenarios() throws IOException {
    return Scenario.readScenarios().stream().map(scenario -> Named.of(scenario.name(), scenario));
  }

  @ParameterizedTest
  @MethodSource("listScenarios")
  void returnsTheExpectedResults(Scenario scenario, @TempDir Path directory) throws IOException {
    try (LocalIndices indices = new LocalIndices(directory, scenario.indices())) {
      assertThat(findDifferences(scenario, indices)).as("%s, in tails", scenario.name()).isEmpty();
      indices.commitStores();
      assertThat(findDifferences(scenario, indices))
          .as("%s, in segments", scenario.name())
          .isEmpty();
    }
  }

  private static String findDifferences(Scenario scenario, LocalIndices indices)
      throws IOException {
    StringBuilder differences = new StringBuilder();
    for (Scenario.Case testCase : scenario.cases()) {
      JsonNode actual =
          SearchSummary.summarizeResponse(
              indices.runSearch(testCase.body(), testCase.usesGlobalStatistics()));
      String difference = JsonComparison.findDifference("", testCase.expected(), actual, true);
      if (difference != null) {
        differences.append("%n%s: %s%n    in %s".formatted(testCase.name(), difference, actual));
      }
    }
    return differences.toString();
  }
}
