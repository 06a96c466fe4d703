package wulan.engine.search;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;
import wulan.engine.store.shared.SharedIndex;
import wulan.engine.store.shared.SharedSnapshot;
import wulan.engineapi.search.NodeSearcher;

/** One reference to {@code snapshot}, for its members in {@code slots}, which is not modified. */
record SharedReader(SharedSnapshot snapshot, BitSet slots) implements NodeSearcher.GroupReader {
  /**
   * Returns a reader of {@code shardNumbers} without a visit to their stores, or null unless each
   * is a {@linkplain SharedSnapshot#findAccessedSlots recently accessed member}. It is the latest
   * one, because a store updates the shared index before it publishes a snapshot, and leaves the
   * index before it is closed.
   */
  static @Nullable SharedReader tryAcquire(SharedIndex index, int[] shardNumbers) {
    try (SharedSnapshot snapshot = index.acquireSnapshot()) {
      BitSet slots =
          snapshot == null ? null : snapshot.findAccessedSlots(shardNumbers, System.nanoTime());
      if (snapshot == null || slots == null) {
        return null;
      }
      snapshot.retainReference();
      return new SharedReader(snapshot, slots);
    }
  }

  @Override
  public NodeSearcher.ShardReader getMemberReader(int shardNumber) {
    return new SnapshotReader(snapshot.getServedMember(shardNumber), snapshot, true);
  }

  @Override
  public long getDocumentCount() {
    return snapshot.estimateDocCount(slots.cardinality());
  }

  @Override
  public boolean pinsMemory() {
    return snapshot.hasSealedTail() || snapshot.hasSealedMemberTail(slots);
  }

  @Override
  public void retainReference() {
    snapshot.retainReference();
  }

  @Override
  public void releaseReference() {
    snapshot.close();
  }
}
