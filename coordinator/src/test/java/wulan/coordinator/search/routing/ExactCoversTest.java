package wulan.coordinator.search.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import wulan.runtime.Nanos;

/** Layouts of 100 shards, whose rows are on the peers 0 to 9. */
class ExactCoversTest {
  private static final int SEARCH_COUNT = 2_000;
  private static final long NOW_NANOS = Nanos.ofSeconds(1000);

  private final List<SearchPeer> peers =
      IntStream.range(0, 40).mapToObj(CopySelectorTest::createPeer).toList();
  private List<List<SearchPeer>> peersByShard = List.of();

  @Test
  void neverMixesThreeCopySetsAndSharesSearchesEvenly() {
    var covers = selectCovers(createThreeSets(), _ -> 0);

    assertThat(covers).allSatisfy(cover -> assertThat(cover).hasSize(10));
    assertShares(covers, 30, 1 / 3.0);
  }

  @Test
  void sharesSearchesEvenlyIfTwoCopySetsHaveTheSameGroups() {
    ExactCovers layout = createCovers(s -> List.of(s / 10, 10 + s / 10, 20 + s % 10));

    assertShares(selectCovers(layout, _ -> 0), 30, 1 / 3.0);
  }

  @Test
  void choosesTheCoverWhoseSlowestHostIsFastest() {
    recordDelay(3, 400);
    recordDelay(14, 150);
    IntStream.range(20, 30).forEach(peer -> recordDelay(peer, 60));

    assertThat(selectCovers(createThreeSets(), _ -> 0))
        .allSatisfy(cover -> assertThat(cover).containsOnlyKeys(peers.subList(20, 30)));
  }

  @Test
  void choosesEachMirroredGroupByItself() {
    List<SearchPeer> avoidedPeers = List.of(peers.get(2), peers.get(17));

    var covers =
        selectCovers(
            createCovers(s -> List.of(s / 10, 10 + s / 10)),
            peer -> avoidedPeers.contains(peer) ? 1 : 0);

    assertThat(covers)
        .allSatisfy(cover -> assertThat(cover).containsKeys(peers.get(12), peers.get(7)));
  }

  @Test
  void reportsNodesThatAreInNoCover() {
    ExactCovers withoutOneColumn =
        createCovers(s -> s % 10 == 0 ? List.of(s / 10) : List.of(s / 10, 10 + s % 10));
    ExactCovers triangle = createCovers(s -> List.of(s % 3, (s + 1) % 3));

    assertThat(createThreeSets().includesEveryNode()).isTrue();
    assertThat(withoutOneColumn.includesEveryNode()).isFalse();
    assertThat(triangle.selectCover(_ -> 0, new SplittableRandom(1), NOW_NANOS)).isNull();
  }

  @Test
  void abandonsALayoutWithTooManyCovers() {
    // Ten independent grids of 2 by 2 groups have 1,024 covers.
    ExactCovers layout = createCovers(s -> List.of(s / 5, 20 + s / 10 * 2 + s % 2));

    assertThat(layout.selectCover(_ -> 0, new SplittableRandom(1), NOW_NANOS)).isNull();
  }

  private ExactCovers createThreeSets() {
    return createCovers(s -> List.of(s / 10, 10 + s % 10, 20 + (s / 10 + s) % 10));
  }

  private ExactCovers createCovers(IntFunction<List<Integer>> layout) {
    peersByShard =
        IntStream.range(0, 100)
            .mapToObj(shard -> layout.apply(shard).stream().map(peers::get).toList())
            .toList();
    return new ExactCovers(peersByShard);
  }

  private void recordDelay(int peer, int millis) {
    for (int i = 0; i < 20; i++) {
      peers.get(peer).getHostDelay().recordDelay(Nanos.ofMillis(millis), NOW_NANOS);
    }
  }

  /** Returns the covers of many searches, after checking that each has every shard once. */
  private List<Map<SearchPeer, BitSet>> selectCovers(
      ExactCovers layout, ToIntFunction<SearchPeer> penalties) {
    SplittableRandom random = new SplittableRandom(1);
    var covers =
        IntStream.range(0, SEARCH_COUNT)
            .mapToObj(_ -> layout.selectCover(penalties, random, NOW_NANOS).cover())
            .toList();
    for (Map<SearchPeer, BitSet> cover : covers) {
      assertThat(cover.values().stream().flatMapToInt(BitSet::stream))
          .hasSize(100)
          .doesNotHaveDuplicates();
      cover.forEach(
          (peer, shards) ->
              assertThat(shards.stream()).allMatch(s -> peersByShard.get(s).contains(peer)));
    }
    return covers;
  }

  private void assertShares(List<Map<SearchPeer, BitSet>> covers, int peerCount, double expected) {
    for (SearchPeer peer : peers.subList(0, peerCount)) {
      long count = covers.stream().filter(cover -> cover.containsKey(peer)).count();
      assertThat((double) count / SEARCH_COUNT).isBetween(expected - 0.05, expected + 0.05);
    }
  }
}
