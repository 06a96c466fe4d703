package wulan.coordinator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import wulan.coordinator.cluster.ControlPlaneCluster.Node;
import wulan.master.protocol.Publication;
import wulan.master.protocol.SnapshotCodec;
import wulan.runtime.Callback;
import wulan.runtime.Cancellable;
import wulan.runtime.Ids;
import wulan.runtime.IndexUuid;
import wulan.runtime.Nanos;
import wulan.runtime.NodeId;
import wulan.runtime.ShardId;
import wulan.runtime.codec.FormatVersions;
import wulan.runtime.codec.MessageTypes;
import wulan.runtime.network.Message;
import wulan.runtime.network.NodeAddress;
import wulan.runtime.network.Rpc;
import wulan.state.MasterClient;
import wulan.state.StateChange;
import wulan.state.shard.ShardCopy;
import wulan.state.shard.ShardRouting;

/** S1 at Wulan Market's counts: 3 masters, 400 data nodes and 24,000 shard copies. */
class PublicationScaleTest {
  private static final int DATA_NODE_COUNT = 400;
  private static final int INDEX_COUNT = 120;
  private static final int SHARD_COUNT = 100;

  private final ControlPlaneCluster cluster = new ControlPlaneCluster(1, 3, DATA_NODE_COUNT, false);
  private final SplittableRandom random = new SplittableRandom(1);
  private long masterBytes;

  /** The nodes that the leader calls in each commit, because they store its witness marks. */
  private final Set<NodeAddress> markWitnesses = new HashSet<>();

  /** Scenarios 36 and 37. */
  @Test
  void joinsChangesAndAnUnreadSocketCauseNoElectionAndNoFullState() throws IOException {
    cluster.masters.forEach(Node::startNode);
    Node leader = cluster.awaitLeader();
    long term = cluster.getTerm();
    ShardId shardId = createIndices(leader);
    int fullStateBytes = SnapshotCodec.encodeState(leader.getState()).length;
    assertThat(fullStateBytes).isLessThan(1_000_000);

    long versionBeforeJoins = leader.getState().version();
    cluster.dataNodes.forEach(Node::startNode);
    long joinMillis = cluster.runUntil(() -> leader.getState().nodes().size() == 403);
    cluster.awaitConvergence();
    cluster.runSeconds(2);
    assertThat(leader.getState().version() - versionBeforeJoins)
        .as("versions for 400 joins")
        .isLessThan(DATA_NODE_COUNT / 2);
    assertThat(leader.master.getStats().snapshotBytes()).isZero();

    cluster.network.addFilter(
        (source, destination, message) -> {
          if (source.equals(leader.getAddress()) && message instanceof Rpc.Call) {
            markWitnesses.add(destination);
          }
          if (source.equals(leader.getAddress()) && message instanceof Publication) {
            masterBytes +=
                MessageTypes.CODEC.encodeValue(message, FormatVersions.getLatest()).length;
          }
          return true;
        });
    long startNanos = cluster.simulation.getNanos();
    leader.submitRequest(
        new ControlPlaneCluster.PutRouting(shardId, createRouting(0)),
        MasterClient.Completion.ACKNOWLEDGED);
    long changeMillis = Nanos.toMillis(cluster.simulation.getNanos() - startNanos);
    long bytesPerNode = masterBytes / 402;
    assertThat(changeMillis).isLessThan(100);
    assertThat(bytesPerNode).isBetween(1L, 300L);

    sendChangesPastAnUnreadSocket(leader, shardId);
    assertThat(cluster.getTerm()).isEqualTo(term);

    long snapshotCount = countSnapshots();
    leader.machine.killProcess();
    cluster.awaitConvergence();
    assertThat(countSnapshots()).as("snapshots after an election").isEqualTo(snapshotCount);
    assertLeasesLastWithoutMasters();
    System.out.printf(
        Locale.ROOT,
        "full state %d bytes; 400 joins %d ms; one change %d bytes a node, %d ms%n",
        fullStateBytes,
        joinMillis,
        bytesPerNode,
        changeMillis);
  }

  @Test
  void pausedMarkWitnessGetsFewMessages() {
    ControlPlaneCluster smallCluster = ControlPlaneCluster.startCluster(1, 3, 12);
    NodeAddress leaderAddress = smallCluster.awaitLeader().getAddress();
    List<NodeAddress> calledAddresses = new ArrayList<>();
    Cancellable recorder =
        smallCluster.network.addFilter(
            (source, destination, message) -> {
              if (source.equals(leaderAddress) && message instanceof Rpc.Call) {
                calledAddresses.add(destination);
              }
              return true;
            });
    smallCluster
        .awaitLeader()
        .submitRequest(smallCluster.createAddIndex("first"), MasterClient.Completion.ACKNOWLEDGED);
    recorder.cancelTask();
    Node witness =
        smallCluster.dataNodes.stream()
            .filter(node -> calledAddresses.contains(node.getAddress()))
            .findFirst()
            .orElseThrow();
    witness.machine.setPaused(true);
    Map<NodeAddress, Integer> unreadCounts = new HashMap<>();
    smallCluster.network.addFilter(
        (source, destination, _) -> {
          if (destination.equals(witness.getAddress())) {
            unreadCounts.merge(source, 1, Integer::sum);
          }
          return true;
        });

    for (int number = 0; number < 80; number++) {
      smallCluster
          .awaitLeader()
          .addIndexAsync("index-" + number, MasterClient.Completion.APPLIED_LOCALLY);
      smallCluster.simulation.runFor(Nanos.ofMillis(50));
    }

    assertThat(unreadCounts.values()).allMatch(count -> count < 20);
  }

  private void sendChangesPastAnUnreadSocket(Node leader, ShardId shardId) {
    Node frozen =
        cluster.dataNodes.reversed().stream()
            .filter(node -> !markWitnesses.contains(node.getAddress()))
            .findFirst()
            .orElseThrow();
    frozen.machine.setPaused(true);
    Map<NodeAddress, Integer> unreadCounts = new HashMap<>();
    List<Message> unreadMessages = new ArrayList<>();
    Cancellable filter =
        cluster.network.addFilter(
            (source, destination, message) -> {
              if (destination.equals(frozen.getAddress())) {
                unreadCounts.merge(source, 1, Integer::sum);
                unreadMessages.add(message instanceof Rpc.Call call ? call.request() : message);
              }
              return true;
            });
    AtomicInteger completedCount = new AtomicInteger();
    for (int i = 0; i < 300; i++) {
      cluster
          .dataNodes
          .get(i)
          .service
          .getMasterClient()
          .submitRequest(
              new ControlPlaneCluster.PutRouting(shardId, createRouting(i)),
              MasterClient.Completion.APPLIED_LOCALLY,
              Nanos.ofSeconds(1),
              Callback.createCallback(_ -> completedCount.incrementAndGet(), _ -> {}));
      cluster.simulation.runFor(Nanos.ofMillis(10));
      assertThat(leader.master.getStats().queuedRequestCount()).isLessThan(20);
    }
    cluster.runSeconds(1);
    filter.cancelTask();
    assertThat(completedCount).hasValue(300);
    // Besides the master, only the few nodes that check their own isolation send it anything.
    assertThat(unreadCounts).hasSizeLessThan(10).containsKey(leader.getAddress());
    assertThat(unreadCounts.values()).allMatch(count -> count < 20);
    assertThat(unreadMessages).hasSizeLessThan(130);
    assertThat(unreadMessages)
        .extracting(message -> message.getClass().getSimpleName())
        .filteredOn(kind -> !Set.of("Ping", "RenewalQuery", "Probe").contains(kind))
        .as("the messages that are no checks of liveness")
        .hasSizeLessThan(5);
    frozen.machine.setPaused(false);
    cluster.awaitConvergence();
  }

  private void assertLeasesLastWithoutMasters() {
    cluster.masters.forEach(node -> node.machine.killProcess());
    for (int step = 0; step < 60; step++) {
      cluster.simulation.runFor(Nanos.ofMillis(100));
      assertThat(cluster.dataNodes).allMatch(Node::hasLease);
    }
  }

  private long countSnapshots() {
    return cluster.nodes.stream().mapToLong(node -> node.service.getStats().snapshotCount()).sum();
  }

  private ShardId createIndices(Node leader) {
    leader.setCopyLimit(2 * INDEX_COUNT * SHARD_COUNT);
    ShardId shardId = null;
    for (int index = 0; index < INDEX_COUNT; index++) {
      ControlPlaneCluster.AddIndex add =
          new ControlPlaneCluster.AddIndex(
              new IndexUuid(Ids.generateId(random)), "listings-" + index, SHARD_COUNT);
      List<StateChange> changes =
          new ArrayList<>(
              List.of(new StateChange.PutIndex(ControlPlaneCluster.createMetadata(add))));
      for (int number = 0; number < SHARD_COUNT; number++) {
        shardId = new ShardId(add.uuid(), number);
        changes.add(
            new StateChange.PutShard(shardId, createRouting(random.nextInt(DATA_NODE_COUNT))));
      }
      leader.submitRequest(
          new ControlPlaneCluster.ApplyChanges(changes), MasterClient.Completion.APPLIED_LOCALLY);
    }
    cluster.runSeconds(1);
    return shardId;
  }

  /**
   * Returns a started shard with IDs of real length, whose primary is on node {@code nodeIndex}.
   */
  private ShardRouting createRouting(int nodeIndex) {
    List<ShardCopy> copies =
        IntStream.of(nodeIndex, random.nextInt(DATA_NODE_COUNT))
            .mapToObj(SplittableRandom::new)
            .map(
                node ->
                    new ShardCopy(
                        Ids.generateId(random),
                        new NodeId(Ids.generateId(node)),
                        Ids.generateId(node),
                        0))
            .toList();
    return new ShardRouting(1, 2, copies.getFirst().allocationId(), copies);
  }
}
