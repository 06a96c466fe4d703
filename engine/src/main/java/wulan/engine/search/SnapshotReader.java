package wulan.engine.search;

import org.jspecify.annotations.Nullable;
import wulan.engine.store.ShardSnapshot;
import wulan.engine.store.shared.SharedSnapshot;
import wulan.engineapi.search.NodeSearcher;

/**
 * A reference to a snapshot of one shard.
 *
 * @param shared null, or a snapshot of the shared index that has the same documents of the shard.
 *     The reference is then to that one, which keeps {@code snapshot} open
 * @param isAligned whether the shard was acquired together with others of its index, so that a
 *     shared index can serve it
 * @param isLongLived whether the reader belongs to a scroll or a point in time
 */
record SnapshotReader(
    ShardSnapshot snapshot, @Nullable SharedSnapshot shared, boolean isAligned, boolean isLongLived)
    implements NodeSearcher.ShardReader {
  SnapshotReader(ShardSnapshot snapshot, @Nullable SharedSnapshot shared, boolean isAligned) {
    this(snapshot, shared, isAligned, false);
  }

  static SnapshotReader getReader(NodeSearcher.Shard shard) {
    return (SnapshotReader) shard.reader();
  }

  @Override
  public long getDocumentCount() {
    return snapshot.getMaxDoc();
  }

  @Override
  public boolean pinsMemory() {
    return snapshot.hasSealedTail() || (shared != null && shared.hasSealedTail());
  }

  @Override
  public long estimateRetainedBytes() {
    return snapshot.estimateLiveDocsBytes();
  }

  @Override
  public void retainReference() {
    (shared != null ? shared : snapshot).retainReference();
  }

  @Override
  public void releaseReference() {
    (shared != null ? shared : snapshot).close();
  }
}
