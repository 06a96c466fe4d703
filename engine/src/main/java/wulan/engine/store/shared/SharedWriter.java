package wulan.engine.store.shared;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.apache.lucene.util.IOFunction;
import org.apache.lucene.util.IORunnable;
import org.jspecify.annotations.Nullable;
import wulan.engine.index.SegmentIndex;
import wulan.engine.index.format.FilterGuess;
import wulan.engine.index.format.FilterStatistics;
import wulan.engine.index.format.IndexMerger;
import wulan.engine.index.format.OrderGoal;
import wulan.engine.store.file.Pacer;
import wulan.engine.store.tail.TailIndex;
import wulan.runtime.IndexUuid;
import wulan.runtime.budget.WorkClass;

/** Writes the files of one {@link SharedState}. Thread-safe; every method blocks. */
record SharedWriter(
    SharedIndexes node,
    IndexUuid index,
    SharedState state,
    Supplier<OrderGoal> orderSupplier,
    BooleanSupplier isSpeculative) {
  /** A state with more segments shows that its merges have fallen behind the writes. */
  private static final int MAX_SEGMENT_COUNT = 24;

  /** With more, or while searches need an import, routine work gets the whole background budget. */
  private static final int MAX_ROUTINE_SEGMENT_COUNT = 12;

  /** Starts a new tail. It inverts the previous one, which a selector reads under the monitor. */
  void sealTail() throws IOException {
    SegmentIndex sealed = state.sealTail();
    if (sealed != null) {
      TailIndex.invertFields(sealed, createPacer(WorkClass.FLUSH, () -> {})::paceWork);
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
      Pacer pacer = createPacer(workClass, () -> {});
      SharedFile.WriteResult result =
          writeFile(
              views.stream().map(SharedView::toMergeInput).toList(),
              views.stream().mapToLong(SharedMergePlanner::getFileBytes).sum(),
              pacer);
      try {
        List<SharedView> laterViews = new ArrayList<>();
        for (int input = 0; input < views.size(); input++) {
          laterViews.add(state.updateView(views.get(input)));
          result.repeatDeletions(input, views.get(input), laterViews.getLast());
        }
        result.file().prepareSearches(findLargestFile(views), pacer::paceWork);
        state.installMerge(laterViews, result);
        pacer.chargeBytes(result.file().getSizeBytes());
      } finally {
        result.file().releaseReference();
      }
      return true;
    } finally {
      views.forEach(view -> view.getSegment().releaseReference());
    }
  }

  private static @Nullable SharedFile findLargestFile(List<SharedView> views) {
    return views.stream()
        .filter(view -> view.getSegment() instanceof SharedFile)
        .max(Comparator.comparingInt(SharedView::getMaxDoc))
        .map(view -> (SharedFile) view.getSegment())
        .orElse(null);
  }

  /** Tracks the terms of one restored file that serves. Returns false if there is none. */
  boolean trackRestoredTerms() throws IOException {
    try (SharedSnapshot snapshot = state.getServedCount() == 0 ? null : state.acquireSnapshot()) {
      for (SharedView view : snapshot == null ? List.<SharedView>of() : snapshot.getViews()) {
        if (view.getSegment() instanceof SharedFile file && !file.isTrackingTerms()) {
          file.trackTerms(createPacer(WorkClass.MERGE, () -> {})::paceWork);
          return true;
        }
      }
      return false;
    }
  }

  /** Sets the {@link SharedFile#orderCheck} of the files that were ordered for other searches. */
  void checkOrders(FilterStatistics statistics) throws IOException {
    try (SharedSnapshot snapshot = state.acquireSnapshot()) {
      for (SharedView view : snapshot == null ? List.<SharedView>of() : snapshot.getViews()) {
        if (view.getSegment() instanceof SharedFile file
            && statistics.isOrderOutdated(file.getIndex())
            && !file.hasOrderCheck(statistics.getShares())) {
          OrderGoal goal = orderSupplier.get();
          Pacer pacer = createPacer(WorkClass.ROUTINE_MERGE, () -> {});
          List<String> fields =
              IndexMerger.selectSortFields(view.toMergeInput(), goal, pacer::paceWork);
          file.orderCheck =
              new SharedFile.OrderCheck(
                  goal.filterShares(), !fields.equals(file.getIndex().getSortFields()));
        }
      }
    }
  }

  /** Returns a pacer for the calling thread, which also stops the task if the index is dropped. */
  Pacer createPacer(WorkClass workClass, IORunnable abortCheck) {
    return new Pacer(
        node.getBudget(),
        () -> escalateClass(workClass),
        () -> {
          state.ensureOpen();
          abortCheck.run();
        });
  }

  /**
   * The caller holds the first reference to the file, and charges its bytes after installing it.
   */
  SharedFile.WriteResult writeFile(List<IndexMerger.Input> inputs, long estimatedBytes, Pacer pacer)
      throws IOException {
    try {
      node.prepareDirectory(estimatedBytes, isSpeculative.getAsBoolean());
    } catch (IOException exception) {
      if (isSpeculative.getAsBoolean()) {
        // Repeated imports would back off, and delay the build that the first searches start.
        state.reportFailure(exception);
      }
      throw exception;
    }
    return SharedFile.writeFile(
        node,
        SharedFileNames.createName(index),
        inputs,
        selectOrder(inputs),
        pacer::paceWork,
        state::reportFailure);
  }

  /** Until searches have shown their filters, a guessed order serves them better than none. */
  private OrderGoal selectOrder(List<IndexMerger.Input> inputs) throws IOException {
    OrderGoal goal = orderSupplier.get();
    if (!goal.filterShares().isEmpty()) {
      return goal;
    }
    SegmentIndex largest =
        inputs.stream()
            .map(IndexMerger.Input::index)
            .max(Comparator.comparingInt(SegmentIndex::getMaxDoc))
            .orElseThrow();
    return new OrderGoal(
        goal.indexSort(),
        FilterGuess.guessShares(largest, goal.isPointField()),
        goal.isPointField(),
        goal.formatVersion());
  }

  /** Returns whether the next tail is due, or the tails of the node are halfway to their limit. */
  private boolean isFlushLate() {
    return state.getTailDocCount() >= node.getLimits().tailDocCount() || node.isOverHalfTailLimit();
  }

  private WorkClass escalateClass(WorkClass workClass) {
    int segmentCount = state.getSegmentCount();
    if (segmentCount > MAX_SEGMENT_COUNT || (workClass == WorkClass.FLUSH && isFlushLate())) {
      return WorkClass.URGENT;
    }
    if (workClass == WorkClass.URGENT && isSpeculative.getAsBoolean()) {
      return WorkClass.MERGE;
    }
    return workClass == WorkClass.ROUTINE_MERGE
            && (segmentCount > MAX_ROUTINE_SEGMENT_COUNT || node.hasAwaitedImport())
        ? WorkClass.MERGE
        : workClass;
  }
}
