package wulan.engine.store.tail;

import java.util.Arrays;
import java.util.function.IntBinaryOperator;
import java.util.function.IntToLongFunction;
import org.apache.lucene.util.IntroSorter;
import org.jspecify.annotations.Nullable;
import wulan.engine.index.RadixSorter;

/**
 * The sorted order of a growing sequence of items, which are identified by their indexes. It is
 * computed on demand, and extends the last result rather than sorting again. Thread-safe.
 */
final class SortedOrder {
  /** Items in ascending order; equal items are in index order. Immutable. */
  static final class Permutation {
    private final int[] items;
    private volatile int @Nullable [] ranks;

    private Permutation(int[] items) {
      this.items = items;
    }

    /** Returns the item at each rank. */
    int[] getItems() {
      return items;
    }

    /** Returns the rank of each item. */
    int[] getRanks() {
      int[] result = ranks;
      if (result == null) {
        result = new int[items.length];
        for (int rank = 0; rank < items.length; rank++) {
          result[items[rank]] = rank;
        }
        ranks = result;
      }
      return result;
    }
  }

  private volatile Permutation latest = new Permutation(new int[0]);

  /**
   * Returns the order of the first {@code count} items, the only ones that are compared. Items with
   * different prefixes are ordered by those, which is several times faster than {@code comparator}.
   */
  Permutation sortItems(int count, IntToLongFunction prefixReader, IntBinaryOperator comparator) {
    Permutation known = latest;
    int[] sorted = known.items;
    if (sorted.length == count) {
      return known;
    }
    if (sorted.length > count) {
      return new Permutation(Arrays.stream(sorted).filter(item -> item < count).toArray());
    }
    int[] merged = new int[count];
    int copiedCount = 0;
    int mergedCount = 0;
    for (int item : sortRange(sorted.length, count, prefixReader, comparator)) {
      int low = copiedCount;
      int high = sorted.length;
      while (low < high) {
        int middle = (low + high) >>> 1;
        if (comparator.applyAsInt(sorted[middle], item) <= 0) {
          low = middle + 1;
        } else {
          high = middle;
        }
      }
      System.arraycopy(sorted, copiedCount, merged, mergedCount, low - copiedCount);
      mergedCount += low - copiedCount;
      copiedCount = low;
      merged[mergedCount++] = item;
    }
    System.arraycopy(sorted, copiedCount, merged, mergedCount, sorted.length - copiedCount);
    Permutation result = new Permutation(merged);
    // A lost race replaces a longer permutation, which only costs a later caller some time.
    latest = result;
    return result;
  }

  private static int[] sortRange(
      int from, int to, IntToLongFunction prefixReader, IntBinaryOperator comparator) {
    long[] prefixes = new long[to - from];
    Arrays.setAll(prefixes, index -> prefixReader.applyAsLong(from + index));
    int[] indexes = RadixSorter.sortIndexes(prefixes, prefixes.length);
    IntroSorter tieSorter =
        new IntroSorter() {
          private int pivot;

          @Override
          protected void setPivot(int rank) {
            pivot = indexes[rank];
          }

          @Override
          protected int comparePivot(int rank) {
            int order = comparator.applyAsInt(from + pivot, from + indexes[rank]);
            return order != 0 ? order : Integer.compare(pivot, indexes[rank]);
          }

          @Override
          protected void swap(int first, int second) {
            int index = indexes[first];
            indexes[first] = indexes[second];
            indexes[second] = index;
          }
        };
    for (int start = 0, end = 1; start < indexes.length; start = end++) {
      while (end < indexes.length && prefixes[indexes[end]] == prefixes[indexes[start]]) {
        end++;
      }
      if (end - start > 1) {
        tieSorter.sort(start, end);
      }
    }
    Arrays.setAll(indexes, rank -> from + indexes[rank]);
    return indexes;
  }
}
