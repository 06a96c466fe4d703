package wulan.engine.store.tail;

import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * Tokens that are about to be indexed. Indexing one takes three dependent loads that mostly miss
 * the CPU caches; a batch lets the misses of different tokens overlap. One thread.
 */
final class TokenBatch {
  static final int CAPACITY = 64;

  /** The {@link TermKeys} of the tokens. */
  final long[] lowKeys = new long[CAPACITY];

  final long[] highKeys = new long[CAPACITY];
  final int[] hashes = new int[CAPACITY];
  final int[] positions = new int[CAPACITY];

  /** Scratch space for the ID that each token probably has. */
  final int[] candidateIds = new int[CAPACITY];

  /** Receives the prefetched values, so that the compiler keeps their loads. */
  int prefetchSum;

  int count;

  /** The terms that are too long for their keys. */
  final @Nullable BytesRef[] longTerms = new BytesRef[CAPACITY];

  void addToken(BytesRef token, int position) {
    long low = TermKeys.computeLow(token);
    long high = TermKeys.computeHigh(token);
    if (!TermKeys.isShort(high)) {
      longTerms[count] = BytesRef.deepCopyOf(token);
    }
    lowKeys[count] = low;
    highKeys[count] = high;
    hashes[count] = TermKeys.computeHash(low, high);
    positions[count++] = position;
  }
}
