package wulan.rest.cat;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import wulan.replication.protocol.CopyStats;
import wulan.rest.admin.AdminContext;
import wulan.rest.admin.CopyStatsTable;
import wulan.rest.admin.CopyView;
import wulan.rest.http.RestRequest;
import wulan.rest.indices.IndexParameters;
import wulan.rest.snapshot.RunProgress;
import wulan.runtime.Nanos;
import wulan.runtime.ShardId;
import wulan.snapshot.service.ShardTransfers;
import wulan.state.ClusterState;
import wulan.state.backup.BackupRun;
import wulan.state.backup.StagedIndex;
import wulan.state.index.IndexOptions;
import wulan.state.index.IndexState;
import wulan.state.node.NodeInfo;
import wulan.state.shard.ShardCopy;
import wulan.state.shard.ShardRouting;

/**
 * {@code _cat/recovery}: the running or latest recovery of each shard copy that had one, and the
 * shards that a restore has not yet filled.
 */
record RecoveryTable(AdminContext context) implements CatTable<RecoveryTable.Row> {
  record Row(
      String indexName,
      int shardNumber,
      String type,
      String stage,
      long elapsedNanos,
      long copiedBytes,
      long totalBytes,
      @Nullable NodeInfo source,
      @Nullable NodeInfo target) {}

  @Override
  public List<CatColumn<Row>> listColumns(RestRequest request) {
    return List.of(
        CatColumn.createColumn("index,i,idx", "index name", Row::indexName),
        CatColumn.createColumn("shard,s,sh", "shard number", Row::shardNumber),
        CatColumn.createColumn(
            "time,t,ti", "duration of the transfers", row -> Quantity.ofNanos(row.elapsedNanos())),
        CatColumn.createColumn("type,ty", "peer or snapshot", Row::type),
        CatColumn.createColumn("stage,st", "recovery stage", Row::stage),
        CatColumn.createColumn(
            "source_node,snode",
            "source node name",
            row -> CatValues.mapNullable(row.source(), NodeInfo::name)),
        CatColumn.createColumn(
            "target_node,tnode",
            "target node name",
            row -> CatValues.mapNullable(row.target(), NodeInfo::name)),
        CatColumn.createColumn(
            "bytes_recovered,br",
            "bytes copied or reused",
            row -> Quantity.ofBytes(row.copiedBytes())),
        CatColumn.createColumn(
            "bytes_percent,bp",
            "progress",
            row -> CatValues.computePercent(row.copiedBytes(), row.totalBytes(), 1) + "%"),
        CatColumn.createColumn(
            "bytes_total,bt,bytes,b",
            "size of the files and the changes",
            row -> Quantity.ofBytes(row.totalBytes())));
  }

  @Override
  public RowLoader<Row> prepareRows(RestRequest request) {
    var resolveIndices = IndexParameters.parseIndices(request, IndexOptions.STRICT_WITH_HIDDEN);
    boolean activeOnly = request.getBoolean("active_only", false);
    return (state, _, callback) -> {
      List<IndexState> indices = StagedIndex.addStaged(state, resolveIndices.apply(state));
      List<CopyView> copies = CopyView.listCopies(state, indices);
      RunProgress.collectProgress(
          context,
          state,
          state.backups().listRuns(BackupRun.Restore.class),
          callback.onResult(
              restores ->
                  CatValues.loadWithCopyStats(
                      context,
                      copies,
                      true,
                      stats ->
                          Stream.concat(
                                  buildRows(state, copies, stats).stream(),
                                  buildRestoreRows(state, indices, restores).stream())
                              .filter(row -> !activeOnly || !row.stage().equals("done"))
                              .toList(),
                      callback)));
    };
  }

  /** The time of a restoring shard is that of its whole restore. */
  private List<Row> buildRestoreRows(
      ClusterState state, List<IndexState> indices, List<RunProgress> restores) {
    List<Row> rows = new ArrayList<>();
    for (RunProgress progress : restores) {
      BackupRun.Restore run = (BackupRun.Restore) progress.run();
      long elapsedMillis = Math.max(0, context.getScheduler().getWallMillis() - run.startMillis());
      for (IndexState index : indices) {
        for (ShardId shardId : run.listShardIds(index.metadata().uuid())) {
          ShardRouting routing = index.shards().get(shardId.number());
          if (state.backups().findAwaitedRestore(shardId, routing) == null) {
            continue;
          }
          BackupRun.RestoredIndex restored = requireNonNull(run.indices().get(shardId.index()));
          ShardTransfers.Progress transfer = progress.transfers().get(shardId);
          ShardCopy copy = run.findResponsibleCopy(state, shardId);
          String runningStage = transfer == null ? "init" : "index";
          rows.add(
              new Row(
                  restored.name(),
                  shardId.number(),
                  "snapshot",
                  progress.outcomes().containsKey(shardId) ? "failed" : runningStage,
                  Nanos.ofMillis(elapsedMillis),
                  transfer == null ? 0 : transfer.movedBytes(),
                  restored.shards().get(shardId.number()).total().bytes(),
                  null,
                  copy == null ? null : state.getNode(copy.nodeId())));
        }
      }
    }
    return rows;
  }

  private static String describeStage(CopyStats stats) {
    return switch (stats.phase()) {
      case OPENING -> "init";
      case COPYING_FILES -> "index";
      case CATCHING_UP -> "translog";
      case FAILED, RETAINED, CORRUPT -> "failed";
      case PRIMARY, REPLICA -> "done";
    };
  }

  private static List<Row> buildRows(
      ClusterState state, List<CopyView> copies, CopyStatsTable table) {
    List<Row> rows = new ArrayList<>();
    for (CopyView view : copies) {
      NodeInfo target =
          view.relocationTarget() != null ? view.relocationTarget() : view.getAssignedNode();
      ShardRouting routing = requireNonNull(state.getShard(view.getShardId()));
      ShardCopy copy = target == null ? null : routing.findCopy(target.getId());
      CopyStats stats = copy == null ? null : table.findStats(view.getShardId(), copy);
      if (target == null || copy == null || stats == null) {
        continue;
      }
      CopyStats.Recovery recovery = stats.recovery();
      ShardCopy primary = routing.findActivePrimary(state);
      if (recovery == null && primary != null && !copy.isActive(state)) {
        recovery = new CopyStats.Recovery(primary.nodeId(), 0, 0, 0); // Nothing has arrived yet.
      }
      if (recovery != null) {
        rows.add(
            new Row(
                view.index().name(),
                stats.shardId().number(),
                "peer",
                describeStage(stats),
                recovery.elapsedNanos(),
                recovery.copiedBytes(),
                recovery.totalBytes(),
                state.getNode(recovery.source()),
                target));
      }
    }
    return rows;
  }
}
