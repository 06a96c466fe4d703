package wulan.rest.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.handler.codec.http.FullHttpResponse;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import wulan.runtime.Json;
import wulan.runtime.Limit;
import wulan.runtime.OptionLimits;
import wulan.runtime.Wildcards;
import wulan.runtime.WulanException;
import wulan.runtime.memory.MemoryBudgets;

class ResponseFormatTest {
  private static String renderResponse(ResponseFormat format, JsonNode body) throws IOException {
    return renderResponse(format, body, true);
  }

  private static String renderResponse(ResponseFormat format, JsonNode body, boolean isRepeatable)
      throws IOException {
    FullHttpResponse response =
        format.renderResponse(
            RestResponse.ofJson(200, body),
            UnpooledByteBufAllocator.DEFAULT,
            new MemoryBudgets().responses,
            isRepeatable);
    try {
      return response.content().toString(UTF_8);
    } finally {
      response.release();
    }
  }

  @Test
  @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void treatsRepeatedDepthWildcardsAsOne() throws IOException {
    ResponseFormat format =
        new ResponseFormat(
            false,
            OptionLimits.parseAccepted(
                () -> FilterPath.parseFilter("**.".repeat(5_000) + "price")));
    assertThat(
            renderResponse(format, Json.parseJson("{\"a\":{\"b\":{\"price\":1,\"c\":2}},\"d\":3}")))
        .isEqualTo("{\"a\":{\"b\":{\"price\":1}}}");
  }

  @Test
  void pathsWithPlainNamesShareOneComparison() throws IOException {
    assertThat(renderResponse(createFormat("**.key%d", 512), createWideBody()))
        .isEqualTo("{\"hits\":{\"key7\":1}}");
  }

  @Test
  void tooCostlyFilterIsRefusedUnlessTheRequestHasTakenEffect() throws IOException {
    JsonNode body = createWideBody();

    assertThatThrownBy(() -> renderResponse(createFormat("**.key%d*", 341), body))
        .isInstanceOf(WulanException.class)
        .hasMessageContaining("[filter_path] needs over");
    assertThat(renderResponse(createFormat("**.key%d*", 341), body, false))
        .isEqualTo(body.toString());
    assertThat(renderResponse(createFormat("**.key%d*", 30), body))
        .isEqualTo("{\"hits\":{\"key7\":1}}");
  }

  @Test
  void countsTheLengthsOfKeysAndPatterns() {
    ObjectNode body = Json.createObject().put("a".repeat(40_000), 1);

    assertThatThrownBy(() -> renderResponse(createFormat("*" + "a".repeat(999) + "%d*", 99), body))
        .hasMessageContaining("[filter_path] needs over");
  }

  @Test
  void includesAPathIfOneOfThePatternsMatchesItsStart() {
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 50_000; round++) {
      List<List<String>> paths =
          Stream.generate(() -> drawNames(random, "a", "b", "ab", "a*", "*b", "*", "**"))
              .limit(1 + random.nextInt(4))
              .toList();
      List<String> names = drawNames(random, "a", "b", "ab", "c");
      String text = paths.stream().map(path -> String.join(".", path)).collect(joining(","));

      assertThat(FilterPath.parseFilter(text).includesPath(names.toArray(String[]::new)))
          .as("%s, %s", text, names)
          .isEqualTo(paths.stream().anyMatch(path -> matchesStart(path, names)));
    }
  }

  private static boolean matchesStart(List<String> path, List<String> names) {
    if (path.isEmpty() || names.isEmpty()) {
      return path.isEmpty();
    }
    List<String> restOfPath = path.subList(1, path.size());
    List<String> restOfNames = names.subList(1, names.size());
    if (path.getFirst().equals("**") && !restOfPath.isEmpty()) {
      return matchesStart(restOfPath, names) || matchesStart(path, restOfNames);
    }
    return Wildcards.matchesPattern(path.getFirst(), names.getFirst())
        && matchesStart(restOfPath, restOfNames);
  }

  private static List<String> drawNames(SplittableRandom random, String... names) {
    return random.ints(1 + random.nextInt(5), 0, names.length).mapToObj(i -> names[i]).toList();
  }

  private static ResponseFormat createFormat(String pathFormat, int pathCount) {
    return new ResponseFormat(
        false,
        FilterPath.parseFilter(
            IntStream.range(0, pathCount).mapToObj(pathFormat::formatted).collect(joining(","))));
  }

  private static JsonNode createWideBody() {
    ObjectNode body = Json.createObject();
    ObjectNode hits = body.putObject("hits");
    IntStream.range(0, 100_000).forEach(index -> hits.put("a" + index, 1));
    hits.put("key7", 1);
    return body;
  }

  @Test
  void refusesATreeOverTheSizeLimitWithItsOwnFailure() {
    long defaultBytes = Limit.RESPONSE_SIZE.getValue();
    Limit.RESPONSE_SIZE.setValue(1 << 20);
    RestResponse response =
        RestResponse.ofJson(
            200,
            generator -> {
              ResponseStream.enforceSizeLimit(generator);
              generator.writeTree(Json.createObject().put("a", "x".repeat(2 << 20)));
            });
    try {
      assertThatThrownBy(
              () ->
                  ResponseFormat.DEFAULT.renderResponse(
                      response,
                      UnpooledByteBufAllocator.DEFAULT,
                      new MemoryBudgets().responses,
                      true))
          .isInstanceOf(WulanException.class)
          .hasMessageContaining("http.max_response_size");
    } finally {
      Limit.RESPONSE_SIZE.setValue(defaultBytes);
    }
  }

  @Test
  void printsLongStringOfStoredDocumentPretty() throws IOException {
    String text = "x".repeat(21_000_000);
    assertThat(
            renderResponse(new ResponseFormat(true, null), Json.createObject().put("a", text))
                .contains(text))
        .isTrue();
  }
}
