package wulan.engine.index;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * The lookup of one term in one segment. It reads a chain of addresses that are rarely cached, so a
 * search takes each step of many lookups in turn, which overlaps their cache misses. The steps are
 * optional, in the order of their declarations, and change no result. Used by one thread.
 */
public abstract class TermLookup {
  /** The lookup in a field without terms. */
  public static final TermLookup EMPTY =
      new TermLookup() {
        @Override
        public @Nullable Postings findPostings() {
          return null;
        }
      };

  /** Loads the dictionary's objects on the heap. */
  public void prefetchDictionary(Prefetcher prefetcher) {}

  public void prefetchSlot(Prefetcher prefetcher) {}

  public void prefetchEntry(Prefetcher prefetcher) {}

  /** Returns null if no document has the term. */
  public abstract @Nullable Postings findPostings() throws IOException;
}
