package wulan.engine.index;

import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;

/**
 * Finds the terms within one or two edits of a word, where a transposition is one edit. It
 * simulates the nondeterministic Levenshtein automaton with one bit for each position of the word,
 * so it builds no automaton. Used by one thread, for any number of segments.
 */
public final class SimilarTermScan {
  /** The most code points of a word after its exact prefix. */
  public static final int MAX_SUFFIX_LENGTH = Long.SIZE - 2;

  /** Gets an iterator on a found term, which it must not move. */
  @FunctionalInterface
  public interface Visitor {
    void visitTerm(TermsEnum term, int editCount) throws IOException;
  }

  private static final int MAX_BYTES_PER_CODE_POINT = 4;

  // The longs of a state. In the first three, bit i is set if the term so far is within that many
  // edits of the word's first i code points.
  private static final int EXACT = 0;
  private static final int ONE_EDIT = 1;
  private static final int TWO_EDITS = 2;

  /** These two hold the positions that the second half of a transposition would reach. */
  private static final int FIRST_SWAP = 3;

  private static final int SECOND_SWAP = 4;

  /** The bytes of an incomplete code point. */
  private static final int PENDING_BYTES = 5;

  private static final int STATE_SIZE = 6;

  private final BytesRef prefix;
  private final int maxEdits;

  /** The UTF-8 bytes of each code point after the prefix, as one number. */
  private final long[] characters;

  /** Bit i + 1 is set if the character is at index i of {@link #characters}. */
  private final long[] asciiMasks = new long[0x80];

  private final long positionMask;

  /** The state after each number of bytes behind the prefix. */
  private final long[] states;

  private final BytesRefBuilder previous = new BytesRefBuilder();

  /** {@code suffix} has at most {@link #MAX_SUFFIX_LENGTH} code points. */
  public SimilarTermScan(String prefix, String suffix, int maxEdits) {
    this.prefix = new BytesRef(prefix);
    this.maxEdits = maxEdits;
    characters = suffix.codePoints().mapToLong(SimilarTermScan::encodeCodePoint).toArray();
    for (int i = 0; i < characters.length; i++) {
      if (characters[i] < asciiMasks.length) {
        asciiMasks[(int) characters[i]] |= 2L << i;
      }
    }
    positionMask = (2L << characters.length) - 1;
    states =
        new long[STATE_SIZE * (MAX_BYTES_PER_CODE_POINT * (characters.length + maxEdits + 1) + 1)];
    states[EXACT] = 1;
    states[ONE_EDIT] = 0b11 & positionMask;
    states[TWO_EDITS] = 0b111 & positionMask;
  }

  private static long encodeCodePoint(int codePoint) {
    BytesRef bytes = new BytesRef(Character.toString(codePoint));
    long encoded = 0;
    for (int i = 0; i < bytes.length; i++) {
      encoded = (encoded << Byte.SIZE) | (bytes.bytes[i] & 0xFF);
    }
    return encoded;
  }

  /** Visits the similar terms in order, the word itself and those of deleted documents included. */
  public void visitTerms(Terms terms, Visitor visitor) throws IOException {
    TermsEnum cursor = terms.iterator();
    if (cursor.seekCeil(prefix) == TermsEnum.SeekStatus.END) {
      return;
    }
    TermPrefixes prefixes =
        cursor instanceof FieldTerms.HashedTermsEnum hashed ? hashed.findPrefixes() : null;
    previous.copyBytes(prefix);
    // The states are those of this many bytes of the previous term.
    int length = prefix.length;
    for (BytesRef term = cursor.term(); term != null; ) {
      length = countSharedBytes(term, length);
      if (length < prefix.length) {
        return;
      }
      while (length < term.length
          && advanceState(length, term.bytes[term.offset + length] & 0xFF)) {
        length++;
      }
      int editCount = length == term.length ? countEdits(length) : Integer.MAX_VALUE;
      previous.copyBytes(term);
      if (editCount <= maxEdits) {
        visitor.visitTerm(cursor, editCount);
      }
      if (prefixes == null || length >= TermPrefixes.MAX_SHARED_LENGTH) {
        term = cursor.next();
        continue;
      }
      int ordinal = (int) cursor.ord();
      int sharedLength;
      do {
        ordinal = prefixes.findNextSharingAtMost(ordinal + 1, length);
        sharedLength = ordinal == prefixes.getTermCount() ? -1 : prefixes.getSharedLength(ordinal);
        if (sharedLength < prefix.length) {
          return;
        }
        length = sharedLength;
      } while (!advanceState(length, prefixes.getNextByte(ordinal)));
      cursor.seekExact(ordinal);
      term = cursor.term();
    }
  }

  private int countSharedBytes(BytesRef term, int maxLength) {
    int length = Math.min(maxLength, term.length);
    int mismatch =
        Arrays.mismatch(previous.bytes(), 0, length, term.bytes, term.offset, term.offset + length);
    return mismatch < 0 ? length : mismatch;
  }

  /**
   * Computes the state after a byte at index {@code length}. Returns false if no term can follow.
   */
  private boolean advanceState(int length, int nextByte) {
    int from = (length - prefix.length) * STATE_SIZE;
    int to = from + STATE_SIZE;
    if (to == states.length) {
      return false;
    }
    long character = (states[from + PENDING_BYTES] << Byte.SIZE) | nextByte;
    if (character >= asciiMasks.length && !isComplete(character)) {
      System.arraycopy(states, from, states, to, STATE_SIZE);
      states[to + PENDING_BYTES] = character;
      return true;
    }
    long matches =
        character < asciiMasks.length ? asciiMasks[(int) character] : findMatches(character);
    long exact = (states[from + EXACT] << 1) & matches;
    long oneEdit =
        addEdit(
            states[from + EXACT],
            exact,
            states[from + ONE_EDIT],
            states[from + FIRST_SWAP],
            matches);
    long twoEdits =
        addEdit(
            states[from + ONE_EDIT],
            oneEdit,
            states[from + TWO_EDITS],
            states[from + SECOND_SWAP],
            matches);
    states[to + EXACT] = exact;
    states[to + ONE_EDIT] = oneEdit;
    states[to + TWO_EDITS] = twoEdits;
    states[to + FIRST_SWAP] = (states[from + EXACT] << 2) & matches;
    states[to + SECOND_SWAP] = (states[from + ONE_EDIT] << 2) & matches;
    states[to + PENDING_BYTES] = 0;
    return states[to + maxEdits] != 0;
  }

  /** Returns the positions after a match, insertion, substitution, deletion or transposition. */
  private long addEdit(long oldFewer, long newFewer, long oldSame, long swaps, long matches) {
    return (((oldSame << 1) & matches)
            | oldFewer
            | ((oldFewer | newFewer) << 1)
            | (swaps & (matches << 1)))
        & positionMask;
  }

  /** The leading byte of a sequence starts with as many 1 bits as the sequence has bytes. */
  private static boolean isComplete(long bytes) {
    int byteCount = Long.BYTES - Long.numberOfLeadingZeros(bytes) / Byte.SIZE;
    return Long.numberOfLeadingZeros(~(bytes << (Long.SIZE - Byte.SIZE * byteCount))) <= byteCount;
  }

  private long findMatches(long character) {
    long matches = 0;
    for (int i = 0; i < characters.length; i++) {
      matches |= characters[i] == character ? 2L << i : 0;
    }
    return matches;
  }

  private int countEdits(int length) {
    int start = (length - prefix.length) * STATE_SIZE;
    int editCount = 0;
    while (editCount <= maxEdits && (states[start + editCount] >>> characters.length) == 0) {
      editCount++;
    }
    return editCount;
  }
}
