package wulan.engine.store.shared;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One shard in a {@link SharedState}, whose monitor guards the fields that are not final. */
final class Member {
  final SharedState state;
  final ShardFeed feed;
  final int shardNumber;
  final int slot;

  /**
   * The shard with exactly the documents that the shared index has of it; null until it is known.
   */
  MemberStore.@Nullable ShardState visibleState;

  /** The top-level live documents, including those that are still being imported. */
  long liveWriteCount;

  /** Until the import is installed, the keys of its documents that have been deleted; then null. */
  volatile @Nullable List<Long> deferredDeletions = new ArrayList<>();

  /** Whether the shard has left. Its slot stays occupied until its documents are deleted. */
  volatile boolean removed;

  Member(SharedState state, ShardFeed feed, int shardNumber, int slot) {
    this.state = state;
    this.feed = feed;
    this.shardNumber = shardNumber;
    this.slot = slot;
  }

  /** Returns whether searches can use the shared index for this shard. */
  boolean isServed() {
    return !removed && deferredDeletions == null && visibleState != null;
  }
}
