package wulan.runtime;

/** Identifies a shard by its index and its zero-based number. */
public record ShardId(IndexUuid index, int number) implements Comparable<ShardId> {
  @Override
  public int compareTo(ShardId other) {
    int indexOrder = index.compareTo(other.index);
    return indexOrder != 0 ? indexOrder : Integer.compare(number, other.number);
  }

  @Override
  public String toString() {
    return index + "-" + number;
  }
}
