package wulan.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AnalyzeWorkTest {
  @Test
  void refusesTextsThatTooManyFiltersWouldRead(@TempDir Path directory) throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 1)) {
      cluster.sendExpecting(200, "POST", "/_analyze", createBody(2000, 1));
      cluster.sendExpecting(200, "POST", "/_analyze", createBody(1, 200));

      assertThat(cluster.sendExpecting(400, "POST", "/_analyze", createBody(2000, 200)).toString())
          .contains("at most 50000000 characters");
    }
  }

  private static String createBody(int textCount, int filterCount) {
    return "{'tokenizer':'standard','text':%s,'char_filter':%s}"
        .formatted(
            Collections.nCopies(textCount, "''"), Collections.nCopies(filterCount, "'html_strip'"));
  }
}
