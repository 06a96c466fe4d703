package wulan.engine.aggregation;

import java.util.Arrays;

/**
 * Assigns consecutive ordinals to pairs of a parent bucket and a key, and counts their documents.
 */
final class BucketTable {
  private final AggregationContext context;

  /** An open-addressing table of ordinal + 1. */
  private int[] slots = new int[16];

  private long[] keys = {};
  private long[] counts = {};
  private int[] parents = {};

  /** Each parent's buckets form a linked list of ordinal + 1 that ends with 0. */
  private int[] firstSiblings = {};

  private int[] nextSiblings = {};
  private int size;

  BucketTable(AggregationContext context) {
    this.context = context;
  }

  /**
   * Adds {@code docCount} documents to a bucket, which is created if needed; returns its ordinal.
   */
  int addDocuments(int parent, long key, long docCount) {
    int slot = findSlot(parent, key);
    int ordinal = slots[slot] - 1;
    if (ordinal < 0) {
      ordinal = createBucket(slot, parent, key);
    }
    counts[ordinal] += docCount;
    return ordinal;
  }

  boolean containsBucket(int parent, long key) {
    return slots[findSlot(parent, key)] != 0;
  }

  long getKey(int ordinal) {
    return keys[ordinal];
  }

  long getCount(int ordinal) {
    return counts[ordinal];
  }

  int[] listOrdinals(int parent) {
    int[] ordinals = new int[16];
    int count = 0;
    int link = parent < firstSiblings.length ? firstSiblings[parent] : 0;
    for (; link != 0; link = nextSiblings[link - 1]) {
      ordinals = count < ordinals.length ? ordinals : Arrays.copyOf(ordinals, 2 * count);
      ordinals[count++] = link - 1;
    }
    return Arrays.copyOf(ordinals, count);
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

  private int createBucket(int slot, int parent, long key) {
    int ordinal = size++;
    keys = context.growArray(keys, size);
    counts = context.growArray(counts, size);
    parents = context.growArray(parents, size);
    nextSiblings = context.growArray(nextSiblings, size);
    firstSiblings = context.growArray(firstSiblings, parent + 1L);
    keys[ordinal] = key;
    parents[ordinal] = parent;
    nextSiblings[ordinal] = firstSiblings[parent];
    firstSiblings[parent] = ordinal + 1;
    slots[slot] = ordinal + 1;
    if (size * 2 > slots.length) {
      context.reserveBytes(3L * slots.length * Integer.BYTES);
      slots = new int[slots.length * 4];
      for (int i = 0; i < size; i++) {
        slots[findSlot(parents[i], keys[i])] = i + 1;
      }
    }
    return ordinal;
  }
}
