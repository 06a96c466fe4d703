package wulan.engine.store.shared;

import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;

/**
 * Finds the blocks of a {@link SharedTail} by their keys, which ascend within each slot. It has no
 * object for a block, and rejects the key of an older segment with one load.
 */
final class TailKeys {
  /** A key and a doc ID, in arrays that grow by an eighth. */
  static final int BYTES_PER_KEY = 14;

  private static final class SlotKeys {
    long[] keys = {};
    int[] blockStarts = {};
    int count;
  }

  private final @Nullable SlotKeys[] keysBySlot = new SlotKeys[SharedFields.SLOT_COUNT];

  /** The first key of each slot, or 0. */
  private final long[] minKeys = new long[SharedFields.SLOT_COUNT];

  /**
   * Adds a block, and forgets those of {@code slot} from {@code key} on. They are deleted, because
   * a key falls only when the slot has a new member.
   */
  void addBlock(int slot, long key, int blockStart) {
    SlotKeys entries = keysBySlot[slot];
    if (entries == null) {
      entries = new SlotKeys();
      keysBySlot[slot] = entries;
    }
    while (entries.count > 0 && entries.keys[entries.count - 1] >= key) {
      entries.count--;
    }
    if (entries.count == entries.keys.length) {
      entries.keys = ArrayUtil.grow(entries.keys);
      entries.blockStarts = Arrays.copyOf(entries.blockStarts, entries.keys.length);
    }
    entries.keys[entries.count] = key;
    entries.blockStarts[entries.count++] = blockStart;
    minKeys[slot] = entries.keys[0];
  }

  /** Returns the first document of the block with {@code key}, or -1. */
  int findBlockStart(int slot, long key) {
    SlotKeys entries = key < minKeys[slot] ? null : keysBySlot[slot];
    int index = entries == null ? -1 : Arrays.binarySearch(entries.keys, 0, entries.count, key);
    return entries == null || index < 0 ? -1 : entries.blockStarts[index];
  }
}
