package wulan.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A reindex that is not live, of listings that change their routing while it runs. */
class ReindexUnderEditsTest {
  private static final int LISTING_COUNT = 20;
  private static final List<String> IDS =
      IntStream.range(0, LISTING_COUNT).mapToObj(Integer::toString).toList();
  private static TestCluster cluster;
  private static int indexCount;

  private String source;
  private String copy;
  private int lastVersion;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory, 1);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @BeforeEach
  void createSource() {
    source = "listings-" + ++indexCount;
    copy = source + "-copy";
    createIndex(source, 2);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      value = {
        "1;false;\"\";\"\";\"\"",
        "2;false;\"\";\"\";\"\"",
        "2;true;\"\";\"\";\"\"",
        "2;true;\"\";\"\";,'version_type':'external'",
        "1;false;\"\";\"\";,'version_type':'external'",
        "1;false;\"\";\"\";,'op_type':'create'",
        "2;true;\"\";\"\";,'deletes':'ignore'",
        "2;true;\"\";\"\";,'routing':'discard'",
        "2;false;&slices=6;\"\";\"\"",
        "2;true;&max_docs=20;\"\";\"\"",
        "2;false;&max_docs=21;,'sort':['rank'];\"\"",
        "2;true;\"\";,'query':{'term':{'status':'active'}};\"\""
      })
  void copiesAndCountsEachMovedListingOnce(
      int shardCount, boolean versioned, String parameters, String selection, String options)
      throws Exception {
    createIndex(copy, shardCount);

    JsonNode response = copyDuringMoves(versioned, parameters, selection, options);

    assertThat(response.path("failures")).isEmpty();
    assertThat(listCopiedIds()).containsExactlyInAnyOrderElementsOf(IDS);
    assertThat(response.path("created").asInt()).isEqualTo(LISTING_COUNT);
    assertThat(response.path("total").asInt()).isEqualTo(LISTING_COUNT);
  }

  @Test
  void copiesOnlyTheMovedListingsThatMatch() throws Exception {
    copyDuringMoves(true, "", ",'query':{'range':{'rank':{'lt':5}}}", "");

    assertThat(listCopiedIds()).containsExactlyInAnyOrderElementsOf(IDS.subList(0, 5));
    cluster.sendExpecting(409, "PUT", "/" + copy + "/_doc/7?version_type=external&version=9", "{}");
  }

  @Test
  void copiesOnlyTheMovedListingsOfItsSlice() throws Exception {
    String slice = "'slice':{'id':1,'max':2}";

    copyDuringMoves(false, "", "," + slice, "");

    JsonNode page =
        cluster.sendExpecting(
            200, "POST", "/" + source + "/_search?scroll=1m&size=100", "{" + slice + "}");
    assertThat(listCopiedIds())
        .isNotEmpty()
        .containsExactlyInAnyOrderElementsOf(page.findValuesAsText("_id"));
  }

  @Test
  void copiesMovedListingsUpToMaxDocs() throws Exception {
    createIndex(copy, 2);

    JsonNode response = copyDuringMoves(false, "&max_docs=15", "", "");

    assertThat(listCopiedIds()).hasSize(15).doesNotHaveDuplicates();
    assertThat(response.path("created").asInt()).isEqualTo(15);
  }

  @ParameterizedTest
  @ValueSource(strings = {",'sort':['rank']", ",'query':{'fuzzy':{'status':'activa'}}"})
  void reportsAMovedListingThatItCannotSelect(String selection) throws Exception {
    JsonNode response = copyDuringMoves(false, "&max_docs=19", selection, "");

    assertThat(response.at("/failures/0/status").asInt()).isEqualTo(409);
    assertThat(response.toString()).contains("changed its routing");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsADroppedTombstoneOnlyIfTheSourceHasRoutings(boolean routed) throws Exception {
    cluster.sendExpecting(200, "PUT", "/" + source + "/_settings", "{'gc_deletes':'0s'}");
    List<String> paths =
        IDS.stream()
            .map(id -> "/" + source + "/_doc/" + id + (routed ? "?routing=" + id : ""))
            .toList();
    paths.forEach(path -> cluster.sendOk("PUT", path, "{}"));
    String task = startPausedJob("", "", "");
    cluster.sendOk("DELETE", paths.getFirst(), null);
    // The shard's clock has a resolution of one millisecond, and advances with a write.
    Thread.sleep(2);
    paths.subList(1, LISTING_COUNT).forEach(path -> cluster.sendOk("PUT", path, "{}"));
    cluster.sendOk("POST", "/" + source + "/_forcemerge?max_num_segments=1", null);

    assertThat(finishJob(task).path("failures").toString().contains("raise [index.gc_deletes]"))
        .isEqualTo(routed);
  }

  /** Otherwise a job that is slower than the clients would never end. */
  @Test
  void doesNotFollowEditsOrNewListings() throws Exception {
    IDS.forEach(id -> writeListing(id, 0, true));
    IDS.forEach(id -> writeListing("other-" + id, 1, true));
    String task = startPausedJob("", "", "");
    cluster.sendOk("POST", "/_reindex/" + task + "/_rethrottle?requests_per_second=20", null);
    TestCluster.waitUntil(() -> countCreated(task) > 4);

    for (int i = 0;
        !cluster.sendOk("GET", "/_tasks/" + task, null).path("completed").asBoolean();
        i++) {
      writeListing("new-" + i, 0, true);
      writeListing("0", 0, true);
    }

    JsonNode response = cluster.sendOk("GET", "/_tasks/" + task, null).path("response");
    assertThat(response.path("total").asInt()).isEqualTo(2 * LISTING_COUNT);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ",'routing':'discard'"})
  void reportsTwoListingsWithOneIdForOneShard(String options) {
    writeListing("1", 0, false);
    writeListing("1", 1, false);

    JsonNode response = cluster.sendExpecting(409, "POST", "/_reindex", createBody("", options));

    assertThat(response.at("/failures/0/cause/reason").asText()).contains("two documents");
  }

  /** The job has copied only listing 0 or 1 when the edit arrives. */
  @ParameterizedTest
  @CsvSource({"0,false", "1,false", "0,true", "1,true"})
  void reportsTwoListingsWithOneIdAfterAnEditOfOne(int editedShardNumber, boolean versioned)
      throws Exception {
    for (int shardNumber = 0; shardNumber < 2; shardNumber++) {
      writeListing(Integer.toString(shardNumber), shardNumber, versioned);
      writeListing("9", shardNumber, versioned);
    }
    String task = startPausedJob("&conflicts=proceed", "", "");
    writeListing("9", editedShardNumber, versioned);

    JsonNode response = finishJob(task);

    assertThat(response.path("version_conflicts").asInt()).isOne();
    assertThat(listCopiedIds()).containsExactlyInAnyOrder("0", "1", "9");
  }

  /**
   * The job has copied a listing of shard 0, and has not listed shard 1, when that gets the second
   * document. A recreated document is reported by the second pass.
   */
  @ParameterizedTest
  @CsvSource({"false,false", "true,false", "false,true", "true,true"})
  void reportsAListingThatIsCreatedWithTheIdOfAnother(boolean versioned, boolean recreated)
      throws Exception {
    writeListing("0", 0, versioned);
    writeListing("9", 0, versioned);
    if (recreated) {
      writeListing("9", 1, versioned);
      cluster.sendOk("DELETE", createPath("9", 1, versioned), null);
    }
    String task = startPausedJob("&conflicts=proceed", "", "");
    writeListing("9", 1, versioned);

    JsonNode response = finishJob(task);

    assertThat(response.path("version_conflicts").asInt()).isOne();
    assertThat(listCopiedIds()).containsExactlyInAnyOrder("0", "9");
  }

  /** The job copies listing 0 from both shards in the middle of its move, and before the others. */
  @ParameterizedTest
  @CsvSource({"false,false", "true,false", "false,true", "true,true"})
  void keepsOneCopyOfAListingThatIsMovedAndThenDeleted(boolean versioned, boolean ignoresDeletes)
      throws Exception {
    createIndex(copy, 2);
    IDS.forEach(id -> writeListing(id, id.equals("0") ? 0 : 1, versioned));
    String task =
        startPausedJob("&conflicts=proceed", "", ignoresDeletes ? ",'deletes':'ignore'" : "");
    writeListing("0", 1, versioned);
    cluster.sendOk("POST", "/_reindex/" + task + "/_rethrottle?requests_per_second=1", null);
    String movedPath = "/" + copy + "/_doc/0?routing=" + LiveReindexTest.findRouting(1);
    TestCluster.waitUntil(() -> cluster.sendRequest("GET", movedPath, null).status() == 200);
    cluster.sendOk("DELETE", createPath("0", 0, versioned), null);
    cluster.sendOk("DELETE", createPath("0", 1, versioned), null);

    JsonNode response = finishJob(task);

    assertThat(listCopiedIds()).containsExactlyInAnyOrderElementsOf(IDS);
    assertThat(response.path("created").asInt()).isEqualTo(LISTING_COUNT);
    cluster.sendOk("GET", movedPath, null);
  }

  /** Moves each listing to the other shard after the job has copied its first. */
  private JsonNode copyDuringMoves(
      boolean versioned, String parameters, String selection, String options) throws Exception {
    IDS.forEach(id -> writeListing(id, Integer.parseInt(id) % 2, versioned));
    String task = startPausedJob(parameters, selection, options);
    for (String id : IDS) {
      int shardNumber = Integer.parseInt(id) % 2;
      writeListing(id, 1 - shardNumber, versioned);
      cluster.sendOk("DELETE", createPath(id, shardNumber, versioned), null);
    }
    return finishJob(task);
  }

  private String startPausedJob(String parameters, String selection, String options)
      throws Exception {
    String path = "/_reindex?wait_for_completion=false&requests_per_second=0.001" + parameters;
    String task =
        cluster
            .sendExpecting(200, "POST", path, createBody(selection, options))
            .path("task")
            .asText();
    TestCluster.waitUntil(() -> countCreated(task) == 1);
    return task;
  }

  private static int countCreated(String task) {
    return cluster.sendOk("GET", "/_tasks/" + task, null).at("/task/status/created").asInt();
  }

  private static JsonNode finishJob(String task) {
    cluster.sendOk("POST", "/_reindex/" + task + "/_rethrottle?requests_per_second=-1", null);
    return cluster
        .sendOk("GET", "/_tasks/" + task + "?wait_for_completion&timeout=90s", null)
        .path("response");
  }

  private String createBody(String selection, String options) {
    return "{'source':{'index':'%s','size':1%s},'dest':{'index':'%s'%s}}"
        .formatted(source, selection, copy, options);
  }

  private void writeListing(String id, int shardNumber, boolean versioned) {
    cluster.sendOk(
        "PUT",
        createPath(id, shardNumber, versioned),
        "{\"status\":\"active\",\"rank\":%d}".formatted(IDS.indexOf(id)));
  }

  private String createPath(String id, int shardNumber, boolean versioned) {
    return "/%s/_doc/%s?routing=%s%s"
        .formatted(
            source,
            id,
            LiveReindexTest.findRouting(shardNumber),
            versioned ? "&version_type=external&version=" + ++lastVersion : "");
  }

  private List<String> listCopiedIds() {
    return cluster.sendOk("GET", "/" + copy + "/_search?size=100", null).findValuesAsText("_id");
  }

  private static void createIndex(String name, int shardCount) {
    cluster.sendExpecting(
        200, "PUT", "/" + name, "{'settings':{'number_of_shards':" + shardCount + "}}");
  }
}
