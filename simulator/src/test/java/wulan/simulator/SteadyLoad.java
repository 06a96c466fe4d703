package wulan.simulator;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import wulan.api.document.WriteOptions;
import wulan.runtime.Nanos;
import wulan.runtime.ShardId;
import wulan.simulator.cluster.NodeProcess;
import wulan.simulator.cluster.SimulatedNode;
import wulan.simulator.history.WriteCall;
import wulan.state.ClusterState;
import wulan.state.index.IndexMetadata;
import wulan.state.index.IndexSettings;
import wulan.state.node.NodeInfo;
import wulan.state.settings.Settings;
import wulan.state.shard.ShardCopy;
import wulan.state.shard.ShardRouting;

/** Sends writes at a fixed rate to one index, and records their latencies and the evictions. */
final class SteadyLoad {
  private final CheckedCluster checked;
  private final IndexMetadata index;
  private final List<SimulatedNode> clients;
  private final long intervalNanos;
  private final Map<WriteCall, Long> pendingStartNanos = new LinkedHashMap<>();
  private ClusterState observedState;
  private long maxWriteNanos;
  private int writeCount;
  private int evictionCount;
  private int inSyncRemovalCount;
  private int maxRedShardCount;
  private boolean stopped;

  /** Starts to send {@code writesPerSecond} through {@code clients} in turn. */
  SteadyLoad(
      CheckedCluster checked,
      IndexMetadata index,
      List<SimulatedNode> clients,
      int writesPerSecond) {
    this.checked = checked;
    this.index = index;
    this.clients = clients;
    this.intervalNanos = Nanos.ofSeconds(1) / writesPerSecond;
    this.observedState = checked.checker.getLatestState();
    checked.simulation.addInvariant(this::observeState);
    sendWrite();
  }

  /** Returns the settings of an index with copies on every node, so that any fault affects it. */
  static Settings spreadCopies(int copyCount, int nodeCount) {
    return Settings.EMPTY.withSetting(IndexSettings.GROUP_SIZE.key(), copyCount / nodeCount);
  }

  void stopLoad() {
    stopped = true;
  }

  /** Returns the longest wait of a write since the last call, counting the unanswered ones. */
  long takeMaxWriteMillis() {
    long nanos =
        pendingStartNanos.values().stream()
            .mapToLong(startNanos -> checked.simulation.getNanos() - startNanos)
            .reduce(maxWriteNanos, Math::max);
    maxWriteNanos = 0;
    return Nanos.toMillis(nanos);
  }

  /** Returns how often a process has been marked offline while it was running. */
  int getEvictionCount() {
    return evictionCount;
  }

  /** Returns how often an active copy has left the in-sync set. */
  int getInSyncRemovalCount() {
    return inSyncRemovalCount;
  }

  int getMaxRedShardCount() {
    return maxRedShardCount;
  }

  private void sendWrite() {
    if (stopped) {
      return;
    }
    NodeProcess client = clients.get(writeCount++ % clients.size()).findProcess();
    if (client != null) {
      WriteCall write =
          checked
              .documents
              .indexDocuments(client, index, List.of("id" + writeCount), WriteOptions.DEFAULT)
              .getFirst();
      pendingStartNanos.put(write, checked.simulation.getNanos());
      write.runOnCompletion(
          () ->
              maxWriteNanos =
                  Math.max(
                      maxWriteNanos,
                      checked.simulation.getNanos() - pendingStartNanos.remove(write)));
    }
    checked.simulation.scheduleEvent(intervalNanos, this::sendWrite);
  }

  private void observeState() {
    ClusterState previous = observedState;
    ClusterState state = checked.checker.getLatestState();
    if (state.version() == previous.version()) {
      return;
    }
    observedState = state;
    for (NodeProcess process : checked.cluster.listProcesses()) {
      NodeInfo before = previous.findProcess(process.getIdentity());
      NodeInfo after = state.findProcess(process.getIdentity());
      evictionCount +=
          before != null && after != null && before.online() && !after.online() ? 1 : 0;
    }
    int redShardCount = 0;
    for (int number = 0; number < index.shardCount(); number++) {
      ShardId shardId = new ShardId(index.uuid(), number);
      ShardRouting routing = state.getShard(shardId);
      redShardCount += routing.findActivePrimary(state) == null ? 1 : 0;
      for (ShardCopy copy : previous.getShard(shardId).listActiveCopies(previous)) {
        ShardCopy current = routing.findAllocation(copy.allocationId());
        inSyncRemovalCount += current != null && !current.isInSync() ? 1 : 0;
      }
    }
    maxRedShardCount = Math.max(maxRedShardCount, redShardCount);
  }
}
