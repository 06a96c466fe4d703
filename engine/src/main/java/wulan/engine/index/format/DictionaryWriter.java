package wulan.engine.index.format;

import java.io.IOException;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;
import org.jspecify.annotations.Nullable;
import wulan.engine.index.format.IndexLayout.DictionaryParts;

/**
 * Writes one dictionary. Its entries reach the section in chunks, between which other data can be
 * written, and only their addresses and hashes stay on the heap. Used once, by one thread.
 */
final class DictionaryWriter {
  private final IndexOutput output;
  private final ByteArrayBuffer chunk;

  /** Random, so that no client can choose terms that collide. */
  private final int hashSeed = ThreadLocalRandom.current().nextInt();

  /** By ordinal, the distance from the first entry, or for one in {@link #chunk} from its start. */
  private final long[] entryStarts;

  private final int[] hashes;
  private int writtenTermCount;
  private int termCount;
  private long entriesOffset;

  /** {@code chunk} is an empty buffer, and empty again after {@link #finishDictionary}. */
  DictionaryWriter(IndexOutput output, ByteArrayBuffer chunk, int maxTermCount) {
    this.output = output;
    this.chunk = chunk;
    entryStarts = new long[maxTermCount];
    hashes = new int[maxTermCount];
  }

  /** Starts the entry of the next higher term, and returns the output for the rest of it. */
  ByteArrayBuffer addTerm(BytesRef term) throws IOException {
    if (chunk.getLength() >= IndexLayout.MIN_CHUNK_BYTES) {
      writeChunk();
    }
    entryStarts[termCount] = chunk.getLength();
    hashes[termCount++] = StringHelper.murmurhash3_x86_32(term, hashSeed);
    chunk.writeVarLong(term.length);
    chunk.writeBytes(term.bytes, term.offset, term.length);
    return chunk;
  }

  private void writeChunk() throws IOException {
    if (writtenTermCount == 0) {
      entriesOffset = output.getFilePointer();
    }
    long chunkStart = output.getFilePointer() - entriesOffset;
    for (; writtenTermCount < termCount; writtenTermCount++) {
      entryStarts[writtenTermCount] += chunkStart;
    }
    chunk.copyTo(output);
    chunk.clearBytes();
  }

  /** Returns null if no term was added. Unless {@code hashed}, terms are found by binary search. */
  @Nullable DictionaryParts finishDictionary(boolean hashed) throws IOException {
    if (termCount == 0) {
      return null;
    }
    writeChunk();
    int startWidth = PackedArray.computeWidth(output.getFilePointer() - entriesOffset);
    return new DictionaryParts(
        entriesOffset,
        PackedArray.writeArray(output, startWidth, termCount, ordinal -> entryStarts[ordinal]),
        hashed ? writeSlots(startWidth + DictionaryParts.FINGERPRINT_BITS) : null,
        hashSeed);
  }

  private PackedArray writeSlots(int width) throws IOException {
    int[] ordinals = new int[termCount + termCount / 2 + 1];
    Arrays.fill(ordinals, -1);
    for (int ordinal = 0; ordinal < termCount; ordinal++) {
      int index = DictionaryParts.getFirstSlot(hashes[ordinal], ordinals.length);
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
                : (entryStarts[ordinals[index]] + 1) << DictionaryParts.FINGERPRINT_BITS
                    | DictionaryParts.getFingerprint(
                        Integer.toUnsignedLong(hashes[ordinals[index]])));
  }
}
