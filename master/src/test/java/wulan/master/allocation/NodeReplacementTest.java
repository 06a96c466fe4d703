package wulan.master.allocation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static wulan.master.allocation.Placements.countCopies;
import static wulan.master.allocation.Placements.isComplete;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wulan.runtime.IndexUuid;
import wulan.runtime.Nanos;
import wulan.state.ClusterState;
import wulan.state.node.NodeInfo;

/** The loss and the replacement of the busiest machine under traffic. Prints its figures. */
class NodeReplacementTest {
  private final ModelMaster master = new ModelMaster(1);

  @ParameterizedTest
  @CsvSource({"400,1,3,120,170000", "400,8,3,120,850", "40,1,3,12,170000", "5,1,1,1,170000"})
  void rebuildMovesOnlyTheLostCopiesAndTheReplacementRestoresTheLayout(
      int nodeCount, int nodesPerHost, int zoneCount, int indexCount, int documentsPerShard) {
    master.addNodes(nodeCount, zoneCount, nodesPerHost);
    ZipfTraffic traffic = createIndices(indexCount, documentsPerShard);
    traffic.runUntilSettled(master);
    ZipfTraffic.Outcome before = traffic.measureLoad(master.getState());
    double primarySpreadBefore = Placements.computePrimarySpread(master.getState());
    List<NodeInfo> lostNodes = listNodesOfBusiestHost(before);
    long lostCount = sumCopies(lostNodes);
    master.recoveryCount = 0;

    master.setOnline(lostNodes, false);
    int elapsedSeconds = 0;
    do {
      traffic.runSeconds(master, 1);
    } while (++elapsedSeconds < 300 && !hasTwoActiveCopies(master.getState()));
    assertThat((double) master.recoveryCount)
        .as("recoveries until every shard has all copies again")
        .isBetween((double) lostCount, 1.2 * lostCount);
    traffic.runSeconds(master, 300 - elapsedSeconds);

    int rebuildCount = master.recoveryCount;
    double degradedFanOut = traffic.measureLoad(master.getState()).meanFanOut();
    assertThat(isComplete(master.getState())).isTrue();
    assertThat(degradedFanOut).isLessThanOrEqualTo(1.1 * before.meanFanOut());
    assertThat((double) rebuildCount)
        .as("each lost copy is rebuilt, and then gathered")
        .isLessThanOrEqualTo(2.1 * lostCount);

    master.replaceNodes(lostNodes);
    traffic.runUntilSettled(master);

    ZipfTraffic.Outcome after = traffic.measureLoad(master.getState());
    double primarySpreadAfter = Placements.computePrimarySpread(master.getState());
    System.out.printf(
        "%d nodes: %d copies lost, %d moved by the rebuild, %d by the refill; fan-out %.2f, %.2f, %.2f; hottest node %.1f, %.1f; spread of primaries %.2f, %.2f%n",
        nodeCount,
        lostCount,
        rebuildCount,
        master.recoveryCount - rebuildCount,
        before.meanFanOut(),
        degradedFanOut,
        after.meanFanOut(),
        before.maxLoad(),
        after.maxLoad(),
        primarySpreadBefore,
        primarySpreadAfter);
    assertThat(isComplete(master.getState())).isTrue();
    assertThat((double) master.recoveryCount - rebuildCount).isLessThanOrEqualTo(1.2 * lostCount);
    assertThat(after.meanFanOut()).isLessThanOrEqualTo(1.1 * before.meanFanOut());
    assertThat(primarySpreadAfter).isLessThanOrEqualTo(1.1 * primarySpreadBefore);
  }

  @Test
  void coldReplacementReceivesTheBusiestGroupOnlyOnceItIsWarm() {
    master.addNodes(100, 3);
    ZipfTraffic traffic = createIndices(30, 170_000);
    traffic.runUntilSettled(master);
    List<NodeInfo> lostNodes = listNodesOfBusiestHost(traffic.measureLoad(master.getState()));
    IndexUuid busiestIndex = traffic.indices().getFirst();
    long groupSize = countCopies(master.getState(), lostNodes.getFirst(), busiestIndex);
    assertThat(groupSize).isGreaterThan(1);
    master.setOnline(lostNodes, false);
    traffic.runSeconds(master, 100);

    NodeInfo replacement = master.replaceNodes(lostNodes).getFirst();
    traffic.runSeconds(master, (int) (TrackedNode.WARM_UP_NANOS / Nanos.ofSeconds(1)) - 1);
    assertThat(countCopies(master.getState(), replacement, busiestIndex)).isZero();

    traffic.runSeconds(master, 60);
    assertThat(countCopies(master.getState(), replacement, busiestIndex)).isEqualTo(groupSize);
  }

  @Test
  void replacementIsFilledAfterAnElectionToo() {
    List<NodeInfo> lostNodes = master.addNodes(40, 3).subList(0, 1);
    createIndices(12, 170_000);
    master.setOnline(lostNodes, false);
    master.runSeconds(100);
    master.electMaster();

    master.replaceNodes(lostNodes);
    master.runSeconds(200);

    LongSummaryStatistics counts = Placements.summarizeCopyCounts(master.getState());
    assertThat(counts.getMin()).isGreaterThanOrEqualTo(50);
  }

  @Test
  void primariesAreBalancedAfterARollingRestart() {
    List<NodeInfo> nodes = master.addNodes(5, 1);
    master.createIndex("listings", 100, 1);
    for (NodeInfo node : nodes) {
      master.restartNode(node);
      master.runSeconds(5);
    }
    assertThat(Placements.summarizePrimaryCounts(master.getState()).getMin()).isZero();

    master.runSeconds(150);

    LongSummaryStatistics counts = Placements.summarizePrimaryCounts(master.getState());
    assertThat(counts.getMin()).isGreaterThanOrEqualTo(19);
    assertThat(counts.getMax()).isLessThanOrEqualTo(21);
    assertThat(Placements.summarizeCopyCounts(master.getState()).getMax()).isEqualTo(40);
  }

  private ZipfTraffic createIndices(int indexCount, int documentsPerShard) {
    List<IndexUuid> indices = new ArrayList<>();
    for (int i = 0; i < indexCount; i++) {
      indices.add(master.createIndex("listings-" + i, 100, 1));
    }
    master.setShardBytes(documentsPerShard * TrafficCluster.DOCUMENT_BYTES);
    master.runUntilSettled();
    Collections.shuffle(indices, new SplittableRandom(1));
    return new ZipfTraffic(indices, documentsPerShard);
  }

  private List<NodeInfo> listNodesOfBusiestHost(ZipfTraffic.Outcome outcome) {
    ClusterState state = master.getState();
    String host =
        requireNonNull(state.getNode(outcome.nodesByLoad().getFirst())).getAddress().host();
    return state.nodes().values().stream()
        .filter(node -> node.getAddress().host().equals(host))
        .toList();
  }

  private static boolean hasTwoActiveCopies(ClusterState state) {
    return Placements.streamShards(state)
        .allMatch(routing -> routing.listActiveCopies(state).size() >= 2);
  }

  private long sumCopies(List<NodeInfo> nodes) {
    return nodes.stream().mapToLong(node -> countCopies(master.getState(), node)).sum();
  }
}
