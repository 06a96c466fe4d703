package wulan.engine.index.format;

import static java.util.Objects.requireNonNull;

import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.StringHelper;
import org.jspecify.annotations.Nullable;
import wulan.engine.index.TermTable;
import wulan.engine.index.format.IndexLayout.DictionaryParts;
import wulan.engine.store.file.Section;

/** A term dictionary in the section; see {@link DictionaryParts}. */
final class StoredDictionary implements TermTable {
  private final Section section;
  private final DictionaryParts parts;

  StoredDictionary(Section section, DictionaryParts parts) {
    this.section = section;
    this.parts = parts;
  }

  @Override
  public int getTermCount() {
    return parts.entryStarts().length();
  }

  @Override
  public BytesRef readTerm(int ordinal, BytesRefBuilder buffer) {
    return openEntry(ordinal).readTerm(buffer);
  }

  /** Returns a cursor at the start of an entry. */
  SectionCursor openEntry(int ordinal) {
    return new SectionCursor(
        section, parts.entriesOffset() + parts.entryStarts().readElement(section, ordinal));
  }

  /** Returns a cursor behind {@code term} in its entry, or null. Requires the hash table. */
  @Nullable SectionCursor findEntry(BytesRef term) {
    PackedArray slots = requireNonNull(parts.slots());
    int hash = StringHelper.murmurhash3_x86_32(term, parts.hashSeed());
    for (int index = DictionaryParts.getFirstSlot(hash, slots.length());
        ;
        index = index + 1 == slots.length() ? 0 : index + 1) {
      long slot = slots.readElement(section, index);
      if (slot == 0) {
        return null;
      } else if (DictionaryParts.getFingerprint(slot) == DictionaryParts.getFingerprint(hash)) {
        SectionCursor cursor =
            new SectionCursor(
                section, parts.entriesOffset() + (slot >>> DictionaryParts.FINGERPRINT_BITS) - 1);
        if (cursor.matchTerm(term)) {
          return cursor;
        }
      }
    }
  }
}
