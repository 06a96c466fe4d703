package wulan.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.simulation.SimulatedDisk;

/** Reads of a WAL segment fail when the node of a shard's only copy starts. */
final class UnreadableWalTest {
  private final ShardFixture fixture = new ShardFixture(1, 1);
  private final DataNode node = fixture.nodes.getFirst();

  @Test
  void nodeStartsIfItsStoreHasCommittedTheUnreadableOperations() throws IOException {
    writeTwoSegments(true);
    setUnreadable(1, true);

    node.startNode();

    assertDocumentsSurvive();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void nodeDoesNotStartUntilItCanReadUncommittedOperations(int segment) throws IOException {
    writeTwoSegments(false);
    setUnreadable(segment, true);

    assertThatThrownBy(node::startNode).hasMessageContaining("wal/segment-000000000" + segment);

    node.machine.killProcess();
    setUnreadable(segment, false);
    node.startNode();
    assertDocumentsSurvive();
  }

  /** Each start begins a new segment. */
  private void writeTwoSegments(boolean flushesFirst) {
    fixture.putDocument("a", "1");
    if (flushesFirst) {
      fixture.flushCopy(node);
    }
    node.crashNode();
    node.startNode();
    fixture.putDocument("b", "2");
    node.crashNode();
  }

  private void setUnreadable(int segment, boolean unreadable) throws IOException {
    SimulatedDisk.setUnreadable(
        node.machine
            .getDisk()
            .getRoot()
            .openDirectory("wal")
            .openFile("segment-000000000" + segment),
        unreadable);
  }

  private void assertDocumentsSurvive() {
    fixture.waitUntil(() -> fixture.isActive(node));
    assertThat(fixture.getDocument("a")).isEqualTo("1");
    assertThat(fixture.getDocument("b")).isEqualTo("2");
  }
}
