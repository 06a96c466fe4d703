package wulan.faults.history;

/** The {@code _version}, {@code _seq_no} and {@code _primary_term} of a write. */
public record Revision(long version, long seqNo, long primaryTerm) {

  /** A live reindex starts the terms of its destination this far above those of its source. */
  private static final int TERMS_PER_GENERATION = 10_000;

  /** Returns how many live reindexes preceded the index of this revision. */
  public long computeGeneration() {
    return primaryTerm / TERMS_PER_GENERATION;
  }

  /** A copy keeps only the version of a write. */
  public boolean canBeSameWrite(Revision other) {
    return computeGeneration() == other.computeGeneration()
        ? equals(other)
        : version == other.version;
  }
}
