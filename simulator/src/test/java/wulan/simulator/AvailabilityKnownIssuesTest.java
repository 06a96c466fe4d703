package wulan.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import wulan.api.document.WriteOptions;
import wulan.runtime.Nanos;
import wulan.runtime.ShardId;
import wulan.simulator.cluster.SimulatedNode;
import wulan.state.index.IndexSettings;
import wulan.state.shard.ShardCopy;

/** Faults of one link or component that stop more than they should. */
class AvailabilityKnownIssuesTest {
  private LeaseFixture fixture;

  @Test
  @ExpectedToFail(
      value = "The mastership moves to a master that reaches a single further node.",
      withExceptions = AssertionError.class)
  void oneUnreachableNodeWithoutCopiesCausesNoElection() {
    startCluster(12);
    long term = fixture.getState().term();

    fixture.separateNodes(List.of(fixture.getLeader()), List.of(fixture.otherNodes.getLast()));
    fixture.simulation.runFor(Nanos.ofSeconds(10));

    assertThat(fixture.getState().term()).as("the master's term").isEqualTo(term);
  }

  @Test
  @ExpectedToFail(
      value = "The recovery lane takes no relay, and the master chooses no other target.",
      withExceptions = AssertionError.class)
  void rebuildEndsDespiteABrokenLinkToItsTarget() {
    startCluster(4);
    for (int batchIndex = 0; batchIndex < 11; batchIndex++) {
      String prefix = batchIndex + "-";
      fixture.checked.documents.indexDocuments(
          fixture.primary.getProcess(),
          fixture.index,
          IntStream.range(0, 1000).mapToObj(number -> prefix + number).toList(),
          WriteOptions.DEFAULT);
      fixture.checked.waitUntilAnswered();
    }
    List<ShardCopy> earlierCopies = fixture.getRouting().copies();
    fixture.checked.admin.updateIndexSetting(
        fixture.primary.getProcess(), fixture.index.uuid(), IndexSettings.REPLICA_COUNT.key(), 2);
    fixture.simulation.runUntil(
        () -> fixture.getRouting().copies().size() == 3, Nanos.ofSeconds(10));
    List<ShardCopy> addedCopies = new ArrayList<>(fixture.getRouting().copies());
    addedCopies.removeAll(earlierCopies);
    SimulatedNode target =
        fixture.cluster.getNode(
            fixture.getState().getNode(addedCopies.getFirst().nodeId()).getAddress());

    fixture.separateNodes(List.of(fixture.primary), List.of(target));
    fixture.simulation.runFor(Nanos.ofSeconds(90));

    assertThat(fixture.getRouting().listActiveCopies(fixture.getState()))
        .as("active copies")
        .hasSize(3);
  }

  private void startCluster(int dataNodeCount) {
    fixture = new LeaseFixture(1, dataNodeCount);
    fixture.startCluster(dataNodeCount);
  }
}
