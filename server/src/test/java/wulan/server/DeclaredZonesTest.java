package wulan.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeclaredZonesTest {
  @Test
  void refusesANodeInAnUndeclaredZoneAndAListWithoutAUsedZone(@TempDir Path directory)
      throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 2, "--zone", "jakarta-a")) {
      assertThat(declareZones(cluster, 400, "['jakarta-b']"))
          .contains("2 nodes", "node-1 in [jakarta-a]");
      declareZones(cluster, 200, "'jakarta-a, jakarta-b'");

      for (String zone : new String[] {"Jakarta-b", ""}) {
        restartInZone(cluster, zone);
        TestCluster.waitUntil(
            () ->
                cluster
                    .sendRequest(1, "GET", "/_cluster/health?timeout=100ms", null)
                    .body()
                    .contains("[jakarta-a, jakarta-b], but was [" + zone + "]"));
      }

      restartInZone(cluster, "jakarta-b");
      cluster.waitForGreen();
      declareZones(cluster, 200, "null");
      restartInZone(cluster, "bandung");
      cluster.waitForGreen();
    }
  }

  private static String declareZones(TestCluster cluster, int expectedStatus, String value) {
    String body = "{'persistent':{'cluster.zones':" + value + "}}";
    return cluster.sendExpecting(expectedStatus, "PUT", "/_cluster/settings", body).toString();
  }

  private static void restartInZone(TestCluster cluster, String zone) throws Exception {
    cluster.stopNode(1);
    cluster.getOptions(1).zone = zone;
    cluster.startNode(1);
  }
}
