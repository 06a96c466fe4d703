package wulan.engine.store.shared;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.apache.lucene.util.IOFunction;
import org.apache.lucene.util.IORunnable;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.engine.store.ShardSnapshot;
import wulan.engine.store.file.ReferenceCount;
import wulan.engine.store.segment.SegmentList;
import wulan.runtime.Invariants;

/**
 * The members and segments of one build of a shared index, and the snapshot that searches see. A
 * failure closes it, and searches then use the shards. Thread-safe: changes hold the monitor, which
 * is taken after that of a store, and snapshots take no lock.
 */
final class SharedState {
  private static final Logger LOGGER = LoggerFactory.getLogger(SharedState.class);

  private final LongConsumer heapListener;

  /** Called after the open tail has grown. It must not block. */
  private final Consumer<SharedState> tailListener;

  private final List<Member> members = new ArrayList<>();

  /** Oldest first, and last the open tail. The list has one reference to each. */
  private final List<SharedSegment> segments = new ArrayList<>();

  private SharedTail tail;
  private @Nullable Membership membership;
  private @Nullable ShardSnapshot[] snapshotsBySlot = {};

  /** Those of {@link #snapshot}; null after a change of the segments or of a member's files. */
  private @Nullable ReferenceCount references;

  private volatile @Nullable SharedSnapshot snapshot;
  private volatile @Nullable Exception failure;
  private volatile boolean closed;

  // These describe the last snapshot.
  private volatile int servedCount;
  private volatile int segmentCount;
  private volatile long fileBytes;
  private volatile int tailDocCount;
  private volatile long tailBytes;

  SharedState(LongConsumer heapListener, Consumer<SharedState> tailListener) {
    this.heapListener = heapListener;
    this.tailListener = tailListener;
    tail = new SharedTail(heapListener);
    segments.add(tail);
  }

  boolean isOpen() {
    return !closed && failure == null;
  }

  void ensureOpen() throws IOException {
    if (!isOpen()) {
      throw new IOException("the shared index has been dropped");
    }
  }

  @Nullable Exception findFailure() {
    return failure;
  }

  /** Stops searches from using the state, which its owner then closes. Takes no lock. */
  void reportFailure(Exception cause) {
    if (isOpen()) {
      failure = cause;
      LOGGER.warn("a shared index is dropped, and its shards are searched instead", cause);
    }
  }

  /** Returns null if the state has no snapshot or is not open. Never blocks. */
  @Nullable SharedSnapshot acquireSnapshot() {
    while (true) {
      SharedSnapshot current = isOpen() ? snapshot : null;
      if (current == null || current.tryRetain()) {
        return current;
      }
    }
  }

  int getServedCount() {
    return servedCount;
  }

  int getTailDocCount() {
    return tailDocCount;
  }

  long getTailBytes() {
    return tailBytes;
  }

  long getFileBytes() {
    return fileBytes;
  }

  /** Returns the number of segments that a search visits. */
  int getSegmentCount() {
    return segmentCount;
  }

  /** Loads the files into the block cache. Returns false if it lacks room for one. Blocks. */
  boolean preloadFiles() throws IOException {
    boolean isComplete = true;
    try (SharedSnapshot current = acquireSnapshot()) {
      for (SharedView view : current == null ? List.<SharedView>of() : current.getViews()) {
        if (view.getSegment() instanceof SharedFile file) {
          isComplete &= file.preloadBlocks();
        }
      }
    }
    return isComplete;
  }

  /**
   * Starts to receive the changes of a shard after {@code shard}, which the caller then imports.
   * Returns null if no slot is free, or if an earlier member of that shard is not yet purged.
   */
  synchronized @Nullable Member addMember(
      ShardFeed feed, int shardNumber, MemberStore.ShardState shard) {
    BitSet occupiedSlots = new BitSet();
    members.forEach(member -> occupiedSlots.set(member.slot));
    int slot = occupiedSlots.nextClearBit(0);
    if (!isOpen()
        || slot == SharedFields.SLOT_COUNT
        || members.stream().anyMatch(member -> member.shardNumber == shardNumber)) {
      return null;
    }
    Member member = new Member(this, feed, shardNumber, slot);
    member.liveWriteCount = shard.countLiveWrites();
    members.add(member);
    snapshotsBySlot = Arrays.copyOf(snapshotsBySlot, Math.max(snapshotsBySlot.length, slot + 1));
    membership = null;
    runChange(() -> setVisibleState(member, shard.snapshot() == null ? null : shard));
    return member;
  }

  /**
   * Applies {@code changes} atomically. They lead from the member's last state to {@code shard}.
   */
  synchronized void applyChanges(
      Member member, List<ShardFeed.Change> changes, MemberStore.ShardState shard) {
    if (member.removed) {
      return;
    }
    runChange(
        () -> {
          for (ShardFeed.Change change : changes) {
            applyChange(member, change);
          }
          Invariants.checkInvariant(
              member.liveWriteCount == shard.countLiveWrites(),
              "the live documents of a member must be those of its shard");
          setVisibleState(member, shard);
        });
  }

  private void applyChange(Member member, ShardFeed.Change change) throws IOException {
    long key = SharedFields.createKey(member.shardNumber, change.seqNo());
    if (change.block() != null) {
      tail.addBlock(member.slot, key, change.block(), requireNonNull(change.analyzer()));
      member.liveWriteCount++;
      // Tokens can take far more heap than their text, so the listener can fail the state after
      // each block.
      tailDocCount = tail.getDocCount();
      tailBytes = tail.countBytes();
      tailListener.accept(this);
      ensureOpen();
      return;
    }
    member.liveWriteCount--;
    for (SharedSegment segment : segments.reversed()) {
      if (segment.deleteKey(member.slot, key)) {
        return;
      }
    }
    requireNonNull(member.deferredDeletions, "a deleted document is in no segment").add(key);
  }

  private void setVisibleState(Member member, MemberStore.@Nullable ShardState shard) {
    MemberStore.ShardState previous = member.visibleState;
    boolean replacesFiles =
        (previous == null ? null : previous.segments())
            != (shard == null ? null : shard.segments());
    if (replacesFiles) {
      references = null;
      if (shard != null) {
        shard.segments().retainSegments();
      }
      if (previous != null) {
        previous.segments().close();
      }
    }
    if ((previous == null) != (shard == null)) {
      membership = null;
    }
    member.visibleState = shard;
    snapshotsBySlot[member.slot] = shard == null ? null : shard.snapshot();
  }

  /** Stops serving {@code member}. Its documents stay until {@link #purgeMember}. */
  synchronized void removeMember(Member member) {
    member.removed = true;
    membership = null;
    runChange(() -> setVisibleState(member, null));
  }

  /**
   * Deletes the documents of one removed member, and frees its slot. Returns false if there is
   * none. No import runs meanwhile.
   */
  synchronized boolean purgeMember() {
    Member member = members.stream().filter(each -> each.removed).findFirst().orElse(null);
    if (member != null) {
      runChange(
          () -> {
            for (SharedSegment segment : segments) {
              segment.deleteSlot(member.slot);
            }
            members.remove(member);
            membership = null;
          });
    }
    return member != null && isOpen();
  }

  /** Serves {@code imported} from {@code file}, which is null if they had no document. */
  synchronized void installImport(List<Member> imported, @Nullable SharedFile file) {
    runChange(
        () -> {
          for (Member member : imported) {
            for (long key : requireNonNull(member.deferredDeletions)) {
              Invariants.checkInvariant(
                  member.removed || (file != null && file.deleteKey(member.slot, key)),
                  "a deleted document must be in the import");
            }
            member.deferredDeletions = null;
          }
          membership = null;
          insertSegment(0, file);
        });
  }

  /** Starts a new tail if the open one has a document. */
  synchronized void sealTail() {
    if (tail.getDocCount() > 0) {
      runChange(
          () -> {
            tail.sealTail();
            tailDocCount = 0;
            tailBytes = 0;
            tail = new SharedTail(heapListener);
            segments.add(tail);
            references = null;
          });
    }
  }

  /**
   * Removes the segments without a live document, and reserves the inputs that {@code selector}
   * picks among the others that are neither open nor being merged. The caller has one reference to
   * each, and calls {@link #installMerge} or reports a failure.
   */
  synchronized List<SharedView> beginMerge(IOFunction<List<SharedView>, List<SharedView>> selector)
      throws IOException {
    ensureOpen();
    for (SharedSegment segment : List.copyOf(segments)) {
      if (segment != tail && !segment.merging && !segment.hasLiveDoc()) {
        runChange(() -> removeSegment(segment));
      }
    }
    List<SharedView> candidates = new ArrayList<>();
    for (SharedSegment segment : segments) {
      if (segment != tail && !segment.merging) {
        candidates.add(segment.createView());
      }
    }
    List<SharedView> inputs = selector.apply(candidates);
    for (SharedView input : inputs) {
      input.getSegment().merging = true;
      input.getSegment().retainReference();
    }
    return inputs;
  }

  /** Replaces {@code inputs} with their merge, and repeats in it the deletions made meanwhile. */
  synchronized void installMerge(List<SharedView> inputs, SharedFile.WriteResult result) {
    runChange(
        () -> {
          int index = segments.size();
          for (int input = 0; input < inputs.size(); input++) {
            SharedSegment segment = inputs.get(input).getSegment();
            int[] log = segment.deletedDocs.getLog();
            for (int position = inputs.get(input).getDeletions().position();
                position < segment.deletedDocs.getPosition();
                position++) {
              result.file().deletedDocs.addDoc(result.docMaps()[input][log[position]]);
            }
            index = Math.min(index, segments.indexOf(segment));
            removeSegment(segment);
          }
          insertSegment(index, result.file());
        });
  }

  private void removeSegment(SharedSegment segment) {
    references = null;
    segments.remove(segment);
    segment.releaseReference();
  }

  private void insertSegment(int index, @Nullable SharedFile file) {
    references = null;
    if (file != null) {
      file.retainReference();
      segments.add(index, file);
    }
  }

  synchronized void close() {
    if (!closed) {
      closed = true;
      for (Member member : members) {
        member.removed = true;
        setVisibleState(member, null);
      }
      members.clear();
      segments.forEach(SharedSegment::releaseReference);
      segments.clear();
      replaceSnapshot(null);
    }
  }

  /** Runs {@code change} on an open state and publishes it. A failure closes the state. */
  private void runChange(IORunnable change) {
    try {
      if (isOpen()) {
        change.run();
        publishSnapshot();
      }
    } catch (IOException | RuntimeException exception) {
      reportFailure(exception);
    } catch (StackOverflowError error) {
      reportFailure(new IOException("an analyzer has overflowed the stack", error));
    }
    if (!isOpen()) {
      close();
    }
  }

  private void publishSnapshot() throws IOException {
    List<SharedView> views = new ArrayList<>(segments.size());
    for (SharedSegment segment : segments) {
      if (segment.hasLiveDoc()) {
        views.add(segment.createView());
      }
    }
    if (membership == null) {
      membership = new Membership(members);
      servedCount = membership.servedSlots.cardinality();
    }
    if (references == null) {
      references = retainFiles();
      fileBytes =
          segments.stream()
              .mapToLong(segment -> segment instanceof SharedFile file ? file.getSizeBytes() : 0)
              .sum();
    } else {
      references.retainReference();
    }
    segmentCount = views.size();
    replaceSnapshot(new SharedSnapshot(views, membership, snapshotsBySlot.clone(), references));
  }

  private void replaceSnapshot(@Nullable SharedSnapshot next) {
    SharedSnapshot previous = snapshot;
    snapshot = next;
    if (previous != null) {
      previous.close();
    }
  }

  /** Consecutive snapshots share the result, so that a refresh need not retain every member. */
  private ReferenceCount retainFiles() {
    List<SharedSegment> retainedSegments = List.copyOf(segments);
    retainedSegments.forEach(SharedSegment::retainReference);
    List<SegmentList> retainedLists = new ArrayList<>(members.size());
    for (Member member : members) {
      if (member.visibleState != null) {
        retainedLists.add(member.visibleState.segments().retainSegments());
      }
    }
    return new ReferenceCount(
        () -> {
          retainedSegments.forEach(SharedSegment::releaseReference);
          retainedLists.forEach(SegmentList::close);
        });
  }
}
