package wulan.faults.history;

/**
 * The {@code _version}, {@code _seq_no} and {@code _primary_term} of a write.
 *
 * @param generation how many live reindexes preceded the {@code _index} of the response
 */
public record Revision(long version, long seqNo, long primaryTerm, long generation) {
  /** A copy keeps only the version of a write. */
  public boolean canBeSameWrite(Revision other) {
    return generation == other.generation ? equals(other) : version == other.version;
  }
}
