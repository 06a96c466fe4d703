package wulan.engine.index.format;

import static java.util.Objects.requireNonNull;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.StringHelper;
import org.jspecify.annotations.Nullable;
import wulan.engine.index.DocSet;
import wulan.engine.index.TermTable;
import wulan.engine.index.format.IndexLayout.DictionaryParts;
import wulan.engine.store.file.Section;

/** A term dictionary in the section; see {@link DictionaryParts}. */
final class StoredDictionary implements TermTable {
  private static final int PREFETCHED_SLOT_COUNT = 3;
  private static final int TYPICAL_ENTRY_BYTES = 32;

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
    return new SectionCursor(section, entriesOffset + entryStarts.readElement(section, ordinal));
  }

  int computeHash(BytesRef term) {
    return StringHelper.murmurhash3_x86_32(term, hashSeed);
  }

  /** Returns the first slot of a term with {@code hash}. Requires the hash table. */
  long readFirstSlot(int hash) {
    return requireNonNull(slots)
        .readElement(section, DictionaryParts.getFirstSlot(hash, slots.length()));
  }

  /** Loads the entry of the first of three slots with the fingerprint of {@code hash}, if any. */
  long prefetchEntry(int hash) {
    int index = DictionaryParts.getFirstSlot(hash, requireNonNull(slots).length());
    int end = Math.min(slots.length(), index + PREFETCHED_SLOT_COUNT);
    MemorySegment memory = slots.loadElements(section, index, end);
    long distance = 0;
    for (int i = end - 1; i >= index; i--) {
      long slot = slots.getElement(memory, i);
      long otherMask = -DocSet.countIfNonZero(DictionaryParts.getFingerprint(slot ^ hash));
      distance = (distance & otherMask) | (slot >>> DictionaryParts.FINGERPRINT_BITS & ~otherMask);
    }
    long offset = entriesOffset + Math.max(0, distance - 1);
    long lastOffset = Math.min(section.getLength() - 1, offset + TYPICAL_ENTRY_BYTES);
    MemorySegment entries = section.loadRange(offset, lastOffset + 1 - offset);
    return entries.get(ValueLayout.JAVA_BYTE, offset)
        ^ entries.get(ValueLayout.JAVA_BYTE, lastOffset);
  }

  /** Returns a cursor behind {@code term} in its entry, or null. Requires the hash table. */
  @Nullable SectionCursor findEntry(BytesRef term, int hash) {
    int slotCount = requireNonNull(slots).length();
    for (int index = DictionaryParts.getFirstSlot(hash, slotCount);
        ;
        index = index + 1 == slotCount ? 0 : index + 1) {
      long slot = slots.readElement(section, index);
      if (slot == 0) {
        return null;
      } else if (DictionaryParts.getFingerprint(slot) == DictionaryParts.getFingerprint(hash)) {
        SectionCursor cursor =
            new SectionCursor(
                section, entriesOffset + (slot >>> DictionaryParts.FINGERPRINT_BITS) - 1);
        if (cursor.matchTerm(term)) {
          return cursor;
        }
      }
    }
  }
}
