package wulan.coordinator.search.routing;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import wulan.coordinator.search.SearchFailures;
import wulan.coordinator.search.SearchServices;
import wulan.coordinator.search.protocol.SearchMessages.InSyncProof;
import wulan.coordinator.search.protocol.SearchMessages.IndexDefinition;
import wulan.coordinator.search.protocol.SearchMessages.IndexShards;
import wulan.runtime.Cancellable;
import wulan.runtime.Failure;
import wulan.runtime.IndexUuid;
import wulan.runtime.Nanos;
import wulan.state.ClusterState;
import wulan.state.index.IndexMetadata;

/**
 * Lists the copies to which one scatter round can send a shard: the active ones, and otherwise
 * in-sync copies on nodes that are marked offline but still respond. Search loop only.
 */
public final class CopyChooser {
  /** A node that is tried before all others if {@code isPreferred}, and otherwise after them. */
  public record PeerHint(SearchPeer peer, boolean isPreferred) {}

  /** Whether a shard without an untried active copy can get a further candidate. */
  public enum InactiveCopy {
    NONE,
    /** An offline node responds, and is a candidate after {@link #confirmState}. */
    UNCONFIRMED,
    /** An offline node is being probed, or a restarted copy is about to become active. */
    PENDING
  }

  /** How long after the first search for it a restarted copy is expected to become active. */
  private static final long MAX_ACTIVATION_NANOS = Nanos.ofSeconds(30);

  /** The penalty of a copy that was tried, or that the preference excludes. */
  private static final int INELIGIBLE = Integer.MAX_VALUE;

  private static final int COLD_PENALTY = 1;
  private static final int IMPORT_PENALTY = 2;
  private static final int AVOIDED_PENALTY = 8;
  private static final int UNAVAILABLE_PENALTY = 9;

  private final SearchServices services;
  private final SearchTargets targets;
  private final @Nullable SearchPeer avoidedPeer;
  private final @Nullable SearchPeer preferredPeer;

  /** From 0 to 1. Nodes whose traffic share is not above it are used only if they must be. */
  private final double trafficFraction;

  /**
   * Was read from the master after the round began. A write is acknowledged without a copy only
   * after that copy's removal has committed, so its in-sync copies have every earlier write.
   */
  private @Nullable ClusterState confirmedState;

  private boolean confirmationEnded;
  private SearchTargets.@Nullable Index listedIndex;
  private long listedNanos;
  private List<CopyDirectory.ShardCopies> copiesByShard = List.of();

  public CopyChooser(SearchServices services, SearchTargets targets, @Nullable PeerHint hint) {
    this.services = services;
    this.targets = targets;
    this.avoidedPeer = hint != null && !hint.isPreferred() ? hint.peer() : null;
    this.preferredPeer = hint != null && hint.isPreferred() ? hint.peer() : null;
    this.trafficFraction =
        targets.preference().drawTrafficFraction(services.lane().scheduler().getRandom());
  }

  /**
   * Returns the nodes of the best copies outside {@code triedPeers}: responsive ones, then those of
   * the preference, then imported ones, then warm ones. The result is empty if no copy is left.
   */
  public List<SearchPeer> listCandidates(
      SearchTargets.Shard shard, List<SearchPeer> triedPeers, long nowNanos) {
    if (targets.contextId() != 0) {
      return triedPeers.isEmpty()
          ? List.of(requireNonNull(targets.contextPeers().get(shard.getOrdinal())))
          : List.of();
    }
    // The copies are read once for each index and time, so that one dispatch sees one state.
    if (shard.index() != listedIndex || nowNanos != listedNanos) {
      listedIndex = shard.index();
      listedNanos = nowNanos;
      copiesByShard = services.directory().getCopiesByShard(listedIndex.metadata().uuid());
    }
    if (copiesByShard.isEmpty()) {
      return List.of();
    }
    List<SearchPeer> peers =
        selectBestPeers(copiesByShard.get(shard.number()), triedPeers, nowNanos);
    return peers.isEmpty() && confirmedState != null
        ? selectBestPeers(
            new CopyDirectory.ShardCopies(
                listOfflineCopies(shard, triedPeers, OfflinePeers.Status.REACHABLE)),
            triedPeers,
            nowNanos)
        : peers;
  }

  /**
   * Returns the shard numbers that each node serves in the first requests for {@code shards}, if
   * those are a whole index and one of its {@link ExactCovers} is usable. Otherwise returns null.
   *
   * <p>If each exact cover has a slow node, avoiding them all mixes the covers, which can double
   * the requests. In an overload many nodes are slow, so that has a budget.
   */
  public @Nullable Map<SearchPeer, BitSet> findIndexCover(
      List<SearchTargets.Shard> shards, long nowNanos) {
    if (targets.contextId() != 0
        || targets.indices().size() != 1
        || targets.preference().rule() != Preference.Rule.NONE
        || avoidedPeer != null
        || preferredPeer != null
        || shards.size() != targets.indices().getFirst().metadata().shardCount()) {
      return null;
    }
    ExactCovers covers =
        services.directory().findCovers(targets.indices().getFirst().metadata().uuid());
    if (covers == null) {
      return null;
    }
    ExactCovers.Choice exact =
        covers.selectCover(
            peer -> computeNodePenalty(peer, nowNanos),
            services.lane().scheduler().getRandom(),
            nowNanos);
    if (exact == null || exact.penalty() == UNAVAILABLE_PENALTY) {
      return null;
    } else if (exact.penalty() <= COLD_PENALTY && covers.includesEveryNode()) {
      return exact.cover();
    }
    List<List<SearchPeer>> candidates = new ArrayList<>(shards.size());
    shards.forEach(shard -> candidates.add(listCandidates(shard, List.of(), nowNanos)));
    if (candidates.contains(List.<SearchPeer>of())) {
      return null; // The state has changed meanwhile.
    }
    Map<SearchPeer, BitSet> mixed = selectCover(candidates, nowNanos);
    int addedCount = mixed.size() - exact.cover().size();
    boolean prefersMixed =
        addedCount <= 0
            || (exact.penalty() == AVOIDED_PENALTY
                && mixed.keySet().stream()
                    .allMatch(peer -> computeNodePenalty(peer, nowNanos) < AVOIDED_PENALTY)
                && services.hedgePolicy().tryChargeAvoidance(addedCount));
    return prefersMixed ? mixed : exact.cover();
  }

  /** Returns the indices into {@code candidates} that each chosen node serves. */
  public Map<SearchPeer, BitSet> selectCover(List<List<SearchPeer>> candidates, long nowNanos) {
    Preference preference = targets.preference();
    boolean sticky =
        preference.rule() == Preference.Rule.STICKY
            || (preference.rule() == Preference.Rule.BY_QUERY
                && !CopySelector.isCongested(candidates, nowNanos));
    long seed =
        sticky
            ? preference.arguments().hashCode()
            : services.lane().scheduler().getRandom().nextLong();
    return CopySelector.selectCover(candidates, seed, sticky, nowNanos);
  }

  /**
   * Looks for a further copy of {@code shard}, for which {@link #listCandidates} has found none.
   */
  public InactiveCopy findInactiveCopy(SearchTargets.Shard shard, List<SearchPeer> triedPeers) {
    if (targets.contextId() != 0) {
      return InactiveCopy.NONE;
    }
    boolean masterKnown = services.masterKnown().getAsBoolean();
    boolean mayConfirm =
        !confirmationEnded && (masterKnown || !services.stateConfirmer().hasLastReadFailed());
    if (mayConfirm
        && !listOfflineCopies(shard, triedPeers, OfflinePeers.Status.REACHABLE).isEmpty()) {
      return InactiveCopy.UNCONFIRMED;
    }
    return !listOfflineCopies(shard, triedPeers, OfflinePeers.Status.UNKNOWN).isEmpty()
            || (masterKnown
                && services.directory().checkActivating(shard.getId(), MAX_ACTIVATION_NANOS))
        ? InactiveCopy.PENDING
        : InactiveCopy.NONE;
  }

  /**
   * Reads the in-sync sets from the master, and then runs {@code listener}, also after a failure or
   * {@code timeoutNanos}. A round calls it at most once.
   */
  public void confirmState(long timeoutNanos, Runnable listener) {
    Cancellable timer =
        services
            .lane()
            .scheduler()
            .scheduleTask(timeoutNanos, () -> endConfirmation(null, listener));
    services
        .stateConfirmer()
        .confirmState(
            latest -> {
              timer.cancelTask();
              endConfirmation(latest, listener);
            });
  }

  /** Returns what replaces the state lease of {@code peer}, or null if that node is online. */
  public @Nullable InSyncProof createProof(SearchPeer peer, List<IndexShards> indices) {
    if (confirmedState == null || !services.offlinePeers().containsPeer(peer)) {
      return null;
    }
    Map<IndexUuid, IndexDefinition> definitions = new LinkedHashMap<>();
    for (IndexShards shards : indices) {
      IndexMetadata index = requireNonNull(confirmedState.getIndex(shards.index())).metadata();
      definitions.put(
          index.uuid(), new IndexDefinition(index.mapping().version(), index.settings()));
    }
    return new InSyncProof(peer.getNode().identity().bootId(), definitions);
  }

  /**
   * Returns whether a request to {@code peer} can still succeed. One with a proof, or for the
   * readers of a context, needs no state lease on its node.
   */
  public boolean canRespond(SearchPeer peer) {
    return services.directory().isOnline(peer)
        || ((targets.contextId() != 0 || confirmedState != null)
            && services.offlinePeers().checkStatus(peer) != OfflinePeers.Status.UNREACHABLE);
  }

  /** Returns the failure of a shard that never had a candidate. */
  public Failure createNoCopyFailure() {
    return SearchFailures.createNoCopy(
        targets.preference().isExclusive()
            ? "no active copy of the shard matches [preference]"
            : "the shard has no active copy");
  }

  private void endConfirmation(@Nullable ClusterState latest, Runnable listener) {
    if (!confirmationEnded) {
      confirmationEnded = true;
      confirmedState = latest;
      listener.run();
    }
  }

  /** Returns the untried in-sync copies on offline nodes that have {@code status}. */
  private List<CopyDirectory.Copy> listOfflineCopies(
      SearchTargets.Shard shard, List<SearchPeer> triedPeers, OfflinePeers.Status status) {
    return services.directory().listOfflineCopies(shard.getId(), confirmedState).stream()
        .filter(
            copy ->
                isEligible(copy, triedPeers)
                    && services.offlinePeers().checkStatus(copy.peer()) == status)
        .toList();
  }

  private boolean isEligible(CopyDirectory.Copy copy, List<SearchPeer> triedPeers) {
    return !triedPeers.contains(copy.peer())
        && (!targets.preference().isExclusive() || isPreferred(copy));
  }

  private boolean isPreferred(CopyDirectory.Copy copy) {
    return targets
        .preference()
        .matchesNode(copy.peer().getNode(), copy.peer().isLocal(), copy.primary());
  }

  /** Allocates nothing in the usual case, in which all copies are equally good. */
  private List<SearchPeer> selectBestPeers(
      CopyDirectory.ShardCopies shardCopies, List<SearchPeer> triedPeers, long nowNanos) {
    List<CopyDirectory.Copy> copies = shardCopies.copies();
    int bestPenalty = INELIGIBLE;
    int bestCount = 0;
    for (int i = 0; i < copies.size(); i++) {
      int penalty = computePenalty(copies.get(i), triedPeers, nowNanos);
      if (penalty < bestPenalty) {
        bestPenalty = penalty;
        bestCount = 0;
      }
      bestCount += penalty == bestPenalty ? 1 : 0;
    }
    if (bestPenalty == INELIGIBLE) {
      return List.of();
    } else if (bestCount == copies.size()) {
      return shardCopies.peers();
    }
    List<SearchPeer> peers = new ArrayList<>(bestCount);
    for (CopyDirectory.Copy copy : copies) {
      if (computePenalty(copy, triedPeers, nowNanos) == bestPenalty) {
        peers.add(copy.peer());
      }
    }
    return peers;
  }

  /** Each criterion outweighs the sum of all later ones. */
  private int computePenalty(CopyDirectory.Copy copy, List<SearchPeer> triedPeers, long nowNanos) {
    if (!isEligible(copy, triedPeers)) {
      return INELIGIBLE;
    }
    SearchPeer peer = copy.peer();
    return (peer == preferredPeer ? 0 : 16)
        + (checkAvoided(peer, nowNanos) ? AVOIDED_PENALTY : 0)
        + (isPreferred(copy) ? 0 : 4)
        + (copy.awaitsImport() ? IMPORT_PENALTY : 0)
        + computeColdPenalty(peer, nowNanos);
  }

  private int computeNodePenalty(SearchPeer peer, long nowNanos) {
    if (checkAvoided(peer, nowNanos)) {
      return peer.isUnavailable(nowNanos) ? UNAVAILABLE_PENALTY : AVOIDED_PENALTY;
    }
    return computeColdPenalty(peer, nowNanos);
  }

  private boolean checkAvoided(SearchPeer peer, long nowNanos) {
    return peer == avoidedPeer
        || peer.checkAvoided(nowNanos, services.hedgePolicy().getSilenceNanos());
  }

  private int computeColdPenalty(SearchPeer peer, long nowNanos) {
    return peer.getTrafficShare(nowNanos) <= trafficFraction ? COLD_PENALTY : 0;
  }
}
