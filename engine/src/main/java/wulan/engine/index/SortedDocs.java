package wulan.engine.index;

/** Searches arrays of ascending doc IDs. */
public final class SortedDocs {
  private SortedDocs() {}

  /**
   * Returns the index of the first of the ascending {@code docs[start]}, {@code docs[start +
   * stride]} and so on that is at least {@code doc}, or {@code end}. The cost is logarithmic in the
   * distance.
   */
  public static int findIndex(int[] docs, int start, int end, int stride, int doc) {
    int step = stride;
    int low = start;
    while (low + step <= end && docs[low + step - stride] < doc) {
      low += step;
      step *= 2;
    }
    for (step /= 2; step >= stride; step /= 2) {
      if (low + step <= end && docs[low + step - stride] < doc) {
        low += step;
      }
    }
    return low;
  }

  /**
   * Returns how many of the first {@code count} {@code docs} are below {@code doc}. No branch
   * depends on them.
   */
  public static int countBelow(int[] docs, int count, int doc) {
    int index = 0;
    for (int length = count; length > 1; length -= length >>> 1) {
      index += (length >>> 1) & ((docs[index + (length >>> 1)] - doc) >> 31);
    }
    return count == 0 ? 0 : index + ((docs[index] - doc) >>> 31);
  }
}
