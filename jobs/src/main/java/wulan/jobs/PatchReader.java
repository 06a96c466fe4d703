package wulan.jobs;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import wulan.api.document.SourceFilter;
import wulan.api.job.JobPosition;
import wulan.engineapi.store.Operation;
import wulan.replication.protocol.ScanRequest;
import wulan.replication.protocol.ScanResponse;
import wulan.runtime.Callback;
import wulan.runtime.ShardId;
import wulan.state.index.DocumentRouting;
import wulan.state.index.IndexMetadata;

/**
 * Completes a live reindex's scan whose documents omit their large values. A document stays a patch
 * if its copy has all of those values, so that copying a price update costs about as much as the
 * update. Any other is read again with its whole source. Data loop only.
 */
record PatchReader(JobContext context, ShardId source, IndexMetadata destination) {
  private static final int MAX_WHOLE_BYTES = 4 << 20;

  /** Passes on a prefix of {@code scan}, without the documents that have changed again since. */
  void completeScan(ScanResponse scan, Callback<ScanResponse> callback) {
    Map<ShardId, List<String>> idsByShard = new LinkedHashMap<>();
    for (Operation operation : scan.operations()) {
      if (operation.isPatch()) {
        String routing = requireNonNullElse(operation.routing(), operation.id());
        ShardId shardId =
            new ShardId(
                destination.uuid(), DocumentRouting.computeShardNumber(destination, routing));
        idsByShard.computeIfAbsent(shardId, _ -> new ArrayList<>()).add(operation.id());
      }
    }
    ShardCalls.<ScanResponse>callShards(
        List.copyOf(idsByShard.keySet()),
        (shardId, reply) ->
            readRecords(shardId, requireNonNull(idsByShard.get(shardId)), true, reply),
        JobContext.continueWith(
            callback,
            responses -> {
              Map<String, Operation> copies = new HashMap<>();
              responses.values().forEach(response -> copies.putAll(indexById(response)));
              readMissingValues(scan, copies, callback);
            }));
  }

  private void readMissingValues(
      ScanResponse scan, Map<String, Operation> copies, Callback<ScanResponse> callback) {
    List<String> ids =
        scan.operations().stream()
            .filter(operation -> !operation.canPatch(copies.get(operation.id())))
            .map(Operation::id)
            .toList();
    if (ids.isEmpty()) {
      callback.onSuccess(scan);
      return;
    }
    readRecords(
        source,
        ids,
        false,
        JobContext.continueWith(
            callback, wholes -> callback.onSuccess(replacePatches(scan, copies, wholes))));
  }

  /** A document with another sequence number has a later position in the stream. */
  private static ScanResponse replacePatches(
      ScanResponse scan, Map<String, Operation> copies, ScanResponse wholes) {
    Map<String, Operation> wholesById = indexById(wholes);
    List<Operation> operations = new ArrayList<>();
    for (Operation operation : scan.operations()) {
      Operation whole = wholesById.get(operation.id());
      if (operation.canPatch(copies.get(operation.id()))) {
        operations.add(operation);
      } else if (whole != null && whole.seqNo() == operation.seqNo()) {
        operations.add(operation.withSource(whole.getPartialSource()));
      }
      if (!wholes.complete() && operation.id().equals(wholes.end().id())) {
        return scan.withOperations(operations, JobPosition.ofSeqNo(operation.seqNo()), false);
      }
    }
    return scan.withOperations(operations, scan.end(), scan.complete());
  }

  private void readRecords(
      ShardId shardId, List<String> ids, boolean omitsValues, Callback<ScanResponse> callback) {
    ShardCalls.scanShard(
        context,
        shardId,
        new ScanRequest.Records(ids, null, SourceFilter.ALL, MAX_WHOLE_BYTES, omitsValues),
        ids.size(),
        callback);
  }

  private static Map<String, Operation> indexById(ScanResponse response) {
    Map<String, Operation> operationsById = new HashMap<>();
    response.operations().forEach(operation -> operationsById.put(operation.id(), operation));
    return operationsById;
  }
}
