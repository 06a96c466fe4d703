package wulan.state;

import org.jspecify.annotations.Nullable;
import wulan.runtime.Callback;
import wulan.runtime.NodeId;
import wulan.runtime.network.Message;
import wulan.runtime.network.Request;
import wulan.state.job.Job;

/** Sends requests to whichever master is elected, retrying across elections. Data loop only. */
public interface MasterClient {
  /** The type of the 503 for a change that is committed, but was not acknowledged in time. */
  String NOT_ACKNOWLEDGED = "acknowledgement_timeout_exception";

  /** When a request counts as complete. */
  enum Completion {
    /** Committed. This node can lack the version, or any state if it has not joined. */
    COMMITTED,
    /** Committed, and applied on this node. */
    APPLIED_LOCALLY,
    /** Also applied on every node that still holds a state lease. */
    VISIBLE,
    /**
     * Also covered by a witness mark, if the master has a witness: for clients' metadata changes.
     */
    ACKNOWLEDGED
  }

  /**
   * Returns whether a master has answered this node's heartbeat in the last 0.6 s. A request that
   * is submitted otherwise is likely to wait for an election.
   */
  boolean hasResponsiveMaster();

  /**
   * Returns a client whose requests the master refuses with a 401 once {@code credential} is
   * deleted, however long they have waited. With null, they need no credential.
   */
  MasterClient bindCredential(Job.@Nullable CredentialId credential);

  /**
   * Submits {@code request}. On success, the callback gets an applied state at or past the version
   * that holds the outcome. A handler's refusal is passed on after that version is applied too. A
   * timeout is a 503, and leaves the outcome unknown. The request takes effect at most once, and
   * never after it has been refused.
   */
  void submitRequest(
      MasterRequest request,
      Completion completion,
      long timeoutNanos,
      Callback<ClusterState> callback);

  /**
   * Calls back once no node can serve clients from a state before the committed {@code version}.
   */
  void awaitAcknowledgement(long version, long timeoutNanos, Callback<ClusterState> callback);

  /**
   * Calls back once the node {@code nodeId} cannot serve clients from a state before the committed
   * {@code version}. The acknowledgement for all nodes implies that, but can take longer.
   */
  default void awaitNodeAcknowledgement(
      NodeId nodeId, long version, long timeoutNanos, Callback<ClusterState> callback) {
    awaitAcknowledgement(version, timeoutNanos, callback);
  }

  /** Sends a read-only {@code request} to the elected master, on the state lane. */
  <R extends Message> void queryMaster(Request<R> request, long timeoutNanos, Callback<R> callback);
}
