package wulan.engine.store.shared;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.apache.lucene.util.IOFunction;
import org.apache.lucene.util.IORunnable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.engine.index.format.IndexMerger;
import wulan.engine.index.format.OrderGoal;
import wulan.engine.store.file.Pacer;
import wulan.engine.store.file.StoreFiles;
import wulan.engine.store.segment.IncompleteDocuments;
import wulan.engine.store.segment.SegmentList;
import wulan.engine.store.segment.SegmentView;
import wulan.runtime.budget.WorkClass;

/** Writes the files of one {@link SharedState}. Thread-safe; every method blocks. */
record SharedWriter(SharedIndexes node, SharedState state, Supplier<OrderGoal> orderSupplier) {
  private static final Logger LOGGER = LoggerFactory.getLogger(SharedWriter.class);

  /** A state with more segments shows that its merges have fallen behind the writes. */
  private static final int MAX_SEGMENT_COUNT = 24;

  /** A shard to import. */
  record Candidate(int shardNumber, ShardFeed feed, MemberStore store, Runnable attemptListener) {}

  /** The shards of one import, which are members while it runs. */
  private final class ImportBatch implements Closeable {
    private final List<Member> members = new ArrayList<>();
    private final List<SegmentList> segmentLists = new ArrayList<>();
    private final List<IndexMerger.Input> inputs = new ArrayList<>();
    private long heapBytes;
    private long fileBytes;
    private boolean installed;

    /** Adds the shard, unless the batch has no room for it. Runs under the store's monitor. */
    void addShard(Candidate candidate, MemberStore.ShardState shard, List<SegmentView> addedViews)
        throws IOException {
      List<SegmentView> views =
          shard.views().stream().filter(view -> view.getLiveDocCount() > 0).toList();
      long shardHeapBytes = 0;
      long shardFileBytes = 0;
      for (SegmentView view : views) {
        if (view.isLayout2()) {
          return;
        }
        shardHeapBytes += IndexMerger.estimateHeapBytes(new ImportedIndex(view.getIndex(), 0, 0));
        shardFileBytes += view.estimateLiveBytes(view.content().sizeBytes());
      }
      Member member =
          heapBytes + shardHeapBytes > node.getLimits().mergeHeapBytes()
                  || fileBytes + shardFileBytes > SharedMergePlanner.MAX_FILE_BYTES
              ? null
              : candidate.feed().joinState(state, candidate.shardNumber(), shard);
      if (member != null) {
        members.add(member);
        segmentLists.add(shard.segments().retainSegments());
        addedViews.addAll(views);
        heapBytes += shardHeapBytes;
        fileBytes += shardFileBytes;
      }
    }

    /** Adds the inputs of the last member, or removes it if a search of it could have to fail. */
    void addInputs(List<SegmentView> views) throws IOException {
      for (SegmentView view : views) {
        if (IncompleteDocuments.hasUnindexedDocument(view)) {
          state.removeMember(members.getLast());
          return;
        }
      }
      for (SegmentView view : views) {
        Member member = members.getLast();
        inputs.add(
            new IndexMerger.Input(
                new ImportedIndex(view.getIndex(), member.shardNumber, member.slot),
                view.liveDocs(),
                view.content().rootDocs()));
      }
    }

    void checkNeeded() throws IOException {
      if (members.stream().allMatch(member -> member.removed)) {
        throw new IOException("every imported shard has left");
      }
    }

    @Override
    public void close() {
      if (!installed) {
        members.forEach(state::removeMember);
      }
      segmentLists.forEach(SegmentList::close);
    }
  }

  /**
   * Imports as many of {@code candidates} as one segment can have. A failure affects only those
   * shards. Returns whether any is served now.
   */
  boolean importShards(List<Candidate> candidates) {
    try (ImportBatch batch = new ImportBatch()) {
      for (Candidate candidate : candidates) {
        int memberCount = batch.members.size();
        List<SegmentView> views = new ArrayList<>();
        candidate.store().readState(shard -> batch.addShard(candidate, shard, views));
        // A shard that only lacked room is tried again at once.
        if (memberCount == 0 || batch.members.size() > memberCount) {
          candidate.attemptListener().run();
        }
        batch.addInputs(views);
      }
      if (batch.members.isEmpty()) {
        return false;
      }
      SharedFile file =
          batch.inputs.isEmpty()
              ? null
              : writeFile(batch.inputs, batch.fileBytes, WorkClass.MERGE, batch::checkNeeded)
                  .file();
      state.installImport(batch.members, file);
      batch.installed = true;
      if (file != null) {
        file.releaseReference();
      }
      return true;
    } catch (IOException | RuntimeException exception) {
      if (state.isOpen()) {
        LOGGER.info("shards stay outside their shared index for now: {}", exception.toString());
      }
      return false;
    }
  }

  /** Runs the merge that {@code selector} picks; returns false if it picks none. */
  boolean mergeSegments(
      WorkClass workClass, IOFunction<List<SharedView>, List<SharedView>> selector)
      throws IOException {
    List<SharedView> views = state.beginMerge(selector);
    if (views.isEmpty()) {
      return false;
    }
    try {
      SharedFile.WriteResult result =
          writeFile(
              views.stream().map(SharedView::toMergeInput).toList(),
              views.stream().mapToLong(SharedMergePlanner::getFileBytes).sum(),
              workClass,
              () -> {});
      try {

        state.installMerge(views, result);
      } finally {
        result.file().releaseReference();
      }
      return true;
    } finally {
      views.forEach(view -> view.getSegment().releaseReference());
    }
  }

  private SharedFile.WriteResult writeFile(
      List<IndexMerger.Input> inputs,
      long estimatedBytes,
      WorkClass workClass,
      IORunnable abortCheck)
      throws IOException {

    StoreFiles files = node.prepareFiles(estimatedBytes);
    Pacer pacer =
        new Pacer(
            node.getBudget(),
            () -> state.getSegmentCount() > MAX_SEGMENT_COUNT ? WorkClass.URGENT : workClass,
            () -> {
              state.ensureOpen();
              abortCheck.run();
            });
    SharedFile.WriteResult result =
        SharedFile.writeFile(
            files, inputs, orderSupplier.get(), pacer::paceWork, state::reportFailure);
    pacer.chargeBytes(result.file().getSizeBytes());
    return result;
  }
}
