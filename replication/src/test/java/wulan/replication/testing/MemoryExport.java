package wulan.replication.testing;

import java.io.IOException;
import java.util.List;
import wulan.engineapi.store.ShardStore;
import wulan.engineapi.store.StoreExport;
import wulan.engineapi.store.StoreFile;
import wulan.runtime.network.ByteChunk;

/** The commit of a {@link MemoryStore}, whose files also hold its large values. */
record MemoryExport(ShardStore.Commit commit, ShardStore.PinnedCommit pin) implements StoreExport {
  @Override
  public ShardStore.Commit getCommit() {
    return commit;
  }

  @Override
  public List<StoreFile> listFiles() {
    return pin.listFiles();
  }

  @Override
  public ByteChunk readFile(String name, long offset, int maxLength) throws IOException {
    return pin.readFile(name, offset, maxLength);
  }

  @Override
  public List<Value> listValues(long minId, int maxCount) {
    return List.of();
  }

  @Override
  public void readValue(Value value, byte[] target, int offset) {
    throw new IllegalArgumentException("the export did not list " + value);
  }

  @Override
  public void close() throws IOException {
    pin.close();
  }
}
