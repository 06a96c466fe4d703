package wulan.master.protocol;

import org.jspecify.annotations.Nullable;
import wulan.runtime.Failure;
import wulan.runtime.Message;
import wulan.runtime.Request;
import wulan.runtime.Unit;
import wulan.runtime.WulanException;

/** The calls that only the elected master serves, on the state lane. */
public final class MasterCalls {
  /** The failure type of a call to send again: there is no leadership, or no capacity, here. */
  public static final String RETRY = "cluster_manager_unavailable_exception";

  /** Executes a {@link MasterRequest}, at most once a term for a recent {@code requestId}. */
  public record Submit(long requestId, EncodedMessage request) implements Request<Outcome> {}

  /** The committed version that holds the outcome, and the handler's refusal if there was one. */
  public record Outcome(long version, @Nullable Failure refusal) implements Message {}

  /** Answered once no node can serve clients from a state before {@code version}. */
  public record AwaitAcknowledgement(long version) implements Request<Unit> {}

  /** Runs a read-only request. */
  public record Query(EncodedMessage request) implements Request<QueryResult> {}

  /** The response to the request in a {@link Query}. */
  public record QueryResult(Message response) implements Message {}

  private MasterCalls() {}

  public static WulanException createRetryFailure(String reason) {
    return new WulanException(503, RETRY, reason);
  }
}
