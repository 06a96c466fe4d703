package wulan.engine.store.file;

import java.io.FilterOutputStream;
import java.io.IOException;

/**
 * The unbuffered stream of a new file. A large file outlives the page cache's writeback delay
 * anyway, so it is synced in steps. That keeps its writeback, or the next commit, from delaying the
 * WAL's fsync by the whole file at once.
 */
public final class SyncingStream extends FilterOutputStream {
  private static final long FIRST_SYNC_BYTES = 48 << 20;
  private static final long SYNC_INTERVAL_BYTES = 8 << 20;

  /** The JDK keeps, for each thread, a native buffer as large as its largest write. */
  private static final int MAX_WRITE_BYTES = 256 << 10;

  private final StoreDirectory directory;
  private final String name;
  private final BlockChecksums checksums = new BlockChecksums();
  private long bytesUntilSync = FIRST_SYNC_BYTES;

  public SyncingStream(StoreDirectory directory, String name) throws IOException {
    super(directory.createFile(name));
    this.directory = directory;
    this.name = name;
  }

  /** Tells the stream that its owner syncs what has been written so far. */
  public void postponeSync() {
    bytesUntilSync = FIRST_SYNC_BYTES;
  }

  /** Returns how many bytes have been written. */
  public long getLength() {
    return checksums.getLength();
  }

  /** Appends the {@link ChecksumTable} of all bytes so far, earlier tables included. */
  public void writeChecksumTable() throws IOException {
    write(ChecksumTable.encodeTable(checksums.getChecksums()));
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    checksums.appendBytes(bytes, offset, length);
    for (int start = 0; start < length; start += Math.min(MAX_WRITE_BYTES, length - start)) {
      out.write(bytes, offset + start, Math.min(MAX_WRITE_BYTES, length - start));
    }
    bytesUntilSync -= length;
    if (bytesUntilSync <= 0) {
      bytesUntilSync = SYNC_INTERVAL_BYTES;
      directory.syncFile(name);
    }
  }
}
