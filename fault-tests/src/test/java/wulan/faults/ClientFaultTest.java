package wulan.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import wulan.faults.load.HttpSession.Response;
import wulan.server.launcher.NodeProcess;

/**
 * Faults at a fixed step of one client's requests to the index {@code ads}, beside the checked
 * load. Each assertion holds for any timing; the delays only make the fault hit that step.
 */
class ClientFaultTest extends FaultScenario {
  /** Long enough for a request to be sent on, and shorter than failure detection. */
  private static final Duration REQUEST_DELAY = Duration.ofMillis(400);

  private static final String MARK_ACTIVE = "{'doc':{'status':'active'}}";
  private static final String MARK_SOLD = "{'doc':{'status':'sold'}}";

  @Test
  void copyOfABlockedIndexHasEveryAcknowledgedWrite() throws Exception {
    startCluster(3);
    NodeProcess primary = createIndex().getFirst();
    NodeProcess coordinator = listFollowers().getFirst();
    sendOk(primary, "PUT", "/copy", "{'mappings':{'properties':{'status':{'type':'keyword'}}}}");

    cluster.blockOneWay(List.of(coordinator), List.of(primary));
    Future<Response> write = startRequest(coordinator, "/ads/_update/1", MARK_SOLD);
    load.waitUntil(
        () -> sendOk(primary, "PUT", "/ads/_block/write", "").path("acknowledged").asBoolean(),
        () -> "the acknowledgement of the block");
    sendOk(primary, "POST", "/ads/_refresh", "");
    sendOk(primary, "POST", "/_reindex", "{'source':{'index':'ads'},'dest':{'index':'copy'}}");
    cluster.endFaults();

    String expectedStatus = write.get().isOk() ? "sold" : "active";
    assertThat(fetchStatus(primary, "copy")).isEqualTo(expectedStatus);
    assertThat(fetchStatus(primary, "ads")).isEqualTo(expectedStatus);
  }

  @Test
  void itemsThatAreSentAgainAfterAFailoverUndoNoLaterItem() throws Exception {
    startCluster(3);
    NodeProcess primary = createIndex().getFirst();
    NodeProcess coordinator = listFollowers().getFirst();
    sendOk(coordinator, "PUT", "/ads/_settings", "{'refresh_interval':'1h'}");
    List<String> items =
        Stream.of(MARK_ACTIVE, MARK_SOLD).map("{'update':{'_id':'1'}}\n%s\n"::formatted).toList();

    Future<Response> bulk =
        startRequest(coordinator, "/ads/_bulk?refresh=wait_for", String.join("", items));
    load.waitUntil(() -> fetchStatus(coordinator, "ads").equals("sold"), () -> "the second item");
    cluster.killNodes(List.of(primary));
    load.waitUntil(
        () -> sendRequest(coordinator, "POST", "/ads/_refresh", "").isOk() && bulk.isDone(),
        () -> "the response to the bulk request");
    JsonNode results = bulk.get().json().path("items");
    assertThat(results).hasSameSizeAs(items);
    for (int itemIndex = 0; itemIndex < items.size(); itemIndex++) {
      if (results.path(itemIndex).at("/update/status").asInt() != 200) {
        sendOk(coordinator, "POST", "/ads/_bulk", items.get(itemIndex));
      }
    }

    assertThat(fetchStatus(coordinator, "ads")).isEqualTo("sold");
  }

  @Test
  void eightClientsMake400IncrementsAcrossAFailover() throws Exception {
    startCluster(3);
    NodeProcess primary = createIndex().getFirst();
    NodeProcess coordinator = listFollowers().getFirst();
    sendOk(coordinator, "POST", "/ads/_update/1", "{'doc':{'views':0}}");
    AtomicInteger answeredCount = new AtomicInteger();
    Callable<Void> client =
        () -> {
          for (int i = 0; i < 50; i++) {
            sendOk(coordinator, "POST", "/ads/_update/1", "{'script':'ctx._source.views++'}");
            if (answeredCount.incrementAndGet() == 100) {
              cluster.killNodes(List.of(primary));
            }
          }
          return null;
        };

    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Void> result : threads.invokeAll(Collections.nCopies(8, client))) {
        result.get();
      }
    }

    assertThat(sendOk(coordinator, "GET", "/ads/_source/1", "").path("views").asInt())
        .isEqualTo(400);
  }

  @Test
  void writeThatRequiresAllCopiesIsNeverConfirmedOnOne() throws Exception {
    startCluster(2);
    List<NodeProcess> holders = createIndex();
    NodeProcess primary = holders.getFirst();
    String path = "/ads/_update/1?wait_for_active_shards=all";

    cluster.pauseNodes(holders.subList(1, 2));
    // The repetition is a no-op if the first attempt took effect.
    for (int attempt = 0; attempt < 2; attempt++) {
      Response response = sendRequest(primary, "POST", path + "&timeout=4s", MARK_SOLD);
      assertThat(response.call().status()).as("%s", response).isEqualTo(503);
    }
    load.recoverCluster();
    sendOk(primary, "POST", path, MARK_SOLD);
    cluster.killNodes(List.of(primary));

    assertThat(fetchStatus(holders.getLast(), "ads")).isEqualTo("sold");
  }

  @Test
  void scrollRepeatsAPageWhoseResponseWasLost() throws Exception {
    startCluster(2);
    createIndex();
    List<NodeProcess> followers = listFollowers();
    NodeProcess scrollNode = followers.getFirst();
    NodeProcess forwarder = followers.getLast();
    List<String> expectedIds = IntStream.range(0, 100).mapToObj(Integer::toString).toList();
    sendOk(
        scrollNode,
        "POST",
        "/ads/_bulk?refresh=true",
        expectedIds.stream()
            .map("{'index':{'_id':'%s'}}\n{}\n"::formatted)
            .collect(Collectors.joining()));
    JsonNode page = sendOk(scrollNode, "POST", "/ads/_search?scroll=5m", "{'size':10}");
    List<String> ids = new ArrayList<>(page.findValuesAsText("_id"));
    page = fetchNextPage(forwarder, page);
    ids.addAll(page.findValuesAsText("_id"));

    cluster.blockOneWay(List.of(scrollNode), List.of(forwarder));
    Future<Response> interrupted = startRequest(forwarder, "/_search/scroll", formatScroll(page));
    cluster.resetConnections();
    cluster.endFaults();
    page = interrupted.get().isOk() ? interrupted.get().json() : fetchNextPage(forwarder, page);
    while (!page.at("/hits/hits").isEmpty()) {
      ids.addAll(page.findValuesAsText("_id"));
      page = fetchNextPage(forwarder, page);
    }

    assertThat(ids).containsExactlyInAnyOrderElementsOf(expectedIds);
  }

  /** Creates {@code ads} with the active listing 1. Returns its nodes, the primary's first. */
  private List<NodeProcess> createIndex() throws Exception {
    NodeProcess node = cluster.getMasters().getFirst();
    sendOk(node, "PUT", "/ads", "{'settings':{'number_of_shards':1,'number_of_replicas':1}}");
    sendOk(node, "GET", "/_cluster/health/ads?wait_for_status=green", "");
    sendOk(node, "PUT", "/ads/_doc/1", "{'status':'active'}");
    return load.fetchCopyHolders("ads", 0);
  }

  /** Returns the masters that are not elected. They coordinate requests, and hold no copy. */
  private List<NodeProcess> listFollowers() {
    NodeProcess elected = load.fetchElectedMaster();
    return cluster.getMasters().stream().filter(node -> !node.equals(elected)).toList();
  }

  private String fetchStatus(NodeProcess node, String index) {
    return sendOk(node, "GET", "/" + index + "/_source/1", "").path("status").asText();
  }

  /** Repeats the request for the page after {@code page} until it succeeds. */
  private JsonNode fetchNextPage(NodeProcess node, JsonNode page) throws Exception {
    AtomicReference<Response> response = new AtomicReference<>();
    load.waitUntil(
        () -> {
          response.set(sendRequest(node, "POST", "/_search/scroll", formatScroll(page)));
          return response.get().isOk();
        },
        () -> "the next page; the last response was " + response.get());
    return response.get().json();
  }

  private static String formatScroll(JsonNode page) {
    return "{'scroll':'5m','scroll_id':'" + page.path("_scroll_id").asText() + "'}";
  }

  /** Sends a POST request in another thread, and returns after {@link #REQUEST_DELAY}. */
  private Future<Response> startRequest(NodeProcess node, String path, String body)
      throws Exception {
    FutureTask<Response> response = new FutureTask<>(() -> sendRequest(node, "POST", path, body));
    Thread.startVirtualThread(response);
    load.runLoad(REQUEST_DELAY);
    return response;
  }

  private JsonNode sendOk(NodeProcess node, String method, String path, String body) {
    Response response = sendRequest(node, method, path, body);
    assertThat(response.call().status()).as("%s %s: %s", method, path, response).isIn(200, 201);
    return response.json();
  }

  /** Single quotes in {@code body} stand for double quotes. */
  private Response sendRequest(NodeProcess node, String method, String path, String body) {
    return load.openSession(node).sendRequest(method, path, body.replace('\'', '"'));
  }
}
