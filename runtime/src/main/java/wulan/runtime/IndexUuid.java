package wulan.runtime;

/** Identifies an index. An index that is deleted and created again has a new UUID. */
public record IndexUuid(long value) implements Comparable<IndexUuid> {
  @Override
  public int compareTo(IndexUuid other) {
    return Long.compare(value, other.value);
  }

  @Override
  public String toString() {
    return Ids.formatId(value);
  }
}
