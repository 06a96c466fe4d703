package wulan.api.aggregation;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The document count of every term in one {@link Partition}, by a 64-bit hash of its key.
 *
 * @param hashes in ascending order
 * @param counts parallel to {@code hashes}
 * @param checksum the sum of hash times count over the terms of all partitions
 */
public record HashedCounts(long[] hashes, long[] counts, long checksum) {
  static final long BYTES_PER_TERM = 2L * Long.BYTES;

  /** One of {@code count} disjoint sets of hashes. */
  public record Partition(int index, int count) {
    public boolean containsHash(long hash) {
      return Math.floorMod(hash, count) == index;
    }
  }

  /** Adds up the counts of disjoint sets of documents or of terms. */
  public static @Nullable HashedCounts mergeCounts(
      @Nullable HashedCounts left, @Nullable HashedCounts right) {
    if (left == null || right == null) {
      return left == null ? right : left;
    }
    long[] hashes = new long[left.hashes.length + right.hashes.length];
    long[] counts = new long[hashes.length];
    int size = 0;
    int leftIndex = 0;
    int rightIndex = 0;
    while (leftIndex < left.hashes.length || rightIndex < right.hashes.length) {
      boolean readsLeft =
          rightIndex == right.hashes.length
              || (leftIndex < left.hashes.length
                  && left.hashes[leftIndex] <= right.hashes[rightIndex]);
      HashedCounts part = readsLeft ? left : right;
      int index = readsLeft ? leftIndex++ : rightIndex++;
      if (size == 0 || hashes[size - 1] != part.hashes[index]) {
        hashes[size++] = part.hashes[index];
      }
      counts[size - 1] += part.counts[index];
    }
    return new HashedCounts(
        Arrays.copyOf(hashes, size), Arrays.copyOf(counts, size), left.checksum + right.checksum);
  }
}
