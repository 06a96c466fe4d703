package wulan.server.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeSet;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import wulan.runtime.Json;
import wulan.runtime.Wildcards;
import wulan.server.TestCluster;

/** Resolves random index expressions here and in OpenSearch 3.5; see {@link DifferentialTest}. */
@EnabledIfSystemProperty(named = SearchServer.PEER_PROPERTY, matches = ".+")
class IndexExpressionDifferentialTest {
  private static final long SEED = Long.getLong("wulan.differential.seed", 1);
  private static final int EXPRESSION_COUNT = Integer.getInteger("wulan.differential.count", 1000);
  private static final String PREFIX = "names" + SEED + "-";

  private static final Map<String, List<String>> ALIASES_BY_INDEX =
      Map.of(
          "cars-1", List.of("cars"),
          "cars-2", List.of("cars", "current"),
          "cars-closed", List.of("archive"),
          "homes-1", List.of("current", "archive"),
          "homes-hidden", List.of("homes"),
          "phones", List.of("secret"));
  private static final List<String> NAMES =
      List.of(
          "cars-1",
          "cars-2",
          "cars-closed",
          "homes-1",
          "homes-hidden",
          "phones",
          "cars",
          "current",
          "archive",
          "homes",
          "secret",
          "missing");
  private static final List<String> WILDCARDS =
      List.of("*", "cars*", "cars-*", "c*", "cur*", "ho*", "homes-*", "*-1", "*e", "s*", "x*");
  private static final List<String> OPTIONS =
      List.of(
          "",
          "&ignore_unavailable=true",
          "&expand_wildcards=all",
          "&expand_wildcards=open,hidden",
          "&expand_wildcards=open,closed&ignore_unavailable=true");

  private final Random random = new Random(SEED);

  @Test
  void selectsTheIndicesThatThePeerSelects(@TempDir Path directory) throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 1)) {
      SearchServer server = new SearchServer(cluster.getUri(0));
      SearchServer peer =
          new SearchServer(URI.create(System.getProperty(SearchServer.PEER_PROPERTY)));
      createIndices(server);
      createIndices(peer);
      List<String> differences = new ArrayList<>();
      for (int i = 0; i < EXPRESSION_COUNT; i++) {
        String expression = createExpression();
        String options = pickElement(OPTIONS);
        String expected = describeSelection(peer, expression, options);
        String actual = describeSelection(server, expression, options);
        if (!actual.equals(expected)) {
          differences.add(
              "%s%s: %s instead of %s\n".formatted(expression, options, actual, expected));
        }
      }
      assertThat(differences).isEmpty();
    }
  }

  private String createExpression() {
    List<String> parts = new ArrayList<>();
    for (int count = 1 + random.nextInt(4); parts.size() < count; ) {
      String name = pickElement(random.nextBoolean() ? NAMES : WILDCARDS);
      if (parts.isEmpty() || random.nextInt(5) < 2) {
        parts.add(PREFIX + name);
      } else if (!isIgnoredByPeer(name, parts)) {
        parts.add("-" + PREFIX + name);
      }
    }
    return String.join(",", parts);
  }

  /**
   * Returns whether OpenSearch can keep a name that the exclusion matches: an alias, a hidden
   * index, or a closed index that was named in full. {@code IndexResolverTest} covers these.
   */
  private static boolean isIgnoredByPeer(String excludedName, List<String> earlierParts) {
    if (!Wildcards.isPattern(excludedName)) {
      return ALIASES_BY_INDEX.values().stream().anyMatch(aliases -> aliases.contains(excludedName));
    }
    return excludedName.equals("homes-*")
        || NAMES.stream()
            .filter(
                name -> !ALIASES_BY_INDEX.containsKey(name) || name.matches(".*(hidden|closed)"))
            .anyMatch(
                name ->
                    earlierParts.contains(PREFIX + name)
                        && Wildcards.matchesPattern(excludedName, name));
  }

  private <T> T pickElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  private static String describeSelection(SearchServer server, String expression, String options) {
    return describeResponse(
            server.sendRequest("GET", "/" + expression + "/_settings?pretty=false" + options, ""),
            json -> json.properties().stream().map(Map.Entry::getKey).toList())
        + " and "
        + describeResponse(
            server.sendRequest("GET", "/" + expression + "/_search?size=10" + options, ""),
            json -> json.findValuesAsText("_index"));
  }

  private static String describeResponse(
      JsonNode response, Function<JsonNode, List<String>> listIndices) {
    return !response.has("error")
        ? new TreeSet<>(listIndices.apply(response)).toString().replace(PREFIX, "")
        : "status " + response.path("status");
  }

  private static void createIndices(SearchServer server) {
    ALIASES_BY_INDEX.forEach(
        (name, aliases) -> {
          var definition = Json.createObject();
          definition
              .putObject("settings")
              .put("number_of_replicas", 0)
              .put("hidden", name.endsWith("hidden"));
          aliases.forEach(
              alias ->
                  definition
                      .withObjectProperty("aliases")
                      .putObject(PREFIX + alias)
                      .put("is_hidden", alias.equals("secret")));
          server.loadIndex(
              PREFIX + name, definition.toString(), List.of(Json.createObject().put("id", 1)));
        });
    assertThat(
            server
                .sendRequest("POST", "/" + PREFIX + "cars-closed/_close", "")
                .path("acknowledged")
                .asBoolean())
        .isTrue();
  }
}
