package wulan.master.shard;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import wulan.runtime.Nanos;
import wulan.state.ClusterState;
import wulan.state.NodeInfo;
import wulan.state.ShardCopy;
import wulan.state.ShardRouting;
import wulan.state.shard.ReportCopiesRequest.Report;

/** Chooses a primary among restarted copies, for one term of a shard that has no active copy. */
final class RestartElection {
  static final long ABSENT_COPY_TIMEOUT_NANOS = Nanos.ofSeconds(30);

  private static final Comparator<Report> LOG_ORDER =
      Comparator.comparingLong(Report::lastTerm).thenComparingLong(Report::lastSeqNo);

  private record Candidate(Report report, long bootId) {}

  private final long primaryTerm;
  private final long startNanos;
  private final Map<Long, Candidate> candidates = new TreeMap<>();

  RestartElection(long primaryTerm, long startNanos) {
    this.primaryTerm = primaryTerm;
    this.startNanos = startNanos;
  }

  long getPrimaryTerm() {
    return primaryTerm;
  }

  void addReport(Report report, long bootId) {
    candidates.put(report.allocationId(), new Candidate(report, bootId));
  }

  /**
   * Promotes the copy with the highest {@code (last term, seqNo)}, once every other in-sync copy
   * has reported, has lost its disk, or has been absent for the timeout. A copy whose store failed
   * without a restart waits for none. Until then, returns {@code routing} itself.
   */
  ShardRouting electPrimary(
      ClusterState state, ShardRouting routing, Predicate<NodeInfo> isDiskGone, long nowNanos) {
    List<Candidate> present = new ArrayList<>();
    boolean awaitsCopy = false;
    boolean hasUnrestartedCopy = false;
    for (ShardCopy copy : routing.copies()) {
      NodeInfo node = state.getNode(copy.nodeId());
      if (!copy.isInSync() || node == null) {
        continue;
      }
      Candidate candidate = candidates.get(copy.allocationId());
      if (candidate != null && node.online() && node.identity().bootId() == candidate.bootId) {
        // Among equal logs the first wins, so that primaries stay where they were.
        present.add(
            copy.allocationId() == routing.primaryAllocationId() ? 0 : present.size(), candidate);
        hasUnrestartedCopy |= copy.isInSyncSince(candidate.bootId);
      } else if (nowNanos - startNanos < ABSENT_COPY_TIMEOUT_NANOS && !isDiskGone.test(node)) {
        awaitsCopy = true;
      }
    }
    if (present.isEmpty() || (awaitsCopy && !hasUnrestartedCopy)) {
      return routing;
    }
    Report best =
        Collections.max(present, Comparator.comparing(Candidate::report, LOG_ORDER)).report;
    ShardRouting verified = routing;
    for (Candidate candidate : present) {
      if (LOG_ORDER.compare(candidate.report, best) == 0) {
        verified =
            RoutingChanges.updateCopy(
                verified,
                requireNonNull(routing.findAllocation(candidate.report.allocationId()))
                    .markInSync(candidate.bootId));
      }
    }
    return RoutingChanges.promoteCopy(verified, best.allocationId());
  }
}
