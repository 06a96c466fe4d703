package wulan.coordinator.search.scatter;

import java.util.AbstractList;
import java.util.BitSet;
import java.util.List;
import java.util.RandomAccess;
import wulan.coordinator.search.routing.SearchTargets;

/** An unmodifiable view of some of a round's shards, which is created without reading them. */
final class ShardSelection extends AbstractList<SearchTargets.Shard> implements RandomAccess {
  /** The ascending indices of the selected shards in the round's list. Do not modify. */
  final int[] indices;

  private final List<SearchTargets.Shard> shards;

  ShardSelection(List<SearchTargets.Shard> shards, BitSet selectedIndices) {
    this.shards = shards;
    indices = new int[selectedIndices.cardinality()];
    for (int i = 0, index = -1; i < indices.length; i++) {
      index = selectedIndices.nextSetBit(index + 1);
      indices[i] = index;
    }
  }

  @Override
  public SearchTargets.Shard get(int position) {
    return shards.get(indices[position]);
  }

  @Override
  public int size() {
    return indices.length;
  }
}
