package wulan.engine.store.file;

import static java.util.Objects.requireNonNull;

import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;
import wulan.engineapi.store.StoreRefusedException;

/**
 * A new file of chunks, each of which can be read as soon as it is appended. The chunks that the
 * disk has no room for stay in memory until a later write succeeds, so that a full disk fails no
 * committed operation. One thread at a time writes, and any thread reads.
 */
public final class AppendableFile implements ByteSource, Closeable {
  private final StoreDirectory directory;
  private final String name;
  private final BlockChecksums checksums = new BlockChecksums();

  /** By offset. A chunk is removed after it has been written. */
  private final NavigableMap<Long, ByteBuffer> unwrittenChunks = new ConcurrentSkipListMap<>();

  /** Holds the unwritten chunks before {@link #overflowEndOffset}. */
  private @Nullable OverflowBudget overflow;

  private long overflowEndOffset;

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
    Map.Entry<Long, ByteBuffer> first = unwrittenChunks.firstEntry();
    return first == null ? 0 : getLength() - first.getKey();
  }

  /** Returns the part of {@link #getUnwrittenBytes} that no {@link OverflowBudget} holds. */
  public long getBufferedBytes() {
    return Math.min(getUnwrittenBytes(), getLength() - overflowEndOffset);
  }

  /** Passes the unwritten chunks to {@code budget}, until they are written or the output closes. */
  @SuppressWarnings("ByteBufferBackingArray") // Each of those chunks wraps a whole array.
  public void moveToOverflow(OverflowBudget budget) throws StoreRefusedException {
    overflow = budget;
    for (Map.Entry<Long, ByteBuffer> chunk :
        unwrittenChunks.tailMap(overflowEndOffset).entrySet()) {
      unwrittenChunks.put(chunk.getKey(), budget.storeChunk(chunk.getValue().array()));
      overflowEndOffset = chunk.getKey() + chunk.getValue().capacity();
    }
  }

  /** Takes ownership of {@code chunk}, and leaves it to {@link #writeChunks}. */
  public void appendChunk(byte[] chunk) {
    unwrittenChunks.put(getLength(), ByteBuffer.wrap(chunk));
    checksums.appendBytes(chunk, 0, chunk.length);
  }

  /** Appends the {@link ChecksumTable} of all bytes so far, earlier tables included. */
  public void appendChecksumTable() {
    appendChunk(ChecksumTable.encodeTable(checksums.getChecksums()));
  }

  /** Writes the unwritten chunks, without a sync. After a refusal, it can be called again. */
  public void writeChunks() throws StoreRefusedException {
    try {
      for (Map.Entry<Long, ByteBuffer> first; (first = unwrittenChunks.firstEntry()) != null; ) {
        writeChunk(first.getKey(), first.getValue());
        unwrittenChunks.remove(first.getKey());
        if (first.getKey() < overflowEndOffset) {
          requireNonNull(overflow).releaseChunk(first.getValue());
        }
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
    for (Map.Entry<Long, ByteBuffer> chunk :
        unwrittenChunks.subMap(offset, true, offset + length, false).descendingMap().entrySet()) {
      writtenLength = (int) (chunk.getKey() - offset);
      chunk.getValue().get(0, bytes, writtenLength, chunk.getValue().capacity());
    }
    if (writtenLength > 0) {
      requireNonNull(input).readPrefix(bytes, writtenLength, offset);
    }
    return bytes;
  }

  /** Ends the writes. The chunks can still be read. */
  public void closeOutput() throws IOException {
    if (overflow != null) {
      unwrittenChunks.headMap(overflowEndOffset).values().forEach(overflow::releaseChunk);
      overflowEndOffset = 0;
    }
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

  private void writeChunk(long offset, ByteBuffer chunk) throws IOException {
    if (output == null) {
      output = directory.createFile(name);
    }
    ReadableFile file = input;
    if (file == null) {
      file = new ReadableFile(directory, name);
      input = file;
    }
    int writtenCount = writeFailed ? Math.toIntExact(file.readLength() - offset) : 0;
    OverflowBudget.writeChunk(output, chunk, writtenCount);
    writeFailed = false;
  }
}
