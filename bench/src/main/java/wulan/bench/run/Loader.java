package wulan.bench.run;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.DoubleConsumer;
import java.util.stream.IntStream;
import wulan.bench.check.Model;
import wulan.bench.check.ResponseParser;
import wulan.bench.http.HttpCall;
import wulan.bench.http.HttpClient;
import wulan.bench.http.HttpResult;
import wulan.bench.workload.Dataset;
import wulan.bench.workload.OperationKind;
import wulan.bench.workload.Partition;
import wulan.bench.workload.Write;

/** Creates the indices of a dataset and bulk loads one generator's listings. Blocking. */
public final class Loader {
  private static final int MAX_BULK_SIZE = 1000;
  private static final int INDEX_CONCURRENCY = 16;

  private final HttpClient client;
  private final Model model;
  private final Dataset dataset;

  Loader(HttpClient client, Model model) {
    this.client = client;
    this.model = model;
    this.dataset = model.getDataset();
  }

  /** Deletes the dataset's indices, where they exist. */
  public void deleteIndices() {
    sendToEachIndex("DELETE", "", "", "index_not_found_exception");
  }

  /**
   * Creates the indices that do not exist, by default with one replica, and waits until they are
   * green.
   *
   * @param settingOverrides index settings, with or without the prefix {@code index.}
   */
  public void createIndices(Map<String, String> settingOverrides) {
    ObjectNode settings = JsonNodeFactory.instance.objectNode();
    settings.put("number_of_shards", dataset.shardCount());
    settings.put("number_of_replicas", 1);
    settingOverrides.forEach(
        (key, value) -> settings.put(key.replaceFirst("^index\\.", ""), value));
    int replicaCount = settings.path("number_of_replicas").asInt();
    int dataNodeCount = fetchDataNodeCount(client);
    if (replicaCount >= dataNodeCount) {
      throw new IllegalStateException(
          "number_of_replicas must be less than the number of data nodes, %d, but was %d"
              .formatted(dataNodeCount, replicaCount));
    }
    String body =
        "{\"settings\":{\"index\":" + settings + "},\"mappings\":" + dataset.getMappings() + "}";
    sendToEachIndex("PUT", "", body, "resource_already_exists_exception");
    waitUntilGreen();
  }

  /** Waits, for up to two minutes an index, until every copy is started. */
  public void waitUntilGreen() {
    for (String name : dataset.getIndexNames()) {
      client.fetchJson(
          HttpCall.createCall(
              "GET", "/_cluster/health/" + name + "?wait_for_status=green&timeout=2s"));
    }
  }

  /**
   * Writes the listings and refreshes the indices. Returns the number of listings.
   *
   * @param progress receives the completed fraction, from several threads
   */
  public long loadListings(int concurrency, DoubleConsumer progress) {
    int loadedCount = model.getPartition().getLoadedCount();
    long totalCount = (long) loadedCount * dataset.indexCount();
    int bulkSize = dataset.computeBatchSize(MAX_BULK_SIZE);
    AtomicLong completedCount = new AtomicLong();
    ParallelTasks.runAll(
        Math.ceilDiv(loadedCount, bulkSize) * dataset.indexCount(),
        concurrency,
        task -> {
          int firstSlot = task / dataset.indexCount() * bulkSize;
          int endSlot = Math.min(loadedCount, firstSlot + bulkSize);
          loadBatch(task % dataset.indexCount(), firstSlot, endSlot);
          progress.accept(
              (double) completedCount.addAndGet(endSlot - firstSlot) / (double) totalCount);
        });
    refreshIndices();
    return totalCount;
  }

  public static int fetchDataNodeCount(HttpClient client) {
    return client
        .fetchJson(HttpCall.createCall("GET", "/_cluster/health"))
        .path("number_of_data_nodes")
        .asInt();
  }

  /** Returns the UUID of the first index, which identifies one load of the dataset. */
  public String fetchIndexUuid() {
    String name = dataset.getIndexName(0);
    return client
        .fetchJson(HttpCall.createCall("GET", "/" + name + "/_settings"))
        .path(name)
        .at("/settings/index/uuid")
        .asText();
  }

  /**
   * Returns whether the first index has the default refresh interval, and the server reports it as
   * 0s: a search then sees every acknowledged write.
   */
  public boolean fetchImmediateVisibility() {
    String name = dataset.getIndexName(0);
    JsonNode index =
        client
            .fetchJson(HttpCall.createCall("GET", "/" + name + "/_settings?include_defaults=true"))
            .path(name);
    return index.at("/settings/index/refresh_interval").isMissingNode()
        && index.at("/defaults/index/refresh_interval").asText().equals("0s");
  }

  /** Returns whether this generator's listings are all present and as the load phase wrote them. */
  public boolean isUnmodified() {
    refreshIndices();
    Partition partition = model.getPartition();
    String query =
        "{\"query\":{\"bool\":{\"filter\":["
            + partition.formatLoadedFilter()
            + ",{\"term\":{\"revision\":0}}]}}}";
    return dataset.getIndexNames().stream()
        .map(name -> client.fetchJson(HttpCall.createCall("POST", "/" + name + "/_count", query)))
        .allMatch(response -> response.path("count").asLong() == partition.getLoadedCount());
  }

  public void refreshIndices() {
    sendToEachIndex("POST", "/_refresh", "", "none");
  }

  /**
   * Writes the loaded listings to segment files, which the first searches would otherwise start.
   */
  public void flushIndices() {
    sendToEachIndex("POST", "/_flush", "", "none");
  }

  private void sendToEachIndex(
      String method, String endpoint, String body, String toleratedErrorType) {
    ParallelTasks.runAll(
        dataset.indexCount(),
        INDEX_CONCURRENCY,
        index ->
            client.sendWithRetries(
                HttpCall.createCall(method, "/" + dataset.getIndexName(index) + endpoint, body),
                result ->
                    result.isSuccess()
                        || getErrorType(result.parseJson()).equals(toleratedErrorType)));
  }

  private static String getErrorType(JsonNode response) {
    return response.at("/error/type").asText();
  }

  /** Repeats the whole batch after a transient item failure, since its writes are idempotent. */
  private void loadBatch(int index, int firstSlot, int endSlot) {
    List<Write> writes =
        IntStream.range(firstSlot, endSlot)
            .mapToObj(
                slot ->
                    model
                        .getGenerator()
                        .generateLoadedListing(index, model.getPartition().getId(slot)))
            .map(listing -> new Write(index, OperationKind.CREATE, listing))
            .toList();
    client.sendWithRetries(
        Write.createBulkCall(dataset, writes),
        result -> result.isSuccess() && countSuccessfulItems(result) == writes.size());
  }

  private static int countSuccessfulItems(HttpResult result) {
    List<Integer> statuses;
    try {
      statuses = new ArrayList<>(ResponseParser.parseBulkStatuses(result.body()));
    } catch (IOException e) {
      throw new IllegalStateException("malformed bulk response: " + result, e);
    }
    statuses.removeIf(status -> new HttpResult(status, result.body()).isTransientFailure());
    if (statuses.stream().anyMatch(status -> status >= 300)) {
      throw new IllegalStateException(
          "a bulk item failed: " + result.parseJson().findValue("error"));
    }
    return statuses.size();
  }
}
