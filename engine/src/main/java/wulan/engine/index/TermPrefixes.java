package wulan.engine.index;

import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.StringHelper;

/**
 * For each term of a sorted dictionary, the length of the prefix that it shares with the previous
 * term, and the byte after that prefix. An automaton rejects most terms by these two bytes, without
 * reading the dictionary. Immutable.
 */
public final class TermPrefixes {
  /** A shared length of this value stands for any longer one too, and has no next byte. */
  static final int MAX_SHARED_LENGTH = 0xFF;

  /** By ordinal, the shared length above the next byte. */
  private final char[] entries;

  public TermPrefixes(TermTable terms) {
    entries = new char[terms.getTermCount()];
    Cancellation cancellation = Cancellation.getCurrent();
    BytesRefBuilder[] buffers = {new BytesRefBuilder(), new BytesRefBuilder()};
    BytesRef previous = terms.readTerm(0, buffers[0]);
    for (int ordinal = 1; ordinal < entries.length; ordinal++) {
      cancellation.countSteps(1);
      BytesRef term = terms.readTerm(ordinal, buffers[ordinal & 1]);
      int length = StringHelper.bytesDifference(previous, term);
      entries[ordinal] =
          (char)
              (Math.min(length, MAX_SHARED_LENGTH) << Byte.SIZE
                  | (term.bytes[term.offset + length] & 0xFF));
      previous = term;
    }
  }

  int getTermCount() {
    return entries.length;
  }

  int getSharedLength(int ordinal) {
    return entries[ordinal] >>> Byte.SIZE;
  }

  int getNextByte(int ordinal) {
    return entries[ordinal] & 0xFF;
  }
}
