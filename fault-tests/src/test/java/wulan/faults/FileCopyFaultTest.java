package wulan.faults;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import wulan.faults.load.HttpSession;
import wulan.server.launcher.NodeProcess;

/** The move and the rebuild of a shard of about 35 MB, which outlive three kills each. */
class FileCopyFaultTest extends FaultScenario {
  /** More than a new copy would replay from the WAL. */
  private static final int DOCUMENT_COUNT = 11_000;

  private static final int BULK_SIZE = 500;
  private static final long STEP_BYTES = 3 << 20;
  private static final Pattern RECEIVED_BYTES =
      Pattern.compile("(?m)^wulan_recovery_received_bytes_total\\S* (\\S+)$");

  private final Random random = new Random(1);
  private final Map<String, String> payloadsById = new HashMap<>();
  private NodeProcess source;
  private NodeProcess target;
  private NodeProcess bystander;

  @Test
  void resumesAfterTheMasterTheTargetAndTheSourceAreKilled() throws Exception {
    options.shardCount = 1;
    startCluster(3);
    loadArchive();
    source = load.fetchCopyHolders("archive", 0).getFirst();
    List<NodeProcess> others =
        cluster.getDataNodes().stream().filter(node -> !node.equals(source)).toList();
    target = others.getFirst();
    bystander = others.getLast();

    startMove();
    waitUntilCopied(1);
    sendCommand("cancel", "\"node\": \"%s\"".formatted(target.name()));
    assertThat(sendRequest("GET", "/_cat/shards/archive?format=json", "").findValuesAsText("state"))
        .containsExactly("STARTED");

    startMove();
    waitUntilCopied(STEP_BYTES);
    cluster.killNodes(List.of(load.fetchElectedMaster()));
    cluster.endFaults();
    load.waitUntilMetadataChanges();
    // The new master learns the size of the shard, and so that its target is worth waiting for.
    load.runLoad(LONG_FAULT);
    assertResumesAfterKilling(target);
    assertResumesAfterKilling(source);

    setRateCeiling("0b");
    load.waitUntil(
        () -> load.fetchCopyHolders("archive", 0).equals(List.of(target)),
        () -> "the end of the move");
    load.recoverCluster();
    assertArchiveIsComplete();
  }

  @Test
  void rebuildUnderEditsResumesAfterTheMasterTheTargetAndTheSourceAreKilled() throws Exception {
    options.shardCount = 1;
    startCluster(3);
    loadArchive();
    setRateCeiling("0b");
    sendRequest("PUT", "/archive/_settings", "{\"index.number_of_replicas\": 1}");
    load.recoverCluster();
    setRateCeiling("1mb");
    List<NodeProcess> holders = load.fetchCopyHolders("archive", 0);
    source = holders.getLast();
    bystander = cluster.getMasters().getFirst();
    cluster.killNodes(holders.subList(0, 1));
    cluster.wipeDisk(holders.getFirst());
    cluster.endFaults();
    waitUntilCopied(2 * STEP_BYTES);
    target = cluster.getNode(fetchRecovery().path("target_node").asText());

    editArchive();
    cluster.killNodes(List.of(load.fetchElectedMaster()));
    cluster.endFaults();
    load.waitUntilMetadataChanges();
    // The new master learns the size of the shard, and so that its target is worth waiting for.
    load.runLoad(LONG_FAULT);
    for (NodeProcess node : List.of(target, source)) {
      editArchive();
      setRateCeiling("1kb");
      long copiedBytes = fetchCopiedBytes();
      long receivedBytes = node.equals(target) ? 0 : fetchReceivedBytes();
      cluster.killNodes(List.of(node));
      cluster.endFaults();
      setRateCeiling("512kb");
      waitUntilCopied(copiedBytes + (1 << 20));
      assertThat(fetchReceivedBytes() - receivedBytes).isLessThan(copiedBytes);
    }
    editArchive();
    setRateCeiling("0b");
    load.recoverCluster();

    assertThat(load.fetchCopyHolders("archive", 0)).containsExactlyInAnyOrder(source, target);
    cluster.killNodes(List.of(source));
    load.waitUntil(
        () -> load.fetchCopyHolders("archive", 0).equals(List.of(target)), () -> "the failover");
    assertArchiveIsComplete();
  }

  /** Replaces or deletes 40 documents, which are spread over all files of the shard. */
  private void editArchive() throws TimeoutException {
    for (int count = 0; count < 40; count++) {
      int id = random.nextInt(DOCUMENT_COUNT);
      String payload = count % 2 == 0 ? createPayload() : null;
      // An edit is repeated until it is acknowledged, because a failover can be in progress.
      HttpSession session = load.openSession(bystander);
      waitUntilAcknowledged(
          () ->
              payload == null
                  ? session.sendRequest("DELETE", "/archive/_doc/" + id, "")
                  : session.sendRequest(
                      "PUT", "/archive/_doc/" + id, "{\"payload\": \"%s\"}".formatted(payload)));
      payloadsById.compute(Integer.toString(id), (_, _) -> payload);
    }
  }

  private void waitUntilAcknowledged(Supplier<HttpSession.Response> write) throws TimeoutException {
    load.waitUntil(() -> write.get().json().has("result"), () -> "an acknowledged edit");
  }

  private void assertArchiveIsComplete() {
    Map<String, String> actualPayloads = new HashMap<>();
    for (int firstId = 0; firstId < DOCUMENT_COUNT; firstId += BULK_SIZE) {
      List<String> ids =
          IntStream.range(firstId, firstId + BULK_SIZE).mapToObj(id -> "\"" + id + "\"").toList();
      for (JsonNode document :
          sendRequest("POST", "/archive/_mget", "{\"ids\": " + ids + "}").path("docs")) {
        assertThat(document.has("found")).as("%s", document).isTrue();
        if (document.path("found").asBoolean()) {
          actualPayloads.put(
              document.path("_id").asText(), document.at("/_source/payload").asText());
        }
      }
    }
    assertThat(actualPayloads.keySet()).isEqualTo(payloadsById.keySet());
    payloadsById.forEach(
        (id, payload) -> assertThat(actualPayloads.get(id)).as(id).isEqualTo(payload));
    assertThat(sendRequest("GET", "/archive/_count", "").path("count").asInt())
        .isEqualTo(payloadsById.size());
  }

  /** Starting again would mean receiving everything that was copied before the kill. */
  private void assertResumesAfterKilling(NodeProcess node) throws Exception {
    setRateCeiling("1kb");
    long copiedBytes = fetchCopiedBytes();
    assertThat(copiedBytes).isGreaterThanOrEqualTo(STEP_BYTES);
    long receivedBytes = node.equals(target) ? 0 : fetchReceivedBytes();
    cluster.killNodes(List.of(node));
    cluster.endFaults();

    load.waitUntil(() -> fetchCopiedBytes() >= copiedBytes, () -> "the resumption");
    setRateCeiling("256kb");
    waitUntilCopied(copiedBytes + (1 << 20));

    assertThat(fetchReceivedBytes() - receivedBytes).isLessThan(copiedBytes);
  }

  private void loadArchive() {
    bystander = cluster.getDataNodes().getFirst();
    // This also ends rebalancing, which could otherwise move the new shard before the test does.
    setRateCeiling("1mb");
    sendRequest(
        "PUT",
        "/archive",
        """
        {"settings": {"number_of_shards": 1, "number_of_replicas": 0}, "mappings": {"dynamic": false}}""");
    for (int firstId = 0; firstId < DOCUMENT_COUNT; firstId += BULK_SIZE) {
      StringBuilder body = new StringBuilder();
      for (int id = firstId; id < firstId + BULK_SIZE; id++) {
        String payload = createPayload();
        payloadsById.put(Integer.toString(id), payload);
        body.append(
            "{\"index\": {\"_id\": \"%d\"}}\n{\"payload\": \"%s\"}\n".formatted(id, payload));
      }
      assertThat(sendRequest("POST", "/archive/_bulk", body.toString()).path("errors").asBoolean())
          .isFalse();
    }
  }

  private String createPayload() {
    byte[] bytes = new byte[3000];
    random.nextBytes(bytes);
    return Base64.getEncoder().encodeToString(bytes);
  }

  private void startMove() {
    sendCommand(
        "move",
        "\"from_node\": \"%s\", \"to_node\": \"%s\"".formatted(source.name(), target.name()));
  }

  private void sendCommand(String type, String fields) {
    sendRequest(
        "POST",
        "/_cluster/reroute",
        "{\"commands\": [{\"%s\": {\"index\": \"archive\", \"shard\": 0, %s}}]}"
            .formatted(type, fields));
  }

  private void setRateCeiling(String rate) {
    sendRequest(
        "PUT",
        "/_cluster/settings",
        """
        {"persistent": {"indices.recovery.max_bytes_per_sec": "%s", "cluster.routing.rebalance.enable": "none"}}"""
            .formatted(rate));
  }

  private void waitUntilCopied(long bytes) throws Exception {
    load.waitUntil(() -> fetchCopiedBytes() >= bytes, () -> bytes + " copied bytes");
  }

  /** Includes the bytes that the target has kept from earlier attempts. */
  private long fetchCopiedBytes() {
    return fetchRecovery().path("bytes_recovered").asLong();
  }

  private JsonNode fetchRecovery() {
    return load.openSession(bystander)
        .sendGet(
            "/_cat/recovery/archive?format=json&bytes=b&active_only=true&s=bytes_recovered:desc")
        .json()
        .path(0);
  }

  private long fetchReceivedBytes() throws IOException {
    try (var input = URI.create(target.http() + "/_metrics").toURL().openStream()) {
      Matcher metric = RECEIVED_BYTES.matcher(new String(input.readAllBytes(), UTF_8));
      assertThat(metric.find()).isTrue();
      return (long) Double.parseDouble(metric.group(1));
    }
  }

  private JsonNode sendRequest(String method, String path, String body) {
    HttpSession.Response response = load.openSession(bystander).sendRequest(method, path, body);
    assertThat(response.isOk()).as("%s %s: %s", method, path, response.json()).isTrue();
    return response.json();
  }
}
