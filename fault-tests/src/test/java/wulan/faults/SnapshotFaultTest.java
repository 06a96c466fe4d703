package wulan.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import wulan.faults.load.HttpSession;
import wulan.runtime.Json;
import wulan.server.launcher.NodeProcess;

/**
 * Kills nodes during a snapshot and its restore. One client writes write number {@code n} to key
 * {@code n % KEY_COUNT}, one at a time, so the restored shard must equal the model after some
 * write.
 */
class SnapshotFaultTest extends FaultScenario {
  private static final int KEY_COUNT = 60;

  /** Every write with a number that this divides is a delete. */
  private static final int DELETE_PERIOD = 7;

  private final AtomicInteger acknowledgedCount = new AtomicInteger();
  private final AtomicBoolean stopped = new AtomicBoolean();

  @Test
  void restoresEveryAcknowledgedWriteAfterThePrimaryTheMasterAndTheTargetAreKilled()
      throws Exception {
    nodeArguments =
        List.of(
            "--repository-path", Files.createDirectory(directory.resolve("backups")).toString());
    startCluster(3);
    sendUntilOk(
        "PUT", "/model", "{'settings':{'number_of_shards':1},'mappings':{'dynamic':false}}");
    sendUntilOk("PUT", "/_snapshot/backups", "{'type':'fs','settings':{'location':'repository'}}");
    int requiredCount;
    try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
      Future<?> writer = executor.submit(this::writeUntilStopped);
      try {
        load.waitUntil(() -> acknowledgedCount.get() > 2 * KEY_COUNT, () -> "the first writes");
        limitRate("'2kb'");
        requiredCount = acknowledgedCount.get();
        sendUntilOk("PUT", "/_snapshot/backups/first", "{'indices':'model'}");
        waitUntilTransferring();
        cluster.killNodes(
            List.of(load.fetchCopyHolders("model", 0).getFirst(), load.fetchElectedMaster()));
        limitRate("null");
        load.waitUntil(
            () ->
                fetchJson("/_snapshot/backups/first")
                    .at("/snapshots/0/state")
                    .asText()
                    .equals("SUCCESS"),
            () -> "the snapshot");
      } finally {
        stopped.set(true);
      }
      writer.get();
    }
    load.recoverCluster();

    limitRate("'2kb'");
    sendUntilOk(
        "POST",
        "/_snapshot/backups/first/_restore",
        "{'rename_pattern':'model','rename_replacement':'restored'}");
    waitUntilTransferring();
    String target = fetchJson("/_cat/shards/restored?format=json&s=prirep").at("/0/node").asText();
    cluster.killNodes(List.of(cluster.getNode(target)));
    limitRate("null");
    load.waitUntil(
        () -> fetchJson("/_cat/shards/restored?format=json").toString().contains("STARTED"),
        () -> "the restore");
    load.recoverCluster();
    cluster.killNodes(cluster.getDataNodes());
    load.recoverCluster();

    Map<String, JsonNode> restored = new TreeMap<>();
    sendUntilOk("GET", "/restored/_search?size=" + KEY_COUNT, "")
        .at("/hits/hits")
        .forEach(hit -> restored.put(hit.path("_id").asText(), hit.path("_source")));
    int lastWrite =
        restored.values().stream()
            .mapToInt(source -> source.path("write").asInt())
            .max()
            .orElseThrow();
    // The last write of the snapshot can be a delete, which leaves no number.
    assertThat(
            IntStream.of(lastWrite + 1, lastWrite + 2)
                .filter(count -> count >= requiredCount)
                .mapToObj(SnapshotFaultTest::computeModel))
        .contains(restored);
  }

  private Void writeUntilStopped() throws TimeoutException {
    while (!stopped.get()) {
      int write = acknowledgedCount.get();
      // The version makes a late attempt of an earlier write a conflict.
      String path =
          "/model/_doc/%d?version=%d&version_type=external".formatted(write % KEY_COUNT, write + 1);
      boolean deletes = write % DELETE_PERIOD == 0;
      load.waitUntil(
          () -> {
            HttpSession.Response response =
                sendToAnyNode(
                    deletes ? "DELETE" : "PUT",
                    path,
                    deletes ? "" : createSource(write).toString());
            return response.json().has("result") || response.json().path("status").asInt() == 409;
          },
          () -> "write " + write);
      acknowledgedCount.incrementAndGet();
    }
    return null;
  }

  private static Map<String, JsonNode> computeModel(int writeCount) {
    Map<String, JsonNode> model = new TreeMap<>();
    IntStream.range(0, writeCount)
        .forEach(
            write ->
                model.compute(
                    Integer.toString(write % KEY_COUNT),
                    (_, _) -> write % DELETE_PERIOD == 0 ? null : createSource(write)));
    return model;
  }

  /** The source has a large value that does not compress. */
  private static JsonNode createSource(int write) {
    byte[] photo = new byte[3000];
    new Random(write).nextBytes(photo);
    return Json.createObject().put("write", write).put("photo", HexFormat.of().formatHex(photo));
  }

  private void limitRate(String rate) throws TimeoutException {
    sendUntilOk(
        "PUT",
        "/_cluster/settings",
        "{'transient':{'indices.recovery.max_bytes_per_sec':" + rate + "}}");
  }

  private void waitUntilTransferring() throws TimeoutException {
    load.waitUntil(
        () -> fetchJson("/_snapshot/_progress").at("/runs/0/transferred_in_bytes").asLong() > 0,
        () -> "a transfer");
  }

  private JsonNode fetchJson(String path) {
    return sendToAnyNode("GET", path, "").json();
  }

  private JsonNode sendUntilOk(String method, String path, String body) throws TimeoutException {
    AtomicReference<HttpSession.Response> last = new AtomicReference<>();
    load.waitUntil(
        () -> last.updateAndGet(_ -> sendToAnyNode(method, path, body.replace('\'', '"'))).isOk(),
        () -> method + " " + path + ": " + last);
    return last.get().json();
  }

  private HttpSession.Response sendToAnyNode(String method, String path, String body) {
    List<NodeProcess> running =
        cluster.getNodes().stream().filter(node -> node.findProcess().isPresent()).toList();
    return load.openSession(running.get(ThreadLocalRandom.current().nextInt(running.size())))
        .sendRequest(method, path, body);
  }
}
