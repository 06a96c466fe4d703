package wulan.coordinator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import wulan.consensus.LogEntry;
import wulan.consensus.MoveConsent;
import wulan.consensus.RaftListener;
import wulan.consensus.RaftNode;
import wulan.consensus.Snapshot;
import wulan.coordinator.cluster.ControlPlaneCluster.Node;
import wulan.runtime.NodeRuntime;
import wulan.runtime.codec.FormatVersions;
import wulan.state.StateChange;
import wulan.state.StateDelta;

/** A copy of an upgraded cluster's only master runs while a witness restarts. */
class CopiedMasterTest {
  private static final class NoOpListener implements RaftListener {
    @Override
    public void onSnapshot(Snapshot snapshot) {}

    @Override
    public void onCommitted(List<LogEntry> entries) {}

    @Override
    public void onLeadershipStarted(long term) {}

    @Override
    public void onLeadershipEnded() {}

    @Override
    public void onProposalNeeded() {}
  }

  private final ControlPlaneCluster cluster = new ControlPlaneCluster(4, 1, 2, false);
  private final Node master = cluster.masters.getFirst();

  /** The log has format version 2, so the master finalizes once all nodes have joined. */
  @BeforeEach
  void startUpgradedCluster() throws IOException {
    NodeRuntime runtime = master.machine.startProcess();
    RaftNode raft = new RaftNode(runtime, master.listedMasters, new NoOpListener());
    cluster.runUntil(() -> raft.getStatus().leaderId() != null);
    StateChange change =
        new StateChange.SetMaster(1, runtime.getIdentity().id(), master.clusterName, 1);
    byte[] entry = StateDelta.encodeEntry(List.of(change), FormatVersions.BASE);
    raft.proposeEntry(raft.getStatus().term(), entry);
    cluster.runSeconds(1);
    master.restartNode();
    cluster.dataNodes.forEach(Node::startNode);
    cluster.awaitConvergence();
    assertThat(master.getState().formatVersion()).isEqualTo(FormatVersions.getLatest());
  }

  @Test
  void originalRestartsAfterTheFinalization() throws IOException {
    assertOriginalOutlivesItsCopy();
  }

  private void assertOriginalOutlivesItsCopy() throws IOException {
    master.addIndex("listings");
    master.machine.setPaused(true);
    Node copy = cluster.createCopy(master);
    copy.listedMasters = List.of(copy.getAddress());
    // Without this false confirmation, the copy would send no mark.
    MoveConsent.confirmMove(copy.machine.getDisk().getRoot(), master.getId());
    copy.startNode();
    cluster.runSeconds(5);
    cluster.dataNodes.getLast().restartNode();
    cluster.runSeconds(5);
    copy.machine.killProcess();

    master.machine.setPaused(false);
    master.restartNode();
    cluster.runSeconds(10);

    assertThat(master.machine.getHaltReason()).isNull();
    cluster.awaitConvergence();
  }
}
