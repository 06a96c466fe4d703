package wulan.engine.store;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.apache.lucene.util.IORunnable;
import wulan.engine.store.MergePlanner.Goal;
import wulan.engine.store.MergePlanner.Range;
import wulan.engine.store.file.Pacer;
import wulan.engine.store.segment.LossPolicy;
import wulan.engine.store.segment.SegmentView;
import wulan.engineapi.store.ShardStore;
import wulan.engineapi.store.StoreRefusedException;
import wulan.runtime.budget.WorkClass;

/** Runs a force merge of one store on the calling thread. */
record ForceMerger(
    StoreHealth health,
    SegmentCompactor compactor,
    ValueCollector collector,
    ShardMaintenance maintenance) {
  /** See {@link ShardStore#forceMerge}. */
  void forceMerge(int maxSegmentCount, LossPolicy lossPolicy, BooleanSupplier isCancelled)
      throws IOException {
    IORunnable abortCheck =
        () -> {
          health.ensureOpen();
          if (isCancelled.getAsBoolean()) {
            throw new StoreRefusedException("the force merge is cancelled");
          }
        };
    compactor.flushTail(Goal.FEW_MERGES, () -> true, maintenance.createFlushPacer()::paceWork);
    Pacer pacer = maintenance.createPacer(WorkClass.MERGE, abortCheck);
    int lastIndex = Math.max(maxSegmentCount, 1) - 1;
    compactor.mergeSegments(
        pacer,
        lossPolicy,
        views -> views.size() > lastIndex + 1 ? new Range(lastIndex, views.size()) : null);
    // Each segment is visited once, newest first, so that concurrent deletions cannot prolong this.
    AtomicInteger remainingCount = new AtomicInteger(Integer.MAX_VALUE);
    while (remainingCount.get() > 0) {
      compactor.mergeSegments(
          pacer,
          lossPolicy,
          views -> {
            int position = remainingCount.updateAndGet(count -> Math.min(count, views.size()) - 1);
            return position >= 0 && hasDroppableRecords(views.get(position))
                ? new Range(position, position + 1)
                : null;
          });
    }
    collector.forceCollection(maintenance.createCollectionPacer(abortCheck));
    maintenance.scheduleMerge();
  }

  private static boolean hasDroppableRecords(SegmentView view) {
    return view.deletedDocCount() > 0 || view.content().tombstoneCount() > 0 || view.isLayout2();
  }
}
