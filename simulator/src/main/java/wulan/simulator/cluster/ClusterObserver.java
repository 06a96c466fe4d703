package wulan.simulator.cluster;

import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.engineapi.store.Operation;
import wulan.runtime.ShardId;
import wulan.state.ClusterState;
import wulan.state.StateChange;

/** Sees what the nodes of a simulated cluster do, so that it can be checked. */
public interface ClusterObserver {
  void onProcessStarted(NodeProcess process);

  /** Called for each state that any node applies; {@code changes} is null after a snapshot. */
  void onStateApplied(
      ClusterState previous, ClusterState current, @Nullable List<StateChange> changes);

  /** Called for each operation that any store applies. */
  void onOperationApplied(ShardId shardId, Operation operation);
}
