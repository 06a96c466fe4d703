package wulan.coordinator.search.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import wulan.runtime.Nanos;
import wulan.runtime.NodeId;
import wulan.runtime.NodeIdentity;
import wulan.runtime.network.NodeAddress;
import wulan.state.node.NodeInfo;

/** 100 shards, in rows on the peers 0 to 9 and in columns on the peers from 10. */
class CopySelectorTest {
  private static final int SEARCH_COUNT = 400;
  private static final long START_NANOS = Nanos.ofSeconds(1000);

  private final List<SearchPeer> peers =
      IntStream.range(0, 20).mapToObj(CopySelectorTest::createPeer).toList();

  @Test
  void usesOneWholeCopySetOfARaggedGrid() {
    // As in three zones, the first 4 columns take shards from only 7 of the rows.
    var covers =
        selectCovers(shard -> shard < 70 && shard % 7 < 4 ? shard % 7 : 4 + shard % 6, START_NANOS);

    assertThat(covers).allSatisfy(cover -> assertThat(cover).hasSize(10));
    assertThat(peers)
        .allSatisfy(peer -> assertThat(computeShare(covers, peer)).isBetween(0.4, 0.6));
  }

  @Test
  void sharesSearchesEvenlyBetweenCopySetsOfUnequalGroups() {
    var covers = selectCovers(shard -> shard % 5, START_NANOS);

    assertThat(covers).allSatisfy(cover -> assertThat(cover.size()).isIn(5, 10));
    assertThat(computeShare(covers, peers.get(10))).isBetween(0.4, 0.6);
  }

  @Test
  void avoidsTheCopySetOfASlowHostUntilItsDelayHasFaded() {
    SearchPeer slowPeer = peers.get(7);
    for (int i = 0; i < 10; i++) {
      slowPeer.getHostDelay().recordDelay(Nanos.ofMillis(60), START_NANOS);
    }

    var covers = selectCovers(shard -> shard % 10, START_NANOS);
    var laterCovers = selectCovers(shard -> shard % 10, START_NANOS + Nanos.ofSeconds(10));

    assertThat(covers)
        .allSatisfy(cover -> assertThat(cover).hasSize(10).doesNotContainKey(slowPeer));
    assertThat(computeShare(laterCovers, slowPeer)).isBetween(0.4, 0.6);
  }

  /** Returns the covers of many searches, after checking that each has every shard once. */
  private List<Map<SearchPeer, BitSet>> selectCovers(
      IntUnaryOperator columnOfShard, long nowNanos) {
    List<List<SearchPeer>> candidates =
        IntStream.range(0, 100)
            .mapToObj(
                shard ->
                    List.of(peers.get(shard / 10), peers.get(10 + columnOfShard.applyAsInt(shard))))
            .toList();
    var covers =
        IntStream.range(0, SEARCH_COUNT)
            .mapToObj(seed -> CopySelector.selectCover(candidates, seed, false, nowNanos))
            .toList();
    for (Map<SearchPeer, BitSet> cover : covers) {
      assertThat(cover.values().stream().flatMapToInt(BitSet::stream))
          .hasSize(100)
          .doesNotHaveDuplicates();
      cover.forEach(
          (peer, shards) ->
              assertThat(shards.stream()).allMatch(shard -> candidates.get(shard).contains(peer)));
    }
    return covers;
  }

  private static double computeShare(List<Map<SearchPeer, BitSet>> covers, SearchPeer peer) {
    return (double) covers.stream().filter(cover -> cover.containsKey(peer)).count() / SEARCH_COUNT;
  }

  static SearchPeer createPeer(int index) {
    NodeAddress address = new NodeAddress("10.0.0." + index, 9700);
    NodeIdentity identity = new NodeIdentity(new NodeId(1000L * (index + 1)), 1, address);
    return new SearchPeer(
        new NodeInfo(identity, "data-" + index, address, "", false, true, true, false),
        false,
        new HostDelay());
  }
}
