package wulan.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;
import wulan.server.admin.AdminCommand;

/** Jobs across restarts, their limits, and the commands that show and change them. */
class DurableJobTest {
  private static final int LISTING_COUNT = 300;

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory, 3);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"update", "delete", "reindex"})
  void resumesAfterARestartOfEveryNodeAndWritesEachDocumentOnce(String index) throws Exception {
    createListings(index);
    String parameters = "?wait_for_completion=false&requests_per_second=0.001";
    String task =
        (index.equals("reindex")
                ? cluster.sendExpecting(
                    200,
                    "POST",
                    "/_reindex" + parameters,
                    "{'source':{'index':'reindex','size':40},'dest':{'index':'copy','op_type':'create'}}")
                : cluster.sendExpecting(
                    200,
                    "POST",
                    "/%1$s/_%1$s_by_query%2$s&scroll_size=40".formatted(index, parameters),
                    "{'query':{'match_all':{}}}"))
            .path("task")
            .asText();
    TestCluster.waitUntil(
        () ->
            cluster.sendOk("GET", "/_tasks/" + task, null).at("/task/progress/done").asInt() == 40);
    cluster.sendOk("POST", "/_flush", null);

    for (int node = 0; node < 3; node++) {
      cluster.stopNode(node);
    }
    for (int node = 0; node < 3; node++) {
      cluster.startNode(node);
    }
    cluster.waitForGreen();
    cluster.sendOk(
        1, "POST", "/_update_by_query/" + task + "/_rethrottle?requests_per_second=-1", null);

    JsonNode response =
        cluster
            .sendOk(2, "GET", "/_tasks/" + task + "?wait_for_completion&timeout=90s", null)
            .path("response");
    assertThat(response.path("failures")).isEmpty();
    assertThat(response.path(index.equals("reindex") ? "created" : index + "d").asInt())
        .isEqualTo(LISTING_COUNT);
    assertThat(response.path("total").asInt()).isEqualTo(LISTING_COUNT);
    assertThat(
            cluster
                .sendOk("GET", "/" + index + "/_search?version&size=1000", null)
                .findValuesAsText("_version"))
        .isEqualTo(
            Collections.nCopies(
                index.equals("delete") ? 0 : LISTING_COUNT, index.equals("update") ? "2" : "1"));
  }

  @Test
  void drainDoesNotWaitForAJobOfItsNode(@TempDir Path directory) throws Exception {
    try (TestCluster drained = new TestCluster(directory, 3)) {
      for (int id = 0; id < 3; id++) {
        drained.sendOk("PUT", "/cars/_doc/" + id, "{}");
      }
      drained.waitForGreen();
      String start =
          "/cars/_update_by_query?wait_for_completion=false&requests_per_second=0.001&scroll_size=1";
      String task = drained.sendOk("POST", start, null).path("task").asText();
      TestCluster.waitUntil(
          () ->
              drained.sendOk("GET", "/_tasks/" + task, null).at("/task/progress/done").asInt() > 0);

      String owner = drained.sendOk("GET", "/_tasks/" + task, null).findPath("owner").asText();

      assertThat(AdminCommandTest.runAdmin(drained, "drain", owner)).isZero();
      int ownerIndex = Integer.parseInt(owner.substring("node-".length()));
      drained.stopNodeGracefully(ownerIndex);
      // The owner is the only master, which the job needs.
      drained.startNode(ownerIndex);
      drained.waitForGreen();

      drained.sendOk(
          "POST", "/_update_by_query/" + task + "/_rethrottle?requests_per_second=-1", null);
      assertThat(
              drained
                  .sendOk("GET", "/_tasks/" + task + "?wait_for_completion&timeout=90s", null)
                  .at("/response/updated")
                  .asInt())
          .isEqualTo(3);
    }
  }

  @Test
  void listsAJobWithItsTimeLeft() throws Exception {
    createListings("listed");
    String task =
        cluster
            .sendOk(
                "POST",
                "/listed/_update_by_query?wait_for_completion=false&requests_per_second=0.01&scroll_size=75",
                null)
            .path("task")
            .asText();
    TestCluster.waitUntil(
        () ->
            cluster.sendOk("GET", "/_tasks/" + task, null).at("/task/progress/done").asInt() == 75);

    JsonNode listed =
        cluster.sendOk(1, "GET", "/_tasks?actions=*byquery&detailed", null).findPath(task);
    assertThat(listed.at("/status/updated").asInt()).isEqualTo(75);
    assertThat(listed.at("/progress/remaining_millis").asLong())
        .isBetween(22_000_000L, 31_000_000L);
    assertThat(cluster.sendOk("GET", "/_tasks?actions=*reindex", null).path("nodes")).isEmpty();
    assertThat(runAdminCommand())
        .startsWith(task + " update-by-query [listed]: writing, 25%, 75 of 300 documents, ")
        .contains("h left");

    cluster.sendOk(2, "POST", "/_tasks/_cancel?actions=*byquery", null);
    assertThat(
            cluster
                .sendOk("GET", "/_tasks?wait_for_completion&actions=*byquery", null)
                .path("nodes"))
        .isEmpty();
    assertThat(cluster.sendOk("GET", "/_tasks/" + task, null).at("/response/updated").asInt())
        .isEqualTo(75);
    cluster.sendExpecting(
        404, "POST", "/_update_by_query/" + task + "/_rethrottle?requests_per_second=1", null);
  }

  @Test
  void limitsAJobToTheFirstMatchesOfItsSort() {
    createListings("sorted");

    JsonNode response =
        cluster.sendExpecting(
            200,
            "POST",
            "/sorted/_delete_by_query?scroll_size=7",
            "{'query':{'match_all':{}},'sort':{'price':'desc'},'max_docs':50}");

    assertThat(response.path("deleted").asInt()).isEqualTo(50);
    JsonNode rest = cluster.sendOk("GET", "/sorted/_search?sort=price:desc&size=1", null);
    assertThat(rest.at("/hits/hits/0/_source/price").asInt()).isEqualTo(LISTING_COUNT - 51);
  }

  @Test
  void countsOnlyWritesTowardTheLimit() {
    createListings("limited");
    String body =
        "{'source':{'index':'limited'},'dest':{'index':'limited-copy','op_type':'create'},'conflicts':'proceed','max_docs':120}";

    for (int expectedCount : List.of(120, 120, 60)) {
      assertThat(cluster.sendExpecting(200, "POST", "/_reindex", body).path("created").asInt())
          .isEqualTo(expectedCount);
    }
  }

  @Test
  void failsAfterItsTimeoutIfAShardLacksCopies() {
    cluster.sendExpecting(200, "PUT", "/short", "{'settings':{'number_of_replicas':5}}");
    cluster.sendExpecting(201, "PUT", "/short/_doc/1", "{}");

    JsonNode response =
        cluster.sendExpecting(
            424, "POST", "/short/_update_by_query?wait_for_active_shards=all&timeout=100ms", null);

    assertThat(response.at("/failures/0/reason/type").asText())
        .isEqualTo("unavailable_shards_exception");
    assertThat(response.at("/failures/0/status").asInt()).isEqualTo(503);
    cluster.sendExpecting(200, "DELETE", "/short", null);
  }

  @Test
  void answersAPartlyAppliedJobWithAStatusThatClientsDoNotRepeat() throws Exception {
    cluster.sendExpecting(
        200, "PUT", "/partial", "{'settings':{'number_of_shards':1,'number_of_replicas':0}}");
    cluster.sendExpecting(201, "PUT", "/partial/_doc/1", "{'price':1}");
    cluster.sendExpecting(201, "PUT", "/partial/_doc/2", "{'price':1}");
    String path =
        "/partial/_update_by_query?wait_for_active_shards=all&timeout=5s&scroll_size=1&requests_per_second=0.001";
    CompletableFuture<TestCluster.Response> response =
        CompletableFuture.supplyAsync(
            () -> cluster.sendRequest("POST", path, "{\"script\":\"ctx._source.price++\"}"));
    TestCluster.waitUntil(
        () -> cluster.sendOk("GET", "/partial/_count?q=price:2", null).path("count").asInt() == 1);

    cluster.sendExpecting(200, "PUT", "/partial/_settings", "{'number_of_replicas':5}");
    JsonNode tasks = cluster.sendOk("GET", "/_tasks?actions=*update/byquery", null);
    String task = tasks.findValue("tasks").fieldNames().next();
    cluster.sendOk(
        "POST", "/_update_by_query/" + task + "/_rethrottle?requests_per_second=-1", null);

    assertThat(response.get().status()).as(response.get().body()).isEqualTo(424);
    assertThat(response.get().parseJson().at("/failures/0/status").asInt()).isEqualTo(503);
    cluster.sendExpecting(200, "DELETE", "/partial", null);
  }

  @Test
  void handlesLargeDocumentsAtTheDefaultBatchSize() {
    cluster.sendExpecting(
        200,
        "PUT",
        "/_index_template/large",
        "{'index_patterns':['large*'],'template':{'settings':{'number_of_replicas':0},'mappings':{'properties':{'photo':{'type':'binary'}}}}}");
    String item = "{'index':{}}\n{'photo':'" + "QUJD".repeat(50_000) + "'}\n";
    for (int i = 0; i < 22; i++) {
      cluster.sendExpecting(200, "POST", "/large/_bulk", item.repeat(50));
    }

    assertThat(
            cluster
                .sendExpecting(
                    200,
                    "POST",
                    "/_reindex",
                    "{'source':{'index':'large'},'dest':{'index':'large-copy'}}")
                .path("created")
                .asInt())
        .isEqualTo(1100);
    assertThat(cluster.sendOk("POST", "/large-copy/_update_by_query", null).path("updated").asInt())
        .isEqualTo(1100);
    assertThat(cluster.sendOk("GET", "/large-copy/_search?size=1", null).findPath("photo").asText())
        .hasSize(200_000);
    cluster.sendOk("DELETE", "/large*", null);
  }

  /** The procedure of docs/guide/migration.md, with an export that is out of date. */
  @Test
  void importsAnExportBesideTheEditsSince() {
    ListingFeed feed = new ListingFeed(500);
    List<ListingFeed.Event> export =
        IntStream.range(0, 500).mapToObj(id -> new ListingFeed.Event(id, 1, id)).toList();

    for (int start = 0; start < export.size(); start += 50) {
      ListingFeed.sendBulk(cluster, 0, "migrated", feed.drawEvents(30));
      assertThat(ListingFeed.sendEvents(cluster, 1, "migrated", export.subList(start, start + 50)))
          .isSubsetOf("201", "409");
    }

    feed.checkListings(cluster, "migrated");
  }

  @Test
  void refusesWildcardsInDestructiveRequestsIfNamesAreRequired() {
    String setting = "{'persistent':{'action.destructive_requires_name':%s}}";
    cluster.sendExpecting(200, "PUT", "/guarded", null);
    cluster.sendExpecting(200, "PUT", "/_cluster/settings", setting.formatted(true));

    for (String request :
        List.of(
            "DELETE /*",
            "DELETE /_all",
            "DELETE /guarded,g*",
            "POST /g*/_close",
            "POST /_all/_open",
            "PUT /g*/_block/write")) {
      assertThat(
              cluster
                  .sendExpecting(400, request.split(" ")[0], request.split(" ")[1], null)
                  .toString())
          .contains("action.destructive_requires_name");
    }

    cluster.sendExpecting(200, "DELETE", "/guarded", null);
    cluster.sendExpecting(200, "PUT", "/_cluster/settings", setting.formatted("null"));
    cluster.sendExpecting(200, "DELETE", "/guarded*", null);
  }

  @Test
  void printsNoControlCharacterOfAJobsDescription() {
    createListings("escaped");
    String task =
        cluster
            .sendOk(
                "POST",
                "/escaped,x%1b%0aforged*/_update_by_query?wait_for_completion=false&requests_per_second=0.001&scroll_size=1",
                null)
            .path("task")
            .asText();

    String output = runAdminCommand();

    cluster.sendOk("POST", "/_tasks/" + task + "/_cancel", null);
    assertThat(output).contains("x  forged");
    cluster.sendOk("GET", "/_tasks/" + task + "?wait_for_completion=true", null);
  }

  private static void createListings(String index) {
    cluster.sendExpecting(200, "PUT", "/" + index, "{'settings':{'number_of_shards':3}}");
    new ListingFeed(LISTING_COUNT).loadListings(cluster, index);
  }

  private static String runAdminCommand() {
    StringWriter output = new StringWriter();
    assertThat(
            new CommandLine(new AdminCommand())
                .setOut(new PrintWriter(output, true))
                .execute("jobs", "--url", cluster.getUri(1).toString()))
        .isZero();
    return output.toString();
  }
}
