package wulan.master.shard;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import wulan.runtime.Nanos;
import wulan.state.ClusterState;
import wulan.state.node.EarlierBoot;
import wulan.state.node.NodeInfo;
import wulan.state.shard.ReportCopiesRequest.Report;
import wulan.state.shard.ReportCopiesRequest.Status;
import wulan.state.shard.ShardCopy;
import wulan.state.shard.ShardRouting;

/**
 * Chooses a primary among restarted copies, for one term of a shard that has no active copy.
 *
 * <p>A crashed disk and a disk that was rolled back look alike, so no timeout ends the wait for a
 * second copy. The rules assume that at most one disk of the shard is empty, old or corrupt.
 */
final class RestartElection {
  private static final Comparator<Report> LOG_ORDER =
      Comparator.comparingLong(Report::lastTerm).thenComparingLong(Report::lastSeqNo);

  /** How long a promotion that is allowed without proof waits for a copy that can give one. */
  private static final long PROOF_TIMEOUT_NANOS = Nanos.ofSeconds(30);

  private record ProcessReport(Report report, long bootId) {}

  private record Candidate(ShardCopy copy, NodeInfo node, Report report) {
    boolean isComplete() {
      return node.getDiskStatus(copy.getInSyncBootId()) == EarlierBoot.DiskStatus.COMPLETE;
    }
  }

  private final long primaryTerm;
  private final Map<Long, ProcessReport> reportsByAllocationId = new TreeMap<>();
  private long proofDeadlineNanos = Long.MAX_VALUE;

  RestartElection(long primaryTerm) {
    this.primaryTerm = primaryTerm;
  }

  long getPrimaryTerm() {
    return primaryTerm;
  }

  void addReport(Report report, long bootId) {
    reportsByAllocationId.put(report.allocationId(), new ProcessReport(report, bootId));
  }

  /**
   * Promotes the intact copy with the highest {@code (last term, seqNo)}, or returns {@code
   * routing} itself. Two intact copies, or one that is known to be complete, prove that it has
   * every acknowledged write. A single one starts a new history, and needs to be the only in-sync
   * copy and to have been compared with its witnesses, or to have another that is ruled out. It
   * first waits a while for any further copy, whose unacknowledged operations a new history would
   * leave to an operator.
   */
  ShardRouting electPrimary(
      ClusterState state, ShardRouting routing, InSyncCandidates candidates, long nowNanos) {
    List<Candidate> reported = listReportedCopies(state, routing, candidates);
    List<Candidate> intact =
        reported.stream().filter(candidate -> candidate.report.status() == Status.INTACT).toList();
    if (intact.isEmpty()) {
      return routing;
    }
    Report best =
        Collections.max(intact, Comparator.comparing(Candidate::report, LOG_ORDER)).report;
    boolean proven = intact.size() > 1 || intact.getFirst().isComplete();
    ShardCopy soleCopy = routing.findSoleInSyncCopy();
    boolean onlyCopy = soleCopy != null && soleCopy.findUnreadWitnesses(state) == null;
    if (!proven
        && !onlyCopy
        && !candidates.hasBadDisk()
        && reported.stream().noneMatch(other -> isRuledOut(other.report, best))) {
      return routing;
    }
    if (!proven && reported.size() < candidates.present().size() + candidates.absent().size()) {
      proofDeadlineNanos = Math.min(proofDeadlineNanos, nowNanos + PROOF_TIMEOUT_NANOS);
      if (nowNanos < proofDeadlineNanos) {
        return routing;
      }
    }
    ShardRouting updated = routing;
    for (Candidate candidate : intact) {
      if (LOG_ORDER.compare(candidate.report, best) == 0) {
        updated =
            RoutingChanges.updateCopy(
                updated, candidate.copy.markInSync(candidate.node.identity().bootId()));
      }
    }
    updated = RoutingChanges.promoteCopy(updated, best.allocationId());
    return proven ? updated : updated.withNewHistory(false, state.formatVersion());
  }

  /** Lists the former primary first, so that it keeps its role among equal logs. */
  private List<Candidate> listReportedCopies(
      ClusterState state, ShardRouting routing, InSyncCandidates candidates) {
    List<Candidate> reported = new ArrayList<>();
    for (ShardCopy copy : candidates.present()) {
      NodeInfo node = requireNonNull(state.getNode(copy.nodeId()));
      ProcessReport latest = reportsByAllocationId.get(copy.allocationId());
      if (latest != null && latest.bootId == node.identity().bootId()) {
        reported.add(
            copy.allocationId() == routing.primaryAllocationId() ? 0 : reported.size(),
            new Candidate(copy, node, latest.report));
      }
    }
    return reported;
  }

  /** A store that fails for another reason than corruption can be the only one with a write. */
  private static boolean isRuledOut(Report other, Report best) {
    return other.status() == Status.CORRUPT
        || (other.status() == Status.FAILED && LOG_ORDER.compare(other, best) <= 0);
  }
}
