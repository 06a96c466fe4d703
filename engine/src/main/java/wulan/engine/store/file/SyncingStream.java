package wulan.engine.store.file;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import wulan.runtime.Unit;
import wulan.runtime.disk.FileCalls;

/** The unbuffered stream of a new file, which is synced by a {@link SyncSchedule}. */
public final class SyncingStream extends FilterOutputStream {
  /** The JDK keeps, for each thread, a native buffer as large as its largest write. */
  private static final int MAX_WRITE_BYTES = 256 << 10;

  private final StoreDirectory directory;
  private final String name;
  private final BlockChecksums checksums = new BlockChecksums();
  private final SyncSchedule schedule = new SyncSchedule();

  public SyncingStream(StoreDirectory directory, String name) throws IOException {
    super(createOutput(directory, name));
    this.directory = directory;
    this.name = name;
  }

  private static OutputStream createOutput(StoreDirectory directory, String name)
      throws IOException {
    HeapFile file = directory.findHeapFile(name);
    return file != null ? file : directory.createFile(name);
  }

  /** Writes a range of {@code bytes} to the stream of a file. */
  static void writeRange(OutputStream output, byte[] bytes, int offset, int length)
      throws IOException {
    for (int start = 0; start < length; start += Math.min(MAX_WRITE_BYTES, length - start)) {
      int partOffset = offset + start;
      int partLength = Math.min(MAX_WRITE_BYTES, length - start);
      FileCalls.runCall(
          FileCalls.Kind.WRITE,
          () -> {
            output.write(bytes, partOffset, partLength);
            return Unit.INSTANCE;
          });
    }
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
    writeRange(out, bytes, offset, length);
    if (!(out instanceof HeapFile) && schedule.pollDueSync(getLength())) {
      directory.syncFile(name);
    }
  }
}
