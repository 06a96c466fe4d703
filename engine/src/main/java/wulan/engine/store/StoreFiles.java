package wulan.engine.store;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.TreeSet;
import java.util.zip.CRC32;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import wulan.replication.ShardStore.StoreFile;

/** Reads and verifies files that end with a Lucene footer, whose last 8 bytes are a CRC-32. */
final class StoreFiles {
  private static final int BUFFER_BYTES = 1 << 16;

  private StoreFiles() {}

  static List<StoreFile> describeFiles(Directory directory, Collection<String> names)
      throws IOException {
    List<StoreFile> files = new ArrayList<>();
    for (String name : new TreeSet<>(names)) {
      try (IndexInput input = directory.openInput(name, IOContext.READONCE)) {
        files.add(new StoreFile(name, input.length(), CodecUtil.retrieveChecksum(input)));
      }
    }
    return files;
  }

  /** Returns whether {@code path} exists and every byte of it matches {@code expected}. */
  static boolean hasContent(Path path, StoreFile expected) throws IOException {
    long checkedLength = expected.length() - Long.BYTES;
    if (checkedLength < 0
        || !Files.exists(path)
        || Files.size(path) != expected.length()
        || ByteBuffer.wrap(readRange(path, checkedLength, Long.BYTES)).getLong()
            != expected.checksum()) {
      return false;
    }
    CRC32 checksum = new CRC32();
    try (FileChannel channel = FileChannel.open(path)) {
      ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);
      for (long offset = 0; offset < checkedLength; offset += BUFFER_BYTES) {
        readFully(
            channel,
            buffer.clear().limit((int) Math.min(BUFFER_BYTES, checkedLength - offset)),
            offset);
        checksum.update(buffer.flip());
      }
    }
    return checksum.getValue() == expected.checksum();
  }

  /** Reads {@code length} bytes, or fewer at the end of the file. */
  static byte[] readRange(Path path, long offset, int length) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      ByteBuffer buffer = ByteBuffer.allocate(Math.clamp(channel.size() - offset, 0, length));
      readFully(channel, buffer, offset);
      return buffer.array();
    }
  }

  private static void readFully(FileChannel channel, ByteBuffer buffer, long offset)
      throws IOException {
    while (buffer.hasRemaining()) {
      if (channel.read(buffer, offset + buffer.position()) < 0) {
        throw new EOFException("file ends at offset " + (offset + buffer.position()));
      }
    }
  }
}
