package wulan.engine.store.shared;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.apache.lucene.util.IOFunction;
import org.apache.lucene.util.IORunnable;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.engine.index.SegmentIndex;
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

  /** Returns the {@link Member#expiryTick} of a member that becomes dormant now. */
  private final LongSupplier expirySupplier;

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

  SharedState(
      LongConsumer heapListener, Consumer<SharedState> tailListener, LongSupplier expirySupplier) {
    this.expirySupplier = expirySupplier;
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
   * Adds the {@code files} of an earlier process, oldest first, and a dormant member for each of
   * their shards. Precedes every other change.
   */
  synchronized void restoreFiles(List<SharedFile> files) {
    runChange(
        () -> {
          // If a shard has had several slots, or a slot several shards, the newest file decides.
          for (SharedFile file : files.reversed()) {
            insertSegment(0, file);
            for (int slot : file.getContent().slotSet().stream().toArray()) {
              restoreSlot(file, slot);
            }
          }
        });
  }

  private void restoreSlot(SharedFile file, int slot) throws IOException {
    reserveSlot(slot);
    int shardNumber = SharedFields.getShardNumber(file.getMaxKey(slot));
    long seqNo = SharedFields.getSeqNo(file.getMaxKey(slot));
    Member known = findMember(shardNumber);
    if (known == null ? listOccupiedSlots().get(slot) : known.slot != slot) {
      file.deleteSlot(slot);
      return;
    }
    file.unverifiedSlots.set(slot);
    if (known == null) {
      Member member = new Member(this, null, shardNumber, slot, seqNo);
      member.deferredDeletions = null;
      markDormant(member);
      members.add(member);
    } else {
      known.lastSeqNo = Math.max(known.lastSeqNo, seqNo);
    }
  }

  /** Returns a dormant member of {@code shardNumber} whose documents are kept, or null. */
  synchronized @Nullable Member findDormantMember(int shardNumber) {
    Member member = findMember(shardNumber);
    return member != null && member.removed ? member : null;
  }

  /** Returns the number of members that are not dormant, or expire after {@code tick}. */
  synchronized long countMembers(long tick) {
    return members.stream().filter(member -> !member.removed || member.expiryTick > tick).count();
  }

  private @Nullable Member findMember(int shardNumber) {
    return members.stream().filter(each -> each.shardNumber == shardNumber).findAny().orElse(null);
  }

  private BitSet listOccupiedSlots() {
    BitSet slots = new BitSet();
    members.forEach(member -> slots.set(member.slot));
    return slots;
  }

  private void reserveSlot(int slot) {
    snapshotsBySlot = Arrays.copyOf(snapshotsBySlot, Math.max(snapshotsBySlot.length, slot + 1));
  }

  /**
   * Starts to receive the changes of a shard after {@code shard}. The member takes over the slot of
   * the shard's dormant one. The caller calls {@link #deleteStaleDocs} and {@link #installImport},
   * or {@link #abortImport}. Returns null if no slot is free, or an earlier import still runs.
   */
  synchronized @Nullable Member addMember(
      ShardFeed feed, int shardNumber, MemberStore.ShardState shard) {
    Member previous = findMember(shardNumber);
    int slot = previous != null ? previous.slot : listOccupiedSlots().nextClearBit(0);
    if (!isOpen()
        || slot == SharedFields.SLOT_COUNT
        || (previous != null && !previous.isReplaceable())) {
      return null;
    }
    Member member = new Member(this, feed, shardNumber, slot, shard.seqNo());
    member.liveWriteCount = shard.countLiveWrites();
    members.remove(previous);
    members.add(member);
    reserveSlot(slot);
    membership = null;
    runChange(
        () -> {
          // The shard has lost these operations, and its next ones get the same keys.
          for (SharedSegment segment : segments) {
            segment.deleteKeysFrom(slot, SharedFields.createKey(shardNumber, shard.seqNo() + 1));
          }
          setVisibleState(member, shard.snapshot() == null ? null : shard);
        });
    return member;
  }

  /**
   * Deletes the result of a {@link ShardComparison} of {@code member}. Returns false, and deletes
   * nothing, if one of its segments has been replaced.
   */
  synchronized boolean deleteStaleDocs(Member member, Map<SharedSegment, int[]> docsBySegment) {
    if (!segments.containsAll(docsBySegment.keySet())) {
      return false;
    }
    runChange(
        () -> {
          docsBySegment.forEach(
              (segment, docs) -> Arrays.stream(docs).forEach(segment::deleteBlock));
          segments.forEach(segment -> segment.unverifiedSlots.clear(member.slot));
        });
    return true;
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
      tail.addBlock(member.slot, key, change.block());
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
    List<Long> deferredDeletions = member.deferredDeletions;
    if (deferredDeletions != null) {
      deferredDeletions.add(key);
    } else {
      deleteKey(member, key);
    }
  }

  private void deleteKey(Member member, long key) {
    for (SharedSegment segment : segments.reversed()) {
      if (segment.deleteKey(member.slot, key)) {
        return;
      }
    }
    throw new IllegalStateException("no shared segment has the deleted key " + key);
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

  /** Makes {@code member} dormant. Its documents stay until it is replaced or purged. */
  synchronized void removeMember(Member member) {
    if (!member.removed) {
      markDormant(member);
      runChange(() -> setVisibleState(member, null));
    }
  }

  private void markDormant(Member member) {
    if (member.visibleState != null) {
      member.lastSeqNo = member.visibleState.seqNo();
    }
    member.removed = true;
    member.expiryTick = expirySupplier.getAsLong();
    membership = null;
  }

  /** Makes a dormant member of {@code shardNumber} due for {@link #purgeMember}. */
  synchronized void expireMember(int shardNumber) {
    Member member = findDormantMember(shardNumber);
    if (member != null) {
      member.expiryTick = 0;
    }
  }

  /**
   * Deletes the documents of one dormant member that has expired by {@code tick}, and frees its
   * slot. Returns false if there is none.
   */
  synchronized boolean purgeMember(long tick) {
    Member member =
        members.stream()
            .filter(each -> each.isReplaceable() && each.expiryTick <= tick)
            .findFirst()
            .orElse(null);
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

  /**
   * Applies the deferred deletions of the importing {@code member} to {@code file}, which is not
   * yet installed. That can take long, so it does not hold the monitor meanwhile.
   */
  void applyDeferredDeletions(Member member, SharedFile file) {
    List<Long> keys;
    synchronized (this) {
      keys = requireNonNull(member.deferredDeletions);
      member.deferredDeletions = new ArrayList<>();
    }
    keys.removeIf(key -> file.deleteKey(member.slot, key));
    synchronized (this) {
      requireNonNull(member.deferredDeletions).addAll(keys);
    }
  }

  /** Serves {@code imported}, with {@code file} if the segments lacked any of their documents. */
  synchronized void installImport(List<Member> imported, @Nullable SharedFile file) {
    runChange(
        () -> {
          insertSegment(0, file);
          for (Member member : imported) {
            for (long key : requireNonNull(member.deferredDeletions)) {
              deleteKey(member, key);
            }
            member.deferredDeletions = null;
          }
          membership = null;
        });
  }

  /** Ends the import of {@code member} without its missing documents, and makes it dormant. */
  synchronized void abortImport(Member member) {
    removeMember(member);
    member.deferredDeletions = null;
  }

  /** Starts a new tail and returns the documents of the open one, or null if it has none. */
  synchronized @Nullable SegmentIndex sealTail() throws IOException {
    SegmentIndex documents = isOpen() && tail.getDocCount() > 0 ? tail.getContent().index() : null;
    if (documents != null) {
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
    return documents;
  }

  /**
   * Removes the segments without a live document, and reserves the inputs that {@code selector}
   * picks among the others that are verified, and neither open nor being merged. The caller has one
   * reference to each, and calls {@link #installMerge} or reports a failure.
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
      if (segment != tail && !segment.merging && segment.unverifiedSlots.isEmpty()) {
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

  /** Returns the current view of the segment of {@code view}, which the caller retains. */
  synchronized SharedView updateView(SharedView view) throws IOException {
    return view.getSegment().createView();
  }

  /** Replaces {@code inputs} with their merge, and repeats in it the deletions made meanwhile. */
  synchronized void installMerge(List<SharedView> inputs, SharedFile.WriteResult result) {
    runChange(
        () -> {
          int index = segments.size();
          for (int input = 0; input < inputs.size(); input++) {
            SharedSegment segment = inputs.get(input).getSegment();
            result.repeatDeletions(input, inputs.get(input), segment.createView());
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
