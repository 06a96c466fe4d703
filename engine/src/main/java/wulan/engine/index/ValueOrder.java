package wulan.engine.index;

/**
 * The documents of a single-valued column in the order of their values, in numbered <em>runs</em>
 * of {@link #RUN_LENGTH}. Immutable and thread-safe.
 */
public interface ValueOrder {
  int RUN_LENGTH = 32;

  int getRunCount();

  /**
   * Returns how many runs can be listed in the time that filtering {@code blockCount} blocks takes.
   */
  int countAffordableRuns(int blockCount);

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
