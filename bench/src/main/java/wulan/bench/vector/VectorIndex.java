package wulan.bench.vector;

import static wulan.bench.http.HttpCall.createCall;

import org.jspecify.annotations.Nullable;
import wulan.bench.http.HttpCall;
import wulan.bench.http.HttpClient;
import wulan.bench.run.ParallelTasks;

/** The index of the benchmark, and the requests that write to it. */
public record VectorIndex(HttpClient client, VectorCatalog catalog, String name) {
  private static final int BULK_SIZE = 200;
  private static final int BULK_CONCURRENCY = 4;

  /** Deletes and creates the index, and returns when all listings are searchable and flushed. */
  public void loadListings(int shardCount, int replicaCount, @Nullable String compressionLevel) {
    client.sendAndWait(createCall("DELETE", "/" + name));
    client.fetchJson(
        createCall(
            "PUT",
            "/" + name,
            """
            {"settings": {"index.knn": true, "number_of_shards": %d, "number_of_replicas": %d},
             "mappings": {"properties": {"category": {"type": "keyword"}, "price": {"type": "integer"},
               "embedding": {"type": "knn_vector", "dimension": %d, "space_type": "cosinesimil", %s
                 "method": {"name": "hnsw", "engine": "lucene"}}}}}"""
                .formatted(
                    shardCount,
                    replicaCount,
                    catalog.getDimension(),
                    compressionLevel == null
                        ? ""
                        : "\"compression_level\": \"" + compressionLevel + "\",")));
    ParallelTasks.runAll(
        Math.ceilDiv(catalog.getListingCount(), BULK_SIZE), BULK_CONCURRENCY, this::sendBulk);
    client.fetchJson(createCall("POST", "/" + name + "/_refresh"));
    client.fetchJson(createCall("POST", "/" + name + "/_flush"));
  }

  private void sendBulk(int bulkIndex) {
    StringBuilder body = new StringBuilder();
    int endId = Math.min(catalog.getListingCount(), (bulkIndex + 1) * BULK_SIZE);
    for (int id = bulkIndex * BULK_SIZE; id < endId; id++) {
      body.append("{\"index\":{\"_id\":\"").append(id).append("\"}}\n");
      catalog.appendSource(id, body).append('\n');
    }
    client.sendWithRetries(
        createCall("POST", "/" + name + "/_bulk", body),
        result -> result.isSuccess() && !result.parseJson().path("errors").asBoolean());
  }

  HttpCall createWrite(int id) {
    return createCall(
        "PUT", "/" + name + "/_doc/" + id, catalog.appendSource(id, new StringBuilder()));
  }

  HttpCall createPriceUpdate(int id, int price) {
    return createCall("POST", "/" + name + "/_update/" + id, "{\"doc\":{\"price\":" + price + "}}");
  }

  /** No search that is sent after the response may find the listing. */
  HttpCall createDelete(int id) {
    return createCall("DELETE", "/" + name + "/_doc/" + id + "?refresh=wait_for");
  }
}
