package wulan.coordinator.search.routing;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The ways to search a whole index in which each chosen node serves all of its shards, such as the
 * rows or the columns of a grid. They are computed once for each routing of the index, so a search
 * compares a few covers instead of the copies of each shard. See journal/decisions/exact-covers.md.
 * Search loop only.
 */
final class ExactCovers {
  /**
   * A layout with more covers, or whose enumeration takes more steps, is treated as having none.
   */
  private static final int MAX_COVER_COUNT = 16;

  private static final int MAX_STEPS_PER_GROUP = 8;
  private static final int BALANCING_ROUND_COUNT = 16;

  /** A cover's traffic falls to 0 as its cost rises to this multiple of the lowest cost. */
  private static final double MAX_COST_RATIO = 1.5;

  /** The local node needs no messages, which counts as this many of a cover's requests. */
  private static final double LOCAL_REQUEST_WEIGHT = 4;

  /** The nodes that hold exactly {@code shards}. */
  private record Group(BitSet shards, List<SearchPeer> peers) {}

  /**
   * The shard numbers that each chosen node serves, which must not be modified.
   *
   * @param penalty the highest penalty of those nodes
   */
  record Choice(Map<SearchPeer, BitSet> cover, int penalty) {}

  private final List<Group> groups = new ArrayList<>();

  /** The indices into {@link #groups} of each cover. */
  private final List<int[]> covers = new ArrayList<>();

  private final int shardCount;
  private int remainingStepCount;
  private final double[] trafficShares;
  private final boolean includesEveryNode;

  /** {@code peersByShard} has the nodes of each shard's active copies. */
  ExactCovers(List<List<SearchPeer>> peersByShard) {
    shardCount = peersByShard.size();
    Map<SearchPeer, BitSet> shardsByPeer = new LinkedHashMap<>();
    for (int shard = 0; shard < shardCount; shard++) {
      for (SearchPeer peer : peersByShard.get(shard)) {
        shardsByPeer.computeIfAbsent(peer, _ -> new BitSet()).set(shard);
      }
    }
    Map<BitSet, List<SearchPeer>> peersByShards = new LinkedHashMap<>();
    shardsByPeer.forEach(
        (peer, shards) -> peersByShards.computeIfAbsent(shards, _ -> new ArrayList<>()).add(peer));
    peersByShards.forEach((shards, peers) -> groups.add(new Group(shards, List.copyOf(peers))));
    remainingStepCount = MAX_STEPS_PER_GROUP * groups.size();
    if (!tryExtendCover(new BitSet(), new BitSet())) {
      covers.clear();
    }
    trafficShares = computeTrafficShares();
    includesEveryNode =
        covers.stream().flatMapToInt(Arrays::stream).distinct().count() == groups.size();
  }

  /** Returns whether the covers spread the searches over all nodes of the index. */
  boolean includesEveryNode() {
    return includesEveryNode;
  }

  /**
   * Returns a cover with the lowest penalty, or null if there is no cover. A search waits for its
   * slowest node, so the cost of a cover is that of its most congested one.
   */
  @Nullable Choice selectCover(
      ToIntFunction<SearchPeer> penalties, RandomGenerator random, long nowNanos) {
    if (covers.isEmpty()) {
      return null;
    }
    SearchPeer[] peersByGroup = new SearchPeer[groups.size()];
    int[] penaltiesByGroup = new int[groups.size()];
    for (int i = 0; i < peersByGroup.length; i++) {
      peersByGroup[i] = selectPeer(groups.get(i).peers(), penalties, random, nowNanos);
      penaltiesByGroup[i] = penalties.applyAsInt(peersByGroup[i]);
    }
    int[] coverPenalties = new int[covers.size()];
    double[] costs = new double[covers.size()];
    int best = 0;
    for (int i = 0; i < costs.length; i++) {
      double congestion = 0;
      boolean hasLocalNode = false;
      for (int group : covers.get(i)) {
        coverPenalties[i] = Math.max(coverPenalties[i], penaltiesByGroup[group]);
        congestion = Math.max(congestion, peersByGroup[group].getCongestion(nowNanos));
        hasLocalNode |= peersByGroup[group].isLocal();
      }
      costs[i] =
          (1 + congestion) / (hasLocalNode ? 1 + LOCAL_REQUEST_WEIGHT / covers.get(i).length : 1);
      if (coverPenalties[i] < coverPenalties[best]
          || (coverPenalties[i] == coverPenalties[best] && costs[i] < costs[best])) {
        best = i;
      }
    }
    int chosen = best;
    double weightSum = 0;
    for (int i = 0; i < costs.length; i++) {
      double weight = trafficShares[i] * (MAX_COST_RATIO - costs[i] / costs[best]);
      if (coverPenalties[i] == coverPenalties[best] && weight > 0) {
        weightSum += weight;
        chosen = random.nextDouble() * weightSum < weight ? i : chosen;
      }
    }
    Map<SearchPeer, BitSet> cover = LinkedHashMap.newLinkedHashMap(covers.get(chosen).length);
    for (int group : covers.get(chosen)) {
      cover.put(peersByGroup[group], groups.get(group).shards());
    }
    return new Choice(cover, coverPenalties[chosen]);
  }

  private static SearchPeer selectPeer(
      List<SearchPeer> peers,
      ToIntFunction<SearchPeer> penalties,
      RandomGenerator random,
      long nowNanos) {
    SearchPeer bestPeer = peers.getFirst();
    if (peers.size() > 1) {
      int bestPenalty = Integer.MAX_VALUE;
      double bestWeight = 0;
      for (SearchPeer peer : peers) {
        int penalty = penalties.applyAsInt(peer);
        double weight =
            random.nextDouble(1, MAX_COST_RATIO) * CopySelector.computeWeight(peer, nowNanos);
        if (penalty < bestPenalty || (penalty == bestPenalty && weight > bestWeight)) {
          bestPeer = peer;
          bestPenalty = penalty;
          bestWeight = weight;
        }
      }
    }
    return bestPeer;
  }

  /** Adds every cover that contains {@code chosenGroups}. Returns false if a limit is exceeded. */
  private boolean tryExtendCover(BitSet chosenGroups, BitSet coveredShards) {
    int shard = coveredShards.nextClearBit(0);
    if (shard >= shardCount) {
      covers.add(chosenGroups.stream().toArray());
      return covers.size() <= MAX_COVER_COUNT;
    }
    for (int i = 0; i < groups.size(); i++) {
      BitSet shards = groups.get(i).shards();
      if (shards.get(shard) && !shards.intersects(coveredShards)) {
        chosenGroups.set(i);
        coveredShards.or(shards);
        if (--remainingStepCount < 0 || !tryExtendCover(chosenGroups, coveredShards)) {
          return false;
        }
        chosenGroups.clear(i);
        coveredShards.andNot(shards);
      }
    }
    return true;
  }

  /**
   * Returns relative shares at which all nodes get similar numbers of requests. Equal shares would
   * overload a group that is in several covers, and underuse one that several nodes hold.
   */
  private double[] computeTrafficShares() {
    double[] shares = new double[covers.size()];
    Arrays.fill(shares, 1);
    for (int round = 0; round < BALANCING_ROUND_COUNT; round++) {
      double[] nodeLoads = new double[groups.size()];
      for (int i = 0; i < shares.length; i++) {
        for (int group : covers.get(i)) {
          nodeLoads[group] += shares[i] / groups.get(group).peers().size();
        }
      }
      for (int i = 0; i < shares.length; i++) {
        double loadSum = 0;
        for (int group : covers.get(i)) {
          loadSum += nodeLoads[group];
        }
        shares[i] *= covers.get(i).length / loadSum;
      }
    }
    return shares;
  }
}
