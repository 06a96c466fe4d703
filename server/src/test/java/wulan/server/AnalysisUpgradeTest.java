package wulan.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import wulan.server.formats.FixtureCluster;

/**
 * Opens a node on which release 0.1.0 has indexed {@link #DOCUMENT} with the {@code unique} filter:
 * as ID 1 in a segment, and as ID 2 in the WAL.
 */
class AnalysisUpgradeTest {
  private static final Path FIXTURE =
      Path.of("src/test/resources/data-directories/0.1.0-unique-filter.zip");
  private static final String TITLE = "jual mobil jual murah";
  private static final String DOCUMENT = "{'title':'" + TITLE + "'}";
  private static final String DEFINITION =
      """
      {'settings': {'number_of_replicas': 0,
         'analysis': {'analyzer': {'once': {'tokenizer': 'standard', 'filter': ['unique']}}}},
       'mappings': {'properties': {'title': {'type': 'text', 'analyzer': 'once'}}}}
      """;

  @Test
  void anIndexKeepsThePositionsOfTheReleaseThatCreatedIt(@TempDir Path directory)
      throws IOException {
    FixtureCluster.extractArchive(FIXTURE, directory.resolve("node-0"));
    try (TestCluster cluster = new TestCluster(directory, 1)) {
      cluster.waitForGreen();
      assertThat(searchPhrase(cluster, "listings", TITLE)).containsExactly("1", "2");

      // Each of these requests replaces the index's metadata.
      cluster.sendExpecting(200, "PUT", "/listings/_settings", "{'gc_deletes':'10m'}");
      cluster.sendExpecting(
          200, "PUT", "/listings/_mapping", "{'properties':{'price':{'type':'long'}}}");
      cluster.sendExpecting(200, "PUT", "/listings/_alias/market", "{}");
      cluster.sendExpecting(201, "PUT", "/listings/_doc/3?refresh=true", DOCUMENT);
      cluster.sendOk("POST", "/listings/_forcemerge?max_num_segments=1", null);
      assertThat(searchPhrase(cluster, "listings", TITLE)).containsExactly("1", "2", "3");
      assertThat(searchPhrase(cluster, "listings", "mobil murah")).isEmpty();

      cluster.sendExpecting(200, "PUT", "/copy", DEFINITION);
      cluster.sendExpecting(
          200,
          "POST",
          "/_reindex?refresh=true",
          "{'source':{'index':'listings'},'dest':{'index':'copy'}}");
      assertThat(searchPhrase(cluster, "copy", TITLE)).containsExactly("1", "2", "3");
      assertThat(searchPhrase(cluster, "copy", "mobil murah")).containsExactly("1", "2", "3");
    }
  }

  private static List<String> searchPhrase(TestCluster cluster, String index, String phrase) {
    String body = "{\"query\":{\"match_phrase\":{\"title\":\"" + phrase + "\"}}}";
    return cluster.sendOk("POST", "/" + index + "/_search?sort=_id", body).findValuesAsText("_id");
  }
}
