package wulan.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import wulan.api.write.WriteResult;
import wulan.runtime.Nanos;
import wulan.runtime.NodeRuntime;
import wulan.runtime.ShardId;
import wulan.runtime.network.Lane;
import wulan.runtime.network.NodeAddress;
import wulan.simulator.cluster.SimulatedNode;
import wulan.simulator.fault.MessageKinds;
import wulan.simulator.history.WriteCall;
import wulan.state.node.NodeInfo;

/** One loop or disk of a running node is blocked. */
class StalledComponentScenarioTest {
  private static final long BLOCKED_NANOS = Nanos.ofSeconds(3600);

  enum Role {
    LEADER,
    FOLLOWER,
    REPLICA,
    OTHER_DATA_NODE
  }

  private final LeaseFixture fixture = new LeaseFixture(1, 5);

  @Test
  void primaryWithBlockedStoreReadsFailsOver() {
    startCluster();
    long primaryTerm = fixture.getRouting().primaryTerm();
    blockStoreReads(fixture.primary);

    sendGet();
    fixture.simulation.runFor(Nanos.ofSeconds(7));

    assertThat(fixture.getRouting().primaryTerm()).as("primary term").isGreaterThan(primaryTerm);
    assertThat(fixture.getNodeInfo(fixture.primary).problems().stalledComponents())
        .containsExactly("store reads");
    assertThat(fixture.awaitSeqNo(fixture.startWrite(fixture.replica), Nanos.ofSeconds(1))).isOne();
    fixture.simulation.runFor(Nanos.ofSeconds(60));
    assertThat(fixture.getRouting().listActiveCopies(fixture.getState())).hasSize(2);
    assertThat(fixture.getRouting().findCopy(fixture.getNodeInfo(fixture.primary).getId()))
        .as("the copy on the stalled node")
        .isNull();
  }

  @Test
  void lastCopyWithBlockedStoreReadsStaysActive() {
    startCluster();
    blockStoreReads(fixture.primary);
    fixture.stopNode(fixture.replica);

    sendGet();
    fixture.simulation.runFor(Nanos.ofSeconds(10));

    assertThat(fixture.getNodeInfo(fixture.primary).problems().isStalled()).isTrue();
    assertThat(fixture.getRouting().findActivePrimary(fixture.getState())).isNotNull();
  }

  @Test
  void leaderWhosePublicationsAreBlockedIsReplaced() {
    startCluster();
    NodeAddress leader = fixture.getLeader().getAddress();
    fixture.addFilter(
        (source, _, message) -> !(source.equals(leader) && MessageKinds.carriesState(message)));

    fixture.stopNode(fixture.primary);

    assertThat(fixture.awaitSeqNo(fixture.startWrite(fixture.replica), Nanos.ofSeconds(10)))
        .isOne();
    fixture.verifyGuarantees();
  }

  @Test
  void primaryWithALongQueueKeepsItsCopy() {
    startCluster();
    long primaryTerm = fixture.getRouting().primaryTerm();
    fixture.primary.getMachine().setPoolStalled(NodeRuntime.Pool.WRITE, true);

    sendGet();
    fixture.simulation.runFor(Nanos.ofSeconds(25));

    assertThat(fixture.getRouting().primaryTerm()).isEqualTo(primaryTerm);
    assertThat(isNamedByHealth(fixture.primary)).isFalse();
  }

  @ParameterizedTest
  @MethodSource("listLoops")
  void shardFailsOverOrHealthNamesANodeWithAStalledLoop(Role role, Lane.Kind lane) {
    startCluster();
    SimulatedNode stalledNode = selectNode(role);

    stalledNode.getMachine().setLoopStalled(lane, true);

    assertFailsOverOrHealthNamesNode(stalledNode);
  }

  @ParameterizedTest
  @EnumSource(Role.class)
  void shardFailsOverOrHealthNamesANodeWithAStalledDisk(Role role) {
    startCluster();
    SimulatedNode stalledNode = selectNode(role);

    stalledNode.getMachine().setDiskStalled(true);

    assertFailsOverOrHealthNamesNode(stalledNode);
  }

  @ParameterizedTest
  @MethodSource("listLoops")
  void healthNamesANodeWithAStalledLoop(Role role, Lane.Kind lane) {
    startCluster();
    SimulatedNode stalledNode = selectNode(role);

    stalledNode.getMachine().setLoopStalled(lane, true);
    fixture.simulation.runFor(Nanos.ofSeconds(10));

    assertThat(isNamedByHealth(stalledNode)).isTrue();
    stalledNode.getMachine().setLoopStalled(lane, false);
    fixture.simulation.runFor(Nanos.ofSeconds(40));
    assertThat(isNamedByHealth(stalledNode)).isFalse();
    fixture.verifyGuarantees();
  }

  /** A real data node runs its state lane on the control loop. */
  static Stream<Arguments> listLoops() {
    return Stream.of(Role.values())
        .flatMap(
            role ->
                Stream.of(Lane.Kind.CONTROL, Lane.Kind.STATE, Lane.Kind.DATA, Lane.Kind.SEARCH)
                    .filter(
                        lane ->
                            lane != Lane.Kind.STATE || role == Role.LEADER || role == Role.FOLLOWER)
                    .map(lane -> Arguments.of(role, lane)));
  }

  private void startCluster() {
    fixture.startCluster(5);
    fixture.simulation.runFor(Nanos.ofSeconds(2));
  }

  private void assertFailsOverOrHealthNamesNode(SimulatedNode stalledNode) {
    fixture.stopNode(fixture.primary);
    WriteCall write = fixture.startWrite(fixture.otherNodes.getFirst());
    fixture.simulation.runFor(Nanos.ofSeconds(10));

    assertThat(write.getResult() instanceof WriteResult.Success || isNamedByHealth(stalledNode))
        .as("the write has succeeded, or health names the node")
        .isTrue();
  }

  private SimulatedNode selectNode(Role role) {
    return switch (role) {
      case LEADER -> fixture.getLeader();
      case FOLLOWER -> fixture.listFollowers().getFirst();
      case REPLICA -> fixture.replica;
      case OTHER_DATA_NODE -> fixture.otherNodes.getLast();
    };
  }

  private void blockStoreReads(SimulatedNode node) {
    node.getProcess()
        .engine()
        .findStore(new ShardId(fixture.index.uuid(), 0))
        .startFailing(() -> node.getMachine().blockCurrentRead(BLOCKED_NANOS));
  }

  private void sendGet() {
    fixture.checked.documents.getDocuments(
        fixture.otherNodes.getFirst().getProcess(), fixture.index, List.of("b"));
  }

  private boolean isNamedByHealth(SimulatedNode node) {
    NodeInfo info = fixture.getNodeInfo(node);
    return !info.online()
        || info.slow()
        || info.problems().isStalled()
        || info.problems().cannotVote();
  }
}
