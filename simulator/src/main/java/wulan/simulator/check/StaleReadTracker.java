package wulan.simulator.check;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import wulan.runtime.Nanos;
import wulan.runtime.NodeId;
import wulan.runtime.NodeIdentity;
import wulan.runtime.ShardId;
import wulan.simulation.Simulation;
import wulan.simulator.cluster.NodeProcess;
import wulan.state.ClusterState;
import wulan.state.IndexSettings;
import wulan.state.IndexState;
import wulan.state.NodeInfo;
import wulan.state.ShardCopy;
import wulan.state.ShardRouting;

/**
 * Finds the searches that may miss an acknowledged write: those that read a copy of an index with a
 * refresh interval, or a removed copy within one lease after half of the data nodes had applied its
 * removal.
 */
public final class StaleReadTracker {
  /** The documented bound. It is not derived from the product's constants, which it checks. */
  private static final long MAX_STALE_NANOS = Nanos.ofMillis(5600);

  /** A read that may be stale for a search that has started before {@code expiryNanos}. */
  private record StaleRead(ShardId shardId, long expiryNanos) {}

  private final Simulation simulation;
  private final NavigableMap<Long, ClusterState> statesByVersion = new TreeMap<>();

  /** For each node, when any of its processes first applied each version. */
  private final Map<NodeId, NavigableMap<Long, Long>> applyNanosByNode = new HashMap<>();

  private final List<StaleRead> staleReads = new ArrayList<>();

  StaleReadTracker(Simulation simulation) {
    this.simulation = simulation;
  }

  /**
   * Call it when a search is sent. When the search is answered, the result supplies the shards in
   * which it may have missed an acknowledged write.
   */
  public Supplier<Set<ShardId>> startSearch() {
    long startNanos = simulation.getNanos();
    int firstIndex = staleReads.size();
    return () -> {
      Set<ShardId> shardIds = new HashSet<>();
      for (StaleRead read : staleReads.subList(firstIndex, staleReads.size())) {
        if (startNanos < read.expiryNanos) {
          shardIds.add(read.shardId);
        }
      }
      return shardIds;
    };
  }

  void addProcess(NodeProcess process) {
    NavigableMap<Long, Long> applyNanos =
        applyNanosByNode.computeIfAbsent(process.getIdentity().id(), _ -> new TreeMap<>());
    process
        .getClusterView()
        .addListener(
            (_, state, _) -> {
              statesByVersion.putIfAbsent(state.version(), state);
              if (applyNanos.ceilingKey(state.version()) == null) {
                applyNanos.put(state.version(), simulation.getNanos());
              }
            });
    process.searcher().setReadListener(shardId -> recordRead(process, shardId));
  }

  private void recordRead(NodeProcess process, ShardId shardId) {
    ClusterState state = process.getState();
    IndexState index = state.getIndex(shardId.index());
    if (index == null
        || IndexSettings.REFRESH_INTERVAL.getValue(index.metadata().settings()) != 0) {
      staleReads.add(new StaleRead(shardId, Long.MAX_VALUE));
      return;
    }
    statesByVersion.tailMap(state.version(), false).values().stream()
        .filter(later -> !isInSync(later, shardId, process.getIdentity()))
        .findFirst()
        .ifPresent(
            removal ->
                staleReads.add(new StaleRead(shardId, computeExpiry(state, removal.version()))));
  }

  /** {@code readerState} names the data nodes that the reader's node polls for its lease. */
  private long computeExpiry(ClusterState readerState, long removalVersion) {
    long[] applyTimes =
        readerState.nodes().values().stream()
            .filter(NodeInfo::dataNode)
            .map(
                node ->
                    requireNonNull(applyNanosByNode.get(node.getId())).ceilingEntry(removalVersion))
            .mapToLong(entry -> entry == null ? Long.MAX_VALUE : entry.getValue() + MAX_STALE_NANOS)
            .sorted()
            .toArray();
    return applyTimes[(applyTimes.length - 1) / 2];
  }

  private static boolean isInSync(ClusterState state, ShardId shardId, NodeIdentity process) {
    ShardRouting routing = state.getShard(shardId);
    ShardCopy copy = routing == null ? null : routing.findCopy(process.id());
    return copy != null && copy.isVerifiedIn(process.bootId());
  }
}
