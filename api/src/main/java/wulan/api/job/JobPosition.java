package wulan.api.job;

/**
 * A point in the order in which a job visits a shard. The matches of a query come first, in the
 * order of their IDs, which no edit changes. Tombstones and the operations of a live reindex follow
 * in the order of their sequence numbers.
 */
public record JobPosition(long seqNo, String id) implements Comparable<JobPosition> {
  public static final JobPosition START = ofId("");

  public static JobPosition ofId(String id) {
    return new JobPosition(-1, id);
  }

  public static JobPosition ofSeqNo(long seqNo) {
    return new JobPosition(seqNo, "");
  }

  @Override
  public int compareTo(JobPosition other) {
    return seqNo != other.seqNo ? Long.compare(seqNo, other.seqNo) : id.compareTo(other.id);
  }

  public JobPosition advanceTo(JobPosition other) {
    return compareTo(other) >= 0 ? this : other;
  }
}
