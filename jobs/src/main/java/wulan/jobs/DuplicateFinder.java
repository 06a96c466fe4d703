package wulan.jobs;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import wulan.api.document.SourceFilter;
import wulan.engineapi.store.Operation;
import wulan.jobs.DocumentJob.JobStream;
import wulan.replication.protocol.ScanRequest;
import wulan.replication.protocol.ScanResponse;
import wulan.runtime.Callback;
import wulan.runtime.Nanos;
import wulan.runtime.ShardId;
import wulan.state.index.DocumentRouting;
import wulan.state.index.IndexMetadata;

/**
 * Finds the edited documents of a reindex's first pass whose ID is also live in another source
 * shard, for the same shard of the destination. The destination reports two such documents only if
 * both precede the job, because a later one can be the result of a routing change. A client can
 * also create the new routing before it deletes the former one, so a pair counts only if it lasts
 * for {@link #MAX_MOVE_NANOS}. Data loop only.
 */
record DuplicateFinder(
    JobContext context, DocumentJob job, JobStream stream, IndexMetadata destination) {
  private static final long MAX_MOVE_NANOS = Nanos.ofSeconds(1);

  /** Passes on the IDs of those {@code documents} of {@link #stream} that have a duplicate. */
  void findDuplicates(List<Operation> documents, Callback<Set<String>> callback) {
    Map<String, Operation> edits = new HashMap<>();
    documents.stream().filter(this::isEdited).forEach(edit -> edits.put(edit.id(), edit));
    List<ShardId> shards = List.copyOf(job.findShardStreams(stream.shardId().index()).keySet());
    readDocuments(
        shards.stream().filter(shardId -> !shardId.equals(stream.shardId())).toList(),
        edits.keySet(),
        JobContext.continueWith(
            callback,
            others -> {
              Map<String, List<Located>> pairs = new HashMap<>();
              for (Located other : others) {
                Operation edit = edits.getOrDefault(other.document().id(), other.document());
                if (computeShardNumber(edit) == computeShardNumber(other.document())) {
                  pairs
                      .computeIfAbsent(
                          edit.id(),
                          _ -> new ArrayList<>(List.of(new Located(stream.shardId(), edit))))
                      .add(other);
                }
              }
              if (pairs.isEmpty()) {
                callback.onSuccess(Set.of());
              } else {
                context
                    .scheduler()
                    .scheduleTask(MAX_MOVE_NANOS, () -> confirmPairs(shards, pairs, callback));
              }
            }));
  }

  private record Located(ShardId shardId, Operation document) {
    /** Returns whether {@code later} is this document, which has not been deleted in between. */
    boolean isContinuedBy(Located later) {
      return shardId.equals(later.shardId) && !later.document.isRecreatedAfter(document.seqNo());
    }
  }

  /** Returns whether {@code document} can have replaced one that preceded the job. */
  private boolean isEdited(Operation document) {
    return document.seqNo() > stream.startSeqNo()
        && !document.isRecreatedAfter(stream.startSeqNo())
        && (document.version() > 1 || document.externalVersion() >= 0);
  }

  private void confirmPairs(
      List<ShardId> shards, Map<String, List<Located>> pairs, Callback<Set<String>> callback) {
    readDocuments(
        shards,
        pairs.keySet(),
        JobContext.continueWith(
            callback,
            current -> {
              Map<String, Long> liveCounts =
                  current.stream()
                      .filter(
                          later ->
                              pairs.getOrDefault(later.document().id(), List.of()).stream()
                                  .anyMatch(earlier -> earlier.isContinuedBy(later)))
                      .collect(
                          Collectors.groupingBy(
                              later -> later.document().id(), Collectors.counting()));
              liveCounts.values().removeIf(count -> count < 2);
              callback.onSuccess(liveCounts.keySet());
            }));
  }

  /** Reads the live documents of {@code ids}, without their sources. */
  private void readDocuments(
      List<ShardId> shards, Set<String> ids, Callback<List<Located>> callback) {
    ScanRequest.Records selection =
        new ScanRequest.Records(
            List.copyOf(ids), null, SourceFilter.NONE, Integer.MAX_VALUE, false);
    ShardCalls.<ScanResponse>callShards(
        ids.isEmpty() ? List.of() : shards,
        (shardId, reply) -> ShardCalls.scanShard(context, shardId, selection, ids.size(), reply),
        JobContext.continueWith(
            callback,
            responses -> {
              List<Located> documents = new ArrayList<>();
              responses.forEach(
                  (shardId, response) ->
                      response.operations().stream()
                          .filter(operation -> !operation.isDelete())
                          .forEach(operation -> documents.add(new Located(shardId, operation))));
              callback.onSuccess(documents);
            }));
  }

  private int computeShardNumber(Operation document) {
    String routing = job.parameters().action().convertRouting(document.routing());
    return DocumentRouting.computeShardNumber(
        destination, requireNonNullElse(routing, document.id()));
  }
}
