package wulan.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Sends texts that character filters would expand to billions of characters. */
class CharFilterExpansionTest {
  @Test
  void refusesTextThatACharacterFilterExpandsBeyondTheHeap(@TempDir Path directory)
      throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 1)) {
      cluster.sendOk(
          "PUT",
          "/listings",
          """
          {"settings": {"analysis": {
             "char_filter": {"map": {"type": "mapping", "mappings": ["a => %s"]},
               "replace": {"type": "pattern_replace", "pattern": "a", "replacement": "%s"}},
             "analyzer": {"mapped": {"tokenizer": "keyword", "char_filter": ["map"]},
               "replaced": {"tokenizer": "standard", "char_filter": ["replace", "replace"]}}}},
           "mappings": {"properties": {"mapped": {"type": "text", "analyzer": "mapped"},
             "replaced": {"type": "text", "analyzer": "replaced"}}}}"""
              .formatted("b".repeat(2000), "a".repeat(300)));
      for (String field : List.of("mapped", "replaced")) {
        String document =
            "{\""
                + field
                + "\": \""
                + "a".repeat(field.equals("mapped") ? 1_000_000 : 20_000)
                + "\"}";
        assertThat(cluster.sendRequest("PUT", "/listings/_doc/1", document).status())
            .isEqualTo(400);
        TestCluster.Response search =
            cluster.sendRequest(
                "POST", "/listings/_search", "{\"query\": {\"match\": " + document + "}}");
        assertThat(search.status()).isEqualTo(400);
        assertThat(search.body()).contains("a character filter adds more than");
      }
      cluster.sendOk("PUT", "/listings/_doc/1", "{\"mapped\": \"ac\", \"replaced\": \"c\"}");
    }
  }
}
