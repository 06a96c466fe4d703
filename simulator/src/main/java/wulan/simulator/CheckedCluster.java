package wulan.simulator;

import static java.util.Objects.requireNonNull;
import static wulan.simulator.check.Checks.checkCondition;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.api.document.WriteOptions;
import wulan.coordinator.search.routing.Preference;
import wulan.lease.LeaseReply;
import wulan.replication.ReplicationService;
import wulan.runtime.Cancellable;
import wulan.runtime.Failure;
import wulan.runtime.Nanos;
import wulan.runtime.ShardId;
import wulan.simulation.Simulation;
import wulan.simulator.check.DamageTracker;
import wulan.simulator.check.GuaranteeChecker;
import wulan.simulator.client.AdminClient;
import wulan.simulator.client.DocumentClient;
import wulan.simulator.client.JobClient;
import wulan.simulator.client.TemporaryIndexClient;
import wulan.simulator.cluster.ClusterHealth;
import wulan.simulator.cluster.ClusterShape;
import wulan.simulator.cluster.NodeProcess;
import wulan.simulator.cluster.SimulatedCluster;
import wulan.simulator.cluster.SimulatedNode;
import wulan.simulator.fault.MessageKinds;
import wulan.simulator.fault.NodeSupervisor;
import wulan.simulator.history.ClientHistory;
import wulan.state.ClusterState;
import wulan.state.index.DocumentRouting;
import wulan.state.index.IndexMetadata;
import wulan.state.index.IndexState;
import wulan.state.node.RetainedFiles;
import wulan.state.settings.ClusterSettings;
import wulan.state.shard.AcceptDataLossRequest;
import wulan.state.shard.HandOverRequest;
import wulan.state.shard.ShardCopy;
import wulan.state.shard.ShardRouting;

/**
 * A simulated cluster with its clients and checks. Random runs and scripted scenarios both use it.
 */
final class CheckedCluster {
  private static final Logger LOG = LoggerFactory.getLogger(CheckedCluster.class);
  private static final long RECOVERY_TIMEOUT_NANOS = Nanos.ofSeconds(180);
  private static final long POLL_INTERVAL_NANOS = Nanos.ofMillis(50);

  /** Longer than an election and the longest timeout of the failure detector. */
  private static final long FAILOVER_TIMEOUT_NANOS = Nanos.ofSeconds(15);

  /** Longer than the recovery of a shard that needs no operator. */
  private static final long OPERATOR_DELAY_NANOS = Nanos.ofSeconds(45);

  /** Longer than a commit and its publication. */
  private static final long PUBLICATION_NANOS = Nanos.ofMillis(300);

  /** Longer than a state version needs to reach every node without a master. */
  private static final long SPREAD_TIMEOUT_NANOS = Nanos.ofSeconds(2);

  private static final long DISCARD_INTERVAL_NANOS = Nanos.ofSeconds(10);

  final Simulation simulation;
  final GuaranteeChecker checker;
  final SimulatedCluster cluster;
  final ClusterHealth health;
  final NodeSupervisor supervisor;
  final ClientHistory history = new ClientHistory();
  final DocumentClient documents;
  final AdminClient admin;
  final TemporaryIndexClient temporaryIndex;

  CheckedCluster(Simulation simulation, ClusterShape shape) {
    this.simulation = simulation;
    checker = new GuaranteeChecker();
    simulation.addInvariant(() -> checker.getLeases().checkLeases(simulation.getActiveMachine()));
    cluster = new SimulatedCluster(simulation, shape, checker);
    health = new ClusterHealth(cluster);
    supervisor = new NodeSupervisor(cluster);
    documents = new DocumentClient(history, checker, simulation.getRandom());
    admin = new AdminClient(history, simulation.getRandom());
    temporaryIndex = new TemporaryIndexClient(history, admin, checker);
  }

  /** Returns one document ID for each shard of {@code index}. */
  static Map<ShardId, String> findIdsByShard(IndexMetadata index) {
    Map<ShardId, String> idsByShard = new TreeMap<>();
    for (int i = 0; idsByShard.size() < index.shardCount(); i++) {
      idsByShard.putIfAbsent(
          new ShardId(index.uuid(), DocumentRouting.computeShardNumber(index, "id" + i)), "id" + i);
    }
    return idsByShard;
  }

  /** Runs until {@code findProblem} returns null, and fails with its last result on timeout. */
  void waitUntilSolved(Supplier<@Nullable String> findProblem) {
    long deadlineNanos = simulation.getNanos() + RECOVERY_TIMEOUT_NANOS;
    while (findProblem.get() != null) {
      checkCondition(simulation.getNanos() < deadlineNanos, () -> "liveness: " + findProblem.get());
      simulation.runFor(POLL_INTERVAL_NANOS);
    }
  }

  void waitUntilAnswered() {
    waitUntilSolved(history::findUnansweredRequest);
  }

  /**
   * Waits until all nodes run, all requests are answered, and the {@code required} shards are
   * green.
   */
  void waitUntilGreen(Predicate<ShardId> required) {
    waitUntilSolved(
        () ->
            Stream.<Supplier<@Nullable String>>of(
                    () ->
                        cluster.listProcesses().size() < cluster.listNodes().size()
                            ? "a node cannot start"
                            : null,
                    health::findMasterProblem,
                    health::findNodeProblem,
                    history::findUnansweredRequest,
                    () -> ClusterHealth.findReplayProblem(checker.getLatestState()),
                    () -> ClusterHealth.findShardProblem(checker.getLatestState(), required),
                    () -> findMisplacedStore(required))
                .map(Supplier::get)
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null));
  }

  /**
   * After all faults have ended: checks that the cluster recovers and serves, and then checks the
   * history.
   */
  void verifyGuarantees(Supplier<List<IndexMetadata>> indices) {
    DamageTracker damage = checker.getDamage();
    long faultsEndNanos =
        Math.max(simulation.getNetwork().getLastArrivalNanos(), supervisor.getLateEffectEndNanos());
    simulation.runFor(Math.max(0, faultsEndNanos - simulation.getNanos()));
    discardRetainedFiles();
    waitUntilGreen(
        shardId ->
            !damage.getLostShards().contains(shardId)
                && !damage.getRolledBackShards().contains(shardId));
    acceptDataLoss();
    waitUntilGreen(shardId -> !damage.getRolledBackShards().contains(shardId));
    // Repetitions of a write with refresh=wait_for can fill a shard's budget until their timeout.
    waitUntilSolved(this::findWriteInFlight);
    LOG.warn("the cluster is green");
    indices.get().forEach(this::probeIndex);
    cluster.listProcesses().forEach(admin::readMetadata);
    waitUntilAnswered();
    checker.checkHistory(history);
    waitUntilSolved(this::findLeakedResource);
  }

  /** Waits for the jobs to end, and checks what they have done. The cluster must be green. */
  void verifyJobs(JobClient jobs) {
    waitUntilSolved(() -> jobs.isCheckable() ? jobs.findRunningJob() : null);
    if (jobs.isCheckable()) {
      jobs.writeAllDocuments();
      waitUntilAnswered();
    }
    // The first use of a connection that a fault has broken can leave the outcome unknown.
    if (jobs.isCheckable() && !jobs.knowsLastVersions()) {
      jobs.writeAllDocuments();
      waitUntilAnswered();
    }
    // The last writes can remove the last intact copy of a shard.
    if (jobs.isCheckable()) {
      jobs.checkOutcomes();
    }
  }

  /**
   * After {@link #verifyGuarantees}: checks that replicated indices serve while one node stays
   * away.
   */
  void verifyAvailabilityWithout(SimulatedNode node, List<IndexMetadata> indices) {
    waitUntilGreen(shardId -> !checker.getDamage().getRolledBackShards().contains(shardId));
    Runnable restart = supervisor.holdNode(node);
    node.getMachine().losePower();
    simulation.runFor(FAILOVER_TIMEOUT_NANOS);
    probeReplicatedIndices(indices);
    restart.run();
  }

  /**
   * After {@link #verifyGuarantees}: checks that replicated indices serve after all masters, which
   * must be dedicated, have failed before {@code laggingNodes} got a hand-over of each primary.
   */
  void verifyAvailabilityAfterPartialPublication(
      List<SimulatedNode> laggingNodes, List<IndexMetadata> indices) {
    waitUntilGreen(shardId -> !checker.getDamage().getRolledBackShards().contains(shardId));
    List<List<ShardCopy>> copies = listCopiesOfEachShard();
    simulation.runFor(SPREAD_TIMEOUT_NANOS);
    Cancellable filter =
        simulation
            .getNetwork()
            .addFilter(
                (_, destination, message) ->
                    !(MessageKinds.carriesState(message)
                        && laggingNodes.contains(cluster.getNode(destination))));
    handOverPrimaries();
    simulation.runFor(PUBLICATION_NANOS);
    List<Runnable> restarts = cluster.listMasters().stream().map(supervisor::holdNode).toList();
    cluster.listMasters().forEach(master -> master.getMachine().losePower());
    filter.cancelTask();
    simulation.runFor(SPREAD_TIMEOUT_NANOS);
    // After the removal of a copy, as by a move, writes wait until a master has confirmed it.
    if (copies.equals(listCopiesOfEachShard())) {
      history.countEvent("checks after a partial publication");
      probeReplicatedIndices(indices);
    }
    restarts.forEach(Runnable::run);
  }

  private List<List<ShardCopy>> listCopiesOfEachShard() {
    return checker.getLatestState().indices().values().stream()
        .flatMap(index -> index.shards().stream())
        .map(ShardRouting::copies)
        .toList();
  }

  private void handOverPrimaries() {
    ClusterState state = checker.getLatestState();
    for (ShardId shardId : state.listShardIds()) {
      ShardRouting routing = requireNonNull(state.getShard(shardId));
      ShardCopy primary = routing.findActivePrimary(state);
      List<ShardCopy> replicas =
          routing.listActiveCopies(state).stream().filter(copy -> !copy.equals(primary)).toList();
      if (primary != null && !replicas.isEmpty()) {
        admin.submitRequest(
            cluster
                .getNode(requireNonNull(state.getNode(primary.nodeId())).getAddress())
                .getProcess(),
            new HandOverRequest(shardId, routing.primaryTerm(), replicas.getFirst().allocationId()),
            _ -> {});
      }
    }
  }

  private void probeReplicatedIndices(List<IndexMetadata> indices) {
    for (IndexMetadata index : indices) {
      if (requireNonNull(checker.getLatestState().getIndex(index.uuid())).metadata().replicaCount()
          > 0) {
        probeIndex(index);
      }
    }
    checker.checkHistory(history);
  }

  /**
   * From now on, acts as the operator who gives up retained files. The history check finds any
   * acknowledged write that only those files held. A shard with one history must need no operator,
   * unless two old disks have proven its promotion.
   */
  private void discardRetainedFiles() {
    ClusterState state = checker.getLatestState();
    for (IndexState index : state.indices().values()) {
      for (int number = 0; number < index.shards().size(); number++) {
        ShardRouting routing = index.shards().get(number);
        ShardId shardId = new ShardId(index.metadata().uuid(), number);
        ShardCopy primary = routing.findActivePrimary(state);
        if (primary != null
            && routing.retainedFiles().stream().anyMatch(RetainedFiles::awaitsOperator)) {
          checkCondition(
              routing.getHistoryStartTerm() > 0
                  || checker.getDamage().getRolledBackShards().contains(shardId),
              () -> "liveness: files are retained, but every promotion was proven: " + routing);
          if (cluster.listMasters().stream().anyMatch(master -> master.findProcess() != null)) {
            history.countEvent("discards of retained files");
            admin.submitRequest(
                cluster.drawElement(cluster.listProcesses()),
                AcceptDataLossRequest.createRequest(state, shardId, primary.nodeId()),
                _ -> {});
          }
        }
      }
    }
    simulation.scheduleEvent(DISCARD_INTERVAL_NANOS, this::discardRetainedFiles);
  }

  /**
   * Acts as the operator for the shards that have lost every in-sync copy. It chooses a second time
   * if the promotion finds the chosen files corrupt, and then gives them up.
   */
  private void acceptDataLoss() {
    simulation.tryRunUntil(
        () -> checker.getDamage().getLostShards().isEmpty(), OPERATOR_DELAY_NANOS);
    for (ShardId shardId : List.copyOf(checker.getDamage().getLostShards())) {
      NodeProcess target = cluster.drawElement(cluster.listDataNodes()).getProcess();
      for (int attempt = 0; attempt < 2 && lacksPrimary(shardId); attempt++) {
        checker.abandonHistory(shardId);
        admin.submitRequest(
            target,
            AcceptDataLossRequest.createRequest(
                checker.getLatestState(), shardId, target.getIdentity().id()),
            _ -> {});
        simulation.runFor(FAILOVER_TIMEOUT_NANOS);
      }
    }
  }

  private boolean lacksPrimary(ShardId shardId) {
    ShardRouting routing = checker.getLatestState().getShard(shardId);
    return routing != null && routing.findActivePrimary(checker.getLatestState()) == null;
  }

  /**
   * Delays every lease reply by {@code delayNanos}, until cancelled. Above 50 ms the leases have
   * gaps, and above 150 ms each has ended when it is confirmed.
   */
  Cancellable delayLeaseReplies(long delayNanos) {
    return simulation
        .getNetwork()
        .addDelayRule((_, _, message) -> message instanceof LeaseReply ? delayNanos : 0);
  }

  /** A lapse of the leases is no fault, so half of the probes run with lapses. */
  private void probeIndex(IndexMetadata index) {
    long delayNanos = Nanos.ofMillis(cluster.drawElement(List.of(0, 0, 120, 400)));
    Cancellable lapses = delayLeaseReplies(delayNanos);
    simulation.runFor(2 * delayNanos);
    sendProbes(index);
    lapses.cancelTask();
  }

  /**
   * Requires every node to serve every kind of request, and every copy to hold the same documents.
   */
  private void sendProbes(IndexMetadata index) {
    List<NodeProcess> processes = cluster.listProcesses();
    Map<ShardId, String> idsByShard = findIdsByShard(index);
    idsByShard.keySet().removeIf(shardId -> !checker.isChecked(shardId));
    List<String> ids = List.copyOf(idsByShard.values());
    documents.takeFailures();
    // The first message to a restarted node resets the connection. For a write, that causes a retry
    // which a request table of fewer entries than the concurrent writes cannot deduplicate.
    // A full table evicts an eighth of its entries, which is one at these sizes.
    if (cluster.getShape().replication().requestTableSize() <= processes.size()) {
      processes.forEach(process -> documents.getDocuments(process, index, ids));
      waitUntilAnswered();
    }
    processes.forEach(
        process -> documents.indexDocuments(process, index, ids, WriteOptions.DEFAULT));
    waitUntilAnswered();
    documents.refreshShards(
        cluster.drawElement(processes),
        index,
        ids,
        () -> idsByShard.keySet().forEach(this::checkConvergence));
    waitUntilAnswered();
    for (NodeProcess process : processes) {
      documents.getDocuments(process, index, ids);
      if (ids.size() == index.shardCount()) {
        documents.searchIndex(
            process, index, Preference.parsePreference("_local"), Nanos.ofSeconds(30), false);
      }
    }
    waitUntilAnswered();
    List<Failure> failures = documents.takeFailures();
    checkCondition(
        failures.isEmpty(),
        () -> "liveness: a green cluster failed a request: " + failures.getFirst());
  }

  private void checkConvergence(ShardId shardId) {
    for (NodeProcess process : cluster.listProcesses()) {
      ShardRouting routing = process.getState().getShard(shardId);
      ShardCopy copy = routing == null ? null : routing.findCopy(process.getIdentity().id());
      if (copy != null
          && checker.isChecked(shardId) // The probe's write can remove the last intact copy.
          && copy.isInSync()
          && process.node().isDataNode()
          && isReadable(process, shardId)) {
        checker.checkConvergence(process, shardId);
      }
    }
  }

  private static boolean isReadable(NodeProcess process, ShardId shardId) {
    return requireNonNull(process.services().getReplicationService())
        .getReadableCopies()
        .isReadable(shardId);
  }

  /** Finds files that were not deleted with their copy, or a copy that stays on a drained node. */
  private @Nullable String findMisplacedStore(Predicate<ShardId> required) {
    ClusterState state = checker.getLatestState();
    List<String> drainedNames = ClusterSettings.EXCLUDED_NAMES.getValue(state);
    for (NodeProcess process : cluster.listProcesses()) {
      try {
        for (ShardId shardId : process.engine().listShards()) {
          ShardRouting routing = state.getShard(shardId);
          if (required.test(shardId)
              && (routing == null
                  || routing.findCopy(process.getIdentity().id()) == null
                  || drainedNames.contains(process.node().getName()))) {
            return process.node() + " keeps the files of shard " + shardId;
          }
        }
      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      }
    }
    return null;
  }

  private @Nullable String findWriteInFlight() {
    for (NodeProcess process : cluster.listProcesses()) {
      ReplicationService replication = process.services().getReplicationService();
      if (replication != null && replication.getStats().inFlightWriteBytes() != 0) {
        return process.node() + " has writes in flight: " + replication.getStats();
      }
    }
    return null;
  }

  private @Nullable String findLeakedResource() {
    for (NodeProcess process : cluster.listProcesses()) {
      ReplicationService replication = process.services().getReplicationService();
      if (process.searcher().getOpenReaderCount() > 0) {
        return process.node() + " has not released all readers";
      } else if (replication != null
          && replication.getStats().walSegmentCount()
              > cluster.getShape().replication().retainedSegmentCount() + 1) {
        return process.node() + " does not trim its WAL: " + replication.getStats();
      }
      checkCondition(
          !process.node().isMasterEligible()
              || process.getMasterStats().componentFailureCount() == 0,
          () -> "a master component on " + process.node() + " threw an exception");
    }
    return findWriteInFlight();
  }
}
