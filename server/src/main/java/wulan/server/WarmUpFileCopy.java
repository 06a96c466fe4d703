package wulan.server;

import wulan.bench.http.HttpResult;
import java.io.Closeable;
import java.time.Duration;
import java.util.Base64;
import java.util.Random;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import wulan.bench.http.ClientSettings;
import wulan.bench.http.HttpCall;
import wulan.bench.http.HttpClient;

/**
 * Has the temporary cluster of a {@link WarmUp} copy a shard's files beside its load. A file copy
 * passes new types through the network and replication code of every request. A process's first one
 * would otherwise deoptimize that code during a rebuild; see journal/decisions/recovery-throttle.md.
 */
final class WarmUpFileCopy implements Closeable {
  private static final String INDEX_PATH = "/warm-up-copied";

  /** A new copy of a shard with over 10,000 documents receives files instead of operations. */
  private static final int DOCUMENT_COUNT = 10_100;

  /** Every hundredth document has a large value, so that chunks are read from a value file. */
  private static final int LARGE_DOCUMENT_INTERVAL = 100;

  private static final int LARGE_VALUE_BYTES = 12_000;
  private static final int COPY_COUNT = 3;

  /** A shorter warm-up ends before the load has compiled the code that a file copy changes. */
  private static final Duration MIN_WARM_UP_DURATION = Duration.ofSeconds(10);

  private final HttpClient client;
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("warm-up-copy").daemon().factory());

  WarmUpFileCopy(ClientSettings settings) {
    client = new HttpClient(settings);
  }

  /** Starts after a quarter of the warm-up. A failure only leaves that code less prepared. */
  void scheduleCopies(Duration warmUpDuration) {
    if (warmUpDuration.compareTo(MIN_WARM_UP_DURATION) >= 0) {
      var _ = executor.schedule(this::copyShard, warmUpDuration.toNanos() / 4, TimeUnit.NANOSECONDS);
    }
  }

  /** Creates the index, and blocks until its replica has been copied for the last time. */
  void copyShard() {
    sendRequest("PUT", INDEX_PATH, "{\"settings\": {\"number_of_shards\": 1, \"number_of_replicas\": 0}, \"mappings\": {\"dynamic\": false}}");
    Random random = new Random(1);
    byte[] value = new byte[LARGE_VALUE_BYTES];
    StringBuilder bulk = new StringBuilder();
    for (int id = 0; id < DOCUMENT_COUNT; id++) {
      bulk.append("{\"index\": {\"_id\": \"").append(id).append("\"}}\n{\"value\": \"");
      if (id % LARGE_DOCUMENT_INTERVAL == 0) {
        random.nextBytes(value);
        bulk.append(Base64.getEncoder().encodeToString(value));
      }
      bulk.append("\"}\n");
    }
    sendRequest("POST", INDEX_PATH + "/_bulk?filter_path=errors", bulk);
    for (int copy = 0; copy < COPY_COUNT; copy++) {
      sendRequest("PUT", INDEX_PATH + "/_settings", "{\"number_of_replicas\": 0}");
      sendRequest("PUT", INDEX_PATH + "/_settings", "{\"number_of_replicas\": 1}");
      sendRequest("GET", "/_cluster/health" + INDEX_PATH + "?wait_for_status=green&timeout=2m", "");
      sendRequest("POST", INDEX_PATH + "/_search", "{\"_source\": false}");
    }
  }

  @Override
  public void close() {
    executor.shutdownNow();
    client.close();
  }

  /** Does not retry, so that the first request after {@link #close} ends the copies. */
  private void sendRequest(String method, String path, CharSequence body) {
    HttpResult result = client.sendAndWait(HttpCall.createCall(method, path, body));
    if (!result.isSuccess()) {
      throw new IllegalStateException(method + " " + path + " has failed: " + result);
    }
  }
}
