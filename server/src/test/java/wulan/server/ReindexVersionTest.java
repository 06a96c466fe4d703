package wulan.server;

import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The external versions and tombstones that {@code _reindex} carries into its destination. */
class ReindexVersionTest {
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory, 2);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "default||",
        "internal||,'version_type':'internal'",
        "external||,'version_type':'external'",
        "create||,'op_type':'create'",
        "query|,'query':{'term':{'status':'sold'}}|"
      })
  void refusesLateEventsInTheCopy(String name, String sourceOptions, String destOptions) {
    String copy = name + "-copy";
    cluster.sendExpecting(200, "PUT", "/" + name, "{'settings':{'number_of_shards':3}}");
    sendEvent(201, name, "sold", 10, "sold");
    sendEvent(404, name, "deleted", 10, null);
    sendEvent(201, name, "expired", 10, "active");
    cluster.sendExpecting(200, "DELETE", "/" + name + "/_doc/expired", null);
    cluster.sendExpecting(200, "POST", "/" + name + "/_flush", null);
    sendEvent(404, name, "unflushed", 10, null);
    cluster.sendExpecting(200, "PUT", "/" + name + "/_block/write", null);

    JsonNode response =
        sendReindex(
            200,
            "'" + name + "'" + requireNonNullElse(sourceOptions, ""),
            "'" + copy + "'" + requireNonNullElse(destOptions, ""));

    assertThat(response.path("total").asInt()).isOne();
    assertThat(response.path("deleted").asInt()).isZero();
    for (String id : List.of("sold", "deleted", "expired", "unflushed")) {
      sendEvent(409, copy, id, 10, "active");
      sendEvent(id.equals("sold") ? 200 : 201, copy, id, 11, "active");
    }
  }

  @Test
  void keepsANewerDocumentAlsoIfTheVersionTypeIsInternal() {
    sendEvent(201, "stale", "1", 5, "active");
    sendEvent(201, "fresh", "1", 6, "sold");

    sendReindex(409, "'stale'", "'fresh'");
    assertThat(getStatus("fresh", "1")).isEqualTo("sold");

    sendReindex(409, "'stale'", "'fresh','version_type':'internal'");
    assertThat(getStatus("fresh", "1")).isEqualTo("sold");
  }

  @Test
  void keepsANewerTombstoneIfTheVersionTypeIsInternal() {
    sendEvent(201, "backup", "1", 5, "active");
    sendEvent(404, "current", "1", 6, null);

    sendReindex(409, "'backup'", "'current','version_type':'internal'");

    cluster.sendExpecting(404, "GET", "/current/_doc/1", null);
  }

  @Test
  void deletesOnlyOlderVersionsOfTheSameFeed() {
    for (String id : List.of("older", "newer", "unversioned", "rerouted")) {
      sendEvent(404, "origin", id, 10, null);
    }
    sendEvent(201, "mirror", "older", 9, "active");
    sendEvent(201, "mirror", "newer", 11, "active");
    cluster.sendExpecting(201, "PUT", "/mirror/_doc/unversioned", "{}");
    cluster.sendExpecting(
        201, "PUT", "/mirror/_doc/rerouted?routing=a&version=9&version_type=external", "{}");

    sendReindex(200, "'origin','query':{'ids':{'values':['older']}}", "'mirror'");
    sendReindex(409, "'origin'", "'mirror','version_type':'internal'");
    assertThat(getStatus("mirror", "older")).isEqualTo("active");
    JsonNode response = sendReindex(200, "'origin'", "'mirror','deletes':'apply'");

    assertThat(response.path("deleted").asInt()).isOne();
    cluster.sendExpecting(404, "GET", "/mirror/_doc/older", null);
    assertThat(cluster.sendExpecting(200, "GET", "/mirror/_count", null).path("count").asInt())
        .isEqualTo(3);
  }

  @Test
  void keepsADocumentThatMovedBetweenTwoSources() {
    sendEvent(404, "first", "1", 10, null);
    sendEvent(201, "second", "1", 9, "moved");

    sendReindex(200, "['first','second']", "'merged'");

    assertThat(getStatus("merged", "1")).isEqualTo("moved");
  }

  @ParameterizedTest
  @CsvSource({"external,3", "external_gte,2"})
  void keepsUnversionedEditsOfTheDestinationThatHaveAHigherVersion(
      String versionType, int expectedConflictCount) {
    String source = "unversioned-" + versionType;
    String copy = source + "-copy";
    for (String id : List.of("sold", "deleted", "renewed", "unchanged")) {
      cluster.sendExpecting(201, "PUT", "/" + source + "/_doc/" + id, "{'status':'active'}");
    }
    sendReindex(200, "'" + source + "'", "'" + copy + "'");
    cluster.sendExpecting(200, "PUT", "/" + copy + "/_doc/sold", "{'status':'sold'}");
    cluster.sendExpecting(200, "DELETE", "/" + copy + "/_doc/deleted", null);
    cluster.sendExpecting(200, "PUT", "/" + source + "/_doc/renewed", "{'status':'renewed'}");

    JsonNode response =
        sendReindex(
            409, "'" + source + "'", "'%s','version_type':'%s'".formatted(copy, versionType));

    assertThat(response.path("version_conflicts").asInt()).isEqualTo(expectedConflictCount);
    assertThat(getStatus(copy, "sold")).isEqualTo("sold");
    assertThat(getStatus(copy, "renewed")).isEqualTo("renewed");
    cluster.sendExpecting(404, "GET", "/" + copy + "/_doc/deleted", null);
    // A 409 would show that the copy has an external version.
    sendEvent(400, copy, "sold", 1, "first event");
  }

  @Test
  void copiesMoreTombstonesThanFitInABatch() {
    String delete = "{'delete':{'_id':'%d','version':2,'version_type':'external'}}\n";
    String index = "{'index':{'_id':'%d','version':1,'version_type':'external'}}\n{}\n";
    cluster.sendExpecting(200, "POST", "/many/_bulk", createBulk(delete));

    sendReindex(200, "'many'", "'many-copy'");

    JsonNode response = cluster.sendExpecting(200, "POST", "/many-copy/_bulk", createBulk(index));
    assertThat(response.findValuesAsText("status")).hasSize(6000).containsOnly("409");
  }

  @Test
  void refusesALateEventOfAnIdThatIsCreatedAgainDuringTheCopy() throws Exception {
    recreateDuringCopy("recreated");

    sendEvent(409, "recreated-copy", "sold", 5, "active");
  }

  @Test
  void copiesTheLastVersionOfAnIdThatIsCreatedAgainDuringTheCopy() throws Exception {
    recreateDuringCopy("replayed");

    sendEvent(409, "replayed-copy", "sold", 11, "active");
    assertThat(getStatus("replayed-copy", "sold")).isEqualTo("reserved");
  }

  private static void recreateDuringCopy(String index) throws Exception {
    cluster.sendExpecting(200, "PUT", "/" + index, "{'settings':{'number_of_shards':1}}");
    sendEvent(201, index, "other", 1, "active");
    sendEvent(404, index, "sold", 10, null);
    String task =
        cluster
            .sendExpecting(
                200,
                "POST",
                "/_reindex?wait_for_completion=false&requests_per_second=0.001",
                "{'source':{'index':'%1$s'},'dest':{'index':'%1$s-copy'}}".formatted(index))
            .path("task")
            .asText();
    TestCluster.waitUntil(
        () ->
            cluster.sendOk("GET", "/_tasks/" + task, null).at("/task/status/created").asInt() == 1);
    sendEvent(201, index, "sold", 11, "active");
    sendPartialEvent(index);
    cluster.sendOk("POST", "/_reindex/" + task + "/_rethrottle?requests_per_second=-1", null);
    cluster.sendOk("GET", "/_tasks/" + task + "?wait_for_completion&timeout=90s", null);
  }

  private static void sendPartialEvent(String index) {
    cluster.sendExpecting(
        200,
        "POST",
        "/" + index + "/_update/sold?version_type=external&version=12",
        "{'doc':{'status':'reserved'}}");
  }

  private static String createBulk(String template) {
    return IntStream.range(0, 6000).mapToObj(template::formatted).collect(Collectors.joining());
  }

  /** Sends a delete if {@code status} is null. */
  private static void sendEvent(
      int expectedCode, String index, String id, long version, @Nullable String status) {
    cluster.sendExpecting(
        expectedCode,
        status == null ? "DELETE" : "PUT",
        "/%s/_doc/%s?version_type=external&version=%d".formatted(index, id, version),
        status == null ? null : "{'status':'" + status + "'}");
  }

  private static JsonNode sendReindex(int expectedCode, String source, String dest) {
    return cluster.sendExpecting(
        expectedCode,
        "POST",
        "/_reindex",
        "{'source':{'index':%s},'dest':{'index':%s}}".formatted(source, dest));
  }

  private static String getStatus(String index, String id) {
    return cluster
        .sendExpecting(200, "GET", "/" + index + "/_doc/" + id, null)
        .at("/_source/status")
        .asText();
  }
}
