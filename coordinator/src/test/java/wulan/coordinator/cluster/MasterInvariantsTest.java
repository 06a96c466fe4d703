package wulan.coordinator.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import wulan.coordinator.cluster.ControlPlaneCluster.ApplyChanges;
import wulan.coordinator.cluster.ControlPlaneCluster.ApplyUncheckedChanges;
import wulan.coordinator.cluster.ControlPlaneCluster.Node;
import wulan.runtime.IndexUuid;
import wulan.state.ClusterState;
import wulan.state.MasterClient;
import wulan.state.MasterRequest;
import wulan.state.StateChange;
import wulan.state.StateChange.PutIndex;
import wulan.state.index.Alias;
import wulan.state.index.IndexBlock;
import wulan.state.index.IndexMetadata;
import wulan.state.job.IndexSwap;
import wulan.state.job.IndexSwap.Phase;

/** {@link ApplyChanges} stands for a handler that omits a check. */
class MasterInvariantsTest {
  private final ControlPlaneCluster cluster = ControlPlaneCluster.startCluster(1, 3, 1);
  private final Node client = cluster.dataNodes.getFirst();

  @Test
  void refusesAmbiguousNames() {
    applyChanges(new PutIndex(addWriteAlias(createIndex("cars"), "all")));

    assertRefused("several write indices", new PutIndex(addWriteAlias(createIndex("vans"), "all")));
    assertRefused("both an alias and an index", new PutIndex(createIndex("all")));
    assertRefused(
        "both an alias and an index", new PutIndex(addWriteAlias(createIndex("vans"), "cars")));
    assertRefused("several indices have the name", new PutIndex(createIndex("cars")));
  }

  @Test
  void refusesCopiesBeyondTheLimit() {
    client.setCopyLimit(1);

    assertRefused(
        "copy limit",
        new PutIndex(
            ControlPlaneCluster.createMetadata(
                new ControlPlaneCluster.AddIndex(new IndexUuid(99), "cars", 5))));
  }

  @Test
  void refusesTheDeletionOfAReadOnlyIndex() {
    IndexMetadata index = createIndex("cars").withBlock(IndexBlock.READ_ONLY);
    applyChanges(new PutIndex(index));

    assertRefused("read-only index", new StateChange.RemoveIndex(index.uuid()));
  }

  @Test
  void refusesASwapThatLosesABlock() {
    IndexMetadata source = createIndex("cars-1").withBlock(IndexBlock.WRITE);
    IndexMetadata destination = createIndex("cars-2");
    applyChanges(setPhase(source, Phase.HELD), setPhase(destination, Phase.FILLING));

    assertRefused(
        "lacks a block", setPhase(source, Phase.REPLACED), setPhase(destination, Phase.OPENING));
  }

  @Test
  void changesAndRepairsAStateThatAlreadyBreaksARule() {
    IndexMetadata cars = addWriteAlias(createIndex("cars"), "all");
    IndexMetadata vans = addWriteAlias(createIndex("vans"), "all");
    submitRequest(new ApplyUncheckedChanges(List.of(new PutIndex(cars), new PutIndex(vans))));

    applyChanges(
        new PutIndex(cars.withBlock(IndexBlock.WRITE)), new PutIndex(createIndex("boats")));
    applyChanges(new PutIndex(vans.withAliases(new TreeMap<>())));

    assertThat(client.getState().getAliasedIndices("all")).hasSize(1);
  }

  private void assertRefused(String reason, StateChange... changes) {
    ClusterState before = client.getState();

    assertThatThrownBy(() -> applyChanges(changes)).hasMessageContaining(reason);

    cluster.awaitConvergence();
    assertThat(client.getState().indices()).isEqualTo(before.indices());
  }

  private void applyChanges(StateChange... changes) {
    submitRequest(new ApplyChanges(List.of(changes)));
  }

  private void submitRequest(MasterRequest request) {
    client.submitRequest(request, MasterClient.Completion.ACKNOWLEDGED);
  }

  private IndexMetadata createIndex(String name) {
    return ControlPlaneCluster.createMetadata(cluster.createAddIndex(name));
  }

  private static PutIndex setPhase(IndexMetadata index, Phase phase) {
    return new PutIndex(index.withSwap(new IndexSwap(1, phase, 1, 1)));
  }

  private static IndexMetadata addWriteAlias(IndexMetadata index, String name) {
    return index.withAliases(
        new TreeMap<>(Map.of(name, new Alias(name, null, null, null, true, null))));
  }
}
