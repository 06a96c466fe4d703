package wulan.engine.store.shared;

import static java.util.Objects.requireNonNull;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.engine.index.format.IndexMerger;
import wulan.engine.store.file.Pacer;
import wulan.engine.store.segment.IncompleteDocuments;
import wulan.engine.store.segment.SegmentList;
import wulan.engine.store.segment.SegmentView;
import wulan.runtime.budget.WorkClass;

/**
 * Makes shards members of a shared index, and writes the documents that it lacks of them as one
 * file. Used once, by one thread.
 */
final class SharedImport implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(SharedImport.class);

  /** A shard to import. */
  interface Candidate {
    int getNumber();

    ShardFeed getFeed();

    MemberStore getStore();

    /** Delays the shard's next import. */
    void recordAttempt();

    /** Records that the shard lacks more documents than this import may write. */
    void recordOversize();
  }

  /** A shard at the time when it has joined. Each of {@code views} has a live document. */
  private record JoinedShard(Member member, List<SegmentView> views, long fileBytes) {}

  private final SharedWriter writer;
  private final SharedState state;
  private final long maxDocCount;

  /** The members whose import has begun and not ended. */
  private final List<Member> members = new ArrayList<>();

  private final List<SegmentList> segmentLists = new ArrayList<>();
  private final List<IndexMerger.Input> inputs = new ArrayList<>();
  private @Nullable JoinedShard joinedShard;
  private long docCount;
  private long heapBytes;
  private long fileBytes;
  private boolean hasServedMember;

  private SharedImport(SharedWriter writer, long maxDocCount) {
    this.writer = writer;
    this.maxDocCount = maxDocCount;
    state = writer.state();
  }

  /**
   * Imports as many of {@code candidates} as one segment of at most {@code maxDocCount} documents
   * can have. A failure affects only those shards. Returns whether any is served now.
   *
   * @param overflowListener is called before the segment is written, if it lacks room for a shard
   */
  static boolean importShards(
      SharedWriter writer,
      List<? extends Candidate> candidates,
      long maxDocCount,
      Runnable overflowListener) {
    try (SharedImport batch = new SharedImport(writer, maxDocCount)) {
      for (Candidate candidate : candidates) {
        if (!batch.addShard(candidate)) {
          overflowListener.run();
          break;
        }
      }
      // Until then, most searches take several times their CPU time on the shards. A smaller
      // import is routine while the searches use other copies of its shards.
      batch.writeFile(
          writer.state().getServedCount() < candidates.size()
              ? WorkClass.URGENT
              : WorkClass.ROUTINE_MERGE);
      return batch.hasServedMember;
    } catch (IOException | RuntimeException exception) {
      if (writer.state().isOpen()) {
        LOGGER.info("shards stay outside their shared index for now: {}", exception.toString());
      }
      return false;
    }
  }

  /** Returns false if the batch has no room for the shard, which is then tried again at once. */
  private boolean addShard(Candidate candidate) throws IOException {
    boolean lacksRoom = false;
    joinedShard = null;
    try {
      candidate.getStore().readState(shard -> joinState(candidate, shard));
      lacksRoom = joinedShard != null && !addMissingDocs(candidate, joinedShard);
      return !lacksRoom;
    } finally {
      if (joinedShard != null && !lacksRoom) {
        candidate.recordAttempt();
      }
    }
  }

  /** Runs under the store's monitor. */
  private void joinState(Candidate candidate, MemberStore.ShardState shard) throws IOException {
    if (candidate.getFeed().isMember()) {
      return; // Another import has taken the shard.
    }
    List<SegmentView> views =
        shard.views().stream().filter(view -> view.getLiveDocCount() > 0).toList();
    long shardFileBytes =
        views.stream().mapToLong(view -> view.estimateLiveBytes(view.content().sizeBytes())).sum();
    Member member =
        fitsSegment(views, shardFileBytes)
            ? candidate.getFeed().joinState(state, candidate.getNumber(), shard)
            : null;
    if (member == null) {
      candidate.recordAttempt();
    } else {
      members.add(member);
      segmentLists.add(shard.segments().retainSegments());
      joinedShard = new JoinedShard(member, views, shardFileBytes);
    }
  }

  private boolean fitsSegment(List<SegmentView> views, long shardFileBytes) throws IOException {
    long shardHeapBytes = 0;
    for (SegmentView view : views) {
      if (view.isLayout2()) {
        return false;
      }
      shardHeapBytes += IndexMerger.estimateHeapBytes(new ImportedIndex(view.getIndex(), 0, 0));
    }
    return fitsSegment(shardHeapBytes, shardFileBytes);
  }

  private boolean fitsSegment(long segmentHeapBytes, long segmentFileBytes) {
    return segmentHeapBytes <= writer.node().getLimits().mergeHeapBytes()
        && segmentFileBytes <= SharedMergePlanner.MAX_FILE_BYTES;
  }

  /** Returns false if the batch has no room for the documents that the shared index lacks. */
  private boolean addMissingDocs(Candidate candidate, JoinedShard shard) throws IOException {
    for (SegmentView view : shard.views) {
      if (IncompleteDocuments.hasUnindexedDocument(view)) {
        abortImport(shard.member); // A search of the shard could have to fail.
        return true;
      }
    }
    List<IndexMerger.Input> missingInputs = deleteStaleDocs(shard).listMissingDocs();
    if (missingInputs.isEmpty()) {
      installImport(List.of(shard.member), null);
      return true;
    }
    long missingCount = 0;
    long shardHeapBytes = 0;
    for (IndexMerger.Input input : missingInputs) {
      FixedBitSet docs = requireNonNull(input.liveDocs());
      missingCount += docs.cardinality();
      shardHeapBytes += SharedMergePlanner.estimateHeapBytes(input.index(), docs.cardinality());
    }
    long shardFileBytes =
        shard.fileBytes
            * missingCount
            / shard.views.stream().mapToLong(SegmentView::getLiveDocCount).sum();
    if (docCount + missingCount > maxDocCount
        || !(inputs.isEmpty()
            || fitsSegment(heapBytes + shardHeapBytes, fileBytes + shardFileBytes))) {
      abortImport(shard.member);
      if (missingCount > maxDocCount) {
        candidate.recordOversize();
      }
      return false;
    }
    inputs.addAll(missingInputs);
    docCount += missingCount;
    heapBytes += shardHeapBytes;
    fileBytes += shardFileBytes;
    return true;
  }

  /** Repeats the comparison if a merge has meanwhile replaced a segment with a stale document. */
  private ShardComparison deleteStaleDocs(JoinedShard shard) throws IOException {
    while (true) {
      state.ensureOpen();
      try (SharedSnapshot snapshot = state.acquireSnapshot()) {
        if (snapshot != null) {
          ShardComparison comparison =
              new ShardComparison(shard.member, shard.views, snapshot.getViews());
          if (state.deleteStaleDocs(shard.member, comparison.getStaleDocs())) {
            return comparison;
          }
        }
      }
    }
  }

  private void writeFile(WorkClass workClass) throws IOException {
    if (!inputs.isEmpty()) {
      Pacer pacer = writer.createPacer(workClass, this::checkNeeded);
      SharedFile file = writer.writeFile(inputs, fileBytes, pacer).file();
      try {
        for (Member member : members) {
          state.applyDeferredDeletions(member, file);
          pacer.paceWork();
        }
        file.prepareSearches(null, pacer::paceWork);
        writer.node().importedDocCount.add(docCount);
        installImport(List.copyOf(members), file);
        pacer.chargeBytes(file.getSizeBytes());
      } finally {
        file.releaseReference();
      }
    }
  }

  private void checkNeeded() throws IOException {
    if (members.stream().allMatch(member -> member.removed)) {
      throw new IOException("every imported shard has left");
    }
  }

  private void installImport(List<Member> imported, @Nullable SharedFile file) {
    state.installImport(imported, file);
    members.removeAll(imported);
    hasServedMember = true;
  }

  private void abortImport(Member member) {
    state.abortImport(member);
    members.remove(member);
  }

  @Override
  public void close() {
    members.forEach(state::abortImport);
    segmentLists.forEach(SegmentList::close);
  }
}
