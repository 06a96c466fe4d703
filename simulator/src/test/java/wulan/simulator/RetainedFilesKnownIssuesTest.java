package wulan.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import wulan.runtime.Nanos;
import wulan.runtime.NodeId;
import wulan.runtime.ShardId;
import wulan.simulator.cluster.NodeProcess;
import wulan.state.node.ForgetNodeRequest;
import wulan.state.shard.AcceptDataLossRequest;

class RetainedFilesKnownIssuesTest {
  private final LeaseFixture fixture = new LeaseFixture(1, 5);

  @Test
  @ExpectedToFail(
      value = "A join drops the node's entry of retained files until its first report.",
      withExceptions = AssertionError.class)
  void nodeThatCrashesBeforeItsFirstReportIsForgottenOnlyOnConfirmation() {
    NodeId nodeId = retainFilesOfFormerPrimary();
    fixture.stopNode(fixture.primary);
    fixture.simulation.runFor(Nanos.ofSeconds(5));
    fixture.startNode(fixture.primary);
    fixture.simulation.runUntil(
        () -> fixture.getState().getNode(nodeId).online(), Nanos.ofSeconds(30));
    fixture.stopNode(fixture.primary);
    fixture.simulation.runFor(Nanos.ofSeconds(10));

    fixture.checked.admin.submitRequest(
        fixture.replica.getProcess(), new ForgetNodeRequest(List.of(nodeId), false), _ -> {});
    fixture.checked.waitUntilAnswered();

    assertThat(fixture.getState().getNode(nodeId)).as("the node with retained files").isNotNull();
  }

  /** Promotes the stale replica, and returns the node that has the only copy of a write. */
  private NodeId retainFilesOfFormerPrimary() {
    fixture.startCluster(5);
    NodeId nodeId = fixture.getNodeInfo(fixture.primary).getId();
    ShardId shardId = new ShardId(fixture.index.uuid(), 0);
    fixture.stopNode(fixture.replica);
    fixture.writeDocument(fixture.primary);
    fixture.simulation.runFor(Nanos.ofSeconds(5));
    fixture.stopNode(fixture.primary);
    fixture.startNode(fixture.replica);
    fixture.simulation.runFor(Nanos.ofSeconds(10));
    NodeProcess target = fixture.replica.getProcess();
    fixture.checked.checker.abandonHistory(shardId);
    fixture.checked.admin.submitRequest(
        target,
        AcceptDataLossRequest.createRequest(fixture.getState(), shardId, target.getIdentity().id()),
        _ -> {});
    fixture.simulation.runFor(Nanos.ofSeconds(5));
    fixture.startNode(fixture.primary);
    fixture.simulation.runUntil(
        () -> fixture.getRouting().findRetainedFiles(nodeId) != null, Nanos.ofSeconds(30));
    return nodeId;
  }
}
