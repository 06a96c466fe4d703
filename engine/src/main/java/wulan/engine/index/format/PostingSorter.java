package wulan.engine.index.format;

import java.util.Arrays;

/** Sorts longs by the distinct doc IDs in their high halves. Reusable; used by one thread. */
final class PostingSorter {
  private static final int MAX_INSERTION_COUNT = 24;

  /** An input with the order of the result is one ascending run, and few runs are merged. */
  private static final int MAX_RUN_COUNT = 5;

  /** The counts of such digits, and a cache line for each, fit in the processor's caches. */
  private static final int MAX_DIGIT_BITS = 11;

  private final long[] spare;
  private final int docBits;
  private final int[] runStarts = new int[MAX_RUN_COUNT + 1];
  private final int[] nextIndexes = new int[1 << MAX_DIGIT_BITS];

  /** {@code spare} is overwritten, and longer than the highest doc ID. */
  PostingSorter(long[] spare) {
    this.spare = spare;
    docBits = PackedArray.computeWidth(spare.length);
  }

  void sortPostings(long[] postings, int count) {
    if (count <= MAX_INSERTION_COUNT) {
      sortByInsertion(postings, count);
      return;
    }
    int runCount = 1;
    for (int index = 1; index < count && runCount <= MAX_RUN_COUNT; index++) {
      if (postings[index] < postings[index - 1]) {
        runStarts[runCount++] = index;
      }
    }
    if (runCount > MAX_RUN_COUNT) {
      sortByRadix(postings, count);
      return;
    }
    // Later inputs are usually smaller, so the merges start with them.
    for (int run = runCount - 1; run > 0; run--) {
      mergeRuns(postings, runStarts[run - 1], runStarts[run], count);
    }
  }

  private static void sortByInsertion(long[] postings, int count) {
    for (int index = 1; index < count; index++) {
      long posting = postings[index];
      int target = index;
      for (; target > 0 && postings[target - 1] > posting; target--) {
        postings[target] = postings[target - 1];
      }
      postings[target] = posting;
    }
  }

  /** Merges {@code [start, middle)} and {@code [middle, end)}, from the highest posting down. */
  private void mergeRuns(long[] postings, int start, int middle, int end) {
    System.arraycopy(postings, middle, spare, 0, end - middle);
    int left = middle - 1;
    int right = end - middle - 1;
    while (left >= start && right >= 0) {
      // No posting is negative, so the sign of the difference replaces a mispredicted branch.
      long difference = spare[right] - postings[left];
      int leftMask = (int) (difference >> (Long.SIZE - 1));
      postings[left + right + 1] = spare[right] - (difference & leftMask);
      left += leftMask;
      right += ~leftMask;
    }
    System.arraycopy(spare, 0, postings, start, right + 1);
  }

  private void sortByRadix(long[] postings, int count) {
    int passCount =
        Math.ceilDiv(docBits, Math.min(MAX_DIGIT_BITS, PackedArray.computeWidth(count) + 1));
    int digitBits = Math.ceilDiv(docBits, passCount);
    int mask = (1 << digitBits) - 1;
    long[] source = postings;
    long[] target = spare;
    for (int pass = 0; pass < passCount; pass++) {
      int shift = Integer.SIZE + pass * digitBits;
      Arrays.fill(nextIndexes, 0, mask + 1, 0);
      for (int index = 0; index < count; index++) {
        nextIndexes[(int) (source[index] >>> shift) & mask]++;
      }
      for (int digit = 0, start = 0; digit <= mask; digit++) {
        int digitCount = nextIndexes[digit];
        nextIndexes[digit] = start;
        start += digitCount;
      }
      for (int index = 0; index < count; index++) {
        target[nextIndexes[(int) (source[index] >>> shift) & mask]++] = source[index];
      }
      long[] sorted = target;
      target = source;
      source = sorted;
    }
    if (source != postings) {
      System.arraycopy(source, 0, postings, 0, count);
    }
  }
}
