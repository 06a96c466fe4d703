package wulan.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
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
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import wulan.faults.load.HttpSession;
import wulan.runtime.Json;
import wulan.server.launcher.NodeProcess;

/**
 * Fails nodes during snapshots and restores. In the first test, one client writes write number
 * {@code n} to key {@code n % KEY_COUNT}, one at a time, so the restored shard must equal the model
 * after some write.
 */
class SnapshotFaultTest extends FaultScenario {
  private static final int KEY_COUNT = 60;

  /** Every write with a number that this divides is a delete. */
  private static final int DELETE_PERIOD = 7;

  private static final int WRITER_COUNT = 3;
  private static final int SNAPSHOT_COUNT = 4;
  private static final int LARGE_PHOTO_BYTES = 30_000;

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

  /** Each writer has its own keys, and writes number {@code n} to its key {@code n % KEY_COUNT}. */
  @Test
  void keepsTheIndexAndItsSnapshotsWholeUnderRandomFaultsAndLargeWrites() throws Exception {
    nodeArguments =
        List.of(
            "--repository-path", Files.createDirectory(directory.resolve("backups")).toString());
    startCluster(3);
    sendUntilOk(
        "PUT", "/large", "{'settings':{'number_of_shards':2},'mappings':{'dynamic':false}}");
    sendUntilOk("PUT", "/_snapshot/backups", "{'type':'fs','settings':{'location':'repository'}}");
    Random random = new Random(Long.getLong("wulan.first_seed", 1));
    List<AtomicInteger> writeCounts =
        Stream.generate(AtomicInteger::new).limit(WRITER_COUNT).toList();
    List<List<Integer>> requiredCounts = new ArrayList<>();
    try (ExecutorService executor = Executors.newFixedThreadPool(WRITER_COUNT)) {
      List<Future<Void>> writers =
          IntStream.range(0, WRITER_COUNT)
              .mapToObj(
                  writer ->
                      executor.submit(() -> writeLargeValues(writer, writeCounts.get(writer))))
              .toList();
      try {
        load.waitUntil(
            () -> writeCounts.stream().allMatch(count -> count.get() >= KEY_COUNT),
            () -> "the first writes");
        for (int round = 0; round < SNAPSHOT_COUNT; round++) {
          limitRate("'1mb'");
          requiredCounts.add(writeCounts.stream().map(AtomicInteger::get).toList());
          String path = "/_snapshot/backups/round-" + round;
          sendUntilOk("PUT", path, "{'indices':'large'}");
          load.runLoad(Duration.ofMillis(random.nextInt(1000)));
          injectFault(random);
          load.runLoad(SHORT_LOAD);
          load.recoverCluster();
          limitRate("null");
          load.waitUntil(
              () -> fetchJson(path).at("/snapshots/0/state").asText().equals("SUCCESS"),
              () -> path + ": " + fetchJson(path));
        }
      } finally {
        stopped.set(true);
      }
      for (Future<Void> writer : writers) {
        writer.get();
      }
    }
    // A restart makes every copy read its values from the files that the exports have opened.
    cluster.killNodes(cluster.getDataNodes());
    load.recoverCluster();

    checkLargeValues("large", writeCounts.stream().map(AtomicInteger::get).toList());
    for (int round = 0; round < SNAPSHOT_COUNT; round++) {
      String index = "restored-" + round;
      sendUntilOk(
          "POST",
          "/_snapshot/backups/round-" + round + "/_restore",
          "{'rename_pattern':'large','rename_replacement':'" + index + "'}");
      sendUntilOk("GET", "/_cluster/health/" + index + "?wait_for_status=green&timeout=1s", "");
      checkLargeValues(index, requiredCounts.get(round));
    }
  }

  private void injectFault(Random random) throws Exception {
    List<NodeProcess> primary = load.fetchCopyHolders("large", random.nextInt(2)).subList(0, 1);
    int fault = random.nextInt(4);
    load.logStep("fault " + fault + " with the primary on " + primary.getFirst().name());
    switch (fault) {
      case 0 -> cluster.killNodes(primary);
      case 1 -> cluster.pauseNodes(primary);
      case 2 -> cluster.isolateNodes(primary);
      default -> cluster.killNodes(List.of(primary.getFirst(), load.fetchElectedMaster()));
    }
  }

  private Void writeLargeValues(int writer, AtomicInteger writeCount) throws TimeoutException {
    while (!stopped.get()) {
      int write = writeCount.get();
      sendWrite(
          "PUT",
          "/large/_doc/%d-%d?version=%d&version_type=external"
              .formatted(writer, write % KEY_COUNT, write + 1),
          createSource(write, LARGE_PHOTO_BYTES, writer).toString());
      writeCount.incrementAndGet();
    }
    return null;
  }

  /** Each key must have the intact source of a write, and no earlier one than was acknowledged. */
  private void checkLargeValues(String index, List<Integer> requiredCounts)
      throws TimeoutException {
    for (int writer = 0; writer < WRITER_COUNT; writer++) {
      for (int key = 0; key < KEY_COUNT; key++) {
        String path = "/%s/_doc/%d-%d".formatted(index, writer, key);
        JsonNode source = sendUntilOk("GET", path, "").path("_source");
        int write = source.path("write").asInt();
        assertThat(write).as(path).isGreaterThanOrEqualTo(requiredCounts.get(writer) - KEY_COUNT);
        assertThat(
                source.equals(createSource(write, LARGE_PHOTO_BYTES, writer))
                    && write % KEY_COUNT == key)
            .as("%s has the source of write %d", path, write)
            .isTrue();
      }
    }
  }

  private void sendWrite(String method, String path, String body) throws TimeoutException {
    load.waitUntil(
        () -> {
          HttpSession.Response response = sendToAnyNode(method, path, body);
          return response.json().has("result") || response.json().path("status").asInt() == 409;
        },
        () -> method + " " + path);
  }

  private Void writeUntilStopped() throws TimeoutException {
    while (!stopped.get()) {
      int write = acknowledgedCount.get();
      // The version makes a late attempt of an earlier write a conflict.
      String path =
          "/model/_doc/%d?version=%d&version_type=external".formatted(write % KEY_COUNT, write + 1);
      boolean deletes = write % DELETE_PERIOD == 0;
      sendWrite(deletes ? "DELETE" : "PUT", path, deletes ? "" : createSource(write).toString());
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
    return createSource(write, 3000, 0);
  }

  private static JsonNode createSource(int write, int photoBytes, long writer) {
    byte[] photo = new byte[photoBytes];
    new Random(write + (writer << Integer.SIZE)).nextBytes(photo);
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
