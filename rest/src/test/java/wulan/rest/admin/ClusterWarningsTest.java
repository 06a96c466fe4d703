package wulan.rest.admin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import wulan.runtime.Json;
import wulan.runtime.NodeId;
import wulan.runtime.NodeIdentity;
import wulan.runtime.disk.Disk;
import wulan.runtime.network.NodeAddress;
import wulan.state.ClusterState;
import wulan.state.StateBuilder;
import wulan.state.StateChange;
import wulan.state.backup.BackupChange;
import wulan.state.backup.SnapshotPolicy;
import wulan.state.backup.SnapshotSpec;
import wulan.state.lease.Grantor;
import wulan.state.lease.GrantorGroup;
import wulan.state.lease.GrantorTable;
import wulan.state.node.NodeInfo;

/** Four registered masters, of which the last is offline. */
class ClusterWarningsTest {
  private final StateBuilder builder = new StateBuilder(ClusterState.EMPTY);
  private final List<NodeInfo> masters =
      IntStream.range(0, 4).mapToObj(ClusterWarningsTest::createMaster).toList();

  @BeforeEach
  void registerMasters() {
    masters.forEach(master -> builder.applyChange(new StateChange.PutNode(master)));
  }

  @Test
  void offlineMasterIsMissingUnlessTheStateShowsThatItIsNoVoter() {
    setVoters(masters);
    assertThat(ClusterWarnings.listMissingVoters(builder.getState())).containsExactly("master-3");

    setVoters(masters.subList(0, 3));

    assertThat(ClusterWarnings.listMissingVoters(builder.getState())).isEmpty();
    assertThat(ClusterWarnings.listAvailableVoters(builder.getState())).hasSize(3);
  }

  @Test
  void voterStaysMissingAfterItIsForgotten() {
    setVoters(masters.subList(1, 4));

    builder.applyChange(new StateChange.RemoveNode(masters.getLast().getId()));

    assertThat(ClusterWarnings.listMissingVoters(builder.getState())).containsExactly("m3:9700");
    assertThat(ClusterWarnings.listAvailableVoters(builder.getState())).hasSize(2);
  }

  @Test
  void diskIsFullBelowATenthOfFreeSpaceOnAnOnlineNode() {
    Map<NodeId, NodeStats> stats =
        Map.of(
            masters.get(0).getId(), createStats(99),
            masters.get(1).getId(), createStats(101),
            masters.get(3).getId(), createStats(0));

    assertThat(ClusterWarnings.listNodesWithFullDisk(builder.getState(), stats))
        .containsExactly("master-0");
  }

  @Test
  void snapshotIsOldAfterAFailureOrAfterTheSecondScheduledTime() {
    long hourMillis = 3_600_000;
    putPolicy(createHourlyPolicy("failed").withLastStart(2 * hourMillis, "disk full"));
    putPolicy(
        createHourlyPolicy("stalled")
            .withLastStart(2 * hourMillis, null)
            .withLastSuccess(hourMillis));

    assertThat(ClusterWarnings.listPoliciesWithOldSnapshot(builder.getState(), 3 * hourMillis))
        .containsExactly("failed");
    assertThat(ClusterWarnings.listPoliciesWithOldSnapshot(builder.getState(), 3 * hourMillis + 1))
        .containsExactly("failed", "stalled");
  }

  private void putPolicy(SnapshotPolicy policy) {
    builder.applyChange(
        new StateChange.ChangeBackups(new BackupChange.PutPolicy(policy.name(), policy)));
  }

  private static SnapshotPolicy createHourlyPolicy(String name) {
    SnapshotSpec spec =
        new SnapshotSpec("backups", List.of(), false, false, false, Json.createObject());
    return new SnapshotPolicy(name, "", spec, "0 * * * *", "UTC", 1, 10, Long.MAX_VALUE, 0, null);
  }

  private static NodeStats createStats(long freeBytes) {
    return new NodeStats(
        1, "25", 0, 0, 0, 0, 0, 0, 0, 0, List.of(), new Disk.Usage(1000, freeBytes));
  }

  private void setVoters(List<NodeInfo> voters) {
    List<Grantor> members =
        voters.stream().map(node -> Grantor.createGrantor(node.identity())).toList();
    GrantorGroup group = new GrantorGroup(GrantorGroup.Kind.VOTERS, members, 1, 0);
    builder.applyChange(new StateChange.PutGrantors(new GrantorTable(List.of(group), 0)));
  }

  private static NodeInfo createMaster(int index) {
    NodeAddress address = new NodeAddress("m" + index, 9700);
    NodeIdentity identity = new NodeIdentity(new NodeId(index + 1), 1, address);
    return new NodeInfo(identity, "master-" + index, address, "", true, false, index < 3, false);
  }
}
