package wulan.engine.aggregation.bucket;

import java.util.Arrays;
import java.util.function.IntConsumer;
import wulan.engine.aggregation.AggregationContext;
import wulan.engine.aggregation.DocumentBatch;

/**
 * Assigns consecutive ordinals to pairs of a parent bucket and a key, and counts their documents.
 */
public final class BucketTable {
  /** The direct index has at most about this many elements for each bucket. */
  private static final int MAX_DIRECT_LENGTH_PER_BUCKET = 32;

  private final AggregationContext context;

  /**
   * By {@code parent << keyBits | key}, the ordinal + 1 of the buckets with small parents and keys,
   * such as term IDs.
   */
  private int[] direct = new int[64];

  private int keyBits = 6;

  /** An open-addressing table of ordinal + 1, for all other buckets. */
  private int[] slots = new int[16];

  private int hashedCount;
  private long[] keys = {};
  private long[] counts = {};
  private int[] parents = {};
  private int size;
  private int parentCount;

  /** All ordinals in the order of their parents, once they have been listed. */
  private int[] groupedOrdinals = {};

  private int[] groupEnds = {};

  public BucketTable(AggregationContext context) {
    this.context = context;
  }

  /**
   * Adds {@code docCount} documents to a bucket, which is created if needed; returns its ordinal.
   */
  public int addDocuments(int parent, long key, long docCount) {
    int ordinal = findOrdinal(parent, key);
    if (ordinal < 0) {
      ordinal = createBucket(parent, key);
    }
    counts[ordinal] += docCount;
    return ordinal;
  }

  /** Adds each document of {@code batch} with its one key, and sets its bucket's ordinal. */
  public void addBatch(DocumentBatch batch, long[] batchKeys, int[] ordinals) {
    int[] batchParents = batch.buckets;
    for (int i = 0; i < batch.size; i++) {
      ordinals[i] = addDocuments(batchParents[i], batchKeys[i], 1);
    }
  }

  /** Returns -1 if there is no such bucket. */
  public int findOrdinal(int parent, long key) {
    return (isDirect(parent, key)
            ? direct[parent << keyBits | (int) key]
            : slots[findSlot(parent, key)])
        - 1;
  }

  public void clearBuckets() {
    Arrays.fill(direct, 0);
    Arrays.fill(slots, 0);
    Arrays.fill(counts, 0);
    groupedOrdinals = new int[0];
    size = 0;
    hashedCount = 0;
    parentCount = 0;
  }

  public int getSize() {
    return size;
  }

  /** Returns one more than the highest parent. */
  public int getParentCount() {
    return parentCount;
  }

  public long getKey(int ordinal) {
    return keys[ordinal];
  }

  public long getCount(int ordinal) {
    return counts[ordinal];
  }

  /** Passes the ordinals of {@code parent}'s buckets to {@code visitor}, in ascending order. */
  public void visitOrdinals(int parent, IntConsumer visitor) {
    if (parent >= parentCount) {
      return;
    } else if (parentCount == 1) {
      for (int ordinal = 0; ordinal < size; ordinal++) {
        visitor.accept(ordinal);
      }
      return;
    } else if (groupedOrdinals.length != size) {
      groupOrdinals();
    }
    for (int i = parent == 0 ? 0 : groupEnds[parent - 1]; i < groupEnds[parent]; i++) {
      visitor.accept(groupedOrdinals[i]);
    }
  }

  private void groupOrdinals() {
    context.reserveBytes((long) Integer.BYTES * (size + (long) parentCount));
    groupedOrdinals = new int[size];
    groupEnds = new int[parentCount + 1];
    for (int ordinal = 0; ordinal < size; ordinal++) {
      groupEnds[parents[ordinal] + 1]++;
    }
    for (int parent = 1; parent < parentCount; parent++) {
      groupEnds[parent] += groupEnds[parent - 1];
    }
    for (int ordinal = 0; ordinal < size; ordinal++) {
      groupedOrdinals[groupEnds[parents[ordinal]]++] = ordinal;
    }
  }

  private boolean isDirect(int parent, long key) {
    return key >>> keyBits == 0 && parent < direct.length >> keyBits;
  }

  private int findSlot(int parent, long key) {
    int mask = slots.length - 1;
    long mixed = (key ^ (key >>> 32)) + ((long) parent << 32);
    int slot = (int) ((mixed * 0x9E3779B97F4A7C15L) >>> Long.numberOfLeadingZeros(mask));
    while (slots[slot] != 0
        && (keys[slots[slot] - 1] != key || parents[slots[slot] - 1] != parent)) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }

  private int createBucket(int parent, long key) {
    int ordinal = size++;
    if (size > keys.length) {
      int capacity = context.reserveCapacity(keys.length, size, 2 * Long.BYTES + Integer.BYTES);
      keys = Arrays.copyOf(keys, capacity);
      counts = Arrays.copyOf(counts, capacity);
      parents = Arrays.copyOf(parents, capacity);
    }
    keys[ordinal] = key;
    parents[ordinal] = parent;
    parentCount = Math.max(parentCount, parent + 1);
    indexBucket(ordinal);
    // A sparse table has few collisions, each of which is a mispredicted branch.
    if (hashedCount > slots.length / (size < 4096 ? 8 : 2)) {
      rebuildIndex();
    }
    return ordinal;
  }

  private void indexBucket(int ordinal) {
    if (isDirect(parents[ordinal], keys[ordinal])) {
      direct[parents[ordinal] << keyBits | (int) keys[ordinal]] = ordinal + 1;
    } else {
      slots[findSlot(parents[ordinal], keys[ordinal])] = ordinal + 1;
      hashedCount++;
    }
  }

  /** Extends the direct index as far as the number of buckets justifies, and the hash table. */
  private void rebuildIndex() {
    long limit = Math.min(Integer.MAX_VALUE / 8, (long) MAX_DIRECT_LENGTH_PER_BUCKET * size);
    long maxKey = (1L << keyBits) - 1;
    for (int ordinal = 0; ordinal < size; ordinal++) {
      maxKey = keys[ordinal] < limit / parentCount ? Math.max(maxKey, keys[ordinal]) : maxKey;
    }
    int newKeyBits = Long.SIZE - Long.numberOfLeadingZeros(maxKey);
    long directLength = Long.highestOneBit(2L * parentCount - 1) << newKeyBits;
    if (directLength > direct.length && directLength <= 4 * limit) {
      context.reserveBytes(Integer.BYTES * (directLength - direct.length));
      direct = new int[(int) directLength];
      keyBits = newKeyBits;
      Arrays.fill(slots, 0);
    } else {
      context.reserveBytes(3L * slots.length * Integer.BYTES);
      slots = new int[slots.length * 4];
    }
    hashedCount = 0;
    for (int ordinal = 0; ordinal < size; ordinal++) {
      indexBucket(ordinal);
      if (hashedCount > slots.length / 2) {
        // Longer keys have left room for fewer parents in the direct index.
        rebuildIndex();
        return;
      }
    }
  }
}
