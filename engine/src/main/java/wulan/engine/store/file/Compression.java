package wulan.engine.store.file;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdDictDecompress;
import com.github.luben.zstd.ZstdException;
import com.github.luben.zstd.util.Native;
import java.io.Closeable;
import java.io.IOException;
import java.lang.ref.Cleaner;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Invariants;

/**
 * Zstandard frames without a magic number, length or checksum, which their containers store. Bytes
 * that do not shrink are stored as they are, which equal lengths indicate. Thread-safe.
 */
public final class Compression {
  /**
   * The contexts of one thread. Their native memory is freed after the thread has ended; the
   * library frees it only when they are closed.
   */
  private static final class Contexts {
    final ZstdDecompressCtx plainDecompressor = register(new ZstdDecompressCtx());
    final ZstdDecompressCtx dictionaryDecompressor = register(new ZstdDecompressCtx());

    /** Level 3 makes large values at most 16% smaller, for up to 2.5 times the CPU time. */
    final ZstdCompressCtx valueCompressor = register(createCompressor(1));

    /** What {@link #dictionaryDecompressor} has loaded. */
    @Nullable ZstdDictDecompress dictionary;

    Contexts() {
      plainDecompressor.setMagicless(true);
      dictionaryDecompressor.setMagicless(true);
    }

    ZstdDecompressCtx getDecompressor(@Nullable ZstdDictDecompress required) {
      if (required != null && required != dictionary) {
        dictionaryDecompressor.loadDict(required);
        dictionary = required;
      }
      return required == null ? plainDecompressor : dictionaryDecompressor;
    }

    private <T extends Closeable> T register(T context) {
      CLEANER.register(this, () -> IOUtils.closeWhileHandlingException(context));
      return context;
    }
  }

  private static final int BLOCK_HEADER_LENGTH = 3;
  private static final int MAX_BLOCK_BYTES = 128 << 10;
  private static final Cleaner CLEANER = Cleaner.create();
  private static final ThreadLocal<Contexts> CONTEXTS = ThreadLocal.withInitial(Contexts::new);

  private Compression() {}

  /**
   * Loads the native library, which is extracted to a file for that, and deletes the file. The
   * first use would load it too, but from {@code java.io.tmpdir} only. If that directory is
   * read-only, full or mounted {@code noexec}, a committed write would then terminate the process.
   */
  public static void loadLibrary(Path dataDirectory) throws IOException {
    List<String> failures = new ArrayList<>();
    // Shared memory is for a node whose only disk is full.
    for (Path directory :
        List.of(
            Path.of(System.getProperty("java.io.tmpdir")), dataDirectory, Path.of("/dev/shm"))) {
      try {
        Native.load(directory.toFile());
        return;
      } catch (LinkageError failure) {
        failures.add(directory + ": " + failure.getMessage());
      }
    }
    throw new IOException(
        "cannot load the Zstandard library; set java.io.tmpdir to a directory that is writable, "
            + "has free space and is not mounted noexec: "
            + failures);
  }

  /** Returns a context for one thread at a time. */
  public static ZstdCompressCtx createCompressor(int level) {
    return new ZstdCompressCtx()
        .setLevel(level)
        .setMagicless(true)
        .setContentSize(false)
        .setDictID(false);
  }

  /** Returns the calling thread's context for large values, which the caller does not close. */
  public static ZstdCompressCtx getValueCompressor() {
    return CONTEXTS.get().valueCompressor;
  }

  /** Returns the stored form of a range of {@code bytes}, after {@code prefixLength} zero bytes. */
  public static byte[] compressBytes(
      ZstdCompressCtx compressor, byte[] bytes, int offset, int length, int prefixLength) {
    byte[] result = new byte[Math.toIntExact(prefixLength + Zstd.compressBound(length))];
    int storedLength =
        compressor.compressByteArray(
            result, prefixLength, result.length - prefixLength, bytes, offset, length);
    if (storedLength >= length) {
      storedLength = length;
      System.arraycopy(bytes, offset, result, prefixLength, length);
    }
    return Arrays.copyOf(result, prefixLength + storedLength);
  }

  /**
   * Returns the length of the frame that starts at {@code offset}, by the block headers of RFC
   * 8878, or 0 if no frame of {@link #createCompressor} starts there and ends by {@code endOffset}.
   */
  public static int measureFrame(ByteSource source, long offset, long endOffset)
      throws IOException {
    // The frame header is a descriptor without flags, and the window size.
    long position = offset + 2;
    if (position > endOffset || source.readBytes(offset, 1)[0] != 0) {
      return 0;
    }
    while (position + BLOCK_HEADER_LENGTH <= endOffset) {
      byte[] bytes = source.readBytes(position, BLOCK_HEADER_LENGTH);
      int header = (bytes[0] & 0xFF) | (bytes[1] & 0xFF) << 8 | (bytes[2] & 0xFF) << 16;
      int blockSize = header >>> 3;
      boolean runLengthEncoded = (header >>> 1 & 3) == 1;
      position += BLOCK_HEADER_LENGTH + (runLengthEncoded ? 1 : blockSize);
      if (header == 0 || blockSize > MAX_BLOCK_BYTES || position > endOffset) {
        return 0;
      } else if ((header & 1) != 0) {
        return Math.toIntExact(position - offset);
      }
    }
    return 0;
  }

  /** Returns the decompressed length, or -1 if the range is no frame or exceeds {@code target}. */
  public static int tryDecompress(byte[] stored, int offset, int storedLength, byte[] target) {
    try {
      return CONTEXTS
          .get()
          .getDecompressor(null)
          .decompressByteArray(target, 0, target.length, stored, offset, storedLength);
    } catch (ZstdException _) {
      return -1;
    }
  }

  /** Returns the {@code length} bytes whose verified stored form is a range of {@code stored}. */
  public static byte[] decompressBytes(
      byte[] stored,
      int offset,
      int storedLength,
      int length,
      @Nullable ZstdDictDecompress dictionary) {
    if (storedLength == length) {
      return length == stored.length ? stored : Arrays.copyOfRange(stored, offset, offset + length);
    }
    ZstdDecompressCtx decompressor = CONTEXTS.get().getDecompressor(dictionary);
    byte[] bytes = new byte[length];
    int count = decompressor.decompressByteArray(bytes, 0, length, stored, offset, storedLength);
    Invariants.checkInvariant(count == length, "a frame must have %s bytes: %s", length, count);
    return bytes;
  }
}
