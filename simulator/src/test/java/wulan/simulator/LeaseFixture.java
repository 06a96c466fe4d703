package wulan.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import wulan.api.document.WriteOptions;
import wulan.api.search.Hit;
import wulan.api.search.SearchResponse;
import wulan.api.write.WriteResult;
import wulan.coordinator.search.routing.Preference;
import wulan.lease.LeaseReply;
import wulan.runtime.Callback;
import wulan.runtime.Cancellable;
import wulan.runtime.Nanos;
import wulan.runtime.ShardId;
import wulan.runtime.network.NodeAddress;
import wulan.simulation.SimulatedNetwork;
import wulan.simulation.Simulation;
import wulan.simulator.cluster.ClusterShape;
import wulan.simulator.cluster.NodeProcess;
import wulan.simulator.cluster.SimulatedCluster;
import wulan.simulator.cluster.SimulatedNode;
import wulan.simulator.fault.MessageKinds;
import wulan.simulator.history.SearchCall;
import wulan.simulator.history.WriteCall;
import wulan.state.ClusterState;
import wulan.state.index.IndexMetadata;
import wulan.state.lease.GrantorGroup;
import wulan.state.node.NodeInfo;
import wulan.state.settings.Settings;
import wulan.state.shard.ShardCopy;
import wulan.state.shard.ShardRouting;

/** A cluster with one shard of two copies and one document, and the steps of lease scenarios. */
final class LeaseFixture {
  private static final List<String> IDS = List.of("a");
  private static final long TIMEOUT_NANOS = Nanos.ofSeconds(10);

  final CheckedCluster checked;
  final SimulatedCluster cluster;
  final Simulation simulation;
  final SimulatedNetwork network;

  /** The actions that end the faults other than partitions. */
  final List<Runnable> repairs = new ArrayList<>();

  IndexMetadata index;
  SimulatedNode primary;
  SimulatedNode replica;

  /** The running data nodes without a copy. */
  List<SimulatedNode> otherNodes;

  private final Map<SimulatedNode, Runnable> starts = new HashMap<>();

  /** Creates three masters and {@code dataNodeCount} data nodes, all stopped. */
  LeaseFixture(long seed, int dataNodeCount) {
    this(seed, ClusterShape.createShape(dataNodeCount, 1));
  }

  LeaseFixture(long seed, ClusterShape shape) {
    checked = new CheckedCluster(new Simulation(seed), shape);
    cluster = checked.cluster;
    simulation = checked.simulation;
    network = simulation.getNetwork();
  }

  /** Starts the masters and the first {@code dataNodeCount} data nodes, and writes the document. */
  void startCluster(int dataNodeCount) {
    List<SimulatedNode> dataNodes = cluster.listDataNodes();
    dataNodes.subList(dataNodeCount, dataNodes.size()).forEach(this::holdNode);
    checked.supervisor.superviseNodes();
    int nodeCount = cluster.listNodes().size() - dataNodes.size() + dataNodeCount;
    simulation.runUntil(() -> getState().nodes().size() == nodeCount, Nanos.ofSeconds(30));
    simulation.runFor(Nanos.ofSeconds(1));
    checked.admin.createIndex(
        cluster.listMasters().getFirst().getProcess(),
        checked.admin.describeIndex("listings", 1, 1, Settings.EMPTY),
        created -> index = created);
    simulation.runUntil(
        () -> index != null && getRouting().listActiveCopies(getState()).size() == 2,
        Nanos.ofSeconds(30));
    ShardRouting routing = getRouting();
    for (ShardCopy copy : routing.copies()) {
      SimulatedNode node = cluster.getNode(getState().getNode(copy.nodeId()).getAddress());
      if (copy.allocationId() == routing.primaryAllocationId()) {
        primary = node;
      } else {
        replica = node;
      }
    }
    otherNodes =
        dataNodes.subList(0, dataNodeCount).stream()
            .filter(node -> node != primary && node != replica)
            .toList();
    assertThat(writeDocument(primary)).isZero();
  }

  /** Ends all faults, and runs the checks of a random run. */
  void verifyGuarantees() {
    network.healPartitions();
    repairs.forEach(Runnable::run);
    List.copyOf(cluster.listNodes()).stream().filter(starts::containsKey).forEach(this::startNode);
    checked.verifyGuarantees(() -> List.of(index));
  }

  /** Keeps {@code node} from being restarted until {@link #startNode}. */
  void holdNode(SimulatedNode node) {
    starts.computeIfAbsent(node, checked.supervisor::holdNode);
  }

  void startNode(SimulatedNode node) {
    starts.remove(node).run();
  }

  void stopNode(SimulatedNode node) {
    holdNode(node);
    node.getMachine().losePower();
  }

  void isolateNodes(List<SimulatedNode> nodes) {
    separateNodes(
        nodes, cluster.listNodes().stream().filter(node -> !nodes.contains(node)).toList());
  }

  void separateNodes(List<SimulatedNode> firstSide, List<SimulatedNode> secondSide) {
    network.partitionNetwork(listAddresses(firstSide), listAddresses(secondSide));
  }

  /** Leaves no route between the two copies, so the primary removes the replica at a write. */
  void separateCopies() {
    separateNodes(List.of(replica), List.of(primary));
    repairs.add(network.blockRelays()::cancelTask);
  }

  /** Keeps {@code nodes} at their state version, while all their other messages pass. */
  Cancellable blockPublications(List<SimulatedNode> nodes) {
    List<NodeAddress> addresses = listAddresses(nodes);
    return addFilter(
        (_, destination, message) ->
            !(MessageKinds.carriesState(message) && addresses.contains(destination)));
  }

  Cancellable addFilter(SimulatedNetwork.Filter filter) {
    Cancellable added = network.addFilter(filter);
    repairs.add(added::cancelTask);
    return added;
  }

  /** Returns the sequence number of the acknowledged write. */
  long writeDocument(SimulatedNode coordinator) {
    return awaitSeqNo(startWrite(coordinator), Nanos.ofSeconds(20));
  }

  WriteCall startWrite(SimulatedNode coordinator) {
    return checked
        .documents
        .indexDocuments(coordinator.getProcess(), index, IDS, WriteOptions.DEFAULT)
        .getFirst();
  }

  long awaitSeqNo(WriteCall write, long timeoutNanos) {
    simulation.runUntil(() -> write.getResult() != null, timeoutNanos);
    return ((WriteResult.Success) write.getResult()).seqNo();
  }

  AtomicBoolean startRefresh() {
    AtomicBoolean refreshed = new AtomicBoolean();
    checked.documents.refreshShards(primary.getProcess(), index, IDS, () -> refreshed.set(true));
    return refreshed;
  }

  /** Returns the sequence numbers of the hits of the copy on {@code holder}. */
  List<Long> searchCopy(SimulatedNode coordinator, SimulatedNode holder) {
    int searchCount = listSearches().size();
    sendSearch(coordinator, holder);
    simulation.runUntil(() -> listSearches().size() > searchCount, Nanos.ofSeconds(20));
    SearchResponse response = listSearches().getLast().getResponse();
    assertThat(response.failures()).isEmpty();
    return response.hits().hits().stream().map(Hit::seqNo).toList();
  }

  void sendSearch(SimulatedNode coordinator, SimulatedNode holder) {
    checked.documents.searchIndex(
        coordinator.getProcess(),
        index,
        Preference.parsePreference("_only_nodes:" + holder.getName()),
        Nanos.ofSeconds(15),
        true);
  }

  /**
   * Expects {@code write} to wait while the replica answers without it, until the network heals.
   */
  void assertWaitsForReplica(WriteCall write) {
    simulation.runFor(Nanos.ofSeconds(12));
    assertThat(searchCopy(replica, replica)).containsExactly(0L);
    assertThat(write.getResult()).isNull();

    network.healPartitions();
    repairs.forEach(Runnable::run);
    assertThat(awaitSeqNo(write, Nanos.ofSeconds(4))).isOne();
  }

  /**
   * As {@link #assertWaitsForReplica}, for a further write after {@link #removeIsolatedReplica}.
   */
  void assertLaterWriteWaitsForReplica() {
    WriteCall write = startWrite(primary);
    simulation.runFor(Nanos.ofSeconds(12));
    assertThat(searchCopy(replica, replica)).containsExactly(0L);
    assertThat(write.getResult()).isNull();
  }

  /** Returns the replica and two other nodes, which are a majority of five data nodes. */
  List<SimulatedNode> listIsland() {
    return List.of(replica, otherNodes.get(0), otherNodes.get(1));
  }

  /**
   * Isolates {@link #listIsland}, and returns the write that has made the primary remove the
   * replica.
   */
  WriteCall removeIsolatedReplica() {
    isolateNodes(listIsland());
    WriteCall write = startWrite(primary);
    simulation.runUntil(() -> getRouting().findSoleInSyncCopy() != null, Nanos.ofSeconds(10));
    return write;
  }

  /** Starts the last step of a graceful stop, after which the process keeps running. */
  void recordCleanShutdown(SimulatedNode node) {
    NodeProcess process = node.getProcess();
    process.executeTask(
        () ->
            process
                .services()
                .recordCleanShutdown(
                    Nanos.ofSeconds(10), Callback.createCallback(_ -> {}, _ -> {})));
  }

  /** Returns once the next process of the primary's node is the primary. */
  void restartPrimary() {
    long primaryTerm = getRouting().primaryTerm();
    recordCleanShutdown(primary);
    simulation.runUntil(() -> getNodeInfo(primary).cleanShutdown() != null, Nanos.ofSeconds(10));
    primary.getMachine().killProcess();
    primary.startNode();
    simulation.runUntil(() -> getRouting().primaryTerm() > primaryTerm, Nanos.ofSeconds(10));
  }

  /** Expects the replica to have no lease in the event that acknowledges {@code write}. */
  void assertReplicaIsFenced(WriteCall write, long timeoutNanos) {
    awaitSeqNo(write, timeoutNanos);
    assertThat(hasLease(replica)).as("the replica holds a lease").isFalse();
  }

  /** Returns in the event that acknowledges a new field. */
  void addField() {
    AtomicBoolean acknowledged = new AtomicBoolean();
    checked.admin.addField(primary.getProcess(), index.uuid(), () -> acknowledged.set(true));
    simulation.runUntil(acknowledged::get, TIMEOUT_NANOS);
  }

  void assertReplicaGetsNoLease() {
    assertThat(simulation.tryRunUntil(() -> hasLease(replica), TIMEOUT_NANOS))
        .as("the replica gets a lease")
        .isFalse();
  }

  /** Drops the voters' lease replies to {@code nodes} until cancelled, which opens them. */
  Cancellable blockVoterReplies(List<SimulatedNode> nodes) {
    return addFilter(
        (source, destination, message) ->
            !(message instanceof LeaseReply
                && cluster.getNode(source).isMasterEligible()
                && nodes.contains(cluster.getNode(destination))));
  }

  /** Returns while every data node knows all witnesses to be open, and no master does. */
  void openWitnesses() {
    cluster.listMasters().forEach(master -> master.getMachine().setPaused(true));
    simulation.runFor(Nanos.ofMillis(500));
    cluster.listMasters().forEach(master -> master.getMachine().setPaused(false));
  }

  /** Gives each node, masters first, the zone that one letter of {@code zones} names. */
  void setZones(String zones) {
    for (int index = 0; index < zones.length(); index++) {
      cluster.listNodes().get(index).setZone(zones.substring(index, index + 1));
    }
  }

  List<SimulatedNode> listZone(String zone) {
    return cluster.listNodes().stream().filter(node -> node.getZone().equals(zone)).toList();
  }

  /** Stops {@code stoppedZone} while the master of {@code pausedZone} is paused for 0.5 s. */
  void stopZoneAndPauseMaster(String stoppedZone, String pausedZone) {
    SimulatedNode master = listZone(pausedZone).getFirst();
    master.getMachine().setPaused(true);
    listZone(stoppedZone).forEach(this::stopNode);
    simulation.runFor(Nanos.ofMillis(500));
    master.getMachine().setPaused(false);
  }

  GrantorGroup getWitnessGroup() {
    return getState().grantors().findCurrentGroup(GrantorGroup.Kind.WITNESSES);
  }

  boolean hasLease(SimulatedNode node) {
    return node.getProcess().getClusterView().hasLease();
  }

  ClusterState getState() {
    return checked.checker.getLatestState();
  }

  ShardRouting getRouting() {
    return getState().getShard(new ShardId(index.uuid(), 0));
  }

  /** Returns the registration of the latest process of {@code node}. */
  NodeInfo getNodeInfo(SimulatedNode node) {
    return getState().getNode(node.listIdentities().getLast().id());
  }

  long getAcknowledgedVersion() {
    return checked.checker.getLeases().getAcknowledgedVersion();
  }

  SimulatedNode getLeader() {
    return cluster.findLeader().node();
  }

  List<SimulatedNode> listFollowers() {
    SimulatedNode leader = getLeader();
    return cluster.listMasters().stream().filter(node -> node != leader).toList();
  }

  private List<SearchCall> listSearches() {
    return checked.history.listCalls(SearchCall.class);
  }

  private static List<NodeAddress> listAddresses(List<SimulatedNode> nodes) {
    return nodes.stream().map(SimulatedNode::getAddress).toList();
  }
}
