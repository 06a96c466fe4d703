package wulan.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A wildcard selects all indices of an alias or none. */
class HiddenAliasTest {
  @Test
  void hidesAnAliasOnAllOfItsIndicesOrOnNone(@TempDir Path directory) throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 1)) {
      cluster.sendExpecting(200, "PUT", "/cars", "{'aliases': {'listings': {'is_hidden': true}}}");
      cluster.sendExpecting(201, "PUT", "/cars/_doc/1", "{}");
      cluster.sendExpecting(201, "PUT", "/houses/_doc/1", "{}");
      assertThat(cluster.sendOk("GET", "/list*/_count", null).get("count").asInt()).isZero();

      cluster.sendExpecting(400, "PUT", "/houses/_alias/listings", null);

      // A template or a restore is not refused.
      cluster.sendExpecting(200, "PUT", "/boats", "{'aliases': {'listings': {}}}");
      cluster.sendExpecting(201, "PUT", "/boats/_doc/1", "{}");
      assertThat(cluster.sendOk("GET", "/list*/_count", null).get("count").asInt()).isEqualTo(2);
    }
  }
}
