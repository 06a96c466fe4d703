package wulan.jobs;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import wulan.api.document.SourceFilter;
import wulan.api.query.Query;
import wulan.api.write.WriteFilter;
import wulan.engineapi.store.Operation;
import wulan.replication.protocol.ScanRequest;
import wulan.replication.protocol.ScanResponse;
import wulan.runtime.Callback;
import wulan.runtime.ShardId;

/**
 * Reads the records of some IDs from every shard of a source index, to find the documents that have
 * changed their routing. The shards answer at different times, so one round can miss a document
 * that moves meanwhile. An ID without a live document is therefore read until two rounds find the
 * same tombstones; it was then deleted in all shards at one time. Single use; data loop only.
 */
final class RecordLocator {
  private static final int MAX_ROUND_COUNT = 8;

  /** Bounds the sources of one round, apart from the first document of each shard. */
  private static final int MAX_ROUND_BYTES = 4 << 20;

  private record RecordKey(ShardId shardId, long seqNo) {}

  private final JobContext context;
  private final Map<ShardId, DocumentJob.JobStream> streams;
  private final @Nullable Query filter;
  private final LongSupplier clock;
  private final SourceFilter sourceFilter;
  private final Callback<Map<String, List<SourceRecord>>> callback;
  private final Map<String, Set<RecordKey>> previousChanges = new HashMap<>();
  private final Map<String, List<SourceRecord>> locatedRecords = new HashMap<>();

  /**
   * @param streams a stream of each shard to read
   * @param filter a document that it excludes is returned as a header
   * @param callback gets the records by ID. It lacks the IDs that exceeded the limits above
   */
  RecordLocator(
      JobContext context,
      Map<ShardId, DocumentJob.JobStream> streams,
      @Nullable Query filter,
      LongSupplier clock,
      SourceFilter sourceFilter,
      Callback<Map<String, List<SourceRecord>>> callback) {
    this.context = context;
    this.streams = streams;
    this.filter = filter;
    this.clock = clock;
    this.sourceFilter = sourceFilter;
    this.callback = callback;
  }

  /**
   * Each of {@code changes} stands for a first round: a document that was live in another shard
   * when the change was read has left a record there.
   */
  void locateRecords(List<SourceRecord> changes) {
    changes.forEach(
        change -> previousChanges.put(change.operation().id(), listChanges(List.of(change))));
    runRound(changes.stream().map(change -> change.operation().id()).toList(), 0);
  }

  private void runRound(List<String> ids, int roundIndex) {
    if (ids.isEmpty() || roundIndex == MAX_ROUND_COUNT) {
      callback.onSuccess(locatedRecords);
      return;
    }
    ScanRequest.Records selection =
        new ScanRequest.Records(
            ids,
            filter == null ? null : new WriteFilter(filter, clock.getAsLong()),
            sourceFilter,
            MAX_ROUND_BYTES / streams.size(),
            false);
    ShardCalls.<ScanResponse>callShards(
        List.copyOf(streams.keySet()),
        (shardId, reply) -> ShardCalls.scanShard(context, shardId, selection, ids.size(), reply),
        JobContext.continueWith(
            callback, responses -> runRound(compareRound(ids, responses), roundIndex + 1)));
  }

  /** Returns the IDs that need another round. */
  private List<String> compareRound(List<String> ids, Map<ShardId, ScanResponse> responses) {
    Map<String, List<SourceRecord>> recordsById = new HashMap<>();
    int readCount = ids.size();
    for (Map.Entry<ShardId, DocumentJob.JobStream> stream : streams.entrySet()) {
      ScanResponse response = requireNonNull(responses.get(stream.getKey()));
      readCount = Math.min(readCount, ids.indexOf(response.end().id()) + 1);
      for (Operation operation : response.operations()) {
        recordsById
            .computeIfAbsent(operation.id(), _ -> new ArrayList<>())
            .add(new SourceRecord(stream.getValue(), operation));
      }
    }
    List<String> pendingIds = new ArrayList<>();
    for (String id : ids.subList(0, readCount)) {
      List<SourceRecord> records = recordsById.getOrDefault(id, List.of());
      Set<RecordKey> changes = listChanges(records);
      if (records.stream().anyMatch(record -> !record.operation().isDelete())
          || changes.equals(previousChanges.put(id, changes))) {
        locatedRecords.put(id, records);
      } else {
        pendingIds.add(id);
      }
    }
    return pendingIds;
  }

  private static Set<RecordKey> listChanges(List<SourceRecord> records) {
    return records.stream()
        .filter(SourceRecord::isChanged)
        .map(record -> new RecordKey(record.stream().shardId(), record.operation().seqNo()))
        .collect(Collectors.toSet());
  }
}
