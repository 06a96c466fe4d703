package wulan.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import wulan.rest.http.RestRouter;
import wulan.rest.security.CredentialRoutes;

/**
 * Sends every endpoint of a {@link SmallHeapNode} the largest requests that it accepts. No response
 * is a 5xx, and the node then restarts with what it has accepted. The README in {@link
 * #CASE_DIRECTORY} describes the cases.
 */
class EndpointLimitsTest {
  private static final Path CASE_DIRECTORY = Path.of("src/test/resources/endpoint-limits");
  private static final Path SETUP_FILE = CASE_DIRECTORY.resolve("setup.txt");
  private static final Pattern REPETITION = Pattern.compile("<<(.*?)>>|<(.*?)>", Pattern.DOTALL);

  private record Case(boolean isAccepted, int maxCount, String method, String path, String body) {
    static Case parseCase(String line) {
      String[] columns = line.split(" +", 5);
      return new Case(
          columns[0].equals("2xx"),
          Integer.parseInt(columns[1]),
          columns[2],
          columns[3],
          columns.length == 5 ? columns[4].replace('\'', '"').replace("\\n", "\n") : "");
    }

    /** Returns the one of {@code routes} that serves the case. A literal precedes a variable. */
    String findRoute(List<String> routes) {
      String request = method + " " + path.split("\\?", 2)[0];
      return routes.stream()
          .filter(route -> request.matches(route.replaceAll("\\{[^/]+", "[^/]+")))
          .min(Comparator.naturalOrder())
          .orElseThrow(() -> new AssertionError("no route serves " + request));
    }
  }

  static List<Path> listCaseFiles() throws IOException {
    try (var files = Files.list(CASE_DIRECTORY)) {
      return files
          .filter(file -> file.toString().endsWith(".txt") && !file.equals(SETUP_FILE))
          .sorted()
          .toList();
    }
  }

  @Test
  void hasACaseForEveryEndpoint(@TempDir Path directory) throws IOException {
    Collection<Set<String>> endpoints;
    try (TestCluster cluster = new TestCluster(directory, 1)) {
      RestRouter router = cluster.getNode(0).getAssembly().getRouter();
      // Only a node with TLS registers these.
      new CredentialRoutes(null, null, null).registerRoutes(router);
      endpoints = router.listRoutesByHandler();
    }
    List<String> routes = endpoints.stream().flatMap(Set::stream).toList();
    List<String> coveredRoutes = new ArrayList<>();
    for (Path file : listCaseFiles()) {
      readCases(file).forEach(limitCase -> coveredRoutes.add(limitCase.findRoute(routes)));
    }

    assertThat(endpoints)
        .as("the endpoints without a case in %s", CASE_DIRECTORY)
        .filteredOn(endpoint -> endpoint.stream().noneMatch(coveredRoutes::contains))
        .isEmpty();
  }

  @ParameterizedTest
  @MethodSource("listCaseFiles")
  void answersTheLargestRequestsAndRestarts(Path file, @TempDir Path directory) throws Exception {
    List<Case> cases = new ArrayList<>(readCases(SETUP_FILE));
    cases.addAll(readCases(file));
    try (SmallHeapNode node = new SmallHeapNode(directory)) {
      List<Case> refusedCases = new ArrayList<>();
      for (Case limitCase : cases) {
        if (!sendLargestRequest(node, limitCase)) {
          refusedCases.add(limitCase);
        }
      }
      node.assertNoFailureAndRestart();
      node.sendOk("PUT", "/cars/_doc/after-restart", "{}");
      assertThat(refusedCases).as("the cases that are refused at every size").isEmpty();
    }
  }

  /** Shrinks the request until it has the expected outcome. Returns false if it never has. */
  private static boolean sendLargestRequest(SmallHeapNode node, Case limitCase) {
    for (int count = limitCase.maxCount; count > 0; count = count * 2 / 3) {
      int status =
          node.checkRequest(
              count + " of " + limitCase.body,
              limitCase.method,
              expandRepetitions(limitCase.path, count),
              limitCase.body.isEmpty() ? null : expandRepetitions(limitCase.body, count));
      if (status < 300
          || status >= 500
          || (!limitCase.isAccepted && status != 413)
          || (count == 1 && status == 429)) {
        return true;
      }
    }
    return false;
  }

  private static String expandRepetitions(String template, int count) {
    return REPETITION
        .matcher(template)
        .replaceAll(match -> Matcher.quoteReplacement(repeatItem(match, count)));
  }

  private static String repeatItem(MatchResult match, int count) {
    boolean isList = match.group(1) == null;
    String item = match.group(isList ? 2 : 1);
    return isList || item.contains("#")
        ? IntStream.range(0, count)
            .mapToObj(index -> item.replace("#", Integer.toString(index)))
            .collect(Collectors.joining(isList ? "," : ""))
        : item.repeat(count);
  }

  private static List<Case> readCases(Path file) throws IOException {
    return Files.readAllLines(file).stream()
        .filter(line -> !line.isBlank() && !line.startsWith("#"))
        .map(Case::parseCase)
        .toList();
  }
}
