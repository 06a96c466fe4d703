package wulan.engine.index.format;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefIterator;
import org.jspecify.annotations.Nullable;
import wulan.engine.index.RadixSorter;

/** Visits the distinct terms of a few ascending iterators in order. Used by one thread. */
final class TermMerger {
  private final BytesRefIterator[] inputs;

  /** The current term of each input, or null at its end. */
  private final @Nullable BytesRef[] heads;

  /** The first 8 bytes of each head, as a long that sorts as they do. */
  private final long[] prefixes;

  /** The inputs that are at the current term, ascending. */
  private final int[] matchingInputs;

  private int matchCount;

  TermMerger(BytesRefIterator... inputs) {
    this.inputs = inputs;
    heads = new BytesRef[inputs.length];
    prefixes = new long[inputs.length];
    matchingInputs = new int[inputs.length];
    Arrays.setAll(matchingInputs, input -> input);
    matchCount = inputs.length;
  }

  /** Returns the next term, which is valid until the next call, or null at the end. */
  @Nullable BytesRef advanceTerm() throws IOException {
    for (int match = 0; match < matchCount; match++) {
      int input = matchingInputs[match];
      BytesRef head = inputs[input].next();
      if (head != heads[input]) { // Most iterators reuse one object, which saves a write barrier.
        heads[input] = head;
      }
      prefixes[input] = head == null ? Long.MAX_VALUE : readPrefix(head);
    }
    long minPrefix = Long.MAX_VALUE;
    for (long prefix : prefixes) {
      minPrefix = Math.min(minPrefix, prefix);
    }
    BytesRef lowest = null;
    matchCount = 0;
    for (int input = 0; input < heads.length; input++) {
      BytesRef head = prefixes[input] == minPrefix ? heads[input] : null;
      int order = head == null ? 1 : lowest == null ? -1 : compareEqualPrefixes(head, lowest);
      if (order < 0) {
        lowest = head;
        matchCount = 0;
      }
      if (order <= 0) {
        matchingInputs[matchCount++] = input;
      }
    }
    return lowest;
  }

  /** Returns the last result of {@link #advanceTerm}, which was not null. */
  BytesRef getTerm() {
    return requireNonNull(heads[matchingInputs[0]]);
  }

  /** Returns how many inputs are at the current term. */
  int getMatchCount() {
    return matchCount;
  }

  /** Returns the index of an input that is at the current term. They ascend with {@code match}. */
  int getMatchingInput(int match) {
    return matchingInputs[match];
  }

  private static long readPrefix(BytesRef term) {
    return RadixSorter.readPrefix(term.bytes, term.offset, term.offset + term.length);
  }

  private static int compareEqualPrefixes(BytesRef left, BytesRef right) {
    return Math.min(left.length, right.length) <= Long.BYTES
        ? left.length - right.length
        : left.compareTo(right);
  }
}
