package wulan.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A sole master whose only witness is stopped commits an index, but cannot acknowledge it. */
class UnacknowledgedCreationTest {
  @Test
  void acknowledgesNoShardOfAnUnacknowledgedIndex(@TempDir Path directory) throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 2)) {
      cluster.sendOk("PUT", "/boats?wait_for_active_shards=all", null);
      cluster.stopNodeGracefully(1);

      JsonNode response = cluster.sendOk("PUT", "/cars?master_timeout=10s", null);

      assertThat(response.required("acknowledged").asBoolean()).isFalse();
      assertThat(response.required("shards_acknowledged").asBoolean()).isFalse();
    }
  }
}
