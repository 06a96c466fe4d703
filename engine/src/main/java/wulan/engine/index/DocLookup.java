package wulan.engine.index;

import org.jspecify.annotations.Nullable;

/**
 * The search for one document by a value. It reads a chain of addresses that are rarely cached, so
 * {@link #runAll} takes each step of many lookups in turn, which overlaps their cache misses. Used
 * by one thread.
 */
public interface DocLookup {
  /** Returns a lookup that needs no step. */
  static DocLookup wrapDoc(int doc) {
    return new DocLookup() {
      @Override
      public boolean takeStep(@Nullable Prefetcher prefetcher) {
        return false;
      }

      @Override
      public int findDoc() {
        return doc;
      }
    };
  }

  /** Takes all steps of {@code lookups}. It is optional, and changes no result. */
  static void runAll(DocLookup[] lookups, Prefetcher prefetcher) {
    for (boolean hasStep = true; hasStep; prefetcher.loadLines()) {
      hasStep = false;
      for (DocLookup lookup : lookups) {
        hasStep |= lookup.takeStep(prefetcher);
      }
    }
  }

  /** Queues what the next step reads. Returns false, without an effect, if no step is left. */
  boolean takeStep(@Nullable Prefetcher prefetcher);

  /** Takes the remaining steps, and returns the document, or -1 if there is none. */
  int findDoc();
}
