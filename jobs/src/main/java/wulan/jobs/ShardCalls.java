package wulan.jobs;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import wulan.api.document.SourceFilter;
import wulan.engineapi.store.Operation;
import wulan.replication.protocol.ScanRequest;
import wulan.replication.protocol.ScanResponse;
import wulan.replication.protocol.SummaryRequest;
import wulan.runtime.Callback;
import wulan.runtime.IndexUuid;
import wulan.runtime.ShardId;
import wulan.runtime.WulanException;
import wulan.state.ClusterState;
import wulan.state.index.IndexState;

/** Reads from the primaries of several shards. Data loop only. */
final class ShardCalls<R> {
  private static final int MAX_CONCURRENT_CALL_COUNT = 256;

  private final List<ShardId> shards;
  private final BiConsumer<ShardId, Callback<R>> call;
  private final Callback<Map<ShardId, R>> callback;
  private final Map<ShardId, R> responses = new LinkedHashMap<>();
  private int startedCount;
  private boolean failed;

  private ShardCalls(
      List<ShardId> shards,
      BiConsumer<ShardId, Callback<R>> call,
      Callback<Map<ShardId, R>> callback) {
    this.shards = shards;
    this.call = call;
    this.callback = callback;
  }

  /** Returns the shards of an index; none if it does not exist. */
  static List<ShardId> listShards(ClusterState state, IndexUuid uuid) {
    IndexState index = state.getIndex(uuid);
    return IntStream.range(0, index == null ? 0 : index.shards().size())
        .mapToObj(number -> new ShardId(uuid, number))
        .toList();
  }

  /** Returns the failure of a job that has missed a delete in {@code shardId}. */
  static WulanException createDroppedTombstoneFailure(ShardId shardId) {
    return new WulanException(
        409,
        "illegal_state_exception",
        "shard %s has dropped a tombstone that was not copied; raise [index.gc_deletes] and start again"
            .formatted(shardId));
  }

  static void summarizeShards(
      JobContext context,
      List<ShardId> shards,
      long jobId,
      Callback<Map<ShardId, SummaryRequest.Summary>> callback) {
    callShards(
        shards,
        (shardId, reply) ->
            summarizeShard(context, shardId, jobId, JobContext.CALL_TIMEOUT_NANOS, reply),
        callback);
  }

  static void summarizeShard(
      JobContext context,
      ShardId shardId,
      long jobId,
      long timeoutNanos,
      Callback<SummaryRequest.Summary> callback) {
    context
        .documents()
        .callPrimary(
            shardId,
            timeoutNanos,
            (version, remainingNanos) ->
                new SummaryRequest(version, remainingNanos, shardId, jobId),
            callback);
  }

  static void scanShard(
      JobContext context,
      ShardId shardId,
      ScanRequest.Selection selection,
      int maxCount,
      Callback<ScanResponse> callback) {
    context
        .documents()
        .callPrimary(
            shardId,
            JobContext.CALL_TIMEOUT_NANOS,
            (version, timeoutNanos) ->
                new ScanRequest(
                    version,
                    timeoutNanos,
                    shardId,
                    selection.advanceTime(JobContext.CALL_TIMEOUT_NANOS - timeoutNanos),
                    maxCount),
            callback.onResult(
                response -> {
                  try {
                    context.scanListener().accept(response.estimateBytes());
                  } catch (WulanException rejection) {
                    callback.onFailure(rejection);
                    return;
                  }
                  callback.onSuccess(response);
                }));
  }

  /** A document, whose source is not meaningful, or a tombstone. */
  record Header(ShardId shardId, Operation operation) {}

  /** Passes on the records that {@code shards} have of {@code ids}, by ID. */
  static void readHeaders(
      JobContext context,
      List<ShardId> shards,
      Collection<String> ids,
      Callback<Map<String, List<Header>>> callback) {
    ScanRequest.Records selection =
        new ScanRequest.Records(List.copyOf(ids), null, SourceFilter.NONE, Integer.MAX_VALUE, true);
    ShardCalls.<ScanResponse>callShards(
        ids.isEmpty() ? List.of() : shards,
        (shardId, reply) -> scanShard(context, shardId, selection, ids.size(), reply),
        callback.onResult(
            responses -> {
              Map<String, List<Header>> headers = new LinkedHashMap<>();
              responses.forEach(
                  (shardId, response) -> {
                    for (Operation operation : response.operations()) {
                      headers
                          .computeIfAbsent(operation.id(), _ -> new ArrayList<>())
                          .add(new Header(shardId, operation));
                    }
                  });
              callback.onSuccess(headers);
            }));
  }

  /** Runs {@code call} for each of the distinct {@code shards}. Fails with the first that fails. */
  static <R> void callShards(
      List<ShardId> shards,
      BiConsumer<ShardId, Callback<R>> call,
      Callback<Map<ShardId, R>> callback) {
    ShardCalls<R> calls = new ShardCalls<>(shards, call, callback);
    if (shards.isEmpty()) {
      callback.onSuccess(Map.of());
    }
    for (int i = 0; i < MAX_CONCURRENT_CALL_COUNT; i++) {
      calls.startNextCall();
    }
  }

  private void startNextCall() {
    if (failed || startedCount == shards.size()) {
      return;
    }
    ShardId shardId = shards.get(startedCount++);
    call.accept(
        shardId,
        Callback.createCallback(
            response -> {
              responses.put(shardId, response);
              if (responses.size() == shards.size()) {
                callback.onSuccess(responses);
              }
              startNextCall();
            },
            failure -> {
              if (!failed) {
                failed = true;
                callback.onFailure(failure);
              }
            }));
  }
}
