package wulan.engine.index.format;

import static java.util.Objects.requireNonNull;

import java.lang.foreign.MemorySegment;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.StringHelper;
import org.jspecify.annotations.Nullable;
import wulan.engine.index.Cancellation;
import wulan.engine.index.Prefetcher;
import wulan.engine.index.TermTable;
import wulan.engine.index.format.IndexLayout.DictionaryParts;
import wulan.engine.store.file.Section;

/** A term dictionary in the section; see {@link DictionaryParts}. */
final class StoredDictionary implements TermTable {
  private static final int PREFETCHED_SLOT_COUNT = 4;
  private static final int TYPICAL_ENTRY_BYTES = 56;

  /** A search for a substring reads the entries of this many terms at a time; a power of 2. */
  private static final int SCANNED_TERM_COUNT = 256;

  private static final long LOW_BITS = 0x0101_0101_0101_0101L;
  private static final long HIGH_BITS = LOW_BITS << (Byte.SIZE - 1);

  /** An automaton sees a term this often, so that it can seek or stop. */
  private static final int MAX_SKIPPED_TERM_COUNT = 4096;

  private final Section section;
  private final long entriesOffset;
  private final PackedArray entryStarts;
  private final @Nullable PackedArray slots;
  private final int hashSeed;

  StoredDictionary(Section section, DictionaryParts parts) {
    this.section = section;
    entriesOffset = parts.entriesOffset();
    entryStarts = parts.entryStarts();
    slots = parts.slots();
    hashSeed = parts.hashSeed();
  }

  @Override
  public int getTermCount() {
    return entryStarts.length();
  }

  @Override
  public BytesRef readTerm(int ordinal, BytesRefBuilder buffer) {
    return openEntry(ordinal).readTerm(buffer);
  }

  /** Returns a cursor at the start of an entry. */
  SectionCursor openEntry(int ordinal) {
    return new SectionCursor(section, getEntryOffset(ordinal));
  }

  /**
   * Returns the first ordinal from {@code start} on whose entry can contain {@code literal}, which
   * has at least two bytes, or an earlier one; at the end, the number of terms.
   */
  int findCandidate(BytesRef literal, int start, Cancellation cancellation) {
    // The end of the last entry is not stored, so it is always a candidate.
    int last = getTermCount() - 1;
    int limit = (int) Math.min(last, (long) start + MAX_SKIPPED_TERM_COUNT);
    for (int first = start; first < limit; first += SCANNED_TERM_COUNT) {
      cancellation.countSteps(SCANNED_TERM_COUNT);
      int end = Math.min(limit, first + SCANNED_TERM_COUNT);
      long found = searchBytes(literal, getEntryOffset(first), getEntryOffset(end));
      if (found >= 0) {
        int ordinal = first;
        for (int step = SCANNED_TERM_COUNT / 2; step > 0; step /= 2) {
          ordinal += ordinal + step < end && getEntryOffset(ordinal + step) <= found ? step : 0;
        }
        return ordinal;
      }
    }
    return Math.max(start, limit);
  }

  /**
   * Returns the first offset in {@code [start, end)} at which the first, middle and last byte of
   * {@code literal} match, or -1. It compares 8 offsets at once.
   */
  private long searchBytes(BytesRef literal, long start, long end) {
    int middle = literal.length / 2;
    int last = literal.length - 1;
    long firstBytes = (literal.bytes[literal.offset] & 0xFF) * LOW_BITS;
    long middleBytes = (literal.bytes[literal.offset + middle] & 0xFF) * LOW_BITS;
    long lastBytes = (literal.bytes[literal.offset + last] & 0xFF) * LOW_BITS;
    // A read can go up to 7 bytes past the end, which the section's trailer keeps within its
    // bounds.
    MemorySegment memory = section.loadRange(start, end - start);
    for (long offset = start; offset < end - last; offset += Long.BYTES) {
      long differences =
          (memory.get(PackedArray.WORD, offset) ^ firstBytes)
              | (memory.get(PackedArray.WORD, offset + middle) ^ middleBytes)
              | (memory.get(PackedArray.WORD, offset + last) ^ lastBytes);
      // The lowest set bit is in the first byte that is zero.
      long zeroBytes = (differences - LOW_BITS) & ~differences & HIGH_BITS;
      if (zeroBytes != 0) {
        long found = offset + Long.numberOfTrailingZeros(zeroBytes) / Byte.SIZE;
        return found < end - last ? found : -1;
      }
    }
    return -1;
  }

  long getEntryOffset(int ordinal) {
    return entriesOffset + entryStarts.readElement(section, ordinal);
  }

  int computeHash(BytesRef term) {
    return StringHelper.murmurhash3_x86_32(term, hashSeed);
  }

  /** Requires the hash table, as do the following methods. */
  int getSlotCount() {
    return requireNonNull(slots).length();
  }

  void prefetchSlot(int hash, Prefetcher prefetcher) {
    int index = DictionaryParts.getFirstSlot(hash, getSlotCount());
    requireNonNull(slots)
        .prefetchElements(
            section, index, Math.min(slots.length(), index + PREFETCHED_SLOT_COUNT), prefetcher);
  }

  void prefetchEntry(int hash, Prefetcher prefetcher) {
    int index = findSlot(hash, DictionaryParts.getFirstSlot(hash, getSlotCount()));
    if (index >= 0) {
      long offset = readEntryOffset(index);
      long end = Math.min(section.getLength(), offset + TYPICAL_ENTRY_BYTES);
      prefetcher.addRange(section.loadRange(offset, end - offset), offset, end);
    }
  }

  /** Returns a cursor behind {@code term} in its entry, or null. */
  @Nullable SectionCursor findEntry(BytesRef term, int hash) {
    for (int index = findSlot(hash, DictionaryParts.getFirstSlot(hash, getSlotCount()));
        index >= 0;
        index = findSlot(hash, index + 1)) {
      SectionCursor cursor = new SectionCursor(section, readEntryOffset(index));
      if (cursor.matchTerm(term)) {
        return cursor;
      }
    }
    return null;
  }

  /**
   * Probes from {@code start} on for the fingerprint of {@code hash}; returns -1 at an empty slot.
   */
  private int findSlot(int hash, int start) {
    for (int index = start; ; index++) {
      index = index == getSlotCount() ? 0 : index;
      long slot = requireNonNull(slots).readElement(section, index);
      if (slot == 0 || DictionaryParts.getFingerprint(slot ^ hash) == 0) {
        return slot == 0 ? -1 : index;
      }
    }
  }

  private long readEntryOffset(int slotIndex) {
    return entriesOffset
        + (requireNonNull(slots).readElement(section, slotIndex)
            >>> DictionaryParts.FINGERPRINT_BITS)
        - 1;
  }
}
