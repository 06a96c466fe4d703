package wulan.state.shard;

import static java.util.Objects.requireNonNull;

import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;

/**
 * Assigns shards to a small set of the nodes that hold them. It takes an unassigned shard, picks
 * one of its nodes, and gives that node all of its unassigned shards.
 *
 * <p>In a grid, every cover contains all rows or all columns, so mixing them only adds requests.
 * The first pick decides between the two. The next shard is then one of a node that has lost shards
 * to a pick, and a node that has lost none is preferred, which keeps to the first node's copy set.
 * With three or more copy sets, the shard with the fewest such nodes goes first.
 */
public final class ShardCover {
  /** Completes a copy set even if the other has groups of twice the size and twice the weight. */
  private static final double WHOLE_GROUP_WEIGHT = 4;

  private static final class Group {
    final BitSet shardIndices = new BitSet();
    boolean whole = true;
  }

  private ShardCover() {}

  /**
   * Returns the indices into {@code candidates} that each chosen node serves.
   *
   * @param candidates the nodes that may serve each shard, at least one
   * @param firstIndex the shard of the first pick, which depends on the weights alone
   * @param weights a positive factor on the number of shards that a node can serve
   */
  public static <N> Map<N, BitSet> selectNodes(
      List<List<N>> candidates, int firstIndex, ToDoubleFunction<N> weights) {
    Map<N, Group> groups = new HashMap<>();
    int[] wholeCounts = new int[candidates.size()];
    for (int i = 0; i < candidates.size(); i++) {
      // The loops over all shards use no iterator, which would be allocated for each shard.
      List<N> nodes = candidates.get(i);
      wholeCounts[i] = nodes.size();
      for (int n = 0; n < nodes.size(); n++) {
        groups.computeIfAbsent(nodes.get(n), _ -> new Group()).shardIndices.set(i);
      }
    }
    BitSet unassigned = new BitSet();
    unassigned.set(0, candidates.size());
    BitSet adjacent = new BitSet();
    Map<N, BitSet> cover = new LinkedHashMap<>();
    boolean overlapping = false;
    for (int index = firstIndex; index >= 0; ) {
      N bestNode = candidates.get(index).getFirst();
      double bestScore = 0;
      for (N node : candidates.get(index)) {
        Group group = requireNonNull(groups.get(node));
        group.shardIndices.and(unassigned);
        double score = weights.applyAsDouble(node);
        if (!cover.isEmpty()) {
          score *= group.shardIndices.cardinality() * (group.whole ? WHOLE_GROUP_WEIGHT : 1);
        }
        if (score > bestScore) {
          bestScore = score;
          bestNode = node;
        }
      }
      overlapping |= !requireNonNull(groups.get(bestNode)).whole;
      BitSet taken = (BitSet) requireNonNull(groups.get(bestNode)).shardIndices.clone();
      cover.put(bestNode, taken);
      unassigned.andNot(taken);
      for (int i = taken.nextSetBit(0); i >= 0; i = taken.nextSetBit(i + 1)) {
        List<N> nodes = candidates.get(i);
        for (int n = 0; n < nodes.size(); n++) {
          Group group = requireNonNull(groups.get(nodes.get(n)));
          if (group.whole) {
            group.whole = false;
            BitSet members = group.shardIndices;
            adjacent.or(members);
            for (int j = members.nextSetBit(0); j >= 0; j = members.nextSetBit(j + 1)) {
              wholeCounts[j]--;
            }
          }
        }
      }
      adjacent.and(unassigned);
      index =
          adjacent.isEmpty()
              ? unassigned.nextSetBit(0)
              : findMostConstrained(adjacent, wholeCounts);
    }
    // A first pick that has a choice varies between searches, which balances the nodes better.
    if (overlapping && candidates.get(firstIndex).size() == 1) {
      spreadSharedShards(candidates, cover, weights);
    }
    return cover;
  }

  /** Returns the first of {@code shards} with at most one whole group, or else with the fewest. */
  private static int findMostConstrained(BitSet shards, int[] wholeCounts) {
    int bestIndex = shards.nextSetBit(0);
    for (int i = bestIndex; i >= 0 && wholeCounts[bestIndex] > 1; i = shards.nextSetBit(i + 1)) {
      bestIndex = wholeCounts[i] < wholeCounts[bestIndex] ? i : bestIndex;
    }
    return bestIndex;
  }

  /**
   * Gives the shards that two chosen nodes both hold to the one that then has less to do, which
   * needs no further request. Otherwise the first pick would serve all of its shards, and while
   * some shards have one copy, it is the same node in every search. They move together, because a
   * node's shared index is fast only for subsets of its shards that recur.
   */
  private static <N> void spreadSharedShards(
      List<List<N>> candidates, Map<N, BitSet> cover, ToDoubleFunction<N> weights) {
    cover.forEach(
        (owner, shards) -> {
          Map<N, BitSet> sharedShardsByNode = new LinkedHashMap<>();
          for (int i = shards.nextSetBit(0); i >= 0; i = shards.nextSetBit(i + 1)) {
            for (N node : candidates.get(i)) {
              if (!node.equals(owner) && cover.containsKey(node)) {
                sharedShardsByNode.computeIfAbsent(node, _ -> new BitSet()).set(i);
                break;
              }
            }
          }
          sharedShardsByNode.forEach(
              (node, sharedShards) -> {
                BitSet otherShards = requireNonNull(cover.get(node));
                if ((otherShards.cardinality() + sharedShards.cardinality())
                        / weights.applyAsDouble(node)
                    < shards.cardinality() / weights.applyAsDouble(owner)) {
                  shards.andNot(sharedShards);
                  otherShards.or(sharedShards);
                }
              });
        });
    cover.values().removeIf(BitSet::isEmpty);
  }
}
