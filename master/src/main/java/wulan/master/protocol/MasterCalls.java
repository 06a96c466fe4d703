package wulan.master.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Failure;
import wulan.runtime.NodeId;
import wulan.runtime.Unit;
import wulan.runtime.WulanException;
import wulan.runtime.codec.EncodedMessage;
import wulan.runtime.codec.Since;
import wulan.runtime.codec.TypeId;
import wulan.runtime.network.Message;
import wulan.runtime.network.Request;
import wulan.state.ClusterState;
import wulan.state.ConfirmStateRequest;
import wulan.state.MasterRequest;
import wulan.state.admin.CancelCopyRequest;
import wulan.state.admin.FinalizeUpgradeRequest;
import wulan.state.admin.MetadataRequest;
import wulan.state.admin.MoveCopyRequest;
import wulan.state.admin.PutCredentialRequest;
import wulan.state.backup.BackupRequest;
import wulan.state.index.CreateIndexRequest;
import wulan.state.index.PutMappingRequest;
import wulan.state.job.Job;
import wulan.state.job.JobRequest;
import wulan.state.node.ConfirmStoppedRequest;
import wulan.state.node.ExcludeNodeRequest;
import wulan.state.node.ForgetNodeRequest;
import wulan.state.node.MarkReplayedRequest;
import wulan.state.node.MarkShuttingDownRequest;
import wulan.state.node.RecordShutdownRequest;
import wulan.state.node.ReportProblemsRequest;
import wulan.state.shard.ShardRequest;
import wulan.state.witness.WalWitnessRequest;

/** The calls that only the elected master serves, on the state lane. */
public final class MasterCalls {
  /** The failure type of a call to send again: there is no leadership, or no capacity, here. */
  public static final String RETRY = "cluster_manager_unavailable_exception";

  /** The type of the 503 for a request of which the master cannot tell whether it has executed. */
  public static final String OUTCOME_UNKNOWN = "request_outcome_unknown_exception";

  /** The refusal of a request whose sender must check its credential again, and submit it anew. */
  public static final String AUTHORIZATION_OUTDATED = "authorization_outdated_exception";

  /** The requests that a {@link Submit} can hold. A sealed type stands for its subtypes. */
  public static final List<Class<? extends MasterRequest>> REQUEST_TYPES =
      List.of(
          BackupRequest.class,
          ConfirmStateRequest.class,
          ConfirmStoppedRequest.class,
          CreateIndexRequest.class,
          ExcludeNodeRequest.class,
          FinalizeUpgradeRequest.class,
          ForgetNodeRequest.class,
          JobRequest.class,
          JoinRequest.class,
          MarkReplayedRequest.class,
          MarkShuttingDownRequest.class,
          MetadataRequest.class,
          MoveCopyRequest.class,
          CancelCopyRequest.class,
          PutCredentialRequest.class,
          PutMappingRequest.class,
          RecordShutdownRequest.class,
          ReportProblemsRequest.class,
          ShardRequest.class,
          WalWitnessRequest.class);

  /**
   * One attempt of a {@link MasterRequest}, which takes effect at most once. Format version 2 sends
   * 0 for the last three components.
   *
   * @param requestId increases with each request of the sending process
   * @param term the only term in which this attempt can execute
   * @param firstTerm no earlier term can have executed an attempt of the request
   * @param precedingRequestId the last of {@link ClusterState#recentRequestIds} that the sender had
   *     applied before the first attempt, or 0
   * @param credential that of the client for which the request is sent, if it can be deleted
   */
  @TypeId(511)
  public record Submit(
      long requestId,
      EncodedMessage request,
      @Since(value = 3, droppable = true) long term,
      @Since(value = 3, droppable = true) long firstTerm,
      @Since(value = 3, droppable = true) long precedingRequestId,
      @Since(value = 5, droppable = true) Job.@Nullable CredentialId credential)
      implements Request<Outcome> {}

  /** The committed version that holds the outcome, and the handler's refusal if there was one. */
  @TypeId(508)
  public record Outcome(long version, @Nullable Failure refusal) implements Message {}

  /**
   * Answered once no node can serve clients from a state before {@code version}.
   *
   * @param nodeId the only node that the answer must cover, or null for all. Format version 2 omits
   *     it, which can only delay the answer
   * @param needsMark whether a witness mark must cover {@code version} too
   */
  @TypeId(507)
  public record AwaitAcknowledgement(
      long version,
      @Since(value = 3, droppable = true) @Nullable NodeId nodeId,
      @Since(value = 3, droppable = true) boolean needsMark)
      implements Request<Unit> {}

  /** Runs a read-only request. */
  @TypeId(509)
  public record Query(EncodedMessage request) implements Request<QueryResult> {}

  /** The response to the request in a {@link Query}. */
  @TypeId(510)
  public record QueryResult(Message response) implements Message {}

  private MasterCalls() {}

  public static WulanException createRetryFailure(String reason) {
    return new WulanException(503, RETRY, reason);
  }

  /** Returns the 503 for an attempt that is not executed, because an earlier one may have been. */
  public static WulanException createUnknownOutcomeFailure() {
    return new WulanException(
        503,
        OUTCOME_UNKNOWN,
        "the master has discarded the records that show whether this request has executed, and"
            + " does not execute it now; check whether it took effect before repeating it");
  }
}
