package wulan.coordinator.search.scatter;

import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.api.search.ShardFailure;
import wulan.coordinator.search.routing.SearchPeer;
import wulan.coordinator.search.routing.SearchTargets;
import wulan.runtime.FailureKind;

/**
 * The state of one shard in a round. A <i>pass</i> tries each of its copies once. Only {@link
 * ShardAttemptTracker} changes it.
 */
final class ShardProgress {
  final SearchTargets.Shard shard;

  /** The nodes that have a request for this shard or have failed it in this pass. Immutable. */
  List<SearchPeer> triedPeers = List.of();

  int inFlightCount;

  /** How many of the requests in flight are stalled. */
  int stalledCount;

  int passNumber;

  /** Whether a copy was {@link FailureKind#UNAVAILABLE} in this pass. */
  boolean hasUnavailableCopy;

  /** As {@link #hasUnavailableCopy}, for a copy whose node the master had not marked offline. */
  boolean hasUnavailableOnlineCopy;

  /** The last failure of the kind {@link FailureKind#REJECTED} in this pass. */
  @Nullable ShardFailure rejection;

  @Nullable ShardFailure lastFailure;

  /**
   * The attempt whose result includes this shard. Never set together with {@link #finalFailure}.
   */
  ShardAttemptTracker.@Nullable Attempt acceptedAttempt;

  @Nullable ShardFailure finalFailure;

  ShardProgress(SearchTargets.Shard shard) {
    this.shard = shard;
  }

  boolean isFinished() {
    return acceptedAttempt != null || finalFailure != null;
  }

  /**
   * Returns the failure to report if no copy is left, or null if none was tried. A rejection comes
   * first, because it fails the whole search, which the client can retry.
   */
  @Nullable ShardFailure findReportedFailure() {
    return rejection != null ? rejection : lastFailure;
  }
}
