package wulan.engine.store.file;

import static java.util.Objects.requireNonNull;

import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;
import wulan.engineapi.store.StoreRefusedException;

/**
 * A new file of chunks, each of which can be read as soon as it is appended. The chunks that the
 * disk has no room for stay on the heap until a later write succeeds, so that a full disk fails no
 * committed operation. One thread at a time writes, and any thread reads.
 */
public final class AppendableFile implements ByteSource, Closeable {
  private final StoreDirectory directory;
  private final String name;
  private final BlockChecksums checksums = new BlockChecksums();

  /** By offset. A chunk is removed after it has been written. */
  private final NavigableMap<Long, byte[]> unwrittenChunks = new ConcurrentSkipListMap<>();

  // Null until the file has been created.
  private @Nullable OutputStream output;
  private volatile @Nullable ReadableFile input;

  /** Whether the last write has failed, and so can have written a part of its chunk. */
  private boolean writeFailed;

  /** Creates the file {@code name} with the first write. */
  public AppendableFile(StoreDirectory directory, String name) {
    this.directory = directory;
    this.name = name;
  }

  /** Returns the total length of the chunks, written or not. */
  public long getLength() {
    return checksums.getLength();
  }

  public long getUnwrittenBytes() {
    Map.Entry<Long, byte[]> first = unwrittenChunks.firstEntry();
    return first == null ? 0 : getLength() - first.getKey();
  }

  /** Takes ownership of {@code chunk}, and leaves it to {@link #writeChunks}. */
  public void appendChunk(byte[] chunk) {
    unwrittenChunks.put(getLength(), chunk);
    checksums.appendBytes(chunk, 0, chunk.length);
  }

  /** Appends the {@link ChecksumTable} of all bytes so far, earlier tables included. */
  public void appendChecksumTable() {
    appendChunk(ChecksumTable.encodeTable(checksums.getChecksums()));
  }

  /** Writes the unwritten chunks, without a sync. After a refusal, it can be called again. */
  public void writeChunks() throws StoreRefusedException {
    try {
      for (Map.Entry<Long, byte[]> first; (first = unwrittenChunks.firstEntry()) != null; ) {
        writeChunk(first.getKey(), first.getValue());
        unwrittenChunks.remove(first.getKey());
      }
    } catch (IOException exception) {
      writeFailed = true;
      throw new StoreRefusedException("cannot write %s: %s".formatted(this, exception));
    }
  }

  /** Reads whole chunks. */
  @Override
  public byte[] readBytes(long offset, int length) throws IOException {
    byte[] bytes = new byte[length];
    // Chunks are written in order, so the unwritten ones are a suffix of the range.
    int writtenLength = length;
    for (Map.Entry<Long, byte[]> chunk :
        unwrittenChunks.subMap(offset, true, offset + length, false).descendingMap().entrySet()) {
      writtenLength = (int) (chunk.getKey() - offset);
      System.arraycopy(chunk.getValue(), 0, bytes, writtenLength, chunk.getValue().length);
    }
    if (writtenLength > 0) {
      requireNonNull(input).readPrefix(bytes, writtenLength, offset);
    }
    return bytes;
  }

  /** Ends the writes. The chunks can still be read. */
  public void closeOutput() throws IOException {
    IOUtils.close(output);
  }

  /** Ends the reads, after {@link #closeOutput}. */
  @Override
  public void close() throws IOException {
    IOUtils.close(input);
  }

  @Override
  public String toString() {
    return directory.getPath().resolve(name).toString();
  }

  private void writeChunk(long offset, byte[] chunk) throws IOException {
    if (output == null) {
      output = directory.createFile(name);
    }
    ReadableFile file = input;
    if (file == null) {
      file = new ReadableFile(directory, name);
      input = file;
    }
    int writtenCount = writeFailed ? Math.toIntExact(file.readLength() - offset) : 0;
    SyncingStream.writeRange(output, chunk, writtenCount, chunk.length - writtenCount);
    writeFailed = false;
  }
}
