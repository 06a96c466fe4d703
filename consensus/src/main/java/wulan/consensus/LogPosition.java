package wulan.consensus;

/** The term and index of a log entry, ordered as Raft compares logs in an election. */
public record LogPosition(long term, long index) implements Comparable<LogPosition> {
  static final LogPosition START = new LogPosition(0, 0);

  @Override
  public int compareTo(LogPosition other) {
    return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
  }
}
