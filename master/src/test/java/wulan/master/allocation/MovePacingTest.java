package wulan.master.allocation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntToDoubleFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.state.admin.ClientLatencyReport;
import wulan.state.node.NodeInfo;

/** The pace of moves and hand-overs on 80 nodes, whose highest rate is 20 a second. */
class MovePacingTest {
  private static final int REQUESTS_PER_SECOND = 10_000;

  /** Empty shards, in the grid of large ones. */
  private final TrafficCluster cluster = TrafficCluster.createGridCluster(80, 1, 0);

  private final ModelMaster master = cluster.master();
  private final List<NodeInfo> zoneNodes = cluster.listZoneNodes("zone-0");

  @Test
  void drainStartsSlowlyAndSpeedsUpWhileClientsAreUnaffected() {
    runWithClients(200, _ -> 0);
    cluster.drainNodes(zoneNodes);

    List<Integer> startCounts = runWithClients(60, _ -> 0);

    assertThat(computeMean(startCounts.subList(0, 4))).isLessThan(5);
    assertThat(computeMean(startCounts.subList(40, 60))).isBetween(19.0, 20.0);
  }

  @Test
  void drainSettlesAtARateThatKeepsTheP99() {
    runWithClients(200, _ -> 0);
    cluster.drainNodes(zoneNodes);

    // Five starts a second make 0.5% of the requests slow.
    List<Integer> startCounts = runWithClients(200, startCount -> 0.001 * startCount);

    assertThat(computeMean(startCounts)).isBetween(3.0, 6.0);
    assertThat(Collections.max(startCounts)).isLessThan(10);
  }

  @Test
  void requestsThatAreSlowAnywayDoNotStopADrainUnderANewMaster() {
    runWithClients(100, _ -> 0.1);
    cluster.drainNodes(zoneNodes);
    master.electMaster();

    List<Integer> startCounts = runWithClients(100, _ -> 0.1);

    assertThat(computeMean(startCounts.subList(80, 100))).isGreaterThan(15);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void drainAdvancesWhileOtherMachinesAreSlowAtRandom(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    runWithNoise(200, random);
    cluster.drainNodes(zoneNodes);

    List<Integer> startCounts = runWithNoise(128, random);

    assertThat(computeMean(startCounts)).isGreaterThan(1.5);
  }

  @Test
  void rateFallsAgainOnceOnlyTheMovesSlowTheClients() {
    runWithClients(200, _ -> 0.02);
    cluster.drainNodes(zoneNodes);
    runWithClients(80, startCount -> 0.05 * startCount);

    List<Integer> startCounts = runWithClients(200, startCount -> 0.05 * startCount);

    assertThat(computeMean(startCounts)).isLessThan(1);
  }

  @Test
  void handOversToAReturnedZoneArePaced() {
    runWithClients(200, _ -> 0);
    zoneNodes.forEach(master::restartNode);
    runWithClients(80, _ -> 0);
    master.handOverCount = 0;

    List<Integer> startCounts = runWithClients(100, startCount -> 0.001 * startCount);

    assertThat(master.handOverCount).isGreaterThan(30);
    assertThat(Collections.max(startCounts)).isLessThanOrEqualTo(20);
  }

  @Test
  void rebuildIsNotPaced() {
    master.setOnline(zoneNodes.subList(0, 1), false);

    List<Integer> startCounts = runWithClients(60, _ -> 0.5);

    assertThat(Collections.max(startCounts)).isGreaterThanOrEqualTo(50);
  }

  /** Returns the starts of each second, from which {@code slowShare} derives that of the next. */
  private List<Integer> runWithClients(int secondCount, IntToDoubleFunction slowShare) {
    List<Integer> startCounts = new ArrayList<>();
    int startCount = 0;
    for (int second = 0; second < secondCount; second++) {
      master.queryMaster(
          new ClientLatencyReport(
              REQUESTS_PER_SECOND,
              Math.round(REQUESTS_PER_SECOND * slowShare.applyAsDouble(startCount))));
      int previousCount = master.recoveryCount + master.handOverCount;
      master.runSeconds(1);
      startCount = master.recoveryCount + master.handOverCount - previousCount;
      startCounts.add(startCount);
    }
    return startCounts;
  }

  /** The share of slow requests changes every 4 s, independently of the moves. */
  private List<Integer> runWithNoise(int secondCount, SplittableRandom random) {
    List<Integer> startCounts = new ArrayList<>();
    while (startCounts.size() < secondCount) {
      double slowShare = random.nextDouble(0.02, 0.3);
      startCounts.addAll(runWithClients(4, _ -> slowShare));
    }
    return startCounts;
  }

  private static double computeMean(List<Integer> counts) {
    return counts.stream().mapToInt(count -> count).average().orElseThrow();
  }
}
