package wulan.engine.store.segment;

import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import wulan.runtime.NodeMemory;

/**
 * The small records that were read most recently from any segment file of this process. An update
 * reads one record three times, and popular listings are on many pages of hits. Thread-safe: it is
 * a direct-mapped table of immutable entries, so a data race only loses an entry.
 */
final class RecordCache {
  private record Entry(long key, StoredRecord record) {}

  /** The limit of a cached record, with its head decompressed. */
  private static final int MAX_RECORD_BYTES = 1536;

  private static final int MAX_ENTRY_BYTES = 2048;
  private static final int VALUE_ENTRY_BYTES = 120;

  private static final AtomicLong NEXT_KEY = new AtomicLong();
  private static final @Nullable Entry[] ENTRIES =
      new Entry[(int) (NodeMemory.measureProcess().getRecordCacheBytes() / MAX_ENTRY_BYTES)];

  private final long firstKey;

  /** Creates the view of one segment. Its entries stay until others replace them. */
  RecordCache(int recordCount) {
    firstKey = NEXT_KEY.getAndAdd(recordCount);
  }

  @Nullable StoredRecord findRecord(int record) {
    Entry entry = ENTRIES[computeSlot(record)];
    return entry != null && entry.key() == firstKey + record ? entry.record() : null;
  }

  /** Keeps {@code stored}, which was read with its head, unless it is large. */
  void putRecord(int record, StoredRecord stored) {
    Head head = stored.getHead();
    if (head == null
        || head.length() + VALUE_ENTRY_BYTES * stored.getValues().size() <= MAX_RECORD_BYTES) {
      ENTRIES[computeSlot(record)] = new Entry(firstKey + record, stored);
    }
  }

  private int computeSlot(int record) {
    return (int)
        Math.unsignedMultiplyHigh((firstKey + record) * 0x9E3779B97F4A7C15L, ENTRIES.length);
  }
}
