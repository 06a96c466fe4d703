package wulan.engine.index;

/**
 * The documents of a single-valued column in the order of their values, in numbered <em>runs</em>
 * of {@link #RUN_LENGTH}. Immutable and thread-safe.
 */
public interface ValueOrder {
  int RUN_LENGTH = 32;

  /** Listing the documents of one run costs about as much as filtering this many blocks. */
  int BLOCKS_PER_RUN = 4;

  int getRunCount();

  /**
   * Returns the run from {@code from} to {@code to} before which all values are below {@code min}.
   */
  int findFirstRun(long min, int from, int to);

  /**
   * Returns the run from {@code from} to {@code to} from which on all values are above {@code max}.
   */
  int findEndRun(long max, int from, int to);

  /** Adds the documents of the runs {@code [from, to)} that are in the span of {@code docs}. */
  void addDocs(int from, int to, DocSet docs);
}
