package wulan.replication.testing;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import wulan.engineapi.store.ShardStoreProvider;
import wulan.engineapi.store.StoreExport;
import wulan.engineapi.store.StoreFile;
import wulan.engineapi.store.StoreImport;

/** Installs the files of a {@link MemoryExport}. */
final class MemoryImport implements StoreImport {
  private final ShardStoreProvider.FileReceiver receiver;
  private final List<StoreFile> files = new ArrayList<>();
  private long fileOffset;

  MemoryImport(ShardStoreProvider.FileReceiver receiver) {
    this.receiver = receiver;
  }

  @Override
  public void writeFile(StoreFile file, byte[] bytes, int length) throws IOException {
    receiver.writeChunk(file, fileOffset, ByteBuffer.wrap(bytes, 0, length));
    fileOffset += length;
    if (fileOffset == file.length()) {
      files.add(file);
      fileOffset = 0;
    }
  }

  @Override
  public void writeValue(StoreExport.Value value, byte[] bytes, int offset) {
    throw new IllegalArgumentException("no export of a memory store lists " + value);
  }

  @Override
  public void installStore() throws IOException {
    receiver.installCommit(files);
  }

  @Override
  public void close() throws IOException {
    receiver.close();
  }
}
