package wulan.state.shard;

/**
 * Chooses the first primary term of a shard after a restore, the swap of a live reindex or {@code
 * force-master}. Another history of the shard can have used terms that the state does not list, so
 * the new term follows the wall clock, which advances faster than failovers raise a term.
 */
public final class PrimaryTerms {
  /**
   * The number of failovers that the other history can have while the wall clock is behind its
   * term. With a correct clock, it keeps a term ahead of the clock for at most one second.
   */
  private static final long MIN_INCREMENT = 1000;

  private PrimaryTerms() {}

  /** Returns a term above those of the history that was last seen in {@code previousTerm}. */
  public static long computeFirstTerm(long previousTerm, long epochMillis) {
    return Math.max(previousTerm + MIN_INCREMENT, epochMillis);
  }
}
