package wulan.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code dest.deletes}: a second reindex after the source has deleted a copied listing. */
class ReindexDeletesTest {
  private static TestCluster cluster;
  private static int indexCount;

  private String source;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory, 1);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @BeforeEach
  void nameSource() {
    source = "listings-" + ++indexCount;
  }

  @Test
  void reportsADeleteAsAConflictByDefault() {
    copyAndDelete(true, "");

    assertThat(sendReindex(409, "", "", "").at("/failures/0/cause/reason").asText())
        .contains("[dest.deletes]");
    assertThat(sendReindex(200, "?conflicts=proceed", "", "").path("version_conflicts").asInt())
        .isOne();

    assertThat(listCopiedIds()).containsExactlyInAnyOrder("kept", "sold");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      value = {
        "true;\"\";,'deletes':'ignore'",
        "false;\"\";\"\"",
        "true;,'query':{'ids':{'values':['kept','sold']}};\"\""
      })
  void keepsADeletedListingWithoutAConflict(boolean versioned, String selection, String options) {
    copyAndDelete(versioned, "");

    assertThat(sendReindex(200, "", selection, options).path("version_conflicts").asInt()).isZero();

    assertThat(listCopiedIds()).containsExactlyInAnyOrder("kept", "sold");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      value = {
        "true;\"\";\"\"",
        "false;\"\";\"\"",
        "true;\"\";,'version_type':'internal'",
        "false;\"\";,'version_type':'external'",
        "true;,'query':{'ids':{'values':['kept','sold']}};\"\""
      })
  void appliesADeleteOnRequest(boolean versioned, String selection, String options) {
    copyAndDelete(versioned, options);

    JsonNode response =
        sendReindex(200, "?conflicts=proceed", selection, options + ",'deletes':'apply'");

    assertThat(response.path("deleted").asInt()).isOne();
    assertThat(listCopiedIds()).containsExactly("kept");
  }

  @Test
  void keepsAnUnversionedListingThatAClientOfTheDestinationHasWritten() {
    copyAndDelete(false, "");
    cluster.sendExpecting(200, "PUT", "/" + source + "-copy/_doc/sold", "{}");

    sendReindex(200, "", "", ",'deletes':'apply'");

    assertThat(listCopiedIds()).containsExactlyInAnyOrder("kept", "sold");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void removesTheCopyOfARoutingThatChangedInsideItsShard(boolean versioned) {
    cluster.sendExpecting(
        200, "PUT", "/" + source + "-copy", "{'settings':{'number_of_shards':2}}");
    for (int shardNumber = 0; shardNumber < 2; shardNumber++) {
      String routing = "&routing=" + LiveReindexTest.findRouting(shardNumber);
      cluster.sendOk("PUT", createPath("moved", versioned, shardNumber + 1) + routing, "{}");

      sendReindex(200, "", "", ",'deletes':'apply'");
    }

    assertThat(listCopiedIds()).containsExactly("moved");
  }

  /** Each listing moves after slice 0 has ended. Slice 1 cannot copy the listings of slice 0. */
  @ParameterizedTest
  @CsvSource({"1,false", "1,true", "2,false", "2,true"})
  void appliesOnlyTheDeletesOfItsSlice(int sourceShardCount, boolean versioned) {
    String settings = "{'settings':{'number_of_shards':%d}}";
    cluster.sendExpecting(200, "PUT", "/" + source, settings.formatted(sourceShardCount));
    cluster.sendExpecting(200, "PUT", "/" + source + "-copy", settings.formatted(2));
    List<String> ids = List.of("0", "1", "2", "3", "a", "bc", "sepeda", "caf%C3%A9", "1234567");
    String formerRouting = "&routing=" + LiveReindexTest.findRouting(0);
    String routing = "&routing=" + LiveReindexTest.findRouting(1);
    String apply = ",'deletes':'apply'";
    String slice = ",'slice':{'id':%d,'max':2}";
    ids.forEach(id -> cluster.sendOk("PUT", createPath(id, versioned, 1) + formerRouting, "{}"));
    int copiedCount = sendReindex(200, "", slice.formatted(0), apply).path("created").asInt();
    assertThat(copiedCount).isBetween(1, ids.size() - 1);
    for (String id : ids) {
      cluster.sendOk("DELETE", createPath(id, versioned, 2) + formerRouting, null);
      cluster.sendOk("PUT", createPath(id, versioned, 3) + routing, "{}");
    }

    assertThat(sendReindex(200, "", slice.formatted(1), apply).path("deleted").asInt()).isZero();
    assertThat(listCopiedIds()).hasSameSizeAs(ids).doesNotHaveDuplicates();

    JsonNode repeated = sendReindex(200, "", slice.formatted(0), apply);
    assertThat(repeated.path("deleted").asInt()).isEqualTo(copiedCount);
    assertThat(listCopiedIds()).hasSameSizeAs(ids).doesNotHaveDuplicates();
  }

  @Test
  void refusesContradictoryParameters() {
    copyAndDelete(true, "");
    String apply = ",'deletes':'apply'";
    String body = "{'source':{'index':'%1$s%2$s'},'dest':{'index':'other','deletes':'%3$s'}%4$s}";

    assertThat(sendReindex(400, "", "", ",'deletes':'yes'").toString()).contains("apply", "ignore");
    assertThat(sendReindex(400, "?max_docs=1", "", apply).toString()).contains("[max_docs]");
    assertThat(sendReindex(400, "", "", apply + ",'op_type':'create'").toString())
        .contains("[op_type]");
    assertThat(sendReindex(400, "", "", apply + ",'routing':'discard'").toString())
        .contains("[dest.routing]");
    String twoSources = body.formatted(source, "," + source + "-copy", "apply", "");
    assertThat(cluster.sendExpecting(400, "POST", "/_reindex", twoSources).toString())
        .contains("more than one source index");
    String live = body.formatted(source, "", "ignore", ",'swap_alias':'alias'");
    assertThat(cluster.sendExpecting(400, "POST", "/_reindex", live).toString())
        .contains("[deletes]");
    cluster.sendExpecting(404, "GET", "/other", null);
  }

  /** The 10 earlier tombstones take 5 s at the throttle; the 1,000 later ones would take 500 s. */
  @Test
  void endsAlthoughClientsDeleteFasterThanItsThrottle() throws Exception {
    cluster.sendOk("PUT", "/boats/_doc/kept?refresh", "{}");
    deleteBoats(0, 10);
    String body = "{'source':{'index':'boats','size':1},'dest':{'index':'boats-2'}}";
    String path = "/_reindex?wait_for_completion=false&requests_per_second=2";
    String taskPath =
        "/_tasks/" + cluster.sendExpecting(200, "POST", path, body).path("task").asText();
    TestCluster.waitUntil(
        () -> cluster.sendRequest("GET", taskPath, null).body().contains("copying tombstones"));
    deleteBoats(10, 1010);

    TestCluster.Response outcome =
        cluster.sendRequest("GET", taskPath + "?wait_for_completion&timeout=90s", null);

    assertThat(outcome.status()).isEqualTo(200);
    assertThat(outcome.body()).contains("\"failures\":[]");
    cluster.sendExpecting(409, "PUT", "/boats-2/_doc/1009?version_type=external&version=1", "{}");
  }

  private static void deleteBoats(int startId, int endId) {
    StringBuilder body = new StringBuilder();
    for (int id = startId; id < endId; id++) {
      body.append(
          "{\"delete\":{\"_id\":\"" + id + "\",\"version\":1,\"version_type\":\"external\"}}\n");
    }
    cluster.sendOk("POST", "/boats/_bulk", body.toString());
  }

  private void copyAndDelete(boolean versioned, String options) {
    cluster.sendOk("PUT", createPath("kept", versioned, 1), "{}");
    cluster.sendOk("PUT", createPath("sold", versioned, 1), "{}");
    sendReindex(200, "", "", options);
    cluster.sendOk("DELETE", createPath("sold", versioned, 2), null);
  }

  private String createPath(String id, boolean versioned, int version) {
    return "/%s/_doc/%s?refresh%s"
        .formatted(source, id, versioned ? "&version_type=external&version=" + version : "");
  }

  private JsonNode sendReindex(
      int expectedStatus, String parameters, String selection, String options) {
    return cluster.sendExpecting(
        expectedStatus,
        "POST",
        "/_reindex" + parameters,
        "{'source':{'index':'%1$s'%2$s},'dest':{'index':'%1$s-copy'%3$s}}"
            .formatted(source, selection, options));
  }

  private List<String> listCopiedIds() {
    return cluster.sendOk("GET", "/" + source + "-copy/_search", null).findValuesAsText("_id");
  }
}
