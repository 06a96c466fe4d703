package wulan.server.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import wulan.server.SmallHeapNode;

/** No query overflows the stack of a node process, which could interrupt a change of a tail. */
class DeepQueryTest {
  @Test
  void answersTheDeepestQueryAndRefusesADeeperOne(@TempDir Path directory) throws Exception {
    try (SmallHeapNode node = new SmallHeapNode(directory)) {
      node.sendOk(
          "PUT",
          "/_cluster/settings",
          "{\"persistent\":{\"indices.query.bool.max_clause_count\":20000}}");
      node.sendOk("PUT", "/cars/_doc/1", "{\"title\":\"sepeda a c\"}");

      assertThat(node.sendOk("POST", "/cars/_count", createRequest(998)).path("count").asInt())
          .isOne();
      assertThat(node.sendOk("POST", "/cars/_search", createRequest(998)).findValuesAsText("_id"))
          .containsExactly("1");
      assertThat(node.sendRequest("POST", "/cars/_search", createRequest(7000)).body())
          .contains("at most 2000 levels");
    }
  }

  /** Each repetition nests two levels. The deepest clause reads the terms of the field. */
  private static String createRequest(int repetitionCount) {
    return "{\"query\":{\"simple_query_string\":{\"fields\":[\"title\"],\"query\":\"sepda~1 %s\"}}}"
        .formatted("|b+a".repeat(repetitionCount));
  }
}
