package wulan.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.hc.core5.http.HttpHost;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opensearch.client.json.jackson.JacksonJsonpMapper;
import org.opensearch.client.opensearch.OpenSearchClient;
import org.opensearch.client.opensearch._types.VersionType;
import org.opensearch.client.opensearch.core.BulkRequest;
import org.opensearch.client.opensearch.core.bulk.BulkOperation;
import org.opensearch.client.opensearch.core.bulk.DeleteOperation;
import org.opensearch.client.opensearch.core.bulk.IndexOperation;
import org.opensearch.client.transport.OpenSearchTransport;
import org.opensearch.client.transport.httpclient5.ApacheHttpClient5TransportBuilder;
import wulan.server.launcher.NodeClient;

/**
 * Sends the batches of Aiven's Kafka sink 4.2.0 with its client library. The sink repeats a batch
 * that has an item with a 429, ignores a version conflict, and ends its task at any other failed
 * item.
 */
class KafkaSinkRequestsTest {
  private static final String ALIAS = "listings";
  private static final int LISTING_COUNT = 100;

  private TestCluster cluster;
  private OpenSearchTransport transport;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory, 3);
    cluster.sendExpecting(
        200, "PUT", "/listings-1", "{'settings':{'number_of_shards':6},'aliases':{'listings':{}}}");
    cluster.waitForGreen();
    transport =
        ApacheHttpClient5TransportBuilder.builder(HttpHost.create(cluster.getUri(0)))
            .setMapper(new JacksonJsonpMapper())
            .build();
    assertThat(sendBatch(0)).isEmpty();
  }

  @AfterEach
  void stopCluster() throws IOException {
    transport.close();
    cluster.close();
  }

  @Test
  void failoverOfPrimariesFailsNoItem() throws IOException {
    cluster.stopNode(2);

    assertThat(sendBatch(1)).isEmpty();

    assertBatchIsApplied(1);
  }

  /** The request's timeout of 1 s stands for the default of 60 s. */
  @Test
  @ExpectedToFail(
      value = "An item whose shard has no primary until the timeout is a 503, which ends the task.",
      withExceptions = AssertionError.class)
  void batchForAnUnavailableShardCanBeRepeated() {
    cluster.sendExpecting(
        200,
        "PUT",
        "/unassigned?wait_for_active_shards=0",
        "{'settings':{'number_of_shards':4,'number_of_replicas':0,'routing.allocation.total_shards_per_node':1}}");
    String batch =
        IntStream.range(0, LISTING_COUNT)
            .mapToObj("{\"index\":{\"_id\":\"%d\"}}\n{}\n"::formatted)
            .collect(Collectors.joining());

    JsonNode response = cluster.sendOk("POST", "/unassigned/_bulk?timeout=1s", batch);

    assertThat(response.findValuesAsText("status")).isSubsetOf("201", "429");
  }

  @Test
  void batchThatAFullDiskRefusesCanBeRepeated() throws Exception {
    cluster.sendOk(
        "PUT",
        "/_cluster/settings",
        """
        {"transient": {"cluster.routing.allocation.disk.threshold_enabled": true,
                       "cluster.routing.allocation.disk.watermark.low": "0%",
                       "cluster.routing.allocation.disk.watermark.high": "0%",
                       "cluster.routing.allocation.disk.watermark.flood_stage": "0%"}}""");
    TestCluster.waitUntil(() -> sendRepeatableBatch(1).contains(429));

    cluster.sendOk("PUT", "/_cluster/settings", NodeClient.NO_DISK_WATERMARKS);

    TestCluster.waitUntil(() -> !sendRepeatableBatch(2).contains(429));
    assertBatchIsApplied(2);
  }

  @Test
  void replayOfARestartedTaskHasOnlyVersionConflicts() throws IOException {
    assertThat(sendBatch(1)).isEmpty();

    assertThat(sendBatch(0)).containsOnly(409);
    assertThat(sendBatch(1)).containsOnly(409);

    assertBatchIsApplied(1);
  }

  private Set<Integer> sendRepeatableBatch(int batchNumber) throws IOException {
    Set<Integer> statuses = sendBatch(batchNumber);
    assertThat(statuses).isSubsetOf(409, 429);
    return statuses;
  }

  /** Sends one event for each listing, and returns the statuses of the failed items. */
  private Set<Integer> sendBatch(int batchNumber) throws IOException {
    BulkRequest request =
        new BulkRequest.Builder()
            .operations(
                IntStream.range(0, LISTING_COUNT)
                    .mapToObj(id -> createEvent(batchNumber, id))
                    .toList())
            .build();
    return new OpenSearchClient(transport)
        .bulk(request).items().stream()
            .filter(item -> item.error() != null)
            .map(item -> item.status())
            .collect(Collectors.toSet());
  }

  /** The version is the record's offset, which starts at 0. A quarter of the events are deletes. */
  private static BulkOperation createEvent(int batchNumber, int id) {
    long offset = (long) batchNumber * LISTING_COUNT + id;
    return (id + batchNumber) % 4 == 0
        ? new DeleteOperation.Builder()
            .index(ALIAS)
            .id(String.valueOf(id))
            .version(offset)
            .versionType(VersionType.External)
            .build()
            ._toBulkOperation()
        : new IndexOperation.Builder<>()
            .index(ALIAS)
            .id(String.valueOf(id))
            .version(offset)
            .versionType(VersionType.External)
            .document(Map.of("batch", batchNumber))
            .build()
            ._toBulkOperation();
  }

  private void assertBatchIsApplied(int batchNumber) {
    JsonNode hits = cluster.sendOk("GET", "/listings/_search?size=1000", null).at("/hits/hits");
    assertThat(hits)
        .hasSize(LISTING_COUNT * 3 / 4)
        .allMatch(hit -> hit.at("/_source/batch").asInt() == batchNumber)
        .noneMatch(hit -> (hit.path("_id").asInt() + batchNumber) % 4 == 0);
  }
}
