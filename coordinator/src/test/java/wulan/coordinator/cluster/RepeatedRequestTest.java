package wulan.coordinator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import wulan.coordinator.cluster.ControlPlaneCluster.IncrementCounter;
import wulan.coordinator.cluster.ControlPlaneCluster.Node;
import wulan.master.protocol.MasterCalls;
import wulan.master.service.MasterService;
import wulan.runtime.Callback;
import wulan.runtime.Cancellable;
import wulan.runtime.Nanos;
import wulan.runtime.network.Message;
import wulan.runtime.network.Rpc;
import wulan.state.MasterClient;

/** Late attempts and lost replies of requests to the master. {@code -Dwulan.seeds} adds runs. */
class RepeatedRequestTest {
  private static final String GUARD = "guard";

  private ControlPlaneCluster cluster;

  /** The response status of each counter's request. */
  private final Map<String, Integer> statuses = new TreeMap<>();

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("wulan.seeds", 40));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void requestTakesEffectAtMostOnceAndNeverAfterARefusal(int seed) {
    startCluster(seed, List.of(1, 2, 8, 16_384).get(seed % 4));
    SplittableRandom random = cluster.simulation.getRandom();
    Cancellable delays =
        cluster.network.addDelayRule(
            (_, _, message) ->
                isSubmit(message) && random.nextInt(3) == 0
                    ? random.nextLong(Nanos.ofSeconds(20))
                    : 0);
    Cancellable losses =
        cluster.network.addFilter((_, _, message) -> !isOutcome(message) || random.nextInt(3) > 0);
    for (int step = 0; step < 80; step++) {
      Node client = cluster.dataNodes.get(random.nextInt(2));
      if (random.nextInt(4) == 0) {
        submitIncrement(client, GUARD, "none");
      }
      submitIncrement(client, "counter" + step, GUARD);
      cluster.simulation.runFor(Nanos.ofMillis(random.nextInt(600)));
      if (random.nextInt(12) == 0) {
        replaceLeader();
      }
    }
    delays.cancelTask();
    losses.cancelTask();
    cluster.runSeconds(31);
    cluster.awaitConvergence();

    statuses.remove(GUARD);
    assertThat(statuses).hasSize(80).containsValue(200);
    statuses.forEach(
        (key, status) ->
            assertThat(getCounter(key))
                .as("%s after status %s", key, status)
                .isBetween(status == 200 ? 1 : 0, status == 400 ? 0 : 1));
  }

  @Test
  void attemptForAnEarlierTermOfTheSameMasterIsNotExecuted() {
    startCluster(1, MasterService.DEFAULT_REQUEST_TABLE_SIZE);
    Node client = cluster.dataNodes.getFirst();
    replaceLeader();
    Node firstLeader = cluster.awaitLeader();
    incrementCounter(GUARD);
    Cancellable delay =
        cluster.network.addDelayRule(
            (_, _, message) -> isSubmit(message) ? Nanos.ofSeconds(90) : 0);
    submitIncrement(client, "counter", GUARD);
    cluster.simulation.runFor(Nanos.ofMillis(10));
    delay.cancelTask();
    replaceLeader();
    assertThat(statuses).containsEntry("counter", 400);

    incrementCounter(GUARD);
    for (int i = 0; i < 15 && cluster.awaitLeader() != firstLeader; i++) {
      replaceLeader();
    }
    assertThat(cluster.awaitLeader()).isSameAs(firstLeader);
    cluster.runSeconds(90);

    assertThat(getCounter("counter")).isZero();
  }

  @ParameterizedTest
  @CsvSource({"false, 2, 200", "true, 2, 200", "false, 8, 503", "true, 8, 503"})
  void retryAfterALostReplyIsRecognizedOrRefused(
      boolean election, int laterRequestCount, int expectedStatus) {
    startCluster(2, 4);
    IntStream.range(0, 5).forEach(_ -> incrementCounter("other"));
    Node client = cluster.dataNodes.getFirst();
    Cancellable loss =
        cluster.network.addFilter(
            (_, destination, message) ->
                !(destination.equals(client.getAddress()) && message instanceof Rpc.Reply));
    submitIncrement(client, "counter", GUARD);
    cluster.runUntil(() -> getCounter("counter") == 1);
    IntStream.range(0, laterRequestCount).forEach(_ -> incrementCounter("other"));
    if (election) {
      replaceLeader();
    }
    loss.cancelTask();
    cluster.runUntil(() -> statuses.containsKey("counter"));

    assertThat(getCounter("counter")).isEqualTo(1);
    assertThat(statuses).containsEntry("counter", expectedStatus);
  }

  @Test
  void retryThatNoTermHasExecutedSucceedsWithAFullTable() {
    startCluster(3, 4);
    IntStream.range(0, 8).forEach(_ -> incrementCounter("other"));
    cluster.awaitLeader().machine.killProcess();

    submitIncrement(cluster.dataNodes.getFirst(), "counter", GUARD);
    cluster.runUntil(() -> statuses.containsKey("counter"));

    assertThat(statuses).containsEntry("counter", 200);
  }

  private void startCluster(int seed, int requestTableSize) {
    cluster = new ControlPlaneCluster(seed, 3, 2, false);
    cluster.requestTableSize = requestTableSize;
    cluster.nodes.forEach(Node::startNode);
    cluster.awaitConvergence();
    // A stalled connection also holds the probes that would cancel a late call.
    cluster.network.addFilter(
        (_, _, message) -> !message.getClass().getName().equals(Rpc.class.getName() + "$Probe"));
  }

  private void replaceLeader() {
    Node leader = cluster.awaitLeader();
    leader.machine.setPaused(true);
    cluster.runSeconds(3);
    leader.machine.setPaused(false);
    cluster.runSeconds(2);
  }

  private void incrementCounter(String key) {
    cluster
        .dataNodes
        .getLast()
        .submitRequest(new IncrementCounter(key, "none"), MasterClient.Completion.ACKNOWLEDGED);
  }

  private void submitIncrement(Node client, String key, String guardKey) {
    client
        .service
        .getMasterClient()
        .submitRequest(
            new IncrementCounter(key, guardKey),
            MasterClient.Completion.APPLIED_LOCALLY,
            ControlPlaneCluster.TIMEOUT_NANOS,
            Callback.createCallback(
                _ -> statuses.put(key, 200),
                failure -> statuses.put(key, failure.getFailure().status())));
  }

  private int getCounter(String key) {
    return cluster.dataNodes.getLast().getState().persistentSettings().getInt(key, 0);
  }

  private static boolean isSubmit(Message message) {
    return message instanceof Rpc.Call call && call.request() instanceof MasterCalls.Submit;
  }

  private static boolean isOutcome(Message message) {
    return message instanceof Rpc.Reply reply && reply.result() instanceof MasterCalls.Outcome;
  }
}
