package wulan.engine.store.file;

import java.io.IOException;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;

/** The position of a section in its file, and the CRC32C of each of its blocks. */
public record SectionEntry(String name, long offset, long length, int[] blockChecksums) {
  static SectionEntry readEntry(DataInput input) throws IOException {
    String name = input.readString();
    long offset = input.readVLong();
    long length = input.readVLong();
    int[] blockChecksums = new int[Section.countBlocks(length)];
    input.readInts(blockChecksums, 0, blockChecksums.length);
    return new SectionEntry(name, offset, length, blockChecksums);
  }

  void writeEntry(DataOutput output) throws IOException {
    output.writeString(name);
    output.writeVLong(offset);
    output.writeVLong(length);
    for (int checksum : blockChecksums) {
      output.writeInt(checksum);
    }
  }
}
