package wulan.simulator;

import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.replication.ReplicationOptions;
import wulan.replication.testing.StoreModel;
import wulan.runtime.Nanos;
import wulan.simulation.Simulation;
import wulan.simulator.client.BlockClient;
import wulan.simulator.client.JobClient;
import wulan.simulator.client.RandomWorkload;
import wulan.simulator.client.SnapshotClient;
import wulan.simulator.cluster.ClusterShape;
import wulan.simulator.cluster.SimulatedCluster;
import wulan.simulator.cluster.SimulatedNode;
import wulan.simulator.fault.FaultInjector;

/** The run of one seed, which determines the cluster, the workload, the faults and every delay. */
final class RandomRun {
  private static final Logger LOG = LoggerFactory.getLogger(RandomRun.class);

  /**
   * The outcome of a run.
   *
   * @param failure the violation or the exception that ended the run, or null
   * @param counters how often each kind of request, fault and message occurred
   */
  record Result(
      long seed,
      long traceHash,
      long eventCount,
      @Nullable Throwable failure,
      Map<String, Long> counters) {}

  private final long seed;
  private final Simulation simulation;
  private final RandomGenerator random;

  RandomRun(long seed) {
    this.seed = seed;
    simulation = new Simulation(seed);
    random = simulation.getRandom();
  }

  Simulation getSimulation() {
    return simulation;
  }

  Result executeRun() {
    CheckedCluster checked = new CheckedCluster(simulation, drawShape());
    Throwable failure = null;
    try {
      runCluster(checked);
    } catch (AssertionError | RuntimeException exception) {
      failure = exception;
    }
    return new Result(
        seed,
        simulation.getTraceHash(),
        simulation.getEventCount(),
        failure,
        checked.history.getCounters());
  }

  private void runCluster(CheckedCluster checked) {
    SimulatedCluster cluster = checked.cluster;
    LOG.warn("seed {}: {}", seed, cluster.getShape());
    simulation.getNetwork().setEncodingMessages(random.nextInt(4) == 0);
    simulation.setMaxLoopDelayNanos(cluster.drawElement(List.of(0L, 200_000L, 3_000_000L)));
    // Any two clocks are within 10% of each other, and often at that limit.
    cluster
        .listNodes()
        .forEach(
            node -> node.getMachine().setClockRate(cluster.drawElement(List.of(0.955, 1.0, 1.05))));
    RandomWorkload workload =
        new RandomWorkload(cluster, checked.documents, checked.admin, checked.temporaryIndex);
    FaultInjector faults =
        new FaultInjector(
            cluster, checked.supervisor, checked.checker, workload, checked.history::countEvent);
    checked.supervisor.superviseNodes();
    workload.startClients();
    BlockClient blocks =
        new BlockClient(cluster, checked.history, checked.checker, workload::listIndices);
    if (random.nextInt(4) == 0) {
      blocks.runStep();
    }
    SnapshotClient snapshots =
        new SnapshotClient(cluster, checked.history, checked.checker, workload::listIndices);
    if (random.nextInt(3) == 0) {
      snapshots.startClient();
    }
    JobClient jobs = new JobClient(cluster, checked.history, checked.checker, checked.admin);
    if (random.nextInt(4) == 0) {
      jobs.runSteps(true);
    }
    if (random.nextInt(8) > 0) {
      checked.waitUntilSolved(
          () -> workload.listIndices().isEmpty() ? "no index was created" : null);
    }
    faults.startFaults();
    simulation.runFor(Nanos.ofSeconds(cluster.drawElement(List.of(8, 20, 20, 45))));
    faults.stopFaults();
    simulation.runFor(random.nextLong(Nanos.ofSeconds(2)));
    workload.stopClients();
    blocks.stopClient();
    snapshots.stopClient();
    jobs.stopClient();
    checked.waitUntilSolved(blocks::findRemainingBlock);
    checked.verifyGuarantees(workload::listIndices);
    checked.verifyJobs(jobs);
    checked.waitUntilSolved(snapshots::findRemainingRun);
    snapshots.restoreRemainingSnapshots();
    checked.waitUntilSolved(snapshots::findRemainingRun);
    checked.waitUntilSolved(snapshots::findUncheckedRestore);
    snapshots.deleteAllSnapshots();
    checked.waitUntilSolved(snapshots::findRemainingBlob);
    SimulatedNode lostNode = cluster.drawElement(cluster.listNodes());
    if (random.nextInt(4) == 0
        && !(lostNode.isMasterEligible() && cluster.getShape().masterCount() == 1)) {
      checked.verifyAvailabilityWithout(lostNode, workload.listIndices());
    }
    if (!cluster.getShape().mastersHoldData() && random.nextInt(4) == 0) {
      checked.verifyAvailabilityAfterPartialPublication(
          cluster.listDataNodes().stream().filter(_ -> random.nextBoolean()).toList(),
          workload.listIndices());
    }
    faults.listMessageKinds().forEach(kind -> checked.history.countEvent("runs that sent " + kind));
    checked
        .checker
        .getDamage()
        .getLostShards()
        .forEach(_ -> checked.history.countEvent("shards without an intact in-sync copy"));
    checked
        .checker
        .getDamage()
        .getRolledBackShards()
        .forEach(_ -> checked.history.countEvent("shards exempt after an undetectable rollback"));
    workload
        .listIndices()
        .forEach(
            index ->
                IntStream.range(0, index.shardCount())
                    .forEach(_ -> checked.history.countEvent("shards")));
  }

  private ClusterShape drawShape() {
    int dataNodeCount = random.nextInt(2, 6);
    boolean tightLimits = random.nextInt(8) == 0;
    return new ClusterShape(
        new int[] {1, 3, 3, 3, 3, 3, 3, 5}[random.nextInt(8)],
        dataNodeCount,
        random.nextInt(3) == 0,
        random.nextInt(4) == 0 ? 2 : 1,
        new ReplicationOptions(
            4096 << random.nextInt(1, 5),
            random.nextInt(2, 6),
            tightLimits ? 24_000 : 1 << 20,
            tightLimits ? 8_000 : 1 << 20,
            random.nextBoolean() ? random.nextInt(5_000) : 1 << 20,
            random.nextInt(3) == 0 ? 8 << random.nextInt(4) : 16_384),
        random.nextInt(4) == 0
            ? new StoreModel(random.nextInt(600_000), random.nextInt(200_000, 5_000_000))
            : StoreModel.FREE,
        random.nextBoolean() ? random.nextInt(2, 30) : 1_000);
  }
}
