package wulan.lease;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Invariants;
import wulan.runtime.NodeId;
import wulan.runtime.NodeIdentity;
import wulan.state.ClusterState;
import wulan.state.StateLineage;
import wulan.state.lease.Grantor;
import wulan.state.lease.GrantorGroup;
import wulan.state.lease.RollbackBarrier;
import wulan.state.node.NodeInfo;

/**
 * Finds the acknowledged version on the elected master: no node serves a later request without the
 * changes up to that version that are {@linkplain LeaseGrantor required} of it. Not thread-safe.
 *
 * <p>A version is acknowledged when every node that may hold a lease has applied it, or {@link
 * LeaseTimeouts#REVOCATION_NANOS} after at least half of every listed group has (rule 6). Fewer
 * witnesses can suffice if they are closed (rules 14 and 17) or mandatory (rule 19). A closed or
 * refused connection proves nothing, because a firewall causes it too.
 */
public final class RevocationBarrier {
  /** The versions of one heartbeat. Those of two messages would not describe the same moment. */
  private record GrantorReport(NodeIdentity process, long appliedVersion, long openedVersion) {}

  private final ToLongFunction<NodeIdentity> reportedVersions;
  private final RevocationTimer timer = new RevocationTimer(LeaseTimeouts.REVOCATION_NANOS);

  private final Set<NodeId> grantorIds = new HashSet<>();
  private final Map<NodeId, GrantorReport> grantorReports = new HashMap<>();

  /** The grantors that have applied a version of the current generation (rule 20). */
  private final Set<NodeId> currentGenerationIds = new HashSet<>();

  private ClusterState state = ClusterState.EMPTY;
  private Set<NodeId> replacedNodes = Set.of();
  private long acknowledgedVersion;
  private long publishedVersion;

  /** A node that keeps the latest version from being applied everywhere, or null. */
  private @Nullable NodeId slowestNode;

  /** {@code reportedVersions} returns the highest version that a process has reported, or 0. */
  public RevocationBarrier(ToLongFunction<NodeIdentity> reportedVersions) {
    this.reportedVersions = reportedVersions;
  }

  public long getAcknowledgedVersion() {
    return acknowledgedVersion;
  }

  /** Returns the highest version that every online node has applied. */
  public long getPublishedVersion() {
    return publishedVersion;
  }

  /** Returns the version up to which the node {@code nodeId} alone is acknowledged. */
  public long getAcknowledgedVersion(NodeId nodeId) {
    if (awaitsRollback()) {
      return acknowledgedVersion;
    }
    NodeInfo node = state.getNode(nodeId);
    return Math.max(
        acknowledgedVersion,
        node != null && mayHoldLease(node)
            ? reportedVersions.applyAsLong(node.identity())
            : state.version());
  }

  /** Returns when {@link #handleTimer} can next acknowledge a version, or {@code MAX_VALUE}. */
  public long getDeadlineNanos() {
    return timer.getDeadlineNanos();
  }

  /**
   * Takes the latest committed state.
   *
   * @param newReplacedNodes the offline nodes whose port another node has since bound
   * @param knownVersion a version that any master has acknowledged, or 0
   */
  public void applyState(
      ClusterState newState, Set<NodeId> newReplacedNodes, long knownVersion, long nowNanos) {
    Invariants.checkInvariant(
        newState.version() >= state.version(),
        "version %s follows version %s",
        newState.version(),
        state.version());
    state = newState;
    replacedNodes = newReplacedNodes;
    acknowledgedVersion = Math.max(acknowledgedVersion, knownVersion);
    grantorIds.clear();
    state.grantors().groups().stream()
        .flatMap(group -> group.members().stream())
        .forEach(member -> grantorIds.add(member.id()));
    grantorReports.keySet().retainAll(grantorIds);
    currentGenerationIds.retainAll(grantorIds);
    checkAllNodes();
    checkGroups(nowNanos);
  }

  /** Records the versions of a heartbeat of {@code sender}. Call {@link #handleReport} next. */
  public void recordHeartbeat(
      NodeIdentity sender,
      StateLineage.Position position,
      long appliedVersion,
      long openedVersion) {
    if (grantorIds.contains(sender.id()) && state.findProcess(sender) != null) {
      grantorReports.put(sender.id(), new GrantorReport(sender, appliedVersion, openedVersion));
      StateLineage lineage = state.lineage();
      if (lineage.containsPosition(position) && !lineage.precedesRollback(position.version())) {
        currentGenerationIds.add(sender.id());
      }
    }
  }

  /**
   * Returns the share of the current witnesses that a replacement of their group would close (rule
   * 15). It is 1 if one of them belongs to the minority, which must be closed as a whole.
   */
  public double computeOpenShare() {
    GrantorGroup group = state.grantors().findCurrentGroup(GrantorGroup.Kind.WITNESSES);
    if (group == null || !group.hasClosedQuorum()) {
      return 0;
    }
    List<Grantor> openMembers =
        group.members().stream().filter(member -> isReportedOpen(member, group)).toList();
    return group.listMinority().stream().anyMatch(openMembers::contains)
        ? 1
        : (double) openMembers.size() / group.members().size();
  }

  /** Handles a higher reported version of {@code nodeId}. */
  public void handleReport(NodeId nodeId, long nowNanos) {
    if (nodeId.equals(slowestNode)) {
      checkAllNodes();
    }
    if (grantorIds.contains(nodeId)) {
      checkGroups(nowNanos);
    }
  }

  /**
   * Acknowledges the versions whose leases have ended. Call it at the deadline and periodically.
   */
  public void handleTimer(long nowNanos) {
    acknowledgeVersion(timer.removeExpiredVersions(nowNanos));

    if (Math.min(acknowledgedVersion, publishedVersion) < state.version()) {
      checkAllNodes();
      checkGroups(nowNanos);
    }
  }

  private long getReportedVersion(NodeInfo node) {
    return reportedVersions.applyAsLong(node.identity());
  }

  /** Returns false if {@code node} must join again, in a later version, before it can serve. */
  private boolean mayHoldLease(NodeInfo node) {
    return node.online()
        || (!isStopped(node)
            && node.statusVersion() > acknowledgedVersion
            && node.statusVersion() > getReportedVersion(node));
  }

  /** A stopped process neither holds nor grants a lease, and its successor joins later. */
  private boolean isStopped(NodeInfo node) {
    return node.cleanShutdown() != null || replacedNodes.contains(node.getId());
  }

  private void checkAllNodes() {
    long lowestVersion = state.version();
    publishedVersion = state.version();
    slowestNode = null;
    for (NodeInfo node : state.nodes().values()) {
      long reportedVersion = getReportedVersion(node);
      if (node.online() && reportedVersion < publishedVersion) {
        publishedVersion = reportedVersion;
        slowestNode = node.getId();
      }
      if (reportedVersion < lowestVersion && mayHoldLease(node)) {
        lowestVersion = reportedVersion;
      }
    }
    if (!awaitsRollback()) {
      acknowledgeVersion(lowestVersion);
    }
  }

  /**
   * Rule 20. The status of a node in the restored state proves nothing, and neither does its
   * reported version, which can be a discarded one.
   */
  private boolean awaitsRollback() {
    for (NodeInfo node : RollbackBarrier.listNodes(state, acknowledgedVersion)) {
      if (!currentGenerationIds.contains(node.getId()) && !replacedNodes.contains(node.getId())) {
        return true;
      }
    }
    return false;
  }

  /** Starts the timer of the highest version that no later round can miss. */
  private void checkGroups(long nowNanos) {
    if (acknowledgedVersion >= state.version() || state.grantors().isEmpty() || awaitsRollback()) {
      return;
    }
    long version = state.version();
    for (GrantorGroup group : listAwaitedGroups()) {
      version = Math.min(version, computeGroupVersion(group));
    }
    if (version > acknowledgedVersion) {
      timer.addVersion(version, nowNanos);
    }
  }

  /** Rule 1: a node that lacks the replacement of a group still asks that group. */
  private List<GrantorGroup> listAwaitedGroups() {
    return state.grantors().groups().stream()
        .filter(group -> group.isCurrent() || group.replacedVersion() > acknowledgedVersion)
        .filter(group -> !RollbackBarrier.isBarrier(group))
        .toList();
  }

  /** Returns the highest version that a node must apply to obtain a lease from {@code group}. */
  private long computeGroupVersion(GrantorGroup group) {
    List<Grantor> members = group.members();
    long version =
        computeBlockingVersion(members, members.size() / 2 + 1, this::computeGrantorVersion);
    ToLongFunction<Grantor> getClosedVersion = member -> computeClosedVersion(member, group);
    if (group.largeQuorum() > 0) {
      long closedVersion = computeBlockingVersion(members, group.largeQuorum(), getClosedVersion);
      version = Math.max(version, Math.min(closedVersion, computeLowestVoterVersion()));
    }
    if (!group.minorityIds().isEmpty()) {
      version =
          Math.max(version, computeBlockingVersion(group.listMinority(), 1, getClosedVersion));
    }
    Grantor mandatoryWitness = group.findMandatoryWitness();
    if (mandatoryWitness != null) {
      version = Math.max(version, computeGrantorVersion(mandatoryWitness));
    }
    return Math.max(group.createdVersion(), version);
  }

  /** Returns the highest version that some member of every {@code quorum} of members has. */
  private static long computeBlockingVersion(
      List<Grantor> members, int quorum, ToLongFunction<Grantor> getVersion) {
    return members.stream().mapToLong(getVersion).sorted().toArray()[quorum - 1];
  }

  /** Returns the version that every voter of every awaited group has. */
  private long computeLowestVoterVersion() {
    return listAwaitedGroups().stream()
        .filter(group -> group.kind() == GrantorGroup.Kind.VOTERS)
        .flatMap(group -> group.members().stream())
        .mapToLong(this::computeGrantorVersion)
        .min()
        .orElse(0);
  }

  /**
   * Returns a version that {@code witness} has had while it was closed for {@code group}, or 0. A
   * stop proves nothing here, because holders remember that a witness was open.
   */
  private long computeClosedVersion(Grantor witness, GrantorGroup group) {
    GrantorReport report = findReport(witness);
    return report == null || group.isOpenedBy(report.openedVersion()) ? 0 : report.appliedVersion();
  }

  private boolean isReportedOpen(Grantor witness, GrantorGroup group) {
    GrantorReport report = findReport(witness);
    return report != null
        && report.appliedVersion() >= group.createdVersion()
        && group.isOpenedBy(report.openedVersion());
  }

  /** Returns the latest report of the registered process of {@code grantor}, or null. */
  private @Nullable GrantorReport findReport(Grantor grantor) {
    NodeInfo node = grantor.findNode(state);
    GrantorReport report = grantorReports.get(grantor.id());
    return node != null && report != null && report.process().equals(node.identity())
        ? report
        : null;
  }

  /** Returns a version that {@code grantor} has applied whenever it answers from now on. */
  private long computeGrantorVersion(Grantor grantor) {
    if (state.getNode(grantor.id()) == null) {
      return state.version(); // It has been forgotten, or has yet to join.
    }
    NodeInfo node = grantor.findNode(state);
    if (node == null) {
      return 0; // Rule 7: the registered process has another address.
    }
    return isStopped(node) ? state.version() : getReportedVersion(node);
  }

  private void acknowledgeVersion(long version) {
    Invariants.checkInvariant(
        version <= state.version(),
        "version %s is acknowledged before its commit; the latest is %s",
        version,
        state.version());
    acknowledgedVersion = Math.max(acknowledgedVersion, version);
  }
}
