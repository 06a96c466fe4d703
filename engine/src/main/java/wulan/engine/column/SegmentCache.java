package wulan.engine.column;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The cached values of one sealed segment: an open-addressing table that is read without a lock.
 */
final class SegmentCache {
  /** The bytes of an entry, its table slots and the headers of its key and value. */
  private static final int ENTRY_OVERHEAD_BYTES = 96;

  private static final int INITIAL_CAPACITY = 16;

  /** Safe to publish by a race, since all but the usage mark is final. */
  private static final class Entry {
    final int hash;
    final byte[] key;
    final Object value;
    final long byteCount;

    /** The further sweeps that the entry survives unused. A cheap value starts with none. */
    int remainingSweepCount;

    Entry(int hash, byte[] key, Object value, long byteCount, int remainingSweepCount) {
      this.remainingSweepCount = remainingSweepCount;
      this.hash = hash;
      this.key = key;
      this.value = value;
      this.byteCount = byteCount;
    }
  }

  private final AtomicLong usedBytes;
  private volatile @Nullable Entry[] table = new Entry[INITIAL_CAPACITY];
  private int entryCount;
  private boolean closed;

  /** {@code usedBytes} is the node's total, to which this cache adds its share. */
  SegmentCache(AtomicLong usedBytes) {
    this.usedBytes = usedBytes;
  }

  @SuppressWarnings("unchecked")
  <T> @Nullable T findValue(SegmentKey<T> key) {
    @Nullable Entry[] entries = table;
    int mask = entries.length - 1;
    for (int slot = key.hash & mask; ; slot = (slot + 1) & mask) {
      Entry entry = entries[slot];
      if (entry == null) {
        return null;
      } else if (entry.hash == key.hash && Arrays.equals(entry.key, key.bytes)) {
        if (entry.remainingSweepCount != key.getRetainedSweepCount()) {
          entry.remainingSweepCount = key.getRetainedSweepCount();
        }
        return (T) entry.value;
      }
    }
  }

  synchronized <T> void addValue(SegmentKey<T> key, T value) {
    if (closed || findValue(key) != null) {
      return;
    }
    if (2 * ++entryCount > table.length) {
      rebuildTable(2 * table.length, _ -> true);
    }
    Entry entry =
        new Entry(
            key.hash,
            key.bytes,
            value,
            ENTRY_OVERHEAD_BYTES + key.bytes.length + key.computeByteCount(value),
            key.getRetainedSweepCount() - 1);
    insertEntry(table, entry);
    usedBytes.addAndGet(entry.byteCount);
  }

  /** Removes the entries that have been unused for too many calls. */
  synchronized void evictUnused() {
    rebuildTable(table.length, entry -> entry.remainingSweepCount-- > 0);
  }

  synchronized void close() {
    closed = true;
    rebuildTable(1, _ -> false);
  }

  private void rebuildTable(int capacity, Predicate<Entry> keepsEntry) {
    @Nullable Entry[] entries = new Entry[capacity];
    for (Entry entry : table) {
      if (entry != null && keepsEntry.test(entry)) {
        insertEntry(entries, entry);
      } else if (entry != null) {
        entryCount--;
        usedBytes.addAndGet(-entry.byteCount);
      }
    }
    table = entries;
  }

  private static void insertEntry(@Nullable Entry[] entries, Entry entry) {
    int slot = entry.hash & (entries.length - 1);
    while (entries[slot] != null) {
      slot = (slot + 1) & (entries.length - 1);
    }
    entries[slot] = entry;
  }
}
