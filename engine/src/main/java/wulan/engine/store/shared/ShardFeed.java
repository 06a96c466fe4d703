package wulan.engine.store.shared;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.engine.document.IndexSchema;
import wulan.engine.store.segment.Segment;
import wulan.engine.store.tail.AnalyzedDocument;
import wulan.engineapi.store.Operation;

/**
 * Passes the changes of one store to the shared index while its shard is a member. They are
 * buffered until the store publishes them, so the shared index always equals a snapshot of the
 * shard. No method fails the store: the shard leaves the shared index instead. Unless a method says
 * otherwise, the caller holds the store's monitor.
 */
public final class ShardFeed {
  private static final Logger LOGGER = LoggerFactory.getLogger(ShardFeed.class);

  /** What one value of a document adds to a tail, without its terms. */
  private static final int FIELD_BYTES = 64;

  /** A deletion if {@code block} is null. */
  record Change(long seqNo, @Nullable List<AnalyzedDocument> block) {}

  private static final AtomicLong NEXT_STORE_ID = new AtomicLong();

  private final long storeId = NEXT_STORE_ID.getAndIncrement();
  private final List<Change> changes = new ArrayList<>();
  private long bufferedBytes;
  private boolean closed;
  private volatile @Nullable SharedIndex index;
  private volatile @Nullable Member member;
  private volatile @Nullable MemberStore store;
  private volatile boolean covered;
  private volatile boolean awaitsImport;

  /** Returns a number that no other opening of a store in this process has. For any thread. */
  public long getStoreId() {
    return storeId;
  }

  /** Called once, by any thread, before the store is searched. */
  void bindIndex(SharedIndex newIndex, MemberStore newStore) {
    store = newStore;
    index = newIndex;
  }

  /**
   * Returns whether the shared index has this shard or is about to import it. Acquiring a snapshot
   * then does not show that the shard's own index is searched. For any thread.
   */
  public boolean isCovered() {
    return covered;
  }

  /**
   * Returns whether the shard is covered, but its own index serves until all of it is imported. For
   * any thread.
   */
  public boolean isAwaitingImport() {
    return covered && awaitsImport;
  }

  void setCovered(boolean newCovered, boolean newAwaitsImport) {
    awaitsImport = newAwaitsImport;
    covered = newCovered;
  }

  /**
   * Records that a search of a covered shard has needed its own index. Returns whether such
   * searches are frequent enough to decide its merges and its order. For any thread.
   */
  public boolean recordOwnSearch() {
    return requireNonNull(store).recordOwnSearch();
  }

  /** Returns whether the shared index has this shard, or is importing it. For any thread. */
  boolean isMember() {
    Member current = member;
    return current != null && !current.removed;
  }

  /** Returns whether the shared index has imported this shard. For any thread. */
  boolean isImported() {
    Member current = member;
    return current != null && !current.removed && current.deferredDeletions == null;
  }

  /** Makes the shard a member of {@code state}, or returns null if that refuses it. */
  @Nullable Member joinState(SharedState state, int shardNumber, MemberStore.ShardState shard) {
    discardChanges();
    Member joined = closed ? null : state.addMember(this, shardNumber, shard);
    member = joined;
    return joined;
  }

  /** Records a write. {@code block} is null if the document is not fully indexed. */
  public void recordWrite(
      Operation write, @Nullable List<AnalyzedDocument> block, IndexSchema schema) {
    SharedIndex target = index;
    if (target == null) {
      return;
    }
    long byteCount = block == null ? 0 : estimateBytes(block);
    target.recordWrite(byteCount);
    if (!isMember()) {
      return;
    }
    addBufferedBytes(byteCount);
    if (block == null || write.seqNo() > SharedFields.MAX_SEQ_NO) {
      leaveIndex("a document is not fully indexed");
    } else if (!target.canBuffer(bufferedBytes)) {
      leaveIndex("its unrefreshed writes take too much heap");
    } else if (!target.canIndex(schema.estimateIndexingBytes(write))) {
      leaveIndex("indexing one of its documents again can take too much heap");
    } else {
      changes.add(new Change(write.seqNo(), block));
    }
  }

  /** Records that the write {@code record} of {@code segment}, which was live, is deleted. */
  public void recordDeletion(Segment segment, int record) {
    if (isMember()) {
      try {
        changes.add(new Change(segment.readSeqNo(record), null));
        addBufferedBytes(FIELD_BYTES);
      } catch (IOException | RuntimeException exception) {
        leaveIndex(exception.toString());
      }
    }
  }

  /** Makes the recorded changes visible. {@code shard} has exactly those, and a snapshot. */
  public void publishChanges(MemberStore.ShardState shard) {
    Member current = member;
    if (current != null && !current.removed) {
      current.state.applyChanges(current, changes, shard);
    } else if (current != null) {
      member = null;
    }
    discardChanges();
  }

  /** Ends the membership, if there is one. A later search can start another. */
  public void leaveIndex(String reason) {
    Member current = member;
    if (current != null) {
      LOGGER.debug("shard {} leaves the shared index: {}", current.shardNumber, reason);
      current.state.removeMember(current);
      member = null;
      discardChanges();
    }
  }

  public void close() {
    closed = true;
    covered = false;
    leaveIndex("its store is closed");
    SharedIndex target = index;
    if (target != null) {
      target.removeShard(this);
    }
  }

  private void discardChanges() {
    changes.clear();
    if (bufferedBytes > 0) {
      addBufferedBytes(-bufferedBytes);
    }
  }

  private void addBufferedBytes(long byteCount) {
    bufferedBytes += byteCount;
    requireNonNull(index).addHeapBytes(byteCount);
  }

  /** Returns about the heap that {@code block} takes in a tail, which exceeds its own. */
  private static long estimateBytes(List<AnalyzedDocument> block) {
    long byteCount = 0;
    for (AnalyzedDocument document : block) {
      byteCount += (long) FIELD_BYTES * document.getValueCount() + document.getMemoryBytes();
    }
    return byteCount;
  }
}
