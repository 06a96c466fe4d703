package wulan.engine.store.segment;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDictCompress;
import com.github.luben.zstd.ZstdDictDecompress;
import com.github.luben.zstd.ZstdDictTrainer;
import com.github.luben.zstd.ZstdException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.engine.store.file.Compression;

/**
 * The Zstandard dictionary with which each head of a segment is compressed by itself. Segments with
 * equal dictionaries share one instance, and a merge copies their heads as they are. Thread-safe.
 */
final class HeadDictionary {
  private static final int MAX_DICTIONARY_BYTES = 32 << 10;
  private static final int MAX_SAMPLE_BYTES = 8 << 10;
  private static final int SAMPLE_BYTES_PER_DICTIONARY_BYTE = 16;
  private static final int COMPRESSION_LEVEL = 3;

  private static final Cache<ByteBuffer, HeadDictionary> INSTANCES =
      Caffeine.newBuilder().weakValues().executor(Runnable::run).build();

  private final byte[] bytes;

  /** Null if the dictionary is empty. */
  private final @Nullable ZstdDictDecompress decompressionTables;

  /** Created on first use; guarded by {@code this}. */
  private @Nullable ZstdDictCompress compressionTables;

  private HeadDictionary(byte[] bytes) {
    this.bytes = bytes;
    decompressionTables = bytes.length == 0 ? null : new ZstdDictDecompress(bytes);
  }

  static HeadDictionary getInstance(byte[] bytes) {
    return INSTANCES.get(ByteBuffer.wrap(bytes), _ -> new HeadDictionary(bytes));
  }

  /** Returns an empty dictionary if {@code samples} are too few or too short for training. */
  static HeadDictionary trainDictionary(List<byte[]> samples) {
    int sampleBytes = samples.stream().mapToInt(sample -> sample.length).sum();
    ZstdDictTrainer trainer =
        new ZstdDictTrainer(
            sampleBytes,
            Math.min(MAX_DICTIONARY_BYTES, sampleBytes / SAMPLE_BYTES_PER_DICTIONARY_BYTE),
            COMPRESSION_LEVEL);
    samples.forEach(trainer::addSample);
    try {
      return getInstance(trainer.trainSamples());
    } catch (ZstdException _) {
      return getInstance(new byte[0]);
    }
  }

  /** Returns the part of a head that {@link #trainDictionary} should see. */
  static byte[] createSample(byte[] json) {
    return json.length > MAX_SAMPLE_BYTES ? Arrays.copyOf(json, MAX_SAMPLE_BYTES) : json;
  }

  byte[] getBytes() {
    return bytes;
  }

  /** Returns a context for {@link #compressHead}, which the caller closes. */
  synchronized ZstdCompressCtx createCompressor() {
    ZstdCompressCtx compressor = Compression.createCompressor(COMPRESSION_LEVEL);
    if (bytes.length == 0) {
      return compressor;
    }
    if (compressionTables == null) {
      compressionTables = new ZstdDictCompress(bytes, COMPRESSION_LEVEL);
    }
    return compressor.loadDict(compressionTables);
  }

  /** Returns the total length of {@code samples}, each compressed by itself. */
  long measureCompression(List<byte[]> samples) {
    try (ZstdCompressCtx compressor = createCompressor()) {
      return samples.stream()
          .mapToLong(
              sample -> Compression.compressBytes(compressor, sample, 0, sample.length, 0).length)
          .sum();
    }
  }

  Head compressHead(ZstdCompressCtx compressor, Head head) {
    if (head.dictionary() == this) {
      return head;
    }
    byte[] json = head.decodeJson();
    return new Head(
        Compression.compressBytes(compressor, json, 0, json.length, 0), json.length, this);
  }

  byte[] decompressHead(byte[] storedBytes, int length) {
    return Compression.decompressBytes(
        storedBytes, 0, storedBytes.length, length, decompressionTables);
  }
}
