package wulan.replication.shard;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import wulan.engineapi.store.ShardStore;
import wulan.replication.ReplicationContext;
import wulan.replication.store.StoreDriver;
import wulan.runtime.Callback;
import wulan.runtime.ShardId;
import wulan.state.admin.CapacityReport;

/**
 * Tells the master the sizes and the progress of this node's primaries, and hands over those that
 * the response names. A lost report or response is made up for by the next. Data loop only.
 */
final class CapacityReporter {
  private final ReplicationContext context;
  private final LocalCopies copies;
  private final Map<ShardId, Long> bytesByShard = new TreeMap<>();
  private int runningTaskCount;
  private long nextReportNanos;

  CapacityReporter(ReplicationContext context, LocalCopies copies) {
    this.context = context;
    this.copies = copies;
  }

  void handleTick() {
    long nowNanos = context.scheduler.getNanos();
    if (runningTaskCount > 0 || (nextReportNanos != 0 && nowNanos < nextReportNanos)) {
      return;
    }
    nextReportNanos = nowNanos + CapacityReport.INTERVAL_NANOS;
    bytesByShard.clear();
    List<LocalCopy> primaries =
        copies.listCopies().stream().filter(copy -> copy.getPrimary() != null).toList();
    runningTaskCount = 1;
    for (LocalCopy copy : primaries) {
      StoreDriver store = copy.getStore();
      if (store != null) {
        runningTaskCount++;
        store.runTask(
            context.copyExecutor,
            ShardStore::getStats,
            Callback.createCallback(
                stats -> {
                  bytesByShard.put(copy.shardId, stats.sizeBytes());
                  finishTask();
                },
                _ -> finishTask()));
      }
    }
    finishTask();
  }

  private void finishTask() {
    if (--runningTaskCount > 0) {
      return;
    }
    Map<ShardId, Long> unassignedBytes = new TreeMap<>();
    Map<ShardId, Long> maxSeqNos = new TreeMap<>();
    for (LocalCopy copy : copies.listCopies()) {
      if (copy.getPrimary() != null) {
        maxSeqNos.put(copy.shardId, copy.log.getLastSeqNo());
      }
      if (copy.getAssignment() == null && copy.getClosedBytes() > 0) {
        unassignedBytes.put(copy.shardId, copy.getClosedBytes());
      }
    }
    context.masterClient.queryMaster(
        new CapacityReport(
            context.processorCount,
            context.trafficMonitor.getMedianSearchNanos(),
            new TreeMap<>(bytesByShard),
            unassignedBytes,
            maxSeqNos),
        CapacityReport.INTERVAL_NANOS,
        Callback.createCallback(
            response -> response.successorsByShard().forEach(this::handOverPrimary), _ -> {}));
  }

  private void handOverPrimary(ShardId shardId, long allocationId) {
    LocalCopy copy = copies.findCopy(shardId);
    Primary primary = copy == null ? null : copy.getPrimary();
    if (primary != null) {
      primary.handOverTo(allocationId);
    }
  }
}
