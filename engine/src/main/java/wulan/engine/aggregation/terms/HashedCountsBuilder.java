package wulan.engine.aggregation.terms;

import java.util.Arrays;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IntroSorter;
import org.apache.lucene.util.StringHelper;
import wulan.api.aggregation.HashedCounts;
import wulan.engine.aggregation.AggregationContext;

/** Builds the {@link HashedCounts} of one terms result. Single use. */
final class HashedCountsBuilder extends IntroSorter {
  private final AggregationContext context;
  private final HashedCounts.Partition partition;
  private long[] hashes = {};
  private long[] counts = {};
  private int size;
  private long checksum;
  private long pivotHash;

  HashedCountsBuilder(AggregationContext context, HashedCounts.Partition partition) {
    this.context = context;
    this.partition = partition;
  }

  void addTerm(Object key, long count) {
    long hash = hashKey(key);
    checksum += hash * count;
    if (partition.containsHash(hash)) {
      hashes = context.growArray(hashes, size + 1L);
      counts = context.growArray(counts, size + 1L);
      hashes[size] = hash;
      counts[size++] = count;
    }
  }

  HashedCounts buildCounts() {
    sort(0, size);
    hashes = Arrays.copyOf(hashes, size);
    counts = Arrays.copyOf(counts, size);
    return new HashedCounts(hashes, counts, checksum);
  }

  /** An integral double has the hash of its long, because indices can differ in a field's type. */
  private static long hashKey(Object key) {
    String text =
        key instanceof Double number && number.equals((double) number.longValue())
            ? Long.toString(number.longValue())
            : key.toString();
    return StringHelper.murmurhash3_x64_128(new BytesRef(text))[0];
  }

  @Override
  protected void setPivot(int index) {
    pivotHash = hashes[index];
  }

  @Override
  protected int comparePivot(int index) {
    return Long.compare(pivotHash, hashes[index]);
  }

  @Override
  protected void swap(int first, int second) {
    swapElements(hashes, first, second);
    swapElements(counts, first, second);
  }

  private static void swapElements(long[] array, int first, int second) {
    long element = array[first];
    array[first] = array[second];
    array[second] = element;
  }
}
