package wulan.rest.snapshot;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import wulan.rest.admin.AdminContext;
import wulan.runtime.Callback;
import wulan.runtime.Nanos;
import wulan.runtime.ShardId;
import wulan.snapshot.service.ShardTransfers;
import wulan.snapshot.service.ShardTransfers.Progress;
import wulan.state.ClusterState;
import wulan.state.backup.BackupRun;
import wulan.state.backup.ShardOutcome;

/**
 * A snapshot or a restore, with the outcomes of its finished shards and the progress of those that
 * are being transferred.
 */
public record RunProgress(
    BackupRun run, Map<ShardId, ShardOutcome> outcomes, Map<ShardId, Progress> transfers) {
  private static final long NODE_TIMEOUT_NANOS = Nanos.ofSeconds(5);

  /** Asks the data nodes about {@code runs}. A node that does not answer adds no progress. */
  public static void collectProgress(
      AdminContext context,
      ClusterState state,
      List<? extends BackupRun> runs,
      Callback<List<RunProgress>> callback) {
    context.collectResponses(
        state.nodes().values().stream()
            .filter(node -> !runs.isEmpty() && node.online() && node.dataNode())
            .toList(),
        new ShardTransfers.ProgressRequest(),
        NODE_TIMEOUT_NANOS,
        callback.onResult(
            responses -> {
              List<RunProgress> progress = new ArrayList<>();
              for (BackupRun run : runs) {
                Map<ShardId, ShardOutcome> outcomes = state.backups().getOutcomes(run.id());
                Map<ShardId, Progress> transfers = new HashMap<>();
                responses.values().stream()
                    .flatMap(response -> response.transfers().stream())
                    .filter(
                        transfer ->
                            transfer.runId() == run.id()
                                && !outcomes.containsKey(transfer.shardId()))
                    .forEach(transfer -> transfers.put(transfer.shardId(), transfer));
                progress.add(new RunProgress(run, outcomes, transfers));
              }
              callback.onSuccess(progress);
            }));
  }

  /** Returns the share of the shards that is done. Each counts the same, whatever its size. */
  double computeDoneShare() {
    double partialCount =
        transfers.values().stream()
            .mapToDouble(
                transfer -> (double) transfer.movedBytes() / Math.max(1, transfer.plannedBytes()))
            .sum();
    return run.countShards() == 0 ? 1 : (outcomes.size() + partialCount) / run.countShards();
  }

  long sumMovedBytes() {
    return outcomes.values().stream().mapToLong(outcome -> outcome.transferred().bytes()).sum()
        + transfers.values().stream().mapToLong(Progress::movedBytes).sum();
  }
}
