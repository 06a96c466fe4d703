package wulan.coordinator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wulan.coordinator.cluster.ControlPlaneCluster.ApplyChanges;
import wulan.coordinator.cluster.ControlPlaneCluster.Node;
import wulan.master.protocol.MasterCalls;
import wulan.runtime.Callback;
import wulan.runtime.Nanos;
import wulan.runtime.network.Rpc;
import wulan.state.Credential;
import wulan.state.MasterClient;
import wulan.state.StateChange;
import wulan.state.job.Job;

class RevokedCredentialTest {
  /** The credential is kept, deleted, or replaced by one with the same name. */
  @ParameterizedTest
  @CsvSource({"hash,200", ",401", "other,401"})
  void requestThatWaitsOnACutOffNodeNeedsItsCredential(String laterHash, int expectedStatus) {
    ControlPlaneCluster cluster = ControlPlaneCluster.startCluster(1, 1, 3);
    Node sender = cluster.dataNodes.getLast();
    Node operator = cluster.dataNodes.getFirst();
    putCredential(operator, "hash");
    cluster.network.partitionNetwork(
        List.of(sender.getAddress()),
        cluster.nodes.stream().filter(node -> node != sender).map(Node::getAddress).toList());
    List<Integer> statuses = new ArrayList<>();
    sender
        .service
        .getMasterClient()
        .bindCredential(new Job.CredentialId("site", "hash"))
        .submitRequest(
            cluster.createAddIndex("listings"),
            MasterClient.Completion.APPLIED_LOCALLY,
            Nanos.ofSeconds(60),
            Callback.createCallback(
                _ -> statuses.add(200), failure -> statuses.add(failure.getFailure().status())));

    putCredential(operator, laterHash);
    cluster.network.healPartitions();
    cluster.runUntil(() -> !statuses.isEmpty());

    assertThat(statuses).containsExactly(expectedStatus);
    assertThat(sender.hasIndex("listings")).isEqualTo(expectedStatus == 200);
  }

  @Test
  void masterOfAnUnfinalizedClusterRefusesADeletedCredential() {
    ControlPlaneCluster cluster = new ControlPlaneCluster(1, 1, 3, false);
    cluster.nodes.forEach(Node::startNode);
    cluster.masters.forEach(node -> node.master.setInitialFormatVersion(4));
    cluster.awaitConvergence();
    Node sender = cluster.dataNodes.getLast();
    List<Integer> statuses = new ArrayList<>();

    sender
        .service
        .getMasterClient()
        .bindCredential(new Job.CredentialId("deleted", "hash"))
        .submitRequest(
            cluster.createAddIndex("listings"),
            MasterClient.Completion.APPLIED_LOCALLY,
            Nanos.ofSeconds(60),
            Callback.createCallback(
                _ -> statuses.add(200), failure -> statuses.add(failure.getFailure().status())));
    cluster.runUntil(() -> !statuses.isEmpty());

    assertThat(statuses).containsExactly(401);
  }

  @ParameterizedTest
  @CsvSource({"hash,true", ",false", "other,false"})
  void cutOffNodeOfAnUnfinalizedClusterRepeatsOnlyAnAuthorizedRequest(
      String laterHash, boolean expectsIndex) {
    assertThat(createsIndexInUnfinalizedCluster("site", laterHash, false)).isEqualTo(expectsIndex);
  }

  /** A request of a credential that has stayed is submitted anew after the deletion of another. */
  @ParameterizedTest
  @CsvSource({"site,false", "other,true"})
  void masterOfAnUnfinalizedClusterRefusesADelayedMessage(
      String deletedName, boolean expectsIndex) {
    assertThat(createsIndexInUnfinalizedCluster(deletedName, null, true)).isEqualTo(expectsIndex);
  }

  /** The sender is cut off during the change of its credential, or only its message is late. */
  private static boolean createsIndexInUnfinalizedCluster(
      String changedName, String laterHash, boolean delaysMessage) {
    ControlPlaneCluster cluster = new ControlPlaneCluster(1, 1, 3, false);
    cluster.nodes.forEach(Node::startNode);
    cluster.masters.forEach(node -> node.master.setInitialFormatVersion(4));
    cluster.awaitConvergence();
    Node sender = cluster.dataNodes.getLast();
    Node operator = cluster.dataNodes.getFirst();
    putCredential(operator, "hash");
    putCredential(operator, "other", "hash");
    cluster.simulation.runFor(Nanos.ofSeconds(1));
    if (delaysMessage) {
      cluster.network.addDelayRule(
          (source, _, message) ->
              source.equals(sender.getAddress())
                      && message instanceof Rpc.Call call
                      && call.request() instanceof MasterCalls.Submit
                  ? Nanos.ofMillis(300)
                  : 0);
    } else {
      cluster.network.partitionNetwork(
          List.of(sender.getAddress()),
          cluster.nodes.stream().filter(node -> node != sender).map(Node::getAddress).toList());
    }
    sender
        .service
        .getMasterClient()
        .bindCredential(new Job.CredentialId("site", "hash"))
        .submitRequest(
            cluster.createAddIndex("listings"),
            MasterClient.Completion.APPLIED_LOCALLY,
            Nanos.ofSeconds(60),
            Callback.createCallback(_ -> {}, _ -> {}));
    cluster.simulation.runFor(Nanos.ofMillis(100));

    putCredential(operator, changedName, laterHash);
    cluster.network.healPartitions();
    cluster.simulation.runFor(Nanos.ofSeconds(30));
    return operator.hasIndex("listings");
  }

  private static void putCredential(Node node, String secretHash) {
    putCredential(node, "site", secretHash);
  }

  private static void putCredential(Node node, String name, String secretHash) {
    Credential credential = secretHash == null ? null : new Credential(secretHash, List.of());
    node.submitRequest(
        new ApplyChanges(List.of(new StateChange.PutCredential(name, credential))),
        MasterClient.Completion.ACKNOWLEDGED);
  }
}
