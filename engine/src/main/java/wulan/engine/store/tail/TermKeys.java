package wulan.engine.store.tail;

import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;
import wulan.api.document.ByteSearch;

/**
 * Represents a term by two longs, which are hashed and compared without a loop. The low one has the
 * first eight bytes. For a short term, the high one has the other bytes and the length, so the key
 * is the term. For a longer one it has a hash, and equal keys still need a comparison.
 */
final class TermKeys {
  private static final int MAX_SHORT_LENGTH = 2 * Long.BYTES - 1;
  private static final int LENGTH_SHIFT = Long.SIZE - Byte.SIZE;

  /** Differs between processes, so that no input collides in all of them. */
  private static final long SEED = StringHelper.GOOD_FAST_HASH_SEED * 0x9E3779B97F4A7C15L;

  private TermKeys() {}

  static long computeLow(BytesRef term) {
    return ByteSearch.readWord(term.bytes, term.offset, term.offset + term.length);
  }

  static long computeHigh(BytesRef term) {
    if (term.length > MAX_SHORT_LENGTH) {
      return Long.MIN_VALUE
          | StringHelper.murmurhash3_x86_32(term, StringHelper.GOOD_FAST_HASH_SEED);
    }
    long high = (long) term.length << LENGTH_SHIFT;
    return term.length <= Long.BYTES
        ? high
        : high
            | ByteSearch.readWord(term.bytes, term.offset + Long.BYTES, term.offset + term.length);
  }

  static boolean isShort(long high) {
    return high >= 0;
  }

  /** Requires the key of a short term. */
  static int getLength(long high) {
    return (int) (high >>> LENGTH_SHIFT);
  }

  static int computeHash(long low, long high) {
    return (int)
        foldProduct(foldProduct(low ^ SEED, 0xA0761D6478BD642FL) ^ high, 0xE7037ED1A0B428DBL);
  }

  private static long foldProduct(long first, long second) {
    return Math.unsignedMultiplyHigh(first, second) ^ (first * second);
  }
}
