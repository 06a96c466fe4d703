package wulan.node;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import wulan.runtime.Callback;
import wulan.runtime.Nanos;
import wulan.runtime.NodeRuntime;
import wulan.runtime.ShardId;
import wulan.runtime.codec.Feature;
import wulan.runtime.task.Scheduler;
import wulan.state.ClusterState;
import wulan.state.ClusterView;
import wulan.state.MasterClient;
import wulan.state.node.NodeInfo;
import wulan.state.node.NodeProblems;
import wulan.state.node.ReportProblemsRequest;

/** Keeps this process's {@link NodeProblems} in the cluster state current. Data loop only. */
final class ProblemReporter {
  private static final long CHECK_INTERVAL_NANOS = Nanos.ofMillis(200);
  private static final long REQUEST_TIMEOUT_NANOS = Nanos.ofSeconds(5);

  private final NodeRuntime runtime;
  private final ClusterView view;
  private final MasterClient masterClient;
  private final BooleanSupplier cannotVote;
  private final Supplier<List<ShardId>> damagedShards;
  private boolean requestInFlight;

  /** {@code damagedShards} must list equal shards in an equal order. */
  ProblemReporter(
      NodeRuntime runtime,
      ClusterView view,
      MasterClient masterClient,
      BooleanSupplier cannotVote,
      Supplier<List<ShardId>> damagedShards) {
    this.runtime = runtime;
    this.view = view;
    this.masterClient = masterClient;
    this.cannotVote = cannotVote;
    this.damagedShards = damagedShards;
  }

  /** Callable from any thread. */
  void startReporting(Scheduler dataLoop) {
    dataLoop.executeTask(
        () -> dataLoop.scheduleRepeating(CHECK_INTERVAL_NANOS, this::reportChange));
  }

  private void reportChange() {
    ClusterState state = view.getState();
    NodeInfo node = state.findProcess(runtime.getIdentity());
    if (requestInFlight || node == null || !node.online()) {
      return;
    }
    // Until the stores are open, the damage that the previous process has reported stays.
    NodeProblems problems =
        new NodeProblems(
            cannotVote.getAsBoolean(),
            node.replaying() ? node.problems().damagedShards() : damagedShards.get(),
            Feature.STALL_REPORTS.isEnabled(state.formatVersion())
                ? runtime.listStalledComponents()
                : List.of());
    if (!problems.equals(node.problems())) {
      requestInFlight = true;
      masterClient.submitRequest(
          new ReportProblemsRequest(problems),
          MasterClient.Completion.APPLIED_LOCALLY,
          REQUEST_TIMEOUT_NANOS,
          Callback.createCallback(_ -> requestInFlight = false, _ -> requestInFlight = false));
    }
  }
}
