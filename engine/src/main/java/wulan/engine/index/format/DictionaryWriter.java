package wulan.engine.index.format;

import java.io.IOException;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.lucene.store.ByteBuffersDataInput;
import org.apache.lucene.store.ByteBuffersDataOutput;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;
import wulan.engine.index.format.IndexLayout.DictionaryParts;

/** Buffers the entries of one dictionary, and then writes it. Used once, by one thread. */
final class DictionaryWriter {
  private final ByteBuffersDataOutput entries = new ByteBuffersDataOutput();

  /** Random, so that no client can choose terms that collide. */
  private final int hashSeed = ThreadLocalRandom.current().nextInt();

  private long[] entryStarts = {};
  private int[] hashes = {};
  private int termCount;

  int getTermCount() {
    return termCount;
  }

  /** Starts the entry of the next higher term, and returns the output for the rest of it. */
  DataOutput addTerm(BytesRef term) throws IOException {
    entryStarts = ArrayUtil.grow(entryStarts, termCount + 1);
    hashes = ArrayUtil.grow(hashes, termCount + 1);
    entryStarts[termCount] = entries.size();
    hashes[termCount++] = StringHelper.murmurhash3_x86_32(term, hashSeed);
    entries.writeVInt(term.length);
    entries.writeBytes(term.bytes, term.offset, term.length);
    return entries;
  }

  /** Returns whether {@code other} has exactly the terms of this dictionary. */
  boolean hasSameTerms(DictionaryWriter other) throws IOException {
    ByteBuffersDataInput input = entries.toDataInput();
    ByteBuffersDataInput otherInput = other.entries.toDataInput();
    boolean same = termCount == other.termCount;
    for (int ordinal = 0; same && ordinal < termCount; ordinal++) {
      input.seek(entryStarts[ordinal]);
      otherInput.seek(other.entryStarts[ordinal]);
      int length = input.readVInt();
      same = length == otherInput.readVInt();
      for (int i = 0; same && i < length; i++) {
        same = input.readByte() == otherInput.readByte();
      }
    }
    return same;
  }

  /** Requires at least one term. Unless {@code hashed}, a term is found by binary search. */
  DictionaryParts writeDictionary(IndexOutput output, boolean hashed) throws IOException {
    long entriesOffset = output.getFilePointer();
    entries.copyTo(output);
    int startWidth = PackedArray.computeWidth(entries.size());
    return new DictionaryParts(
        entriesOffset,
        PackedArray.writeArray(output, startWidth, termCount, ordinal -> entryStarts[ordinal]),
        hashed ? writeSlots(output, startWidth + DictionaryParts.FINGERPRINT_BITS) : null,
        hashSeed);
  }

  private PackedArray writeSlots(IndexOutput output, int width) throws IOException {
    long[] slots = new long[termCount + termCount / 2 + 1];
    for (int ordinal = 0; ordinal < termCount; ordinal++) {
      int index = DictionaryParts.getFirstSlot(hashes[ordinal], slots.length);
      while (slots[index] != 0) {
        index = index + 1 == slots.length ? 0 : index + 1;
      }
      slots[index] =
          (entryStarts[ordinal] + 1) << DictionaryParts.FINGERPRINT_BITS
              | DictionaryParts.getFingerprint(hashes[ordinal]);
    }
    return PackedArray.writeArray(output, width, slots.length, index -> slots[index]);
  }
}
