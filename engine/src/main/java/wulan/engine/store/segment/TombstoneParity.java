package wulan.engine.store.segment;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.IndexOutput;
import org.jspecify.annotations.Nullable;
import wulan.engine.store.file.BlockFileWriter;

/**
 * Restores a corrupt or unreadable tombstone, whose ID and versions are in no index. The section is
 * the XOR of the 64 KiB stripes of a segment's concatenated tombstones, so it covers any one
 * damaged range of nearly that length. Thread-safe.
 */
final class TombstoneParity {
  static final String SECTION = "tombstone-parity";

  private static final int STRIPE_BYTES = 64 << 10;

  /** Passes the tombstones of a new segment to its frames, and computes their parity. */
  static final class Writer extends DataOutput {
    private final BlockFileWriter file;
    private final byte[] parity = new byte[STRIPE_BYTES];
    private long byteCount;

    Writer(BlockFileWriter file) {
      this.file = file;
    }

    @Override
    public void writeByte(byte value) throws IOException {
      file.getFrameOutput().writeByte(value);
      parity[(int) (byteCount++ % STRIPE_BYTES)] ^= value;
    }

    @Override
    public void writeBytes(byte[] bytes, int offset, int length) throws IOException {
      file.getFrameOutput().writeBytes(bytes, offset, length);
      for (int index = offset; index < offset + length; index++) {
        parity[(int) (byteCount++ % STRIPE_BYTES)] ^= bytes[index];
      }
    }

    /** The section has a parity of its own, because it can share a sector with a tombstone. */
    void writeSection() throws IOException {
      try (IndexOutput section = file.createSectionWithParity(SECTION)) {
        section.writeBytes(parity, (int) Math.min(byteCount, STRIPE_BYTES));
      }
    }
  }

  private final DiskSegment segment;
  private final Map<Integer, byte[]> restoredRecords = new ConcurrentHashMap<>();

  TombstoneParity(DiskSegment segment) {
    this.segment = segment;
  }

  /**
   * Returns the verified bytes of {@code record}. Returns null if it is a write or is lost, if the
   * segment has no parity, or if another stripe is corrupt at the same offset. The first call scans
   * the segment's tables.
   */
  byte @Nullable [] restoreRecord(int record) throws IOException {
    if (!segment.getBlocks().hasSection(SECTION)
        || segment.getDoc(record) != Segment.NONE
        || segment.getLostRecords().contains((long) record)) {
      return null;
    }
    byte[] restored = restoredRecords.get(record);
    if (restored == null) {
      restored = computeRecord(record);
      if (!segment.isIntactRecord(restored)) {
        return null;
      }
      restoredRecords.put(record, restored);
    }
    return restored;
  }

  private byte[] computeRecord(int record) throws IOException {
    long startOffset = 0;
    for (int earlier = 0; earlier < record; earlier++) {
      startOffset += getTombstoneLength(earlier);
    }
    byte[] stripe = new byte[STRIPE_BYTES];
    IndexInput section = segment.getBlocks().getSection(SECTION).openInput();
    section.readBytes(stripe, 0, (int) section.length());
    byte[] restored = new byte[segment.getRecordLength(record)];
    long offset = 0;
    for (int other = 0; other < segment.getRecordCount(); other++) {
      int length = getTombstoneLength(other);
      int distance = Math.floorMod(offset - startOffset, STRIPE_BYTES);
      if (other != record
          && length > 0
          && (distance < restored.length || distance + length > STRIPE_BYTES)) {
        byte[] bytes = segment.readUnverifiedRecord(other);
        for (int index = 0; index < length; index++) {
          stripe[(int) ((offset + index) % STRIPE_BYTES)] ^= bytes[index];
        }
      }
      offset += length;
    }
    for (int index = 0; index < restored.length; index++) {
      restored[index] = stripe[(int) ((startOffset + index) % STRIPE_BYTES)];
    }
    return restored;
  }

  /** Returns 0 if {@code record} is a write. */
  private int getTombstoneLength(int record) throws IOException {
    return segment.getDoc(record) == Segment.NONE ? segment.getRecordLength(record) : 0;
  }
}
