package wulan.engine.store.segment;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.lucene.store.ByteArrayDataOutput;
import org.jspecify.annotations.Nullable;
import wulan.engine.store.file.RingCache;
import wulan.runtime.memory.NodeMemory;

/**
 * The decompressed records that were read most recently from any segment file of this process.
 * Popular listings are on many pages of hits and are edited often. An entry is found by its
 * document, which saves a hit the lookup of its record. Thread-safe.
 */
final class RecordCache {
  private static final AtomicLong NEXT_KEY = new AtomicLong(1);
  private static final RingCache ENTRIES = createRing();

  /** Holds an entry while it is read or written. A decoded record keeps no reference to it. */
  private static final ThreadLocal<byte[]> BUFFER =
      ThreadLocal.withInitial(() -> new byte[RingCache.MAX_VALUE_BYTES]);

  private final long firstKey;

  /** Creates the view of one segment. Its entries stay until others replace them. */
  RecordCache(int docCount) {
    firstKey = NEXT_KEY.getAndAdd(docCount);
  }

  @Nullable StoredRecord findRecord(int doc) throws IOException {
    byte[] bytes = BUFFER.get();
    int length = ENTRIES.readValue(firstKey + doc, bytes);
    return length < 0 ? null : RecordFormat.readRecord((_, _) -> bytes, 0, length, true, null);
  }

  /** Keeps the write {@code stored}, whose head is not compressed, unless it is large. */
  void putRecord(int doc, StoredRecord stored) throws IOException {
    if (RecordFormat.computeMaxLength(stored) <= RingCache.MAX_VALUE_BYTES) {
      byte[] bytes = BUFFER.get();
      ByteArrayDataOutput output = new ByteArrayDataOutput(bytes);
      RecordFormat.writeRecord(output, stored);
      ENTRIES.putValue(firstKey + doc, bytes, output.getPosition());
    }
  }

  private static RingCache createRing() {
    try {
      return new RingCache(NodeMemory.measureProcess().getRecordCacheBytes());
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
