package wulan.engine.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32;
import org.apache.lucene.util.IOConsumer;
import wulan.replication.ShardStore.StoreFile;

/** Checks the bytes of a file, given in order, against the CRC-32 in its last 8 bytes. */
final class FileVerifier {
  private static final int CHUNK_BYTES = 512 << 10;

  private final StoreFile file;
  private final CRC32 checksum = new CRC32();
  private long storedChecksum;
  private long length;
  private long searchedLength;

  FileVerifier(StoreFile file) {
    this.file = file;
  }

  /** Returns a verifier that has seen {@code path}, or nothing if that is missing or too long. */
  static FileVerifier readFile(CopyIo io, Path path, StoreFile file) throws IOException {
    return readFile(io, path, file, _ -> {});
  }

  /** Also passes the length of each chunk to {@code listener}, which can block or throw. */
  static FileVerifier readFile(CopyIo io, Path path, StoreFile file, IOConsumer<Integer> listener)
      throws IOException {
    FileVerifier verifier = new FileVerifier(file);
    long size = Files.exists(path) ? Files.size(path) : 0;
    for (long offset = 0; offset < size && size <= file.length(); offset += CHUNK_BYTES) {
      byte[] chunk = io.readRange(path, offset, CHUNK_BYTES);
      verifier.appendBytes(chunk);
      listener.accept(chunk.length);
    }
    return verifier;
  }

  void appendBytes(byte[] bytes) {
    if (length == 0) {
      searchedLength = SegmentLayout.readSearchedLength(bytes);
    }
    int checkedCount = Math.clamp(file.length() - Long.BYTES - length, 0, bytes.length);
    checksum.update(bytes, 0, checkedCount);
    for (int index = checkedCount; index < bytes.length; index++) {
      storedChecksum = storedChecksum << Byte.SIZE | Byte.toUnsignedLong(bytes[index]);
    }
    length += bytes.length;
  }

  long getLength() {
    return length;
  }

  /** Returns the length of the file's prefix that every search reads. */
  long getSearchedLength() {
    return searchedLength;
  }

  boolean isCompleteAndValid() {
    return length == file.length()
        && checksum.getValue() == file.checksum()
        && storedChecksum == file.checksum();
  }
}
