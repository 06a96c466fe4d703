package wulan.coordinator.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import wulan.runtime.Nanos;
import wulan.runtime.network.Lane;
import wulan.runtime.network.Request;
import wulan.runtime.network.Rpc;
import wulan.state.witness.WalMark;

class WalMarkStoreTest {
  private final ControlPlaneCluster cluster = ControlPlaneCluster.startCluster(1, 1, 1);
  private final ControlPlaneCluster.Node witness = cluster.masters.getFirst();

  @Test
  void fenceAdmitsALowerStateVersionOnlyAfterARollback() throws IOException {
    WalMarkStore.registerHandlers(witness.runtime, witness.service.getClusterView());
    callWitness(new WalMark.Read(witness.getId(), 1, new WalMark.Version(0, 300)));

    assertThatThrownBy(() -> storeMark(new WalMark.Version(0, 20)))
        .hasMessageContaining("has joined");
    assertThat(storeMark(new WalMark.Version(1, 20)).walPosition()).isEqualTo(4096);

    callWitness(new WalMark.Read(witness.getId(), 1, new WalMark.Version(1, 30)));
    assertThatThrownBy(() -> storeMark(new WalMark.Version(0, 400)))
        .hasMessageContaining("has joined");
  }

  private WalMark storeMark(WalMark.Version version) {
    return callWitness(new WalMark.Store(witness.getId(), version, 4096));
  }

  private WalMark callWitness(Request<WalMark> request) {
    Rpc rpc = cluster.dataNodes.getFirst().runtime.getLane(Lane.Kind.DATA).rpc();
    return cluster.simulation.awaitResult(
        callback -> rpc.callNode(witness.getAddress(), request, Nanos.ofSeconds(1), callback),
        ControlPlaneCluster.TIMEOUT_NANOS);
  }
}
