package wulan.replication.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.api.document.WriteOptions;
import wulan.api.write.RefreshPolicy;
import wulan.api.write.WriteFilter;
import wulan.api.write.WriteItem;
import wulan.runtime.ShardId;
import wulan.runtime.codec.Since;
import wulan.runtime.codec.TypeId;
import wulan.runtime.network.Request;

/**
 * The write items of one client request for the primaries on one node. Sent over the data lane.
 *
 * <p>A frozen primary never answers, so cancel the call and retry once the cluster state shows
 * another primary term. To apply a retry once, send the same {@code requestId} and, for each shard,
 * the same items in the same order.
 *
 * @param requestId random and not 0, the same for every attempt
 * @param stateVersion the coordinator's state version, which the node waits for
 * @param timeoutNanos the time left until the client's deadline; the node answers within it, unless
 *     it is waiting for the refresh of committed writes
 * @param requiredCopyCount a value of {@link WriteOptions#requiredCopyCount}
 * @param imported whether the client's request is an import, which yields to other requests
 * @param sourceLimit null if only the limits of the receiving node apply
 */
@TypeId(618)
public record WriteRequest(
    long requestId,
    long stateVersion,
    long timeoutNanos,
    RefreshPolicy refresh,
    int requiredCopyCount,
    boolean imported,
    List<Shard> shards,
    @Since(value = 3, droppable = true) @Nullable SourceLimit sourceLimit)
    implements Request<WriteResponse> {
  /**
   * A node's share of the sources that the updates of one client request can return.
   *
   * @param admitsFirst whether the first source can exceed {@code maxBytes}, so that a client that
   *     repeats its rejected items makes progress
   */
  public record SourceLimit(long maxBytes, boolean admitsFirst) {}

  /**
   * What a primary needs to decide whether it can have forgotten an operation of a request. All
   * attempts on one shard have the same values.
   *
   * @param primaryTerm the term of the first attempt; no operation of the request has a lower one
   * @param requestTime positive; stored with each operation of the request
   */
  public record FirstAttempt(long primaryTerm, long requestTime) {}

  /** Creates a request without a {@code sourceLimit}. */
  public WriteRequest(
      long requestId,
      long stateVersion,
      long timeoutNanos,
      RefreshPolicy refresh,
      int requiredCopyCount,
      boolean imported,
      List<Shard> shards) {
    this(requestId, stateVersion, timeoutNanos, refresh, requiredCopyCount, imported, shards, null);
  }

  /**
   * The items of one shard, executed in order.
   *
   * @param primaryTerm the term in the coordinator's state; any other term refuses the request
   * @param attempt higher in each message for this request and shard; a delayed earlier one is
   *     refused
   * @param retry whether an earlier attempt ended in a transport failure, was cancelled, or had an
   *     unknown outcome
   * @param knownCommitPoint always -1
   * @param filter applies to every item, or null
   * @param aliases null if every item names the index itself
   * @param firstAttempt null for the batch of a job
   */
  public record Shard(
      ShardId shardId,
      long primaryTerm,
      int attempt,
      boolean retry,
      long knownCommitPoint,
      List<WriteItem> items,
      @Nullable WriteFilter filter,
      @Since(value = 4, droppable = true) @Nullable ResolvedAliases aliases,
      @Since(4) @Nullable FirstAttempt firstAttempt) {
    /** Returns 0 without a {@code firstAttempt}. */
    public long getRequestTime() {
      return firstAttempt == null ? 0 : firstAttempt.requestTime;
    }

    /** Creates a request without aliases and without a request time. */
    public Shard(
        ShardId shardId,
        long primaryTerm,
        int attempt,
        boolean retry,
        long knownCommitPoint,
        List<WriteItem> items,
        @Nullable WriteFilter filter) {
      this(shardId, primaryTerm, attempt, retry, knownCommitPoint, items, filter, null, null);
    }

    /** Creates a request without a filter, aliases or a request time. */
    public Shard(
        ShardId shardId,
        long primaryTerm,
        int attempt,
        boolean retry,
        long knownCommitPoint,
        List<WriteItem> items) {
      this(shardId, primaryTerm, attempt, retry, knownCommitPoint, items, null);
    }
  }
}
