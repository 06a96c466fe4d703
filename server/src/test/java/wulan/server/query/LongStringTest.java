package wulan.server.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.runtime.Json;
import wulan.runtime.WulanException;
import wulan.server.SmallHeapNode;

/**
 * Replaces each string of the manual's examples and of the recorded requests by 100 KB of text that
 * is expensive to parse. No response of a {@link SmallHeapNode} is a 5xx, and it then restarts with
 * what it has accepted.
 */
class LongStringTest {
  private static final int TEXT_LENGTH = 100_000;
  private static final List<String> REPEATED_TEXTS =
      List.of(
          "a",
          "(",
          "[",
          "9",
          "a.",
          "a b ",
          "*a?",
          "a\u0301\u0316",
          "\\",
          "yM-",
          "<a>{",
          "\ud83d\ude00");

  /** The number of {@link #REPEATED_TEXTS} that each string gets, in rotation. */
  private static final int TEXT_COUNT = Integer.getInteger("wulan.long_string.count", 2);

  private static final Pattern EXAMPLE =
      Pattern.compile(
          "^ {4}(?:curl (?:-X (\\w+) )?'?\"?(?:localhost:9200|\\$WULAN_URL)([^ '\"]+)['\"]? --json '([^']+)'|(GET|POST|PUT) (/\\S+)\\n((?: {4}.+\\n)++))",
          Pattern.MULTILINE);

  /** A page that does not create this index assumes it. */
  private static final String EXAMPLE_INDEX_PATH = "/listings";

  private record Request(String method, String path, JsonNode body) {}

  private final Set<String> replacedOptions = new HashSet<>();
  private int requestCount;

  static List<Path> listPagesWithExamples() throws IOException {
    List<Path> pages = new ArrayList<>();
    try (Stream<Path> files = Files.walk(Path.of("..", "docs"))) {
      for (Path file : files.filter(path -> path.toString().endsWith(".md")).sorted().toList()) {
        if (EXAMPLE.matcher(Files.readString(file)).find()) {
          pages.add(file);
        }
      }
    }
    return pages;
  }

  @ParameterizedTest
  @MethodSource("listPagesWithExamples")
  void answersTheExamplesOfTheManual(Path page, @TempDir Path directory) throws Exception {
    List<Request> requests =
        new ArrayList<>(
            EXAMPLE
                .matcher(Files.readString(page))
                .results()
                .map(
                    example ->
                        example.group(2) == null
                            ? new Request(
                                example.group(4), example.group(5), parseBody(example.group(6)))
                            : new Request(
                                Objects.requireNonNullElse(example.group(1), "POST"),
                                example.group(2),
                                parseBody(example.group(3))))
                .toList());
    if (requests.stream().noneMatch(request -> request.path().equals(EXAMPLE_INDEX_PATH))) {
      requests.addFirst(new Request("PUT", EXAMPLE_INDEX_PATH, Json.createObject()));
    }
    checkRequests(directory, requests);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "aggregations",
        "definitions",
        "field-types",
        "percolator",
        "requests",
        "search-options",
        "suggesters",
        "term-vectors"
      })
  void answersTheRecordedRequests(String name, @TempDir Path directory) throws Exception {
    checkRequests(
        directory,
        RecordedRequestsTest.readSteps(name)
            .valueStream()
            .map(
                step ->
                    new Request(
                        step.get("method").asText(), step.get("path").asText(), step.path("body")))
            .toList());
  }

  private void checkRequests(Path directory, List<Request> requests) throws Exception {
    try (SmallHeapNode node = new SmallHeapNode(directory)) {
      for (Request request : requests) {
        JsonNode body = request.body();
        node.sendRequest(
            request.method(), request.path(), body.isObject() ? body.toString() : body.textValue());
        if (body.isObject()) {
          replaceStrings(body, "", "", option -> sendVariant(node, request, option));
        }
      }
      assertThat(requestCount).isPositive();
      node.assertNoFailureAndRestart();
    }
  }

  /** An index definition gets a name of its own, so that it is built and not only refused. */
  private void sendVariant(SmallHeapNode node, Request request, String option) {
    requestCount++;
    boolean createsIndex = request.method().equals("PUT") && request.path().matches("/[^_/][^/]*");
    String path = createsIndex ? "/variant-" + requestCount : request.path();
    int status = node.checkRequest(option, request.method(), path, request.body().toString());
    if (createsIndex && status == 200) {
      node.sendOk("DELETE", path, null);
    }
  }

  /**
   * Calls {@code sender} while one key or value of {@code node} is replaced, and then restores it.
   */
  private void replaceStrings(
      JsonNode node, String parentKey, String key, Consumer<String> sender) {
    if (node instanceof ObjectNode object) {
      for (Map.Entry<String, JsonNode> entry :
          object.properties().stream().map(Map.Entry::copyOf).toList()) {
        String name = entry.getKey();
        JsonNode value = entry.getValue();
        replaceOption(
            "a key of " + key,
            sender,
            text -> object.set(text, object.remove(name)),
            text -> object.set(name, object.remove(text)));
        if (value.isTextual()) {
          replaceOption(
              key + "." + name,
              sender,
              text -> object.put(name, text),
              _ -> object.set(name, value));
        }
        replaceStrings(value, key, name, sender);
      }
    } else if (node instanceof ArrayNode array) {
      if (array.path(0) instanceof TextNode first) {
        replaceOption(
            parentKey + "." + key + "[]",
            sender,
            text -> array.set(0, text),
            _ -> array.set(0, first));
      }
      array.forEach(element -> replaceStrings(element, parentKey, key, sender));
    }
  }

  private void replaceOption(
      String option,
      Consumer<String> sender,
      Consumer<String> replacer,
      Consumer<String> restorer) {
    if (!replacedOptions.add(option)) {
      return;
    }
    for (int round = 0; round < TEXT_COUNT; round++) {
      String part = REPEATED_TEXTS.get(requestCount % REPEATED_TEXTS.size());
      String text = part.repeat(TEXT_LENGTH / part.length());
      replacer.accept(text);
      sender.accept(option + " = " + part);
      restorer.accept(text);
    }
  }

  /** Returns the JSON of {@code text}, or the text itself if it is NDJSON. */
  private static JsonNode parseBody(String text) {
    try {
      return Json.parseJson(text);
    } catch (WulanException _) {
      return TextNode.valueOf(text + "\n");
    }
  }
}
