package wulan.coordinator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import wulan.consensus.MoveConsent;
import wulan.consensus.UnsafeRecovery;
import wulan.coordinator.cluster.ControlPlaneCluster.Node;
import wulan.lease.LeaseReply;
import wulan.lease.LeaseTimeouts;
import wulan.master.protocol.Publication;
import wulan.master.service.RollbackConsent;
import wulan.runtime.Cancellable;
import wulan.runtime.Nanos;
import wulan.runtime.disk.Disk;
import wulan.runtime.network.Message;
import wulan.runtime.network.NodeAddress;
import wulan.runtime.network.Rpc;
import wulan.simulation.SimulatedDisk;
import wulan.state.ClusterState;
import wulan.state.MasterClient;
import wulan.state.lease.Grantor;
import wulan.state.lease.GrantorGroup;

/** Changes of the voters. The cluster checks after every event that no stale lease is held. */
class LeaseVoterChangeTest {
  /** Rule 1. Three of the five new voters apply the change, and only one of the three old ones. */
  @Test
  void replacedVotersAreAwaited() {
    ControlPlaneCluster cluster = ControlPlaneCluster.startCluster(1, 3, 3);
    List<Node> addedMasters = List.of(cluster.addMaster("master-3"), cluster.addMaster("master-4"));
    List<Node> allMasters = Stream.concat(cluster.masters.stream(), addedMasters.stream()).toList();
    allMasters.forEach(node -> node.listedMasters = listAddresses(allMasters));
    restartOneByOne(cluster, cluster.masters);
    Node outdated = cluster.dataNodes.getLast();
    List<NodeAddress> outdatedAddresses =
        listAddresses(
            Stream.concat(cluster.listFollowers().stream(), Stream.of(outdated)).toList());
    Cancellable filter =
        cluster.network.addFilter(
            (_, destination, message) ->
                !(carriesState(message) && outdatedAddresses.contains(destination)));
    Node client = cluster.dataNodes.getFirst();
    addedMasters.forEach(Node::startNode);
    cluster.runUntil(
        () -> listVoters(client).size() == 5 && addedMasters.stream().allMatch(client::seesOnline));

    assertWaitsForNode(cluster, client, outdated, filter);
  }

  /** Rule 14. A removed voter confirms the rounds of two witnesses that lack its removal. */
  @Test
  void closedWitnessAwaitsEveryRemovedVoter() {
    ControlPlaneCluster cluster = ControlPlaneCluster.startCluster(6, 5, 3);
    cluster.runSeconds(2);
    Node outdated = cluster.dataNodes.getLast();
    List<NodeAddress> outdatedAddresses =
        listAddresses(List.of(cluster.masters.getLast(), cluster.dataNodes.get(1), outdated));
    Cancellable filter =
        cluster.network.addFilter(
            (source, destination, message) ->
                !(outdatedAddresses.contains(destination)
                    && !outdatedAddresses.contains(source)
                    && (carriesState(message) || message instanceof LeaseReply)));
    List<Node> remaining = cluster.masters.subList(0, 3);
    remaining.forEach(node -> node.listedMasters = listAddresses(remaining));
    for (Node master : remaining) {
      master.restartNode();
      cluster.runSeconds(5);
    }
    Node client = cluster.dataNodes.getFirst();
    cluster.runUntil(() -> listVoters(client).size() == 3);

    assertWaitsForNode(cluster, client, outdated, filter);
  }

  /** Rule 14. The witnesses have opened in the outage, and the forced master is the only voter. */
  @Test
  void forcedMasterAwaitsOpenWitnesses() throws IOException {
    ControlPlaneCluster cluster = ControlPlaneCluster.startCluster(7, 3, 3);
    cluster.runSeconds(2);
    Node forced = cluster.awaitLeader();
    cluster.masters.forEach(node -> node.machine.killProcess());
    cluster.runSeconds(1);
    Node outdated = cluster.dataNodes.getLast();
    cluster.isolateNode(cluster.dataNodes.get(1), outdated);
    startForcedMaster(forced);
    Node client = cluster.dataNodes.getFirst();
    cluster.runUntil(() -> listVoters(client).size() == 1);
    cluster.runSeconds(2);

    assertThat(forced.master.getAcknowledgedVersion())
        .isLessThanOrEqualTo(outdated.getState().version());
    assertWaitsForNode(cluster, client, outdated, cluster.network::healPartitions);
    cluster.runSeconds(3);
    assertThat(client.getState().grantors().groups()).noneMatch(GrantorGroup::hasClosedQuorum);
  }

  @Test
  void dataNodeFindsAnElectedMasterThatItsListLacks() {
    ControlPlaneCluster cluster = ControlPlaneCluster.startCluster(1, 3, 3);
    Node dataNode = cluster.dataNodes.getLast();
    Node observer = cluster.dataNodes.getFirst();
    Node leader = cluster.awaitLeader();
    dataNode.machine.killProcess();
    dataNode.listedMasters = List.of(leader.getAddress());
    dataNode.startNode();
    cluster.awaitConvergence();
    leader.machine.setPaused(true);
    cluster.runUntil(() -> !dataNode.seesOnline(leader));
    leader.machine.setPaused(false);
    cluster.awaitConvergence();

    dataNode.machine.setPaused(true);
    cluster.runSeconds(12);
    assertThat(observer.seesOnline(dataNode)).isFalse();
    dataNode.machine.setPaused(false);

    cluster.runUntil(() -> observer.seesOnline(dataNode));
  }

  @Test
  void removedVotersDelayNoAcknowledgement() {
    ControlPlaneCluster cluster = ControlPlaneCluster.startCluster(2, 5, 3);
    List<Node> remaining = cluster.masters.subList(0, 3);
    remaining.forEach(node -> node.listedMasters = listAddresses(remaining));
    cluster.masters.subList(3, 5).forEach(node -> node.machine.killProcess());
    for (Node master : remaining) {
      master.restartNode();
      cluster.runSeconds(10);
    }
    cluster.runUntil(() -> listVoters(cluster.dataNodes.getFirst()).size() == 3);
    cluster.runSeconds(1);
    remaining.stream()
        .filter(node -> !node.isLeader())
        .findFirst()
        .orElseThrow()
        .machine
        .killProcess();

    assertAcknowledgesAfterAFailure(cluster);
  }

  @Test
  void wipedVotersAreReplacedOneByOne() {
    ControlPlaneCluster cluster = ControlPlaneCluster.startCluster(3, 3, 3);
    for (Node master : cluster.masters) {
      master.restartWithDisk(new SimulatedDisk());
      cluster.awaitConvergence();
      cluster.runSeconds(2);
    }

    assertThat(listVoters(cluster.dataNodes.getFirst()))
        .map(Grantor::id)
        .containsExactlyInAnyOrderElementsOf(cluster.masters.stream().map(Node::getId).toList());
    assertAcknowledgesAfterAFailure(cluster);
  }

  /** Rule 20. The forced master has both nodes as offline, and only one of them as a witness. */
  @Test
  void forcedMasterAwaitsNodesThatHaveJoinedInDiscardedVersions() throws IOException {
    ControlPlaneCluster cluster = ControlPlaneCluster.startCluster(1, 3, 3);
    List<Node> isolatedNodes = cluster.dataNodes.subList(1, 3);
    for (Node node : isolatedNodes) {
      node.machine.killProcess();
      cluster.runSeconds(5);
    }
    Node forced = discardStartOfNodes(cluster, isolatedNodes);
    List<ClusterState> results =
        forced.addIndexAsync("listings", MasterClient.Completion.ACKNOWLEDGED);
    cluster.runSeconds(5);

    assertThat(isolatedNodes).allMatch(Node::hasLease);
    assertThat(results).isEmpty();
    isolatedNodes.forEach(node -> node.machine.killProcess());
    forced.confirmStopped(isolatedNodes.getFirst().name);
    cluster.runSeconds(2);
    assertThat(results).isEmpty();
    cluster.network.healPartitions();
    isolatedNodes.getLast().startNode();
    cluster.runUntil(() -> !results.isEmpty());
    cluster.runSeconds(2);
    assertThat(forced.getState().grantors().groups()).allMatch(GrantorGroup::isCurrent);
  }

  @Test
  @ExpectedToFail(
      value = "The forced master has no record of nodes that first joined in discarded versions.",
      withExceptions = AssertionError.class)
  void forcedMasterAwaitsNodesThatItsStateLacks() throws IOException {
    ControlPlaneCluster cluster = ControlPlaneCluster.startCluster(1, 3, 1);
    Node forced =
        discardStartOfNodes(
            cluster, List.of(cluster.addDataNode("late-0"), cluster.addDataNode("late-1")));

    forced.addIndexAsync("listings", MasterClient.Completion.ACKNOWLEDGED);
    cluster.runSeconds(5);
  }

  /** The stopped voters are more than half of their group, and never report again. */
  @Test
  void forcedMasterDoesNotAwaitTheOtherVoters() throws IOException {
    ControlPlaneCluster cluster = ControlPlaneCluster.startCluster(4, 3, 3);
    Node forced = cluster.awaitLeader();
    cluster.nodes.forEach(node -> node.machine.killProcess());
    startForcedMaster(forced);
    cluster.dataNodes.forEach(Node::startNode);
    cluster.awaitConvergence();
    cluster.runSeconds(3);

    assertAcknowledgesAfterAFailure(cluster);
  }

  /** The only member of the replaced group never reports from its old address. */
  @Test
  void soleMasterThatHasMovedKeepsItsMembership() throws IOException {
    ControlPlaneCluster cluster = ControlPlaneCluster.startCluster(5, 1, 3);
    Node original = cluster.masters.getFirst();
    cluster.simulation.<ClusterState>awaitResult(
        done -> original.service.recordCleanShutdown(0, Nanos.ofSeconds(2), done),
        Nanos.ofSeconds(3));
    cluster.runSeconds(1);
    original.machine.killProcess();
    Node moved = cluster.createCopy(original);
    MoveConsent.confirmMove(moved.machine.getDisk().getRoot(), original.getId());
    moved.listedMasters = List.of(moved.getAddress());
    // No version is acknowledged while the original is still registered as stopped.
    Cancellable filter = cluster.network.addFilter((_, _, message) -> !carriesState(message));
    moved.startNode();
    cluster.runUntil(() -> moved.seesOnline(moved));
    cluster.dataNodes.getLast().machine.setPaused(true);
    filter.cancelTask();

    cluster.dataNodes.getFirst().addIndex("listings");
  }

  /** Expects no change to be acknowledged while {@code fault} keeps {@code outdated} behind. */
  private static void assertWaitsForNode(
      ControlPlaneCluster cluster, Node client, Node outdated, Cancellable fault) {
    List<ClusterState> results =
        client.addIndexAsync("listings", MasterClient.Completion.ACKNOWLEDGED);
    cluster.runSeconds(5);

    assertThat(outdated.hasLease()).isTrue();
    assertThat(results).isEmpty();
    fault.cancelTask();
    cluster.runUntil(() -> !results.isEmpty());
  }

  /** Starts {@code nodes}, isolates them, and returns a forced master that lacks their joins. */
  private static Node discardStartOfNodes(ControlPlaneCluster cluster, List<Node> nodes)
      throws IOException {
    cluster.runSeconds(2);
    Node forced = cluster.listFollowers().getFirst();
    forced.machine.killProcess();
    nodes.forEach(Node::startNode);
    cluster.awaitConvergence();
    cluster.runSeconds(3);
    cluster.masters.forEach(node -> node.machine.killProcess());
    cluster.runSeconds(2);
    cluster.isolateNode(nodes.toArray(Node[]::new));
    Node reachable = cluster.dataNodes.getFirst();
    reachable.machine.killProcess();
    cluster.allowRollback();
    startForcedMaster(forced);
    reachable.startNode();
    cluster.runUntil(() -> forced.seesOnline(forced) && forced.seesOnline(reachable));
    return forced;
  }

  private static void startForcedMaster(Node forced) throws IOException {
    Disk disk = forced.machine.getDisk().getRoot();
    new RollbackConsent(1).writeConsent(disk);
    UnsafeRecovery.forceSoleVoter(disk, forced.getId());
    forced.listedMasters = List.of(forced.getAddress());
    forced.startNode();
  }

  /** Only the timer can acknowledge the change, because a data node never applies it. */
  private static void assertAcknowledgesAfterAFailure(ControlPlaneCluster cluster) {
    cluster.dataNodes.getLast().machine.setPaused(true);
    List<ClusterState> results =
        cluster
            .dataNodes
            .getFirst()
            .addIndexAsync("listings", MasterClient.Completion.ACKNOWLEDGED);
    assertThat(cluster.runUntil(() -> !results.isEmpty()))
        .isBetween(Nanos.toMillis(LeaseTimeouts.REVOCATION_NANOS), 250L);
  }

  private static void restartOneByOne(ControlPlaneCluster cluster, List<Node> masters) {
    for (Node master : masters) {
      master.restartNode();
      cluster.awaitConvergence();
      cluster.runSeconds(1);
    }
  }

  private static List<Grantor> listVoters(Node node) {
    return node.getState().grantors().listCurrentMembers(GrantorGroup.Kind.VOTERS);
  }

  private static List<NodeAddress> listAddresses(List<Node> nodes) {
    return nodes.stream().map(Node::getAddress).toList();
  }

  private static boolean carriesState(Message message) {
    return message instanceof Publication
        || (message instanceof Rpc.Reply reply
            && reply.result() instanceof Publication.RelayFetch.Response);
  }
}
