package wulan.master.service;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import wulan.master.allocation.ModelMaster;
import wulan.runtime.IndexUuid;
import wulan.runtime.Nanos;
import wulan.runtime.NodeId;
import wulan.runtime.NodeIdentity;
import wulan.runtime.ShardId;
import wulan.runtime.network.NodeAddress;
import wulan.state.ClusterState;
import wulan.state.StateBuilder;
import wulan.state.StateChange;
import wulan.state.node.NodeInfo;
import wulan.state.shard.ShardCopy;
import wulan.state.shard.ShardRouting;

/**
 * The first seconds of a master's term, with nine data nodes of which the last three are a zone.
 */
class UnreachablePairsTest {
  private static final long TICK_MILLIS = 100;

  private final List<NodeIdentity> nodes =
      IntStream.range(0, 9)
          .mapToObj(
              index ->
                  new NodeIdentity(
                      new NodeId(index + 1), 1, new NodeAddress("data-" + index, 9700)))
          .toList();
  private final List<NodeIdentity> others = nodes.subList(0, 6);
  private final List<NodeIdentity> zone = nodes.subList(6, 9);
  private final Map<NodeIdentity, List<NodeIdentity>> unreachablePeers = new HashMap<>();
  private final List<NodeIdentity> evictedNodes = new ArrayList<>();
  private final List<NodeIdentity> lateNodes = new ArrayList<>();
  private long nowNanos = Nanos.ofSeconds(10);
  private final UnreachablePairs pairs = new UnreachablePairs(Nanos.ofMillis(800), nowNanos);
  private ClusterState state = ClusterState.EMPTY;
  private long version;

  @BeforeEach
  void registerNodes() {
    nodes.forEach(node -> setOnline(node, true));
  }

  @Test
  void ignoresReportsAboutNodesThatTheNewMasterHasNeverHeard() {
    unreachablePeers.put(others.getFirst(), zone);

    runMillis(2000, others);

    assertThat(evictedNodes).isEmpty();
  }

  @Test
  void evictsTheZoneAlthoughTheFirstReportIsOfOneHealthyNode() {
    unreachablePeers.put(others.getFirst(), zone);
    runMillis(400, nodes);
    others.forEach(node -> unreachablePeers.put(node, zone));

    runMillis(2000, nodes);

    assertThat(evictedNodes).containsExactlyInAnyOrderElementsOf(zone);
    assertThat(zone).allMatch(pairs::isQuarantined);
    unreachablePeers.clear();
    runMillis(100, nodes);
    assertThat(zone).noneMatch(pairs::isQuarantined);
  }

  @Test
  void nodeThatAnEarlierMasterMarkedOfflineGetsTheGracePeriodAfterItsRejoin() {
    NodeIdentity returned = zone.getFirst();
    setOnline(returned, false);
    unreachablePeers.put(returned, others);
    runMillis(200, nodes);
    setOnline(returned, true);

    runMillis(11_000, nodes);
    assertThat(evictedNodes).isEmpty();

    runMillis(2000, nodes);
    assertThat(evictedNodes).containsExactly(returned);
  }

  @Test
  void keepsNodesWithLastCopiesAndDoesNotBlameTheirPeers() {
    zone.forEach(node -> addShard(List.of(node)));
    others.forEach(node -> unreachablePeers.put(node, zone));

    runMillis(5000, nodes);

    assertThat(evictedNodes).isEmpty();
    assertThat(pairs.listIsolatedProcesses()).containsExactlyInAnyOrderElementsOf(zone);
    unreachablePeers.clear();
    runMillis(TICK_MILLIS, nodes);
    assertThat(pairs.listIsolatedProcesses()).isEmpty();
  }

  @Test
  void isolatedNodeDoesNotShortenTheCollectionOfLaterReports() {
    addShard(List.of(zone.getLast()));
    unreachablePeers.put(zone.getLast(), others);
    runMillis(5000, nodes);
    unreachablePeers.put(others.getFirst(), others.subList(1, 4));

    runMillis(400, nodes);

    assertThat(evictedNodes).isEmpty();
    assertThat(pairs.listIsolatedProcesses()).containsExactly(zone.getLast());
  }

  @Test
  void lateNodeIsEvictedOnlyAfterALastingIsolation() {
    lateNodes.add(zone.getFirst());
    unreachablePeers.put(zone.getFirst(), others);

    runMillis(700, nodes);
    assertThat(pairs.listIsolatedProcesses()).containsExactly(zone.getFirst());
    runMillis(9000, nodes);
    assertThat(evictedNodes).isEmpty();

    runMillis(2000, nodes);
    assertThat(evictedNodes).containsExactly(zone.getFirst());
  }

  @Test
  void evictsOnlyOneOfTheTwoNodesOfAShard() {
    addShard(zone.subList(0, 2));
    others.forEach(node -> unreachablePeers.put(node, zone));

    runMillis(5000, nodes);

    assertThat(evictedNodes).containsExactlyInAnyOrder(zone.get(0), zone.get(2));
  }

  @Test
  void repeatedQuarantinesLastLongerUnlessAShardWaitsForTheNode() {
    NodeIdentity flapping = zone.getFirst();
    addShard(List.of(flapping, others.getFirst()));
    for (long minimumMillis : List.of(0L, 5000L, 10_000L)) {
      evictNode(flapping);
      runMillis(minimumMillis - TICK_MILLIS, nodes);
      assertThat(pairs.isQuarantined(flapping)).isTrue();
      runMillis(TICK_MILLIS, nodes);
      assertThat(pairs.isQuarantined(flapping)).isFalse();
      setOnline(flapping, true);
    }

    evictNode(flapping);
    setOnline(others.getFirst(), false);
    runMillis(TICK_MILLIS, nodes);

    assertThat(pairs.isQuarantined(flapping)).isFalse();
  }

  /** Cuts {@code node} off until the tick of its eviction. */
  private void evictNode(NodeIdentity node) {
    evictedNodes.clear();
    unreachablePeers.put(node, others);
    for (int tick = 0; tick < 20 && evictedNodes.isEmpty(); tick++) {
      runMillis(TICK_MILLIS, nodes);
    }
    assertThat(evictedNodes).containsExactly(node);
    unreachablePeers.clear();
  }

  /** Adds an index of one shard, with an in-sync copy on each of {@code holders}. */
  private void addShard(List<NodeIdentity> holders) {
    ModelMaster master = new ModelMaster(++version);
    IndexUuid index = master.createIndex("listings-" + version, 1, holders.size() - 1);
    StateBuilder builder = new StateBuilder(state);
    builder.applyChange(new StateChange.PutIndex(master.getState().getIndex(index).metadata()));
    List<ShardCopy> copies =
        holders.stream()
            .map(node -> new ShardCopy(node.id().value(), node.id(), node.bootId(), 0))
            .toList();
    builder.applyChange(
        new StateChange.PutShard(
            new ShardId(index, 0), ShardRouting.UNASSIGNED.withCopies(copies)));
    state = builder.getState();
  }

  /** Each of {@code heardNodes} sends a heartbeat in each tick. */
  private void runMillis(long millis, List<NodeIdentity> heardNodes) {
    for (long elapsedMillis = 0; elapsedMillis < millis; elapsedMillis += TICK_MILLIS) {
      for (NodeIdentity node : heardNodes) {
        pairs.recordHeartbeat(
            state, node, unreachablePeers.getOrDefault(node, List.of()), nowNanos);
      }
      nowNanos += Nanos.ofMillis(TICK_MILLIS);
      NodeInfo faultyNode =
          pairs.quarantineFaultyNode(
              state, _ -> false, node -> lateNodes.contains(node.identity()), nowNanos);
      if (faultyNode != null) {
        evictedNodes.add(faultyNode.identity());
        setOnline(faultyNode.identity(), false);
      }
    }
  }

  private void setOnline(NodeIdentity node, boolean online) {
    NodeInfo info =
        new NodeInfo(node, node.address().host(), node.address(), "", false, true, online, false);
    StateBuilder builder = new StateBuilder(state);
    builder.applyChange(new StateChange.PutNode(info.withStatus(online, ++version)));
    state = builder.getState();
  }
}
