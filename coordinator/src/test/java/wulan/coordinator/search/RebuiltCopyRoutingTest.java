package wulan.coordinator.search;

import static org.assertj.core.api.Assertions.assertThat;
import static wulan.coordinator.search.SimulatedSearchCluster.createPageRequest;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import wulan.coordinator.search.SimulatedSearchCluster.Node;
import wulan.runtime.Nanos;
import wulan.runtime.codec.FormatVersions;

/** Shards 0 to 5 have one copy on the source, and are rebuilt on the target, which has the rest. */
class RebuiltCopyRoutingTest {
  private static final int SOURCE_SHARD_COUNT = 6;

  private int rebuiltCount;
  private final SimulatedSearchCluster cluster =
      new SimulatedSearchCluster(1, 2, this::listHolderIndices);
  private final Node source = cluster.nodes.get(0);
  private final Node target = cluster.nodes.get(1);

  private List<Integer> listHolderIndices(int shard) {
    return shard < rebuiltCount ? List.of(0, 1) : List.of(shard < SOURCE_SHARD_COUNT ? 0 : 1);
  }

  @BeforeEach
  void reportImport() {
    cluster.nodes.forEach(
        node -> node.runtime.getFormat().raiseVersion(1, FormatVersions.getLatest()));
    target.importsCopies = true;
    assertThat(listSearchedNewCopies(cluster.getClientNode())).isEmpty();
    assertThat(listSearchedNewCopies(target)).isEmpty();
  }

  @Test
  void searchesNewCopiesOnlyAfterTheirImport() {
    // The first layouts have no exact cover, and the last has two.
    for (int count = 1; count <= SOURCE_SHARD_COUNT; count++) {
      activateCopies(count);
      assertThat(listSearchedNewCopies(cluster.getClientNode())).isEmpty();
      assertThat(listSearchedNewCopies(target)).isEmpty();
    }

    target.importsCopies = false;
    assertThat(listSearchedNewCopies(cluster.getClientNode())).hasSize(SOURCE_SHARD_COUNT);
    assertThat(listSearchedNewCopies(target)).hasSize(SOURCE_SHARD_COUNT);
  }

  @Test
  void keepsSearchingImportedCopiesDuringALaterImport() {
    activateCopies(3);
    target.importsCopies = false;
    assertThat(listSearchedNewCopies(target)).containsExactly(0, 1, 2);

    target.importsCopies = true;
    assertThat(listSearchedNewCopies(target)).containsExactly(0, 1, 2);
    activateCopies(SOURCE_SHARD_COUNT);
    assertThat(listSearchedNewCopies(target)).containsExactly(0, 1, 2);
  }

  @Test
  void prefersAnImportedCopyOnANodeThatCopiesFiles() {
    activateCopies(SOURCE_SHARD_COUNT);
    source.copiedBytes++;

    assertThat(listSearchedNewCopies(cluster.getClientNode())).isEmpty();
  }

  @Test
  void searchesUnimportedCopiesIfTheOthersFail() {
    activateCopies(SOURCE_SHARD_COUNT);
    source.machine.killProcess();

    assertThat(listSearchedNewCopies(cluster.getClientNode())).hasSize(SOURCE_SHARD_COUNT);
  }

  @Test
  void searchesUnimportedCopiesIfTheOthersAreSlow() {
    activateCopies(SOURCE_SHARD_COUNT);
    cluster.markSlow(source);

    assertThat(listSearchedNewCopies(cluster.getClientNode())).hasSize(SOURCE_SHARD_COUNT);
  }

  @Test
  void searchesNewCopiesWithoutARecentReportOnlyUntilTheNextOne() {
    cluster.simulation.runFor(Nanos.ofSeconds(10));
    activateCopies(SOURCE_SHARD_COUNT);

    assertThat(listSearchedNewCopies(target)).hasSize(SOURCE_SHARD_COUNT);
    assertThat(listSearchedNewCopies(target)).isEmpty();
  }

  private void activateCopies(int count) {
    rebuiltCount = count;
    cluster.putShards();
  }

  /** Sends 100 searches to {@code coordinator}; returns the source's shards that the target ran. */
  private Set<Integer> listSearchedNewCopies(Node coordinator) {
    Set<Integer> shardNumbers = new TreeSet<>();
    target.shardsListener = shards -> shards.forEach(shard -> shardNumbers.add(shard.ordinal()));
    for (int i = 0; i < 100; i++) {
      assertThat(coordinator.searchShards(createPageRequest(10)).failures()).isEmpty();
    }
    shardNumbers.removeIf(number -> number >= SOURCE_SHARD_COUNT);
    return shardNumbers;
  }
}
