package wulan.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import wulan.replication.recovery.RecoveryMessages;
import wulan.runtime.Cancellable;
import wulan.runtime.Nanos;
import wulan.runtime.NodeId;
import wulan.runtime.ShardId;
import wulan.runtime.network.Rpc;
import wulan.simulator.cluster.NodeProcess;
import wulan.state.node.ForgetNodeRequest;
import wulan.state.shard.AcceptDataLossRequest;

class RetainedFilesRestartTest {
  private final LeaseFixture fixture = new LeaseFixture(1, 5);

  @Test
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

  @Test
  void filesArePromotedOnlyAfterTheNewProcessHasReportedThem() {
    NodeId nodeId = retainFilesOfFormerPrimary();
    long term = fixture.getRouting().primaryTerm();
    fixture.stopNode(fixture.primary);
    fixture.simulation.runFor(Nanos.ofSeconds(5));
    Cancellable filter =
        fixture.addFilter(
            (_, _, message) ->
                !(message instanceof Rpc.Call call
                    && call.request() instanceof RecoveryMessages.FetchHistory));
    fixture.startNode(fixture.primary);
    fixture.simulation.runFor(Nanos.ofSeconds(10));

    acceptDataLoss(nodeId);
    assertThat(fixture.getRouting().findRetainedFiles(nodeId)).isNotNull();
    assertThat(fixture.getRouting().primaryTerm()).isEqualTo(term);

    filter.cancelTask();
    fixture.simulation.runFor(Nanos.ofSeconds(15));
    acceptDataLoss(nodeId);
    assertThat(fixture.getRouting().findActivePrimary(fixture.getState()).nodeId())
        .isEqualTo(nodeId);
  }

  @Test
  void operatorDiscardsTheFilesOfARestartedNode() {
    NodeId nodeId = retainFilesOfFormerPrimary();
    fixture.stopNode(fixture.primary);
    fixture.startNode(fixture.primary);
    fixture.simulation.runFor(Nanos.ofSeconds(15));

    acceptDataLoss(fixture.replica.getProcess().getIdentity().id());
    fixture.simulation.runFor(Nanos.ofSeconds(15));

    assertThat(fixture.getRouting().findRetainedFiles(nodeId)).isNull();
  }

  private void acceptDataLoss(NodeId nodeId) {
    fixture.checked.admin.submitRequest(
        fixture.replica.getProcess(),
        AcceptDataLossRequest.createRequest(
            fixture.getState(), new ShardId(fixture.index.uuid(), 0), nodeId),
        _ -> {});
    fixture.checked.waitUntilAnswered();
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
