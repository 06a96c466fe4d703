package wulan.consensus;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import wulan.runtime.disk.DiskFile;

/** A view of {@code file} that stores each block of 4 KiB twice, in adjacent blocks. */
record MirroredFile(DiskFile file) implements DiskFile {
  static final int BLOCK_BYTES = 4096;

  /** Returns the two copies of the content, given all bytes of the underlying file. */
  static List<ByteBuffer> splitCopies(ByteBuffer stored) {
    int capacity = stored.limit() / 2 + BLOCK_BYTES;
    List<ByteBuffer> copies = List.of(ByteBuffer.allocate(capacity), ByteBuffer.allocate(capacity));
    for (int offset = 0; offset < stored.limit(); offset += BLOCK_BYTES) {
      copies
          .get(offset / BLOCK_BYTES % 2)
          .put(stored.slice(offset, Math.min(BLOCK_BYTES, stored.limit() - offset)));
    }
    copies.forEach(ByteBuffer::flip);
    return copies;
  }

  /** Returns the length that both copies have. */
  @Override
  public long getSize() throws IOException {
    long size = file.getSize();
    return size / (2 * BLOCK_BYTES) * BLOCK_BYTES
        + Math.max(0, size % (2 * BLOCK_BYTES) - BLOCK_BYTES);
  }

  @Override
  public void writeBytes(long position, ByteBuffer source) throws IOException {
    for (long offset = position; source.hasRemaining(); ) {
      int length = (int) Math.min(source.remaining(), BLOCK_BYTES - offset % BLOCK_BYTES);
      long storedOffset = offset + offset / BLOCK_BYTES * BLOCK_BYTES;
      file.writeBytes(storedOffset, source.slice(source.position(), length));
      file.writeBytes(storedOffset + BLOCK_BYTES, source.slice(source.position(), length));
      source.position(source.position() + length);
      offset += length;
    }
  }

  /** Only checksums can choose between the copies, so a reader uses {@link #splitCopies}. */
  @Override
  public byte[] readBytes(long position, int length) {
    throw new UnsupportedOperationException("a mirrored file is read through splitCopies");
  }

  @Override
  public void truncateFile(long size) {
    throw new UnsupportedOperationException("a mirrored file cannot be truncated");
  }

  @Override
  public void syncFile() throws IOException {
    file.syncFile();
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
