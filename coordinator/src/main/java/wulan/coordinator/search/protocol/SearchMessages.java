package wulan.coordinator.search.protocol;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import wulan.api.aggregation.DeferredHit;
import wulan.api.query.Query;
import wulan.api.search.Hit;
import wulan.engineapi.search.PartialResult;
import wulan.engineapi.search.ScoreStatistics;
import wulan.runtime.Failure;
import wulan.runtime.IndexUuid;
import wulan.runtime.Unit;
import wulan.runtime.codec.EncodedMessage;
import wulan.runtime.codec.Since;
import wulan.runtime.codec.TypeId;
import wulan.runtime.network.Message;
import wulan.runtime.network.Request;
import wulan.state.settings.Settings;

/** The messages between a coordinating node and the nodes that hold shards. */
public final class SearchMessages {
  private SearchMessages() {}

  /** Shards of one index, ascending. A shard's ordinal is {@code firstOrdinal} plus its number. */
  public record IndexShards(
      IndexUuid index, int firstOrdinal, @Nullable Query filter, int[] shardNumbers) {}

  /**
   * Runs {@code operation} on the listed shards of the receiving node.
   *
   * @param contextId the reader context to search, or 0 for the latest readers
   * @param readWaitNanos how long to wait for the state lease, and for a copy that is not readable
   * @param minStateVersion if positive, the search is compiled with the mappings of a cluster state
   *     that has at least this version
   * @param inSyncProof null unless the receiving node is marked offline
   * @param bootId the process that the request is for, or 0 for any. A delayed request must not
   *     open a context in a later process, whose readers have other documents
   */
  @TypeId(711)
  public record ShardsRequest(
      List<IndexShards> indices,
      long contextId,
      long readWaitNanos,
      long timeoutNanos,
      ShardsOperation operation,
      @Since(value = 3, droppable = true) long minStateVersion,
      @Since(3) @Nullable InSyncProof inSyncProof,
      @Since(value = 5, droppable = true) long bootId)
      implements Request<ShardsResponse> {}

  /**
   * Replaces the state lease of an offline node. After the search began, the master has confirmed
   * that the requested copies are in sync in the process {@code bootId}.
   *
   * @param definitions what the confirmed state has for each index, since the node may have missed
   *     changes
   */
  public record InSyncProof(long bootId, Map<IndexUuid, IndexDefinition> definitions) {}

  public record IndexDefinition(long mappingVersion, Settings settings) {}

  /** Succeeds if the receiver is the process {@code bootId}, and its loops run. */
  @TypeId(796)
  @Since(3)
  public record ProbeRequest(long bootId) implements Request<Unit> {}

  public sealed interface ShardsOperation {}

  @TypeId(1)
  public record RunQuery(EncodedShardRequest request, HitQuota quota) implements ShardsOperation {}

  @TypeId(2)
  public record CollectStatistics(EncodedShardRequest request) implements ShardsOperation {}

  /**
   * Keeps the latest readers under {@code contextId}. In a request for the readers of that context,
   * it only renews them.
   *
   * @param isTransient whether the readers serve one running search, and so are exempt from the
   *     limit of contexts
   */
  @TypeId(3)
  public record OpenContext(
      long contextId, long keepAliveNanos, @Since(value = 5, droppable = true) boolean isTransient)
      implements ShardsOperation {}

  /**
   * The answer for every requested shard that is not in {@code failures}, which is keyed by
   * ordinal.
   *
   * @param result null if every shard failed
   * @param queueLength the searches that are queued or running on the node
   * @param serviceNanos the time spent waiting for readable copies and searching, but not in the
   *     queue
   * @param copiesFiles whether the node is the source or the target of a recovery
   * @param stateVersion the version of the cluster state whose mappings the search has used, or 0
   * @param queueNanos the longest time that one of its tasks has waited for a thread, plus the lag
   *     of its search loop
   * @param importsCopies see {@link wulan.engineapi.search.NodeSearcher#isImportingCopies}
   */
  @TypeId(712)
  public record ShardsResponse(
      @Nullable ShardsResult result,
      Map<Integer, Failure> failures,
      int queueLength,
      long serviceNanos,
      boolean copiesFiles,
      @Since(value = 3, droppable = true) long stateVersion,
      @Since(value = 4, droppable = true) long queueNanos,
      @Since(value = 5, droppable = true) boolean importsCopies)
      implements Message {}

  public sealed interface ShardsResult {}

  /**
   * A node's hits and aggregations.
   *
   * @param result a {@link PartialResult}, which the coordinator decodes off its loop if it is
   *     large
   * @param resultBytes the heap that its content and aggregations take when decoded
   * @param fetchId names the retained readers, or is 0 if no hit is left to fetch
   * @param truncated whether the quota may have cut off hits that the page could need
   * @param hasDeferredHits whether the aggregations have a {@link DeferredHit}
   */
  @TypeId(1)
  public record QueryResult(
      EncodedMessage result,
      long resultBytes,
      long fetchId,
      boolean truncated,
      @Since(3) boolean hasDeferredHits)
      implements ShardsResult {}

  /**
   * As a {@link QueryResult} without deferred hits that is neither encoded nor decoded apart from
   * its message. That saves a copy of its sources at each end, and suits a result that takes
   * microseconds on an event loop.
   */
  @TypeId(4)
  @Since(4)
  public record SmallQueryResult(
      PartialResult result, long resultBytes, long fetchId, boolean truncated)
      implements ShardsResult {}

  @TypeId(2)
  public record StatisticsResult(ScoreStatistics statistics) implements ShardsResult {}

  @TypeId(3)
  public record ContextOpened() implements ShardsResult {}

  /** Fetches the hits at {@code ranks} of the {@link QueryResult} with {@code fetchId}. */
  @TypeId(708)
  public record FetchRequest(long fetchId, int[] ranks, long timeoutNanos)
      implements Request<FetchResponse> {}

  /** Fetches {@code hits} from the readers of the {@link QueryResult} with {@code fetchId}. */
  @TypeId(793)
  @Since(3)
  public record FetchTopHits(long fetchId, List<DeferredHit> hits, long timeoutNanos)
      implements Request<FetchResponse> {}

  /** The hits with their content, parallel to those of the request. */
  @TypeId(709)
  public record FetchResponse(List<Hit> hits) implements Message {}

  /** Keeps a reader context for at least {@code keepAliveNanos} from now; 0 closes it. */
  @TypeId(710)
  public record RenewContext(long contextId, long keepAliveNanos) implements Message {}
}
