package wulan.simulator.check;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import wulan.runtime.ShardId;
import wulan.simulator.cluster.NodeProcess;
import wulan.state.ClusterState;
import wulan.state.index.IndexSettings;
import wulan.state.index.IndexState;

/**
 * Finds the searches that may miss an acknowledged write: those that read an index with a refresh
 * interval. A primary follows a new interval before the reader's node has applied it.
 */
public final class StaleReadTracker {
  private final NavigableMap<Long, ClusterState> statesByVersion = new TreeMap<>();
  private final List<ShardId> staleReads = new ArrayList<>();

  /**
   * Call it when a search is sent. When the search is answered, the result supplies the shards in
   * which it may have missed an acknowledged write.
   */
  public Supplier<Set<ShardId>> startSearch() {
    int firstIndex = staleReads.size();
    return () -> Set.copyOf(staleReads.subList(firstIndex, staleReads.size()));
  }

  void addProcess(NodeProcess process) {
    process
        .getClusterView()
        .addListener((_, state, _) -> statesByVersion.putIfAbsent(state.version(), state));
    process.searcher().setReadListener(shardId -> recordRead(process.getState(), shardId));
  }

  private void recordRead(ClusterState readerState, ShardId shardId) {
    if (readerState.getIndex(shardId.index()) == null
        || hasRefreshInterval(readerState, shardId)
        || statesByVersion.tailMap(readerState.version()).values().stream()
            .anyMatch(state -> hasRefreshInterval(state, shardId))) {
      staleReads.add(shardId);
    }
  }

  private static boolean hasRefreshInterval(ClusterState state, ShardId shardId) {
    IndexState index = state.getIndex(shardId.index());
    return index != null
        && IndexSettings.REFRESH_INTERVAL.getValue(index.metadata().settings()) != 0;
  }
}
