package wulan.coordinator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import wulan.coordinator.cluster.ControlPlaneCluster.Node;
import wulan.runtime.Callback;
import wulan.runtime.IndexUuid;
import wulan.runtime.Json;
import wulan.runtime.NodeRuntime;
import wulan.runtime.WulanException;
import wulan.state.CreateIndexRequest;
import wulan.state.IndexMetadata;
import wulan.state.IndexValidator;
import wulan.state.MasterClient;
import wulan.state.Settings;

/** The master commits other changes while the slow part of a validation runs. */
class DeferredValidationTest {
  private final ControlPlaneCluster cluster = ControlPlaneCluster.startCluster(1, 1, 1);
  private final List<String> preparedNames = new ArrayList<>();
  private final List<String> outcomes = new ArrayList<>();

  @Test
  void servesOtherRequestsDuringAPreparation() {
    cluster.validator = new PreparingValidator();
    cluster.awaitLeader().restartNode();
    Node master = cluster.awaitLeader();
    master.machine.setPoolStalled(NodeRuntime.Pool.BACKGROUND, true);
    submitCreation(master, 101, "invalid");
    submitCreation(master, 102, "slow");

    master.addIndex("other");
    assertThat(outcomes).isEmpty();

    master.machine.setPoolStalled(NodeRuntime.Pool.BACKGROUND, false);
    cluster.simulation.runUntil(() -> outcomes.size() == 2, ControlPlaneCluster.TIMEOUT_NANOS);
    assertThat(outcomes).containsExactlyInAnyOrder("invalid 400", "slow created");
    assertThat(preparedNames).containsExactlyInAnyOrder("invalid", "slow");
    assertThat(master.hasIndex("slow")).isTrue();
    assertThat(master.hasIndex("invalid")).isFalse();
  }

  private void submitCreation(Node client, long uuid, String name) {
    client
        .service
        .getMasterClient()
        .submitRequest(
            new CreateIndexRequest(
                new IndexUuid(uuid), name, Settings.EMPTY, Json.createObject(), List.of()),
            MasterClient.Completion.ACKNOWLEDGED,
            ControlPlaneCluster.TIMEOUT_NANOS,
            Callback.createCallback(
                _ -> outcomes.add(name + " created"),
                failure -> outcomes.add(name + " " + failure.getFailure().status())));
  }

  private final class PreparingValidator implements IndexValidator {
    @Override
    public void validateIndex(IndexMetadata index) {
      assertThat(preparedNames).contains(index.name());
    }

    @Override
    public Supplier<?> findPreparation(IndexMetadata index, boolean newAnalysis) {
      if (preparedNames.contains(index.name())) {
        return null;
      }
      return () -> {
        preparedNames.add(index.name());
        if (index.name().equals("invalid")) {
          throw WulanException.createIllegalArgument("the analyzer is invalid");
        }
        return index;
      };
    }
  }
}
