package wulan.engine.index;

import java.util.Arrays;
import java.util.function.IntFunction;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;

/**
 * The <em>symbols</em> of the first characters of a dictionary's terms, transposed so that one
 * operation on a long compares a character of 64 terms, which form a <em>group</em>. A symbol is
 * the lowest bits of a code point, and 0 after the end of the term. Equal symbols do not imply
 * equal characters, so the signatures only select the terms that are read.
 *
 * <p>Thread-safe. {@link #addTerms} can set the bits of later terms in the arrays of an earlier
 * instance, whose readers ignore those bits.
 */
public final class TermSignatures {
  public static final TermSignatures EMPTY = new TermSignatures(new long[0][], 0);

  /** The number of characters that a signature has. */
  static final int LENGTH = 14;

  private static final int SYMBOL_BITS = 5;

  /** The symbols of one group at one position, as a word for each of their bits. */
  record Symbols(long bit0, long bit1, long bit2, long bit3, long bit4) {
    /** Returns the terms that have the symbol of the character {@code index} of {@code masks}. */
    long matchSymbol(long[] masks, int index) {
      int start = index * SYMBOL_BITS;
      return ~((bit0 ^ masks[start])
          | (bit1 ^ masks[start + 1])
          | (bit2 ^ masks[start + 2])
          | (bit3 ^ masks[start + 3])
          | (bit4 ^ masks[start + 4]));
    }
  }

  /** By character position, {@link #SYMBOL_BITS} words for each group: one for each bit. */
  private final long[][] wordsByPosition;

  private final int termCount;

  private TermSignatures(long[][] wordsByPosition, int termCount) {
    this.wordsByPosition = wordsByPosition;
    this.termCount = termCount;
  }

  /**
   * Returns the signatures of the first {@code newTermCount} terms, or of more. Calls on any
   * instances of one dictionary must not overlap.
   */
  public TermSignatures addTerms(int newTermCount, IntFunction<BytesRef> termsById) {
    if (newTermCount <= termCount) {
      return this;
    }
    int wordCount = Math.ceilDiv(newTermCount, Long.SIZE) * SYMBOL_BITS;
    long[][] words = wordsByPosition;
    if (termCount == 0 || words[0].length < wordCount) {
      words = new long[LENGTH][];
      for (int position = 0; position < LENGTH; position++) {
        words[position] =
            termCount == 0
                ? new long[wordCount]
                : ArrayUtil.grow(wordsByPosition[position], wordCount);
      }
    }
    Cancellation cancellation = Cancellation.getCurrent();
    int[] characters = new int[LENGTH];
    for (int id = termCount; id < newTermCount; id++) {
      cancellation.countSteps(1);
      int length = readCharacters(termsById.apply(id), characters);
      for (int position = 0; position < length; position++) {
        for (int bit = 0; bit < SYMBOL_BITS; bit++) {
          words[position][id / Long.SIZE * SYMBOL_BITS + bit] |=
              (characters[position] >>> bit & 1L) << id;
        }
      }
    }
    return new TermSignatures(words, newTermCount);
  }

  public int getTermCount() {
    return termCount;
  }

  /**
   * Fills {@code characters} with the first characters of {@code term}, each as the integer of its
   * UTF-8 bytes, and returns how many it has written.
   */
  static int readCharacters(BytesRef term, int[] characters) {
    int count = 0;
    for (int i = term.offset; i < term.offset + term.length; i++) {
      int value = term.bytes[i] & 0xFF;
      if ((value & 0xC0) == 0x80 && count > 0) {
        characters[count - 1] = characters[count - 1] << Byte.SIZE | value;
      } else if (count == characters.length) {
        break;
      } else {
        characters[count++] = value;
      }
    }
    return count;
  }

  /** Returns the terms of {@code group} whose ID is below {@code idLimit}. */
  static long selectTerms(int group, int idLimit) {
    return idLimit - group * Long.SIZE >= Long.SIZE ? -1L : (1L << idLimit) - 1;
  }

  /** Returns a word for each bit of each character's symbol, in which all bits equal that one. */
  static long[] createMasks(int[] characters) {
    long[] masks = new long[characters.length * SYMBOL_BITS];
    Arrays.setAll(masks, i -> -(characters[i / SYMBOL_BITS] >>> (i % SYMBOL_BITS) & 1L));
    return masks;
  }

  Symbols readSymbols(int position, int group) {
    long[] words = wordsByPosition[position];
    int start = group * SYMBOL_BITS;
    return new Symbols(
        words[start], words[start + 1], words[start + 2], words[start + 3], words[start + 4]);
  }

  /** Returns the IDs below {@code idLimit} of at least the terms that start with {@code prefix}. */
  public int[] findPrefixCandidates(BytesRef prefix, int idLimit) {
    int[] characters = new int[LENGTH];
    int length = readCharacters(prefix, characters);
    long[] masks = createMasks(characters);
    int[] ids = {};
    int count = 0;
    for (int group = 0; group < Math.ceilDiv(idLimit, Long.SIZE); group++) {
      long terms = selectTerms(group, idLimit);
      for (int position = 0; position < length && terms != 0; position++) {
        terms &= readSymbols(position, group).matchSymbol(masks, position);
      }
      ids = ArrayUtil.grow(ids, count + Long.bitCount(terms));
      for (; terms != 0; terms &= terms - 1) {
        ids[count++] = group * Long.SIZE + Long.numberOfTrailingZeros(terms);
      }
    }
    return Arrays.copyOf(ids, count);
  }
}
