package wulan.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The first external version of a document that was written without one. */
class AmbiguousVersionTest {
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory, 1);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource({
    "PUT,_doc,external,0,400",
    "PUT,_doc,external,2,400",
    "PUT,_doc,external,3,200",
    "PUT,_doc,external_gte,1,400",
    "PUT,_doc,external_gte,2,200",
    "POST,_update,external,2,400",
    "DELETE,_doc,external,2,400"
  })
  void refusesAVersionThatTheDocumentHasReached(
      String method, String endpoint, String versionType, int version, int expectedStatus) {
    String id = method + versionType + version;
    cluster.sendExpecting(201, "PUT", "/cars/_doc/" + id, "{'status':'active'}");
    cluster.sendExpecting(200, "PUT", "/cars/_doc/" + id, "{'status':'sold'}");

    cluster.sendExpecting(
        expectedStatus,
        method,
        "/cars/%s/%s?version_type=%s&version=%d".formatted(endpoint, id, versionType, version),
        switch (method) {
          case "PUT" -> "{'status':'active'}";
          case "POST" -> "{'doc':{'status':'active'}}";
          default -> null;
        });

    assertThat(cluster.sendOk("GET", "/cars/_source/" + id, null).path("status").asText())
        .isEqualTo(expectedStatus == 400 ? "sold" : "active");
  }

  @Test
  void keepsAListingDeletedUntilAVersionExceedsThatOfItsTombstone() {
    cluster.sendExpecting(201, "PUT", "/cars/_doc/deleted", "{}");
    cluster.sendExpecting(200, "DELETE", "/cars/_doc/deleted", null);
    String path = "/cars/_doc/deleted?version_type=external&version=";

    JsonNode refusal = cluster.sendExpecting(400, "PUT", path + 2, "{}");

    assertThat(refusal.toString()).contains("_version [2]", "outdated read", "first event");
    cluster.sendExpecting(404, "GET", "/cars/_doc/deleted", null);
    cluster.sendExpecting(201, "PUT", path + 3, "{}");
    cluster.sendExpecting(409, "PUT", path + 2, "{}");
  }
}
