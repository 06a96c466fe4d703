package wulan.faults;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import wulan.server.launcher.NodeProcess;

/**
 * Overlapping faults in a seeded order. {@code -Dwulan.first_seed}, {@code -Dwulan.seed_count} and
 * {@code -Dwulan.rounds} select a longer run, and {@code -Dwulan.rate} and {@code -Dwulan.padding}
 * a heavier one. A seed fixes the faults, but not the timing.
 */
class RandomFaultTest extends FaultScenario {
  private static final int ROUND_COUNT = Integer.getInteger("wulan.rounds", 4);
  private static final int FAULTS_PER_ROUND = 4;
  private static final int MAX_STEP_MILLIS = 4000;

  private enum Fault {
    KILL,
    RESTART,
    KILL_ALL,
    PAUSE,
    ISOLATE,
    SPLIT,
    ONE_WAY,
    PAIR,
    RESET,
    END_FAULTS
  }

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("wulan.first_seed", 1);
    return LongStream.range(firstSeed, firstSeed + Integer.getInteger("wulan.seed_count", 3));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void satisfiesEveryGuarantee(long seed) throws Exception {
    runFaults(seed);
  }

  @Test
  void satisfiesEveryGuaranteeAcrossLiveReindexes() throws Exception {
    options.liveReindex = true;
    runFaults(Long.getLong("wulan.first_seed", 1));
    load.waitForSwap();
  }

  private void runFaults(long seed) throws Exception {
    Random random = new Random(new SplittableRandom(seed).nextLong());
    options.seed = seed;
    options.dynamicFields = true;
    options.replicaCount = 1 + (int) (seed % 2);
    dedicatedMasters = seed % 3 != 0;
    startCluster(4);
    for (int round = 0; round < ROUND_COUNT; round++) {
      // One disk is lost at a time, on a green cluster, so that an in-sync copy always survives.
      NodeProcess diskNode = cluster.getNodes().get(random.nextInt(cluster.getNodes().size()));
      if (random.nextBoolean()) {
        replaceDisk(diskNode, random.nextBoolean());
      }
      for (int step = 0; step < FAULTS_PER_ROUND; step++) {
        injectFault(random);
        load.runLoad(Duration.ofMillis(random.nextInt(MAX_STEP_MILLIS)));
      }
      load.recoverCluster();
      load.waitUntilMetadataChanges();
    }
  }

  private void replaceDisk(NodeProcess node, boolean wipe) throws Exception {
    load.logStep((wipe ? "wiping " : "restoring ") + node.name());
    cluster.killNodes(List.of(node));
    if (wipe) {
      cluster.wipeDisk(node);
    } else {
      cluster.backUpDisk(node);
      load.recoverCluster();
      load.runLoad(SHORT_LOAD);
      cluster.killNodes(List.of(node));
      cluster.restoreDisk(node);
    }
    cluster.startNodes(List.of(node));
  }

  private void injectFault(Random random) throws Exception {
    List<NodeProcess> nodes = new ArrayList<>(cluster.getNodes());
    Collections.shuffle(nodes, random);
    List<NodeProcess> first = nodes.subList(0, 1);
    Fault fault = Fault.values()[random.nextInt(Fault.values().length)];
    load.logStep(fault + " " + nodes.stream().map(NodeProcess::name).toList());
    switch (fault) {
      case KILL -> cluster.killNodes(first);
      case RESTART, KILL_ALL -> {
        List<NodeProcess> targets = fault == Fault.RESTART ? nodes.subList(0, 2) : nodes;
        cluster.killNodes(targets);
        cluster.startNodes(targets);
      }
      case PAUSE -> cluster.pauseNodes(first);
      case ISOLATE -> cluster.isolateNodes(first);
      case SPLIT -> cluster.isolateNodes(nodes.subList(0, 3));
      case ONE_WAY ->
          cluster.blockOneWay(nodes.subList(0, 2), nodes.subList(2, Math.min(6, nodes.size())));
      case PAIR -> cluster.blockBothWays(first, nodes.subList(1, 3));
      case RESET -> cluster.resetConnections();
      case END_FAULTS -> cluster.endFaults();
    }
  }
}
