package wulan.engine.store.value;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.apache.lucene.store.IndexOutput;
import wulan.engine.store.file.BlockFileWriter;
import wulan.engine.store.file.LostFrames;
import wulan.engine.store.file.StoreFiles;

/**
 * Writes a compacted {@link ValueFile}, in which values keep the IDs that they had elsewhere.
 * Closing it before {@link #finishFile} deletes the file. One thread.
 */
public final class ValueFileWriter implements Closeable {
  private final StoreFiles files;
  private final String name = StoreFiles.createFileName(ValueFile.NAME_PREFIX);
  private final BlockFileWriter writer;
  private final SortedMap<Long, Long> offsetsById = new TreeMap<>();
  private final SortedSet<Integer> origins = new TreeSet<>();
  private final SortedSet<Long> lostIds = new TreeSet<>();

  public ValueFileWriter(StoreFiles files) throws IOException {
    this.files = files;
    writer = new BlockFileWriter(files.getDirectory(), name, ValueFile.FORMAT);
  }

  /** Adds the compressed bytes that {@link ValueFileSet#copyCompressedBytes} has returned. */
  public void addCompressedBytes(long id, byte[] bytes, int offset, int length) throws IOException {
    byte[] frame = new byte[ValueFile.CHECKSUM_LENGTH + length];
    System.arraycopy(bytes, offset, frame, ValueFile.CHECKSUM_LENGTH, length);
    ValueReference reference = new ValueReference(id, frame.length);
    ByteBuffer.wrap(frame).putInt(ValueFile.computeChecksum(reference, frame, 0));
    addFrame(reference, frame);
  }

  void addFrame(ValueReference reference, byte[] frame) throws IOException {
    offsetsById.put(reference.id(), getLength());
    origins.add(reference.getOrigin());
    writer.getFrameOutput().writeBytes(frame, frame.length);
  }

  /** Adds a frame that fails its checksum; see {@link LostFrames}. */
  void addLostFrame(ValueReference reference, byte[] frame) throws IOException {
    lostIds.add(reference.id());
    addFrame(reference, frame);
  }

  public long getLength() {
    return writer.getFrameOutput().getFilePointer();
  }

  /** Writes the file's pages to the disk, without the bytes that the stream still buffers. */
  void syncFile() throws IOException {
    files.getDirectory().syncFile(name);
  }

  /** Returns the open file, which is not yet durable. */
  public ValueFile finishFile() throws IOException {
    try (IndexOutput table = writer.createSectionWithParity(ValueFile.TABLE_SECTION)) {
      for (Map.Entry<Long, Long> entry : offsetsById.entrySet()) {
        table.writeLong(entry.getKey());
        table.writeLong(entry.getValue());
      }
    }
    LostFrames.writeIds(writer, lostIds);
    return writer.finishFile(
        new byte[0],
        length ->
            new ValueFile(files, new ValueFileEntry(name, length, List.copyOf(origins), true)));
  }

  @Override
  public void close() throws IOException {
    writer.close();
  }
}
