package wulan.runtime;

/** Identifies a data directory. A node that starts on an empty disk has a new ID. */
public record NodeId(long value) implements Comparable<NodeId> {
  @Override
  public int compareTo(NodeId other) {
    return Long.compare(value, other.value);
  }

  @Override
  public String toString() {
    return Ids.formatId(value);
  }
}
