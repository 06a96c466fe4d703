package wulan.coordinator.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.TextNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wulan.runtime.Callback;
import wulan.runtime.Nanos;
import wulan.runtime.Unit;
import wulan.runtime.network.Lane;
import wulan.simulation.Simulation;
import wulan.state.ClusterState;
import wulan.state.StateChange;
import wulan.state.settings.Settings;

/** All times are virtual. */
class AdmissionControllerTest {
  private static final long REFUSED = -1;

  @ParameterizedTest
  @CsvSource({
    // nodes, kind, items, capacity per second, overload factor, seconds of onset and of recovery
    "3, SEARCH, 8, 500, 10, 2, 1",
    "3, GET, 1, 2000, 3, 2, 1",
    "3, WRITE, 50, 200, 3, 2, 1",
    "3, WRITE, 50, 200, 10, 2, 1",
    "3, IMPORT, 200, 100, 10, 3, 1",
    "40, WRITE, 50, 500, 10, 3, 1",
    "400, SEARCH, 8, 2000, 3, 10, 3"
  })
  void boundsTheDelayOfAnOverloadAndServesOtherIndices(
      int nodeCount,
      RequestKind kind,
      int itemCount,
      int capacity,
      int factor,
      int onsetSeconds,
      int recoverySeconds) {
    QueueModel model = new QueueModel(nodeCount, kind, itemCount, capacity);
    model.sendOpenLoop("listings", 0.5 * capacity, 0, 2);
    model.sendOpenLoop("listings", factor * capacity, 2, 22);
    model.sendOpenLoop("listings", 0.5 * capacity, 22, 26);
    model.sendOpenLoop("sellers", 0.05 * capacity, 0, 26);
    model.simulation.runFor(Nanos.ofSeconds(90));

    int controlledSecond = 2 + onsetSeconds;
    List<Long> served = new ArrayList<>(model.listLatencies("listings", controlledSecond, 22));
    served.removeIf(latency -> latency == REFUSED);
    long unloadedNanos = getPercentile(model.listLatencies("listings", 0, 2), 99);
    assertThat(served).hasSizeGreaterThan((int) (0.9 * 0.95 * capacity * (22 - controlledSecond)));
    assertThat(getPercentile(served, 99)).isLessThan(unloadedNanos + Nanos.ofMillis(300));
    assertThat(model.listLatencies("sellers", controlledSecond, 26)).doesNotContain(REFUSED);
    assertThat(model.listLatencies("listings", 22 + recoverySeconds, 26)).doesNotContain(REFUSED);
  }

  @ParameterizedTest
  @CsvSource({
    "SEARCH, 8, 2000, 10",
    "WRITE, 1, 8000, 3",
    "WRITE, 50, 400, 3",
    "WRITE, 50, 400, 10"
  })
  void boundsTheDelayFromTheOnsetOfAnOverload(
      RequestKind kind, int itemCount, int capacity, int factor) {
    QueueModel model = new QueueModel(3, kind, itemCount, capacity);
    model.sendOpenLoop("listings", 0.5 * capacity, 0, 2);
    model.sendOpenLoop("listings", factor * capacity, 2, 7);

    model.simulation.runFor(Nanos.ofSeconds(20));

    List<Long> served = new ArrayList<>(model.listLatencies("listings", 2, 7));
    served.removeIf(latency -> latency == REFUSED);
    assertThat(served).hasSizeGreaterThan((int) (0.9 * capacity * 5));
    assertThat(getPercentile(served, 99)).isLessThan(Nanos.ofMillis(300));
  }

  @ParameterizedTest
  @CsvSource({"SEARCH, 8, 2000", "WRITE, 50, 400"})
  void boundsTheDelayOfASurgeInQueuesThatAreMostlyUnreported(
      RequestKind kind, int itemCount, int capacity) {
    QueueModel model = new QueueModel(3, kind, itemCount, capacity);
    model.reportedShare = 0.1;
    model.sendOpenLoop("listings", 0.5 * capacity, 0, 2);
    model.sendOpenLoop("listings", 3 * capacity, 2, 10);
    model.sendOpenLoop("sellers", 0.05 * capacity, 0, 10);
    model.simulation.runFor(Nanos.ofSeconds(20));

    List<Long> served = new ArrayList<>(model.listLatencies("listings", 2, 10));
    served.removeIf(latency -> latency == REFUSED);
    assertThat(served).hasSizeGreaterThan((int) (0.9 * capacity * 8));
    assertThat(getPercentile(served, 99)).isLessThan(Nanos.ofMillis(400));
    assertThat(model.listLatencies("sellers", 3, 10))
        .doesNotContain(REFUSED)
        .allMatch(latency -> latency < Nanos.ofMillis(200));
  }

  @Test
  void refusesNoSurgeBelowCapacityWhileTheLinksBecomeSlow() {
    QueueModel model = new QueueModel(3, RequestKind.GET, 1, 20_000);
    model.sendOpenLoop("listings", 100, 0, 3);
    model.sendOpenLoop("listings", 3000, 3, 8);
    model.simulation.runFor(Nanos.ofSeconds(3));
    model.commitNanos = Nanos.ofMillis(400);
    model.simulation.runFor(Nanos.ofSeconds(10));

    assertThat(model.listLatencies("listings", 3, 8))
        .allMatch(latency -> latency != REFUSED && latency < Nanos.ofMillis(450));
  }

  /** No node runs more than a few requests of one index, so no index's own limit applies. */
  @ParameterizedTest
  @CsvSource({"40, SEARCH, 8, 1000, 3", "400, SEARCH, 8, 4000, 2", "40, WRITE, 1, 3000, 3"})
  void boundsTheDelayOfAnOverloadOfManyIndices(
      int nodeCount, RequestKind kind, int itemCount, int capacity, int factor) {
    QueueModel model = new QueueModel(nodeCount, kind, itemCount, capacity);
    int indexCount = 120;
    for (int number = 0; number < indexCount; number++) {
      model.sendOpenLoop("index-" + number, (double) factor * capacity / indexCount, 0, 10);
      model.sendOpenLoop("index-" + number, 0.5 * capacity / indexCount, 10, 13);
    }
    model.simulation.runFor(Nanos.ofSeconds(60));

    List<Long> served = new ArrayList<>(model.listLatencies(_ -> true, 3, 10));
    served.removeIf(latency -> latency == REFUSED);
    assertThat(served).hasSizeGreaterThan((int) (0.9 * capacity * 7));
    assertThat(getPercentile(served, 99)).isLessThan(Nanos.ofMillis(500));
    assertThat(model.listLatencies(_ -> true, 11, 13)).doesNotContain(REFUSED);
  }

  @Test
  void refusesNoneOfManyIndicesBesideAnOverloadedOne() {
    QueueModel model = new QueueModel(3, RequestKind.SEARCH, 8, 1000);
    for (int number = 0; number < 70; number++) {
      model.sendOpenLoop("index-" + number, 10, 0, 8);
    }
    model.sendOpenLoop("listings", 10_000, 2, 8);
    model.simulation.runFor(Nanos.ofSeconds(20));

    assertThat(model.listLatencies(index -> !index.equals("listings"), 0, 8))
        .isNotEmpty()
        .doesNotContain(REFUSED);
  }

  /** Each search takes 400 ms, so even the smallest limits of the indices leave a long queue. */
  @Test
  void delaysNoOtherIndexBesideFixedClientsWithExpensiveSearchesOfSeveralIndices() {
    QueueModel model = new QueueModel(3, RequestKind.SEARCH, 8, 20);
    for (int clientIndex = 0; clientIndex < 96; clientIndex++) {
      model.sendClosedLoop("expensive-" + clientIndex % 6, clientIndex, 60);
    }
    for (int number = 0; number < 17; number++) {
      model.sendOpenLoop("index-" + number, 0.3, 0, 60);
    }
    model.simulation.runFor(Nanos.ofSeconds(90));

    assertThat(model.listLatencies(index -> index.startsWith("index-"), 10, 60))
        .isNotEmpty()
        .doesNotContain(REFUSED);
    assertThat(model.listAdmissionWaits(index -> index.startsWith("index-"), 10)).containsOnly(0L);
  }

  @Test
  void sharesTheCapacityBetweenTwoOverloadedIndices() {
    QueueModel model = new QueueModel(3, RequestKind.SEARCH, 8, 1000);
    model.sendOpenLoop("listings", 5000, 0, 20);
    model.sendOpenLoop("sellers", 1000, 3, 20);
    model.simulation.runFor(Nanos.ofSeconds(30));

    for (String index : List.of("listings", "sellers")) {
      assertThat(model.listLatencies(index, 10, 20))
          .filteredOn(latency -> latency != REFUSED)
          .hasSizeBetween(4000, 6000);
    }
  }

  @ParameterizedTest
  @CsvSource({"64, 50", "500, 0"})
  void refusesNoFixedPoolOfClients(int clientCount, int startIntervalMillis) {
    QueueModel model = new QueueModel(1, RequestKind.IMPORT, 1000, 20);
    for (int clientIndex = 0; clientIndex < clientCount; clientIndex++) {
      model.sendClosedLoop("listings", clientIndex * startIntervalMillis, 60);
    }
    model.simulation.runFor(Nanos.ofSeconds(100));

    assertThat(model.listLatencies("listings", 0, 60))
        .hasSizeGreaterThan(1100)
        .doesNotContain(REFUSED);
  }

  @Test
  void refusesNoBacklogOfAPause() {
    QueueModel model = new QueueModel(3, RequestKind.WRITE, 50, 500);
    model.sendOpenLoop("listings", 400, 0, 30);
    model.pauseThreads(2, 5);
    model.simulation.runFor(Nanos.ofSeconds(40));

    assertThat(model.listLatencies("listings", 0, 30)).doesNotContain(REFUSED);
    assertThat(model.listLatencies("listings", 25, 30).getLast()).isLessThan(Nanos.ofMillis(100));
  }

  @ParameterizedTest
  @CsvSource({
    // nodes, kind, items, capacity per second, factor of the service time, seconds
    "4, SEARCH, 8, 3000, 2, 1",
    "4, SEARCH, 8, 3000, 4, 2",
    "4, WRITE, 50, 200, 3, 2",
    "400, SEARCH, 8, 8000, 2, 2"
  })
  void refusesNothingInAShortSlowdownAtHighUtilization(
      int nodeCount, RequestKind kind, int itemCount, int capacity, int factor, int seconds) {
    QueueModel model = new QueueModel(nodeCount, kind, itemCount, capacity);
    model.sendOpenLoop("listings", 0.85 * capacity, 0, 25);
    model.slowDownThreads(factor, 5, 5 + seconds);
    model.simulation.runFor(Nanos.ofSeconds(40));

    assertThat(model.listLatencies("listings", 0, 25))
        .filteredOn(latency -> latency == REFUSED)
        .hasSize(0);
    assertThat(model.listLatencies("listings", 23, 25).getLast()).isLessThan(Nanos.ofMillis(300));
  }

  @Test
  void refusesEarlyInASevereSlowdownAndToleratesItOnlyOnce() {
    QueueModel model = new QueueModel(3, RequestKind.WRITE, 50, 1200);
    model.sendOpenLoop("listings", 600, 0, 50);
    model.slowDownThreads(8, 5, 50);
    model.simulation.runFor(Nanos.ofSeconds(60));

    assertThat(model.listLatencies("listings", 0, 50).getLast()).isLessThan(Nanos.ofSeconds(3));
    assertThat(model.listLatencies("listings", 12, 50).getLast()).isLessThan(Nanos.ofMillis(600));
  }

  @Test
  void refusesEarlyInASevereSlowdownAtALowRate() {
    QueueModel model = new QueueModel(4, RequestKind.SEARCH, 8, 800);
    model.sendOpenLoop("listings", 560, 0, 35);
    model.slowDownThreads(8, 5, 35);
    model.simulation.runFor(Nanos.ofSeconds(90));

    assertThat(model.listLatencies("listings", 0, 35).getLast()).isLessThan(Nanos.ofSeconds(3));
  }

  @Test
  void boundsTheDelayOfALastingSlowdown() {
    QueueModel model = new QueueModel(4, RequestKind.SEARCH, 8, 2000);
    model.sendOpenLoop("listings", 1700, 0, 24);
    model.slowDownThreads(2, 5, 20);
    model.simulation.runFor(Nanos.ofSeconds(40));

    List<Long> served = new ArrayList<>(model.listLatencies("listings", 12, 20));
    assertThat(served.removeIf(latency -> latency == REFUSED)).isTrue();
    assertThat(served).hasSizeGreaterThan((int) (0.95 * 1000 * 8));
    assertThat(getPercentile(served, 99)).isLessThan(Nanos.ofMillis(400));
    assertThat(model.listLatencies("listings", 21, 24)).doesNotContain(REFUSED);
  }

  @ParameterizedTest
  @CsvSource({"4, 1500", "40, 1500", "400, 6000"})
  void refusesNothingBecauseOfADelayThatTheRequestsDoNotCause(int nodeCount, int rate) {
    QueueModel model = new QueueModel(nodeCount, RequestKind.SEARCH, 8, 2 * rate);
    model.sendOpenLoop("listings", rate, 0, 30);
    model.simulation.runFor(Nanos.ofSeconds(5));
    model.wakeUpNanos = Nanos.ofMillis(100);
    model.simulation.runFor(Nanos.ofSeconds(40));

    assertThat(model.listLatencies("listings", 0, 30))
        .filteredOn(latency -> latency == REFUSED)
        .hasSize(0);
    assertThat(getPercentile(model.listLatencies("listings", 10, 30), 99))
        .isLessThan(Nanos.ofMillis(300));
  }

  @Test
  void refusesNoWriteDirectlyAfterAFailover() {
    QueueModel model = new QueueModel(1, RequestKind.WRITE, 50, 500);
    model.controllers.getFirst().recordFailover();
    model.sendOpenLoop("listings", 750, 0, 4);
    model.simulation.runFor(Nanos.ofSeconds(20));

    assertThat(model.listLatencies("listings", 0, 4)).isNotEmpty().doesNotContain(REFUSED);
  }

  @Test
  void limitsNoRequestThatIsSlowWithoutBeingQueued() {
    QueueModel model = new QueueModel(3, RequestKind.WRITE, 1, 5000);
    model.commitNanos = Nanos.ofSeconds(2);
    model.sendOpenLoop("listings", 3000, 0, 10);
    model.simulation.runFor(Nanos.ofSeconds(20));

    assertThat(model.listLatencies("listings", 0, 10))
        .allMatch(latency -> latency > Nanos.ofSeconds(2) && latency < Nanos.ofMillis(2050));
  }

  @Test
  void settingTurnsTheRefusalOfWritesOff() {
    QueueModel model = new QueueModel(1, RequestKind.WRITE, 50, 200);
    Settings settings =
        new Settings(
            new TreeMap<>(Map.of("cluster.write.max_queue_delay", TextNode.valueOf("-1"))));
    model.applyChange(new StateChange.PutSettings(settings, Settings.EMPTY));
    model.sendOpenLoop("listings", 2000, 0, 5);
    model.simulation.runFor(Nanos.ofSeconds(100));

    assertThat(model.listLatencies("listings", 0, 5)).isNotEmpty().doesNotContain(REFUSED);
  }

  @Test
  void precheckRefusesOnlyTheOverloadedFlowAndOnlyWhileItIsOverloaded() {
    QueueModel model = new QueueModel(1, RequestKind.IMPORT, 100, 100);
    AdmissionController controller = model.controllers.getFirst();
    model.sendOpenLoop("listings", 1000, 0, 5);
    model.simulation.runFor(Nanos.ofSeconds(4));

    assertThatThrownBy(() -> precheckRepeatedly(controller, RequestKind.IMPORT, "listings,other"))
        .hasMessageContaining("imports of [listings] arrive faster");
    precheckRepeatedly(controller, RequestKind.WRITE, "listings");
    precheckRepeatedly(controller, RequestKind.IMPORT, "sellers");
    model.simulation.runFor(Nanos.ofSeconds(3));
    precheckRepeatedly(controller, RequestKind.IMPORT, "listings");
  }

  @Test
  void requestsThatNeverCompleteLeaveCapacityToOtherIndices() {
    AdmissionController controller =
        new AdmissionController(
            new Simulation(1).addMachine("node").startProcess().getLane(Lane.Kind.DATA),
            () -> ClusterState.EMPTY,
            1000,
            3);
    List<Integer> startedCounts = new ArrayList<>();
    for (String index : List.of("first", "second", "third")) {
      List<Permit> permits = new ArrayList<>();
      for (int count = 0; count < 2000; count++) {
        controller.<Unit>admitRequest(
            new AdmissionController.Request(RequestKind.WRITE, index, 1, 1, 1, 0),
            Callback.createCallback(_ -> {}, _ -> {}),
            (permit, _) -> permits.add(permit));
      }
      startedCounts.add(permits.size());
    }

    assertThat(startedCounts).containsExactly(749, 188, 47);
  }

  private static void precheckRepeatedly(
      AdmissionController controller, RequestKind kind, String indexExpression) {
    for (int count = 0; count < 100; count++) {
      controller.precheckRequest(kind, indexExpression);
    }
  }

  private static long getPercentile(List<Long> sortedValues, int percent) {
    return sortedValues.get(sortedValues.size() * percent / 100);
  }
}
