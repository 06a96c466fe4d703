package wulan.engine.store.transfer;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32;
import org.apache.lucene.util.IOConsumer;
import wulan.replication.ShardStore.StoreFile;

/** Checks the bytes of a file, given in order, against the CRC-32 in its last 8 bytes. */
public final class FileVerifier {
  private static final int CHUNK_BYTES = 512 << 10;

  private final StoreFile file;
  private final CRC32 checksum = new CRC32();
  private long storedChecksum;
  private long length;

  FileVerifier(StoreFile file) {
    this.file = file;
  }

  /**
   * Returns a verifier that has seen {@code path}, if it exists, up to the length of {@code file}.
   */
  static FileVerifier readFile(CopyIo io, Path path, StoreFile file) throws IOException {
    return readFile(io, path, file, _ -> {});
  }

  /** Also passes the length of each chunk to {@code listener}, which can block or throw. */
  public static FileVerifier readFile(
      CopyIo io, Path path, StoreFile file, IOConsumer<Integer> listener) throws IOException {
    FileVerifier verifier = new FileVerifier(file);
    long size = Files.exists(path) ? Math.min(Files.size(path), file.length()) : 0;
    for (long offset = 0; offset < size; offset += CHUNK_BYTES) {
      byte[] chunk = io.readRange(path, offset, (int) Math.min(CHUNK_BYTES, size - offset));
      verifier.appendBytes(chunk);
      listener.accept(chunk.length);
    }
    return verifier;
  }

  void appendBytes(byte[] bytes) {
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

  public boolean isCompleteAndValid() {
    return length == file.length()
        && checksum.getValue() == file.checksum()
        && storedChecksum == file.checksum();
  }
}
