package wulan.engine.index.format;

import java.io.IOException;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;
import org.apache.lucene.util.packed.PackedInts;
import org.apache.lucene.util.packed.PackedLongValues;
import org.jspecify.annotations.Nullable;
import wulan.engine.index.format.IndexLayout.DictionaryParts;

/**
 * Writes one dictionary. Its entries reach the section in chunks, between which other data can be
 * written, and only their addresses and hashes stay on the heap. Used once, by one thread.
 */
final class DictionaryWriter {
  private final IndexOutput output;
  private final ByteArrayBuffer chunk = new ByteArrayBuffer();

  /** Random, so that no client can choose terms that collide. */
  private final int hashSeed = ThreadLocalRandom.current().nextInt();

  private final PackedLongValues.Builder entryStarts =
      PackedLongValues.monotonicBuilder(PackedInts.COMPACT);
  private final PackedLongValues.Builder hashes =
      PackedLongValues.packedBuilder(PackedInts.COMPACT);
  private int[] startsInChunk = {};
  private int chunkTermCount;
  private int termCount;
  private long entriesOffset;

  DictionaryWriter(IndexOutput output) {
    this.output = output;
  }

  /** Starts the entry of the next higher term, and returns the output for the rest of it. */
  DataOutput addTerm(BytesRef term) throws IOException {
    if (chunk.getLength() >= IndexLayout.MIN_CHUNK_BYTES) {
      writeChunk();
    }
    startsInChunk = ArrayUtil.grow(startsInChunk, chunkTermCount + 1);
    startsInChunk[chunkTermCount++] = chunk.getLength();
    termCount++;
    hashes.add(Integer.toUnsignedLong(StringHelper.murmurhash3_x86_32(term, hashSeed)));
    chunk.writeVInt(term.length);
    chunk.writeBytes(term.bytes, term.offset, term.length);
    return chunk;
  }

  private void writeChunk() throws IOException {
    if (chunkTermCount == termCount) {
      entriesOffset = output.getFilePointer();
    }
    for (int i = 0; i < chunkTermCount; i++) {
      entryStarts.add(output.getFilePointer() - entriesOffset + startsInChunk[i]);
    }
    chunk.copyTo(output);
    chunk.clearBytes();
    chunkTermCount = 0;
  }

  /** Returns null if no term was added. Unless {@code hashed}, terms are found by binary search. */
  @Nullable DictionaryParts finishDictionary(boolean hashed) throws IOException {
    if (termCount == 0) {
      return null;
    }
    writeChunk();
    int startWidth = PackedArray.computeWidth(output.getFilePointer() - entriesOffset);
    PackedLongValues starts = entryStarts.build();
    return new DictionaryParts(
        entriesOffset,
        PackedArray.writeArray(output, startWidth, termCount, starts::get),
        hashed ? writeSlots(starts, startWidth + DictionaryParts.FINGERPRINT_BITS) : null,
        hashSeed);
  }

  private PackedArray writeSlots(PackedLongValues starts, int width) throws IOException {
    PackedLongValues hashByOrdinal = hashes.build();
    int[] ordinals = new int[termCount + termCount / 2 + 1];
    Arrays.fill(ordinals, -1);
    for (int ordinal = 0; ordinal < termCount; ordinal++) {
      int index = DictionaryParts.getFirstSlot((int) hashByOrdinal.get(ordinal), ordinals.length);
      while (ordinals[index] >= 0) {
        index = index + 1 == ordinals.length ? 0 : index + 1;
      }
      ordinals[index] = ordinal;
    }
    return PackedArray.writeArray(
        output,
        width,
        ordinals.length,
        index ->
            ordinals[index] < 0
                ? 0
                : (starts.get(ordinals[index]) + 1) << DictionaryParts.FINGERPRINT_BITS
                    | DictionaryParts.getFingerprint(hashByOrdinal.get(ordinals[index])));
  }
}
