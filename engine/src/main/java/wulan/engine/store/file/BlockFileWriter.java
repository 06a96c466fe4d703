package wulan.engine.store.file;

import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.store.ByteBuffersDataOutput;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.store.OutputStreamIndexOutput;
import org.apache.lucene.util.IOFunction;
import org.jspecify.annotations.Nullable;

/**
 * Writes a {@link BlockFile} from start to end. Closing it before {@link #finishFile} deletes the
 * file. One thread.
 */
public final class BlockFileWriter implements Closeable {
  private static final int BUFFER_BYTES = 32 << 10;

  private final StoreDirectory directory;
  private final String name;
  private final SyncingStream stream;
  private final IndexOutput output;
  private final List<SectionEntry> sections = new ArrayList<>();
  private final Map<String, SectionParity> paritiesBySection = new LinkedHashMap<>();
  private boolean finished;

  public BlockFileWriter(StoreDirectory directory, String name, FileFormat format)
      throws IOException {
    this.directory = directory;
    this.name = name;
    stream = new SyncingStream(directory, name);
    output = new OutputStreamIndexOutput(name, name, stream, BUFFER_BYTES);
    format.writeHeader(output);
  }

  /** Starts a section, whose file pointer starts at 0. Close it before anything else is written. */
  public IndexOutput createSection(String sectionName) {
    return new OutputStreamIndexOutput(name, name, new SectionStream(sectionName), BUFFER_BYTES);
  }

  /** Like {@link #createSection}, and adds a {@link SectionParity} to the end of the file. */
  public IndexOutput createSectionWithParity(String sectionName) {
    paritiesBySection.put(sectionName, new SectionParity());
    return createSection(sectionName);
  }

  /** Adds a section of zeros that ends with a sector, unless the file already does. */
  public void padToSector(String sectionName) throws IOException {
    int length = Math.floorMod(-output.getFilePointer(), BlockFile.PADDING_BYTES);
    if (length > 0) {
      try (IndexOutput section = createSection(sectionName)) {
        section.writeBytes(new byte[length], length);
      }
    }
  }

  /**
   * Returns the output for frames, which lie between sections. They have their own checksums and
   * are not cached. Its file pointer is the offset in the file. The caller does not close it.
   */
  public IndexOutput getFrameOutput() {
    return output;
  }

  /**
   * Completes the file, without making it durable, and returns what {@code opener} makes of it.
   *
   * @param metadata becomes part of the table of contents
   * @param opener receives the length of the file
   */
  public <T> T finishFile(byte[] metadata, IOFunction<Long, T> opener) throws IOException {
    byte[] padding = new byte[BlockFile.PADDING_BYTES];
    output.writeBytes(padding, padding.length);
    for (Map.Entry<String, SectionParity> entry : paritiesBySection.entrySet()) {
      try (IndexOutput section = createSection(entry.getKey() + SectionParity.NAME_SUFFIX)) {
        entry.getValue().writeParity(section);
      }
    }
    ByteBuffersDataOutput contents = new ByteBuffersDataOutput();
    contents.writeVInt(metadata.length);
    contents.writeBytes(metadata);
    contents.writeVInt(sections.size());
    for (SectionEntry section : sections) {
      section.writeEntry(contents);
    }
    byte[] bytes = contents.toArrayCopy();
    writeContents(bytes);
    output.writeBytes(padding, padding.length);
    writeContents(bytes);
    // Lucene's output passes on its buffer when it is asked for its own checksum.
    long _ = output.getChecksum();
    stream.writeChecksumTable();
    output.close();
    T opened = opener.apply(stream.getLength());
    finished = true;
    return opened;
  }

  @Override
  public void close() throws IOException {
    if (!finished) {
      try (Closeable _ = () -> directory.deleteFile(name)) {
        output.close();
      }
    }
  }

  private void writeContents(byte[] bytes) throws IOException {
    output.writeBytes(bytes, bytes.length);
    output.writeInt(bytes.length);
    output.writeInt(ReadableFile.computeChecksum(bytes, 0, bytes.length));
  }

  private final class SectionStream extends OutputStream {
    private final String sectionName;
    private final long startOffset = output.getFilePointer();
    private final BlockChecksums checksums = new BlockChecksums();
    private final @Nullable SectionParity parity;
    private boolean closed;

    SectionStream(String sectionName) {
      this.sectionName = sectionName;
      parity = paritiesBySection.get(sectionName);
    }

    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      checksums.appendBytes(bytes, offset, length);
      if (parity != null) {
        parity.appendBytes(bytes, offset, length);
      }
      output.writeBytes(bytes, offset, length);
    }

    @Override
    public void close() {
      if (!closed) {
        closed = true;
        sections.add(checksums.createEntry(sectionName, startOffset));
      }
    }
  }
}
