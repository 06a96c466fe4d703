package wulan.engine.store.shared;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One shard in a {@link SharedState}, whose monitor guards the fields that are not final. A member
 * is first imported, then served, and last <em>dormant</em>: its documents are neither searched nor
 * updated, and the shard's next member takes over those that are still current.
 */
final class Member {
  final SharedState state;

  /** Null for a member that is restored from files, which is always dormant. */
  final @Nullable ShardFeed feed;

  final int shardNumber;
  final int slot;

  /** The shard's last operation when it joined, after which the feed has all changes. */
  final long joinSeqNo;

  /**
   * The shard with exactly the documents that the shared index has of it; null until it is known.
   */
  MemberStore.@Nullable ShardState visibleState;

  /** The top-level live documents, including those that are still being imported. */
  long liveWriteCount;

  /** Until the import has ended, the keys of the documents that have been deleted; then null. */
  volatile @Nullable List<Long> deferredDeletions = new ArrayList<>();

  /** Whether the member is dormant. Its slot stays occupied until its documents are deleted. */
  volatile boolean removed;

  /** The last operation that the documents of a dormant member include. */
  volatile long lastSeqNo;

  /** The tick from which the documents of a dormant member are deleted. */
  long expiryTick;

  Member(SharedState state, @Nullable ShardFeed feed, int shardNumber, int slot, long joinSeqNo) {
    this.state = state;
    this.feed = feed;
    this.shardNumber = shardNumber;
    this.slot = slot;
    this.joinSeqNo = joinSeqNo;
    lastSeqNo = joinSeqNo;
  }

  /** Returns whether searches can use the shared index for this shard. */
  boolean isServed() {
    return !removed && deferredDeletions == null && visibleState != null;
  }

  /** Returns whether the member is dormant, and no import can still add documents to its slot. */
  boolean isReplaceable() {
    return removed && deferredDeletions == null;
  }
}
