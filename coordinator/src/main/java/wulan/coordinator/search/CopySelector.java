package wulan.coordinator.search;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * Assigns shards to a small set of nodes. The greedy cover takes an unassigned shard, picks the
 * copy whose node holds the most unassigned shards for its load, and gives that node all of them.
 */
final class CopySelector {
  /** A node with this many competing searches counts half of its shards. */
  private static final double HALVING_LOAD = 4;

  /** The local node needs no network messages, so its shards count more. */
  private static final double LOCAL_WEIGHT = 3;

  private CopySelector() {}

  /**
   * Returns the indices into {@code candidates} that each chosen node serves, ascending.
   *
   * @param candidates the nodes that may serve each shard, at least one
   * @param seed breaks ties
   * @param sticky whether the choice depends only on the seed and the candidates, and so is the
   *     same on every coordinator
   */
  static Map<SearchPeer, List<Integer>> selectCover(
      List<List<SearchPeer>> candidates, long seed, boolean sticky, long nowNanos) {
    Map<SearchPeer, List<Integer>> shardsByPeer = new HashMap<>();
    int startIndex = Math.floorMod(seed, candidates.size());
    for (int i = 0; i < candidates.size(); i++) {
      for (SearchPeer peer : candidates.get(i)) {
        shardsByPeer.computeIfAbsent(peer, _ -> new ArrayList<>()).add(i);
        if (peer.isLocal() && !sticky) {
          startIndex = i;
        }
      }
    }
    boolean[] assigned = new boolean[candidates.size()];
    Map<SearchPeer, List<Integer>> cover = new LinkedHashMap<>();
    for (int offset = 0; offset < assigned.length; offset++) {
      int shardIndex = (startIndex + offset) % assigned.length;
      if (assigned[shardIndex]) {
        continue;
      }
      SearchPeer bestPeer = candidates.get(shardIndex).getFirst();
      double bestScore = -1;
      for (SearchPeer peer : candidates.get(shardIndex)) {
        List<Integer> heldShards = requireNonNull(shardsByPeer.get(peer));
        heldShards.removeIf(index -> assigned[index]);
        double score = heldShards.size() + computeTieBreak(seed, peer);
        if (!sticky) {
          score *=
              (peer.isLocal() ? LOCAL_WEIGHT : 1) / (1 + peer.getLoad(nowNanos) / HALVING_LOAD);
        }
        if (score > bestScore) {
          bestScore = score;
          bestPeer = peer;
        }
      }
      List<Integer> takenShards = requireNonNull(shardsByPeer.get(bestPeer));
      takenShards.forEach(index -> assigned[index] = true);
      cover.put(bestPeer, takenShards);
    }
    return cover;
  }

  /** Returns a pseudo-random number below 1 that depends on both arguments. */
  private static double computeTieBreak(long seed, SearchPeer peer) {
    return new SplittableRandom(seed ^ peer.getNode().getId().value()).nextDouble();
  }
}
