package wulan.engine.store.segment;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.store.RandomAccessInput;
import org.apache.lucene.util.StringHelper;
import wulan.engine.index.Prefetcher;
import wulan.engine.store.file.CachedFrames;
import wulan.engine.store.file.Section;

/**
 * The tables that lead from IDs to records, and between records and documents. Thread-safe.
 *
 * <p>They are, in order: the hash slots (an ID's hash in the high half, record + 1 in the low
 * half), each record's offset, each record's document, and each document's record. Layout 2 has
 * each document's sequence number after the offsets.
 */
public final class SegmentTables {
  /** Confirms a record whose hash matches. */
  interface RecordTest {
    boolean matchesRecord(int record) throws IOException;
  }

  public static final String SECTION = "tables";

  private static final ValueLayout.OfInt INT =
      ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
  private static final ValueLayout.OfLong LONG =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

  private final SegmentLayout layout;
  private final Section section;
  private final RandomAccessInput input;
  private final long recordOffsetsOffset;
  private final long docsByRecordOffset;
  private final long recordsByDocOffset;

  SegmentTables(SegmentLayout layout, Section section, boolean isLayout2) throws IOException {
    this.layout = layout;
    this.section = section;
    input = section.openInput().randomAccessSlice(0, section.getLength());
    recordOffsetsOffset = (long) Long.BYTES * layout.slotCount();
    docsByRecordOffset =
        recordOffsetsOffset
            + (long) Long.BYTES * layout.recordCount()
            + (isLayout2 ? (long) Long.BYTES * layout.docCount() : 0);
    recordsByDocOffset = docsByRecordOffset + (long) Integer.BYTES * layout.recordCount();
  }

  /** Returns the record with the hash of {@code id} that passes {@code test}, or {@code NONE}. */
  int findRecord(String id, RecordTest test) throws IOException {
    int hash = computeHash(id, layout.hashSeed());
    int slotCount = layout.slotCount();
    for (int slot = getFirstSlot(hash, slotCount); ; slot = getNextSlot(slot, slotCount)) {
      long entry = input.readLong((long) Long.BYTES * slot);
      int record = (int) entry - 1;
      if (record == Segment.NONE
          || ((int) (entry >>> Integer.SIZE) == hash && test.matchesRecord(record))) {
        return record;
      }
    }
  }

  /** Returns the hash of the ID of each of {@code records}. It reads all slots. */
  Map<Integer, Integer> readHashes(Set<Integer> records) throws IOException {
    Map<Integer, Integer> hashes = new HashMap<>();
    for (int slot = 0; slot < layout.slotCount(); slot++) {
      long entry = input.readLong((long) Long.BYTES * slot);
      if (records.contains((int) entry - 1)) {
        hashes.put((int) entry - 1, (int) (entry >>> Integer.SIZE));
      }
    }
    return hashes;
  }

  /** Returns where {@code record} starts, or where the last one ends for the record count. */
  long getRecordOffset(int record) throws IOException {
    return record == layout.recordCount()
        ? layout.recordsEndOffset()
        : input.readLong(recordOffsetsOffset + (long) Long.BYTES * record);
  }

  int getDoc(int record) throws IOException {
    return input.readInt(docsByRecordOffset + (long) Integer.BYTES * record);
  }

  int getRecord(int doc) throws IOException {
    return input.readInt(recordsByDocOffset + (long) Integer.BYTES * doc);
  }

  /** See {@link DiskSegment#prefetchDocument}. */
  boolean prefetchRecord(int doc, int step, CachedFrames records, Prefetcher prefetcher) {
    MemorySegment memory = step > 2 ? null : section.findMemory();
    if (memory == null) {
      return false;
    }
    long recordOffset = recordsByDocOffset + (long) Integer.BYTES * doc;
    if (step == 0) {
      prefetcher.addAddress(memory, recordOffset);
      return true;
    }
    int record = memory.get(INT, recordOffset);
    if (record == Segment.NONE) {
      return false;
    }
    long offsetOffset = recordOffsetsOffset + (long) Long.BYTES * record;
    if (step == 1) {
      prefetcher.addRange(memory, offsetOffset, offsetOffset + 2 * Long.BYTES);
    } else {
      records.prefetchFrame(memory.get(LONG, offsetOffset), prefetcher);
    }
    return true;
  }

  static int computeHash(String id, int seed) {
    byte[] bytes = id.getBytes(UTF_8);
    return StringHelper.murmurhash3_x86_32(bytes, 0, bytes.length, seed);
  }

  private static int getFirstSlot(int hash, int slotCount) {
    return (int) ((Integer.toUnsignedLong(hash) * slotCount) >>> Integer.SIZE);
  }

  private static int getNextSlot(int slot, int slotCount) {
    return slot + 1 == slotCount ? 0 : slot + 1;
  }

  /** Collects the tables of a new segment, record by record. */
  static final class Builder {
    private final int hashSeed;
    private final long[] slots;
    private final long[] recordOffsets;
    private final int[] docsByRecord;
    private final int[] recordsByDoc;
    private int addedCount;

    Builder(int recordCount, int docCount, int hashSeed) {
      this.hashSeed = hashSeed;
      slots = new long[recordCount + recordCount / 2 + 1];
      recordOffsets = new long[recordCount];
      docsByRecord = new int[recordCount];
      recordsByDoc = new int[docCount];
      Arrays.fill(recordsByDoc, Segment.NONE);
    }

    int getSlotCount() {
      return slots.length;
    }

    int getHashSeed() {
      return hashSeed;
    }

    /** Returns the new record. {@code rootDoc} is {@code NONE} for a tombstone. */
    int addRecord(long offset, int rootDoc) {
      int record = addedCount++;
      recordOffsets[record] = offset;
      docsByRecord[record] = rootDoc;
      if (rootDoc != Segment.NONE) {
        recordsByDoc[rootDoc] = record;
      }
      return record;
    }

    void addId(String id, int record) {
      addHash(computeHash(id, hashSeed), record);
    }

    void addHash(int hash, int record) {
      int slot = getFirstSlot(hash, slots.length);
      while (slots[slot] != 0) {
        slot = getNextSlot(slot, slots.length);
      }
      slots[slot] = (long) hash << Integer.SIZE | (record + 1);
    }

    void writeTables(DataOutput output) throws IOException {
      for (long[] table : List.of(slots, recordOffsets)) {
        for (long value : table) {
          output.writeLong(value);
        }
      }
      for (int[] table : List.of(docsByRecord, recordsByDoc)) {
        for (int value : table) {
          output.writeInt(value);
        }
      }
    }
  }
}
