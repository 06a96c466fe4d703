package wulan.engine.store.file;

import java.io.IOException;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.store.ByteArrayDataInput;
import org.apache.lucene.store.DataOutput;
import wulan.runtime.disk.CorruptDataException;

/** The kind of a store file and the version that this release writes, as its header names them. */
public record FileFormat(String name, int version) {
  public int getHeaderLength() {
    return CodecUtil.headerLength(name);
  }

  public void writeHeader(DataOutput output) throws IOException {
    CodecUtil.writeHeader(output, name, version);
  }

  /** Returns the version in the header of {@code file}, which no checksum has covered yet. */
  public int readVersion(ReadableFile file) throws IOException {
    byte[] header = file.readBytes(0, getHeaderLength());
    try {
      return CodecUtil.checkHeader(
          new ByteArrayDataInput(header), name, Integer.MIN_VALUE, Integer.MAX_VALUE);
    } catch (CorruptIndexException | IndexOutOfBoundsException _) {
      throw new CorruptDataException(
          "%s does not start with the header [%s]".formatted(file, name));
    }
  }
}
