package wulan.engine.vector;

/**
 * A document that a {@link NeighborSearch} has scored. The natural order is that of hits, so the
 * best one is the least.
 *
 * @param shardIndex the index of its shard in the searched group
 * @param doc its ID in the shard's reader
 */
public record Neighbor(float score, int shardIndex, long seqNo, int doc)
    implements Comparable<Neighbor> {
  @Override
  public int compareTo(Neighbor other) {
    if (score != other.score) {
      return score > other.score ? -1 : 1;
    }
    return shardIndex != other.shardIndex
        ? Integer.compare(shardIndex, other.shardIndex)
        : Long.compare(seqNo, other.seqNo);
  }
}
