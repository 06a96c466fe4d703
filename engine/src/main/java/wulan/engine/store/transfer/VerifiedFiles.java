package wulan.engine.store.transfer;

import static wulan.engineapi.store.StoreFile.BLOCK_BYTES;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.util.IOConsumer;
import wulan.engine.store.file.ChecksumTable;
import wulan.engine.store.file.ReadableFile;
import wulan.engine.store.file.StoreDirectory;
import wulan.engineapi.store.ReadFailedException;
import wulan.engineapi.store.StoreFile;
import wulan.runtime.disk.CorruptDataException;
import wulan.runtime.network.ByteChunk;

/**
 * Reads whole store files, and checks them against their block checksums. A {@code throttle}
 * receives the length of each range that is read, and can block or throw. Thread-safe.
 */
public final class VerifiedFiles {
  private static final int SCAN_BYTES = 1 << 20;

  /** The magic number and the algorithm ID that precede the CRC-32 of a Lucene footer. */
  private static final long FOOTER_START = (long) CodecUtil.FOOTER_MAGIC << Integer.SIZE;

  private VerifiedFiles() {}

  /**
   * Describes the first {@code length} bytes of a store file. If the file is corrupt, one of its
   * blocks does not match the result.
   */
  public static StoreFile describeFile(
      StoreDirectory directory, String name, long length, IOConsumer<Integer> throttle)
      throws IOException {
    try (ReadableFile file = new ReadableFile(directory, name)) {
      int footerLength = CodecUtil.footerLength();
      if (length >= footerLength) {
        ByteBuffer footer = ByteBuffer.wrap(file.readBytes(length - footerLength, footerLength));
        if (footer.getLong() == FOOTER_START) {
          return scanFooterFile(directory, name, length, footer.getLong(), throttle);
        }
      }
      return ChecksumTable.describeFile(file, length);
    } catch (CorruptDataException _) {
      // Reading the blocks reports the error, like that of any other part of the file.
      return new StoreFile(name, length, new int[StoreFile.countBlocks(length)]);
    }
  }

  /**
   * Returns the verified blocks of {@code file} from {@code offset}, which is the start of a block.
   * The range ends with a block or with the file.
   */
  public static ByteChunk readBlocks(Path path, StoreFile file, long offset, int maxLength)
      throws IOException {
    ByteChunk chunk =
        CopyIo.readRange(path, offset, Math.clamp(file.length() - offset, 0, maxLength));
    file.verifyBlocks(offset, chunk.bytes());
    return chunk;
  }

  /** Returns how many leading bytes of {@code file} in {@code directory} are intact blocks. */
  public static long measureIntactLength(
      StoreDirectory directory, StoreFile file, IOConsumer<Integer> throttle) throws IOException {
    long size = Files.size(directory.getPath().resolve(file.name()));
    long endOffset = size >= file.length() ? file.length() : size / BLOCK_BYTES * BLOCK_BYTES;
    for (long offset = 0; offset < endOffset; offset += SCAN_BYTES) {
      int length = (int) Math.min(SCAN_BYTES, endOffset - offset);
      ByteChunk chunk = readRange(directory, file.name(), offset, length);
      int intactBytes = file.countIntactBytes(offset, chunk.bytes());
      chunk.releaseBuffer();
      if (intactBytes < length) {
        return offset + intactBytes;
      }
      throttle.accept(length);
    }
    return endOffset;
  }

  private static ByteChunk readRange(StoreDirectory directory, String name, long offset, int length)
      throws IOException {
    try {
      return CopyIo.readRange(directory.getPath().resolve(name), offset, length);
    } catch (ReadFailedException exception) {
      throw directory
          .getUnreadableRanges()
          .recordFailure(directory, name, offset, length, exception);
    }
  }

  /**
   * Computes the block checksums of a file in the framing of release 0.1.0, which has only a CRC-32
   * of all its bytes: a commit file, or a segment that has not been converted.
   */
  private static StoreFile scanFooterFile(
      StoreDirectory directory,
      String name,
      long length,
      long storedChecksum,
      IOConsumer<Integer> throttle)
      throws IOException {
    int[] checksums = new int[StoreFile.countBlocks(length)];
    CRC32 checksum = new CRC32();
    for (long offset = 0; offset < length; offset += SCAN_BYTES) {
      int count = (int) Math.min(SCAN_BYTES, length - offset);
      ByteChunk chunk = readRange(directory, name, offset, count);
      int[] computed = StoreFile.computeBlockChecksums(chunk.bytes());
      System.arraycopy(computed, 0, checksums, (int) (offset / BLOCK_BYTES), computed.length);
      checksum.update(chunk.bytes().slice(0, Math.clamp(length - Long.BYTES - offset, 0, count)));
      chunk.releaseBuffer();
      throttle.accept(count);
    }
    if (checksum.getValue() != storedChecksum) {
      checksums[0] = ~checksums[0];
    }
    return new StoreFile(name, length, checksums);
  }
}
