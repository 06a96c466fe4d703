package wulan.lease;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Invariants;
import wulan.runtime.NodeId;
import wulan.runtime.NodeIdentity;
import wulan.runtime.network.NodeAddress;
import wulan.state.ClusterState;
import wulan.state.lease.Grantor;
import wulan.state.lease.GrantorGroup;
import wulan.state.lease.GrantorTable;
import wulan.state.node.NodeInfo;

/**
 * Renews the state lease of one process. Not thread-safe.
 *
 * <p>Each {@code state} argument is the latest state from which the process serves. It must be no
 * older than any version that the process has reported as applied.
 */
public final class LeaseHolder {
  /** Beyond this, a reply replaces the latest pending one, so the oldest ones still complete. */
  private static final int MAX_PENDING_REPLY_COUNT = 8;

  /** The consecutive rounds without progress of the voters after which they count as lost. */
  private static final int SILENT_ROUND_COUNT = 2;

  /**
   * The requests of one round.
   *
   * @param addresses the grantors to ask at once
   * @param fallbackAddresses the grantors to ask if {@link #needsFallback} holds after {@link
   *     LeaseTimeouts#FALLBACK_DELAY_NANOS}
   */
  public record Round(
      LeaseRequest request, List<NodeAddress> addresses, List<NodeAddress> fallbackAddresses) {}

  /** The replies of one grantor. The times are those of their rounds, or 0. */
  private static final class GrantorProgress {
    /** The replies whose required version is not yet applied, oldest first. */
    final Deque<LeaseReply> pendingReplies = new ArrayDeque<>();

    long answeredNanos;
    long confirmedNanos;
  }

  private final NodeIdentity identity;
  private final Map<Grantor, GrantorProgress> grantors = new LinkedHashMap<>();

  /**
   * The witnesses that a confirmed reply has shown as open for the current group. Each value is the
   * lowest state version of such a reply, which the witness's closed reports cannot exceed.
   */
  private final Map<NodeId, Long> openWitnessVersions = new LinkedHashMap<>();

  private GrantorTable table = GrantorTable.EMPTY;
  private long appliedVersion;
  private long roundNanos;
  private long nextKeepaliveNanos;
  private long expiryNanos;

  /** The latest round that a majority of the voters had answered when the current one started. */
  private long voterAnswerNanos;

  /** The consecutive rounds in which {@link #voterAnswerNanos} has not advanced. */
  private int silentRoundCount;

  /** The first round whose fallback is still racing the voters, or 0. */
  private long racingRoundNanos;

  /** Until then, the witnesses are asked only if the voters are silent, or later than before. */
  private long suspensionEndNanos;

  /** The lag of the voters, in whole rounds, at which the witnesses have last been raced. */
  private long racedLagNanos;

  public LeaseHolder(NodeIdentity identity) {
    this.identity = identity;
  }

  /**
   * Returns the end of the latest confirmed lease, or 0. A request that arrived before it can be
   * served while this process is online, however late that is (rule 5).
   */
  public long getExpiryNanos() {
    return expiryNanos;
  }

  /** Returns the requests of a new round, or null if {@code state} gives this process no lease. */
  public @Nullable Round startRound(ClusterState state, long nowNanos) {
    applyState(state);
    NodeInfo localNode = state.findProcess(identity);
    if (localNode == null || !localNode.online() || table.isEmpty()) {
      return null;
    }
    long answerNanos = computeAnswerNanos(GrantorGroup.Kind.VOTERS);
    silentRoundCount = answerNanos > voterAnswerNanos ? 0 : silentRoundCount + 1;
    voterAnswerNanos = answerNanos;
    long lagNanos = roundNanos - answerNanos;
    boolean suspended =
        nowNanos < suspensionEndNanos
            && !hasLostVoters()
            && lagNanos < racedLagNanos + LeaseTimeouts.RENEWAL_INTERVAL_NANOS / 2;
    if (!suspended) {
      racedLagNanos = lagNanos;
    }
    boolean fallsBack = !suspended && answerNanos < roundNanos;
    boolean asksAll = fallsBack || nowNanos >= nextKeepaliveNanos;
    if (asksAll) {
      nextKeepaliveNanos = nowNanos + LeaseTimeouts.WITNESS_KEEPALIVE_NANOS;
    }
    roundNanos = nowNanos;
    if (fallsBack) {
      recordFallback();
    }
    List<Grantor> voters = table.listCurrentMembers(GrantorGroup.Kind.VOTERS);
    List<NodeAddress> addresses = new ArrayList<>();
    List<NodeAddress> fallbackAddresses = new ArrayList<>();
    for (Grantor grantor : grantors.keySet()) {
      NodeInfo node = grantor.findNode(state);
      boolean onlineVoter = node != null && node.online() && voters.contains(grantor);
      if (asksAll || onlineVoter) {
        addresses.add(grantor.address());
      } else if (!suspended) {
        fallbackAddresses.add(grantor.address());
      }
    }
    return new Round(
        new LeaseRequest(state.clusterUuid(), nowNanos, state.lineage().position()),
        addresses,
        fallbackAddresses);
  }

  /** Returns whether no majority of the voters had answered for two rounds before the latest. */
  public boolean hasLostVoters() {
    return silentRoundCount >= SILENT_ROUND_COUNT;
  }

  /**
   * Records that the witnesses are asked in the latest round, because the voters are late. If those
   * still answer it first, the delay is this node's own or the network's. Fallbacks are then
   * suspended, since they would only add load to the witnesses (rule 9).
   */
  public void recordFallback() {
    if (racingRoundNanos == 0) {
      racingRoundNanos = roundNanos;
    }
  }

  /** Makes the next round ask the witnesses too, whose replies show which versions they have. */
  public void askWitnessesInNextRound() {
    nextKeepaliveNanos = 0;
  }

  /** Returns whether no majority of the voters has answered {@code round} or a later one. */
  public boolean needsFallback(Round round) {
    return computeAnswerNanos(GrantorGroup.Kind.VOTERS) < round.request().sentNanos();
  }

  public void handleReply(NodeIdentity sender, LeaseReply reply, ClusterState state) {
    updateGroups(state);
    // Rule 7: the key has the sender's address. Rule 4: another process has another clock.
    GrantorProgress progress = grantors.get(Grantor.createGrantor(sender));
    if (progress != null
        && reply.receiverBootId() == identity.bootId()
        && reply.sentNanos() > progress.answeredNanos
        && !state.hasDivergedFrom(reply.position())) {
      Invariants.checkInvariant(
          reply.sentNanos() <= roundNanos,
          "%s answers a round of %s, but the latest started at %s",
          sender,
          reply.sentNanos(),
          roundNanos);
      progress.answeredNanos = reply.sentNanos();
      if (progress.pendingReplies.size() == MAX_PENDING_REPLY_COUNT) {
        progress.pendingReplies.removeLast();
      }
      progress.pendingReplies.addLast(reply);
      decideRace();
    }
    applyState(state);
  }

  /** Counts the replies whose required version {@code state} has, and extends the lease. */
  public void applyState(ClusterState state) {
    updateGroups(state);
    for (Map.Entry<Grantor, GrantorProgress> entry : grantors.entrySet()) {
      GrantorProgress progress = entry.getValue();
      Deque<LeaseReply> replies = progress.pendingReplies;
      while (!replies.isEmpty() && replies.element().requiredVersion() <= appliedVersion) {
        LeaseReply reply = replies.remove();
        if (!state.hasDivergedFrom(reply.position())) {
          progress.confirmedNanos = reply.sentNanos();
          recordOpenWitnesses(entry.getKey(), reply, state);
        }
      }
    }
    for (GrantorGroup group : table.groups()) {
      long sentNanos = group.isCurrent() ? computeGrantNanos(group) : 0;
      if (sentNanos > 0) {
        expiryNanos = Math.max(expiryNanos, sentNanos + LeaseTimeouts.LEASE_NANOS);
      }
    }
  }

  /**
   * Returns the address of the grantor that has most recently required a version after {@code
   * receivedVersion}, or null. That grantor can supply the deltas.
   */
  public @Nullable NodeAddress findDeltaSource(long receivedVersion) {
    NodeAddress source = null;
    long latestNanos = 0;
    for (Map.Entry<Grantor, GrantorProgress> entry : grantors.entrySet()) {
      LeaseReply reply = entry.getValue().pendingReplies.peekLast();
      if (reply != null
          && reply.requiredVersion() > receivedVersion
          && reply.sentNanos() > latestNanos) {
        source = entry.getKey().address();
        latestNanos = reply.sentNanos();
      }
    }
    return source;
  }

  /**
   * Returns the open witnesses that a reply from the state {@code grantorVersion} can list, or
   * null. Its required version would not cover a witness that has opened in a later state (rule
   * 18).
   */
  @Nullable OpenWitnesses findOpenWitnesses(long grantorVersion) {
    if (openWitnessVersions.isEmpty()) {
      return null;
    }
    List<NodeId> ids =
        openWitnessVersions.entrySet().stream()
            .filter(entry -> entry.getValue() <= grantorVersion)
            .map(Map.Entry::getKey)
            .toList();
    return ids.isEmpty() ? null : new OpenWitnesses(getWitnessGroupVersion(table), ids);
  }

  @SuppressWarnings("ReferenceEquality") // Versions share their unchanged parts.
  private void updateGroups(ClusterState state) {
    Invariants.checkInvariant(
        state.version() >= appliedVersion,
        "version %s follows version %s",
        state.version(),
        appliedVersion);
    appliedVersion = state.version();
    if (state.grantors() == table) {
      return;
    }
    if (getWitnessGroupVersion(state.grantors()) != getWitnessGroupVersion(table)) {
      openWitnessVersions.clear();
    }
    table = state.grantors();
    Set<Grantor> members = new LinkedHashSet<>();
    for (GrantorGroup.Kind kind : GrantorGroup.Kind.values()) {
      members.addAll(table.listCurrentMembers(kind));
    }
    grantors.keySet().retainAll(members);
    members.forEach(member -> grantors.computeIfAbsent(member, _ -> new GrantorProgress()));
  }

  private static long getWitnessGroupVersion(GrantorTable table) {
    GrantorGroup group = table.findCurrentGroup(GrantorGroup.Kind.WITNESSES);
    return group == null ? 0 : group.createdVersion();
  }

  private void recordOpenWitnesses(Grantor sender, LeaseReply reply, ClusterState state) {
    GrantorGroup group = table.findCurrentGroup(GrantorGroup.Kind.WITNESSES);
    // `force-master` reuses version numbers, so those of another generation prove nothing.
    if (group == null
        || !group.hasClosedQuorum()
        || reply.position().generation() != state.lineage().position().generation()) {
      return;
    }
    long version = reply.position().version();
    if (group.isOpenedBy(reply.openedVersion()) && group.members().contains(sender)) {
      openWitnessVersions.merge(sender.id(), version, Math::min);
    }
    OpenWitnesses relayed = reply.openWitnesses();
    if (relayed != null && relayed.groupVersion() == group.createdVersion()) {
      relayed.ids().forEach(id -> openWitnessVersions.merge(id, version, Math::min));
    }
  }

  private void decideRace() {
    if (racingRoundNanos == 0) {
      return;
    } else if (computeAnswerNanos(GrantorGroup.Kind.WITNESSES) >= racingRoundNanos) {
      racingRoundNanos = 0;
      suspensionEndNanos = 0;
    } else if (computeAnswerNanos(GrantorGroup.Kind.VOTERS) >= racingRoundNanos) {
      racedLagNanos = Math.max(racedLagNanos, roundNanos - racingRoundNanos);
      racingRoundNanos = 0;
      suspensionEndNanos = roundNanos + LeaseTimeouts.FALLBACK_SUSPENSION_NANOS;
    }
  }

  /** Returns the latest round that {@code group} has granted, or 0 (rules 4, 13, 17 and 19). */
  private long computeGrantNanos(GrantorGroup group) {
    ToLongFunction<Grantor> getConfirmedNanos = member -> getProgress(member).confirmedNanos;
    // The barrier counts an open witness for no later version, so it need not confirm any round.
    ToLongFunction<Grantor> getWaivedNanos =
        member ->
            openWitnessVersions.containsKey(member.id())
                ? Long.MAX_VALUE
                : getProgress(member).confirmedNanos;
    long sentNanos = computeMajorityNanos(group.members(), getConfirmedNanos);
    if (group.largeQuorum() > 0) {
      List<Grantor> voters = table.listCurrentMembers(GrantorGroup.Kind.VOTERS);
      long voterNanos = computeQuorumNanos(voters, 1, getConfirmedNanos);
      long largeNanos = computeQuorumNanos(group.members(), group.largeQuorum(), getWaivedNanos);
      sentNanos = Math.min(sentNanos, Math.max(voterNanos, largeNanos));
    }
    if (!group.minorityIds().isEmpty()) {
      sentNanos = Math.min(sentNanos, computeQuorumNanos(group.listMinority(), 1, getWaivedNanos));
    }
    Grantor mandatoryWitness = group.findMandatoryWitness();
    if (mandatoryWitness != null) {
      sentNanos = Math.min(sentNanos, getProgress(mandatoryWitness).confirmedNanos);
    }
    return sentNanos;
  }

  private GrantorProgress getProgress(Grantor member) {
    return requireNonNull(grantors.get(member));
  }

  /** Returns the latest round that a majority of the current group has answered, or 0. */
  private long computeAnswerNanos(GrantorGroup.Kind kind) {
    return computeMajorityNanos(
        table.listCurrentMembers(kind), member -> getProgress(member).answeredNanos);
  }

  /** Returns the latest time that more than half of {@code members} have reached (rule 4). */
  private static long computeMajorityNanos(
      List<Grantor> members, ToLongFunction<Grantor> getNanos) {
    return computeQuorumNanos(members, members.size() / 2 + 1, getNanos);
  }

  /** Returns the latest time that {@code quorum} of {@code members} have reached, or 0. */
  private static long computeQuorumNanos(
      List<Grantor> members, int quorum, ToLongFunction<Grantor> getNanos) {
    if (members.size() < quorum) {
      return 0;
    }
    long[] times = new long[members.size()];
    Arrays.setAll(times, index -> getNanos.applyAsLong(members.get(index)));
    Arrays.sort(times);
    return times[times.length - quorum];
  }
}
