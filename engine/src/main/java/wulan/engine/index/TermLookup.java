package wulan.engine.index;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * The lookup of one term in one segment. It reads a chain of addresses that are rarely cached, so a
 * search takes each step of many lookups in turn, which overlaps their cache misses. Used by one
 * thread.
 */
@FunctionalInterface
public interface TermLookup {
  int PREFETCH_STEP_COUNT = 3;

  /** The lookup in a field without terms. */
  TermLookup EMPTY = () -> null;

  /**
   * Loads the next address of the chain, without a branch on what it holds. Calling it for each
   * {@code step} from 0 on is optional, and changes no result.
   */
  default void prefetchStep(int step) {}

  /** Returns null if no document has the term. */
  @Nullable Postings findPostings() throws IOException;
}
