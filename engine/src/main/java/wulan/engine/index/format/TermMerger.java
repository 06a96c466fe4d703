package wulan.engine.index.format;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefIterator;
import org.jspecify.annotations.Nullable;
import wulan.engine.index.RadixSorter;

/** Visits the distinct terms of ascending iterators in order. Used by one thread. */
final class TermMerger {
  private final BytesRefIterator[] inputs;

  /** The current term of each input, or null at its end. */
  private final @Nullable BytesRef[] heads;

  /** The first 8 bytes of each head, as a long that sorts as they do. */
  private final long[] prefixes;

  /** The inputs that are at the current term, ascending. */
  private final int[] matchingInputs;

  /** The other inputs that have a term, as a binary heap by that term and then by their index. */
  private final int[] heap;

  private int matchCount;
  private int heapSize;

  TermMerger(BytesRefIterator... inputs) {
    this.inputs = inputs;
    heads = new BytesRef[inputs.length];
    prefixes = new long[inputs.length];
    matchingInputs = new int[inputs.length];
    heap = new int[inputs.length];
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
      if (head != null) {
        prefixes[input] = readPrefix(head);
        addToHeap(input);
      }
    }
    matchCount = 0;
    while (heapSize > 0 && (matchCount == 0 || compareHeads(heap[0], matchingInputs[0]) == 0)) {
      matchingInputs[matchCount++] = pollHeap();
    }
    return matchCount == 0 ? null : getTerm();
  }

  private void addToHeap(int input) {
    int index = heapSize++;
    for (; index > 0 && precedes(input, heap[(index - 1) / 2]); index = (index - 1) / 2) {
      heap[index] = heap[(index - 1) / 2];
    }
    heap[index] = input;
  }

  private int pollHeap() {
    int first = heap[0];
    int last = heap[--heapSize];
    int index = 0;
    for (int child = 1; child < heapSize; child = 2 * index + 1) {
      child += child + 1 < heapSize && precedes(heap[child + 1], heap[child]) ? 1 : 0;
      if (precedes(last, heap[child])) {
        break;
      }
      heap[index] = heap[child];
      index = child;
    }
    heap[index] = last;
    return first;
  }

  private boolean precedes(int leftInput, int rightInput) {
    int order = compareHeads(leftInput, rightInput);
    return order != 0 ? order < 0 : leftInput < rightInput;
  }

  private int compareHeads(int leftInput, int rightInput) {
    return prefixes[leftInput] != prefixes[rightInput]
        ? Long.compare(prefixes[leftInput], prefixes[rightInput])
        : compareEqualPrefixes(requireNonNull(heads[leftInput]), requireNonNull(heads[rightInput]));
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
