package wulan.master.allocation;

import static java.util.Objects.requireNonNull;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import wulan.runtime.IndexUuid;
import wulan.runtime.NodeId;
import wulan.state.ClusterState;
import wulan.state.admin.SearchLoadReport;
import wulan.state.node.NodeInfo;

/**
 * Searches over whole indices and writes at the site's mix, of which the index at position n gets a
 * share proportional to 1/n.
 */
record ZipfTraffic(List<IndexUuid> indices, int documentsPerShard, double searchesPerSecond) {
  private static final double PEAK_SEARCHES_PER_SECOND = 25_000;
  private static final double WRITES_PER_SEARCH = 2.4;

  ZipfTraffic(List<IndexUuid> indices, int documentsPerShard) {
    this(indices, documentsPerShard, PEAK_SEARCHES_PER_SECOND);
  }

  /** The outcome of the traffic. Loads are the cores that {@link IndexLoad} estimates. */
  record Outcome(
      double meanFanOut,
      double meanLoad,
      double maxLoad,
      double maxHostLoad,
      List<NodeId> nodesByLoad) {}

  double getRate(int position) {
    return searchesPerSecond
        / (position + 1)
        / IntStream.rangeClosed(1, indices.size()).mapToDouble(rank -> 1.0 / rank).sum();
  }

  /** Returns the writes of one shard a second. */
  private double getWriteRate(ClusterState state, int position) {
    return WRITES_PER_SEARCH
        * getRate(position)
        / requireNonNull(state.getIndex(indices.get(position))).shards().size();
  }

  void runSeconds(ModelMaster master, int secondCount) {
    Map<IndexUuid, SearchLoadReport.Work> counts = new TreeMap<>();
    for (int position = 0; position < indices.size(); position++) {
      int shardCount =
          requireNonNull(master.getState().getIndex(indices.get(position))).shards().size();
      long searchCount = Math.round(getRate(position) * shardCount);
      counts.put(
          indices.get(position),
          new SearchLoadReport.Work(searchCount, searchCount * documentsPerShard));
    }
    for (int second = 0; second < secondCount; second++) {
      master.queryMaster(new SearchLoadReport(counts));
      for (int position = 0; position < indices.size(); position++) {
        master.addWrites(indices.get(position), getWriteRate(master.getState(), position));
      }
      master.runSeconds(1);
    }
  }

  /** Runs until the state has not changed for longer than a node's warm-up. */
  void runUntilSettled(ModelMaster master) {
    for (int round = 0; round < 20; round++) {
      long version = master.getState().version();
      runSeconds(master, 100);
      if (master.getState().version() == version) {
        return;
      }
    }
    throw new AssertionError("the placement still changes after 2,000 s");
  }

  Outcome measureLoad(ClusterState state) {
    return measureLoad(state, 1);
  }

  /**
   * The busiest index is searched about {@code 400 * sampleFactor} times, and the others less
   * often.
   */
  Outcome measureLoad(ClusterState state, int sampleFactor) {
    RandomGenerator random = new SplittableRandom(1);
    Map<NodeId, Double> loads = new TreeMap<>();
    double requestRate = 0;
    for (int position = 0; position < indices.size(); position++) {
      int sampleCount = 20 + 400 * sampleFactor / (position + 1);
      double sampleRate = getRate(position) / sampleCount;
      IndexLoad sampleLoad = new IndexLoad(sampleRate, documentsPerShard, 0);
      double writeLoad = new IndexLoad(0, 0, getWriteRate(state, position)).computeCopyLoad(1);
      requireNonNull(state.getIndex(indices.get(position))).shards().stream()
          .flatMap(routing -> routing.listActiveCopies(state).stream())
          .forEach(copy -> loads.merge(copy.nodeId(), writeLoad, Double::sum));
      for (int sample = 0; sample < sampleCount; sample++) {
        Map<NodeId, Integer> cover = Placements.coverIndex(state, indices.get(position), random);
        cover.forEach(
            (node, shardCount) ->
                loads.merge(node, sampleLoad.computeGroupLoad(shardCount, 1), Double::sum));
        requestRate += sampleRate * cover.size();
      }
    }
    List<NodeId> nodesByLoad =
        loads.keySet().stream()
            .sorted(Comparator.<NodeId, Double>comparing(loads::get).reversed())
            .toList();
    Map<String, Double> hostLoads = new TreeMap<>();
    loads.forEach(
        (node, load) ->
            hostLoads.merge(
                requireNonNull(state.getNode(node)).getAddress().host(), load, Double::sum));
    double totalLoad = loads.values().stream().mapToDouble(Double::doubleValue).sum();
    long nodeCount = state.nodes().values().stream().filter(NodeInfo::online).count();
    return new Outcome(
        requestRate / searchesPerSecond,
        totalLoad / nodeCount,
        Collections.max(loads.values()),
        Collections.max(hostLoads.values()),
        nodesByLoad);
  }
}
