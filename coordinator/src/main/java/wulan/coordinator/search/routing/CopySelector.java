package wulan.coordinator.search.routing;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import wulan.state.shard.ShardCover;

/** Chooses the nodes of a search by their shards, their load and their locality. */
public final class CopySelector {

  /** Weights vary at random by this much, so that traffic shifts gradually, and not all at once. */
  private static final double MAX_JITTER = 0.5;

  /** The local node needs no network messages, so its shards count more. */
  private static final double LOCAL_WEIGHT = 3;

  private static final double MAX_STICKY_CONGESTION = 0.5;

  private CopySelector() {}

  /**
   * Returns the indices into {@code candidates} that each chosen node serves.
   *
   * @param candidates the nodes that may serve each shard, at least one
   * @param seed breaks ties
   * @param sticky whether the choice depends only on the seed and the candidates, and so is the
   *     same on every coordinator
   */
  public static Map<SearchPeer, BitSet> selectCover(
      List<List<SearchPeer>> candidates, long seed, boolean sticky, long nowNanos) {
    int firstIndex = findShardWithoutChoice(candidates);
    if (firstIndex < 0) {
      int randomIndex = Math.floorMod(seed, candidates.size());
      firstIndex = sticky ? randomIndex : selectFirstShard(candidates, randomIndex, nowNanos);
    }
    return ShardCover.selectNodes(
        candidates,
        firstIndex,
        peer -> (1 + computeJitter(seed, peer)) * (sticky ? 1 : computeWeight(peer, nowNanos)));
  }

  /** Returns whether avoiding a candidate matters more than using the same copies for each page. */
  public static boolean isCongested(List<List<SearchPeer>> candidates, long nowNanos) {
    for (List<SearchPeer> peers : candidates) {
      for (int i = 0; i < peers.size(); i++) {
        if (peers.get(i).getCongestion(nowNanos) >= MAX_STICKY_CONGESTION) {
          return true;
        }
      }
    }
    return false;
  }

  /** Such a shard decides the copy set, since a cover from the other set would only add nodes. */
  private static int findShardWithoutChoice(List<List<SearchPeer>> candidates) {
    for (int i = 0; i < candidates.size(); i++) {
      if (candidates.get(i).size() == 1) {
        return i;
      }
    }
    return -1;
  }

  /**
   * The first pick decides the copy set, so it is made where that matters most: at the local node,
   * or else at the most congested one.
   */
  private static int selectFirstShard(
      List<List<SearchPeer>> candidates, int defaultIndex, long nowNanos) {
    int firstIndex = defaultIndex;
    double maxCongestion = 0;
    for (int i = 0; i < candidates.size(); i++) {
      for (SearchPeer peer : candidates.get(i)) {
        if (peer.isLocal()) {
          return i;
        }
        double congestion = peer.getCongestion(nowNanos);
        if (congestion > maxCongestion) {
          maxCongestion = congestion;
          firstIndex = i;
        }
      }
    }
    return firstIndex;
  }

  static double computeWeight(SearchPeer peer, long nowNanos) {
    return (peer.isLocal() ? LOCAL_WEIGHT : 1) / (1 + peer.getCongestion(nowNanos));
  }

  /** Returns a pseudo-random number that depends on both arguments. */
  private static double computeJitter(long seed, SearchPeer peer) {
    return new SplittableRandom(seed ^ peer.getNode().getId().value()).nextDouble(MAX_JITTER);
  }
}
