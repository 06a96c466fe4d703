package wulan.master.service;

import java.util.List;
import java.util.Set;
import wulan.master.protocol.MasterCalls;
import wulan.runtime.NodeIdentity;
import wulan.state.ClusterState;
import wulan.state.StateBuilder;

/**
 * The requests that changed the state before a term started, as far as the state still lists them.
 * It keeps a retry after an election from taking effect twice. Immutable.
 */
final class EarlierRequests {
  private final Set<Long> recordIds;

  /** Whether no record has ever been discarded. */
  private final boolean complete;

  /** Reads the latest {@code maxCount} records of {@code state}, the first state of a term. */
  EarlierRequests(ClusterState state, int maxCount) {
    List<Long> ids = state.recentRequestIds();
    int count = Math.min(maxCount, StateBuilder.MAX_RECENT_REQUEST_COUNT);
    recordIds = Set.copyOf(ids.subList(Math.max(0, ids.size() - count), ids.size()));
    complete = ids.size() < count;
  }

  /** Returns the ID under which the state records {@code submit}. Boot IDs are random. */
  static long computeRecordId(NodeIdentity sender, MasterCalls.Submit submit) {
    return sender.bootId() + submit.requestId();
  }

  /**
   * Returns whether an earlier term has committed changes for {@code submit}. Throws a 503 if its
   * record can have been discarded.
   */
  boolean hasTakenEffect(NodeIdentity sender, MasterCalls.Submit submit) {
    if (recordIds.contains(computeRecordId(sender, submit))) {
      return true;
    }
    // Records are discarded oldest first, and that of the request would follow precedingRequestId.
    if (submit.firstTerm() < submit.term()
        && !complete
        && !recordIds.contains(submit.precedingRequestId())) {
      throw MasterCalls.createUnknownOutcomeFailure();
    }
    return false;
  }
}
