package wulan.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A job selects the matches of a query that depends on other documents once for each shard. */
class SingleSelectionJobTest {
  private static final int LISTING_COUNT = 300;
  private static final int NEIGHBOR_COUNT = 20;
  private static final String KNN_QUERY =
      "'query':{'knn':{'embedding':{'vector':[0,0],'k':" + NEIGHBOR_COUNT + "}}}";
  private static final String PAUSED = "wait_for_completion=false&requests_per_second=0.001";

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory, 1);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void deletesOnlyTheNearestNeighborsWithSlices() throws Exception {
    createListings("sliced");
    String task =
        startPausedJob("/sliced/_delete_by_query?slices=16&scroll_size=1&", "{" + KNN_QUERY + "}");

    assertThat(finishJob(task).path("deleted").asInt()).isEqualTo(NEIGHBOR_COUNT);
    assertThat(listIds("sliced"))
        .isEqualTo(IntStream.range(NEIGHBOR_COUNT, LISTING_COUNT).boxed().toList());
  }

  @Test
  void endsWithAConflictIfARestartHasLostItsMatches() throws Exception {
    createListings("restarted");
    String task =
        startPausedJob("/restarted/_delete_by_query?scroll_size=5&", "{" + KNN_QUERY + "}");
    cluster.stopNode(0);
    cluster.startNode(0);

    JsonNode response = finishJob(task);

    assertThat(response.at("/failures/0/status").asInt()).as("%s", response).isEqualTo(409);
    assertThat(listIds("restarted"))
        .containsAll(IntStream.range(NEIGHBOR_COUNT, LISTING_COUNT).boxed().toList());
  }

  @Test
  void selectsTheNeighborsAmongTheDocumentsOfItsAlias() {
    createListings("filtered");

    cluster.sendExpecting(
        200,
        "POST",
        "/_reindex",
        "{'source':{'index':'filtered-tenths',%s},'dest':{'index':'tenths'}}".formatted(KNN_QUERY));

    assertThat(listIds("tenths"))
        .isEqualTo(IntStream.range(0, NEIGHBOR_COUNT).mapToObj(rank -> 10 * rank).toList());
  }

  @Test
  void reportsAMatchThatMovesWithinItsShard() throws Exception {
    createListings("moving");
    String task =
        startPausedJob(
            "/_reindex?",
            "{'source':{'index':'moving','size':1,%s},'dest':{'index':'moved'}}"
                .formatted(KNN_QUERY));
    cluster.sendExpecting(200, "DELETE", "/moving/_doc/1", null);
    cluster.sendExpecting(201, "PUT", "/moving/_doc/1?routing=other", "{'embedding':[1,0]}");

    assertThat(finishJob(task).toString()).contains("document [1] changed its routing");
  }

  /** The distance from the origin rises with the ID. */
  private static void createListings(String index) {
    cluster.sendExpecting(
        200,
        "PUT",
        "/" + index,
        """
        {'settings':{'number_of_shards':1,'number_of_replicas':0},
         'mappings':{'properties':{'embedding':{'type':'knn_vector','dimension':2}}},
         'aliases':{'%s-tenths':{'filter':{'term':{'last_digit':0}}}}}"""
            .formatted(index));
    cluster.sendExpecting(
        200,
        "POST",
        "/" + index + "/_bulk?refresh",
        IntStream.range(0, LISTING_COUNT)
            .mapToObj(
                id ->
                    "{'index':{'_id':'%d'}}\n{'embedding':[%d,0],'last_digit':%d}\n"
                        .formatted(id, id, id % 10))
            .collect(Collectors.joining()));
  }

  /**
   * Returns the task of a job that has written its first batch. {@code path} ends with a separator.
   */
  private static String startPausedJob(String path, String body) throws Exception {
    String task = cluster.sendExpecting(200, "POST", path + PAUSED, body).path("task").asText();
    TestCluster.waitUntil(
        () -> cluster.sendOk("GET", "/_tasks/" + task, null).at("/task/progress/done").asInt() > 0);
    return task;
  }

  private static JsonNode finishJob(String task) {
    // The job can have ended already.
    cluster.sendRequest("POST", "/_reindex/" + task + "/_rethrottle?requests_per_second=-1", null);
    return cluster
        .sendOk("GET", "/_tasks/" + task + "?wait_for_completion&timeout=90s", null)
        .path("response");
  }

  private static List<Integer> listIds(String index) {
    return cluster
        .sendOk("GET", "/" + index + "/_search?size=1000", null)
        .findValuesAsText("_id")
        .stream()
        .map(Integer::valueOf)
        .sorted()
        .toList();
  }
}
