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

  private final long firstKey;

  /** Creates the view of one segment. Its entries stay until others replace them. */
  RecordCache(int docCount) {
    firstKey = NEXT_KEY.getAndAdd(docCount);
  }

  @Nullable StoredRecord findRecord(int doc) throws IOException {
    byte[] bytes = ENTRIES.findValue(firstKey + doc);
    return bytes == null
        ? null
        : RecordFormat.readRecord((_, _) -> bytes, 0, bytes.length, true, null);
  }

  /** Keeps the write {@code stored}, whose head is not compressed, unless it is large. */
  void putRecord(int doc, StoredRecord stored) throws IOException {
    int maxLength = RecordFormat.computeMaxLength(stored);
    if (maxLength <= RingCache.MAX_VALUE_BYTES) {
      byte[] bytes = new byte[maxLength];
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
