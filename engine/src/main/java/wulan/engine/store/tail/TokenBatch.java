package wulan.engine.store.tail;

import org.apache.lucene.util.BytesRef;

/**
 * Tokens that are about to be indexed. Indexing one takes five dependent loads that mostly miss the
 * CPU caches; a batch lets the misses of different tokens overlap. One thread.
 */
final class TokenBatch {
  static final int CAPACITY = 64;

  final int[] hashes = new int[CAPACITY];
  final int[] positions = new int[CAPACITY];

  /** Scratch space for the ID that each token probably has. */
  final int[] candidateIds = new int[CAPACITY];

  /** Receives the prefetched values, so that the compiler keeps their loads. */
  int prefetchSum;

  int count;

  private final int[] offsets = new int[CAPACITY + 1];
  private final BytesRef term = new BytesRef();

  void addToken(BytesRef token, int position) {
    int start = offsets[count];
    term.bytes = TailArrays.growArray(term.bytes, start + token.length);
    System.arraycopy(token.bytes, token.offset, term.bytes, start, token.length);
    hashes[count] = TermDictionary.computeHash(token);
    positions[count] = position;
    offsets[++count] = start + token.length;
  }

  /** Returns a reference that the next call overwrites. */
  BytesRef getTerm(int index) {
    term.offset = offsets[index];
    term.length = offsets[index + 1] - offsets[index];
    return term;
  }
}
