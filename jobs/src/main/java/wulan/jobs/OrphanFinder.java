package wulan.jobs;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import wulan.api.write.CopyRules;
import wulan.api.write.VersionStamp;
import wulan.api.write.WriteItem.Orphan;
import wulan.engineapi.store.Operation;
import wulan.engineapi.store.StoredDocument;
import wulan.jobs.ShardCalls.Header;
import wulan.runtime.Callback;
import wulan.runtime.IndexUuid;
import wulan.state.ClusterState;
import wulan.state.index.IndexMetadata;
import wulan.state.index.IndexState;

/**
 * Finds the {@link Orphan}s of a reindex's destination. A record of format version 3 lists no
 * former routing, so its delete does not reach the copy of one, and such a copy looks like a
 * client's write. The finder therefore reads an ID from every shard of the destination. Data loop
 * only.
 */
record OrphanFinder(JobContext context, IndexUuid source, IndexMetadata destination) {
  /** Returns whether the destination can have an orphan that a job with {@code rules} acts on. */
  boolean isNeeded(CopyRules rules) {
    return switch (rules.deletes()) {
      case IGNORE -> false;
      case REPORT -> destination.precedesStamps();
      case APPLY -> hasEarlierSource() || destination.precedesStamps() || canHaveMirroredCopies();
    };
  }

  /** The destination can have got an earlier state of such a source, as from its snapshot. */
  private boolean hasEarlierSource() {
    return context.requireIndex(source).precedesStamps();
  }

  /**
   * Returns whether a live reindex can have given the destination a copy of format version 3 from
   * the source. A source without such records lists each routing that it has deleted.
   */
  private boolean canHaveMirroredCopies() {
    return mayHaveUnstampedRecords(destination.uuid()) && mayHaveUnstampedRecords(source);
  }

  private boolean mayHaveUnstampedRecords(IndexUuid uuid) {
    IndexState index = context.clusterView().getState().getIndex(uuid);
    return index != null && index.mayHaveUnstampedRecords();
  }

  /** Passes on the orphans by ID. {@code recordsById} has the records that the batch copies. */
  void findOrphans(
      Map<String, List<SourceRecord>> recordsById, Callback<Map<String, List<Orphan>>> callback) {
    ShardCalls.readHeaders(
        context,
        ShardCalls.listShards(context.clusterView().getState(), destination.uuid()),
        recordsById.keySet(),
        JobContext.continueWith(
            callback,
            headers -> {
              Map<String, List<Operation>> candidatesById = new LinkedHashMap<>();
              recordsById.forEach(
                  (id, records) -> {
                    for (Header header : headers.getOrDefault(id, List.of())) {
                      if (isCandidate(header.operation(), records)) {
                        candidatesById
                            .computeIfAbsent(id, _ -> new ArrayList<>())
                            .add(header.operation());
                      }
                    }
                  });
              checkCandidates(candidatesById, recordsById, callback);
            }));
  }

  /** A live reindex has stored each record of format version 3 as a client's write. */
  private boolean isCandidate(Operation copy, List<SourceRecord> records) {
    StoredDocument stored = StoredDocument.fromOperation(copy, false);
    return !copy.isDelete()
        && (stored.findCopy() == null
            ? destination.precedesStamps()
            : stored.getStamp().equals(stored.findClientStamp())
                ? canHaveMirroredCopies()
                : hasEarlierSource())
        && records.stream().noneMatch(record -> isLive(record.operation(), copy.routing()));
  }

  private void checkCandidates(
      Map<String, List<Operation>> candidatesById,
      Map<String, List<SourceRecord>> recordsById,
      Callback<Map<String, List<Orphan>>> callback) {
    ClusterState state = context.clusterView().getState();
    ShardCalls.readHeaders(
        context,
        ShardCalls.listShards(state, context.requireIndex(source).uuid()),
        candidatesById.keySet(),
        JobContext.continueWith(
            callback,
            headers -> {
              Map<String, List<Orphan>> orphansById = new HashMap<>();
              candidatesById.forEach(
                  (id, candidates) -> {
                    List<Operation> current =
                        headers.getOrDefault(id, List.of()).stream()
                            .map(Header::operation)
                            .toList();
                    List<SourceRecord> copied = recordsById.getOrDefault(id, List.of());
                    orphansById.put(
                        id,
                        candidates.stream()
                            .filter(copy -> isOrphan(copy.routing(), current, copied))
                            .map(copy -> createOrphan(copy, current))
                            .toList());
                  });
              callback.onSuccess(orphansById);
            }));
  }

  /** If another shard's record has the delete of {@code routing}, that shard's stream decides. */
  private static boolean isOrphan(
      @Nullable String routing, List<Operation> current, List<SourceRecord> copied) {
    return current.stream().noneMatch(record -> isLive(record, routing))
        && (copied.stream().anyMatch(record -> listsDelete(record.operation(), routing))
            || current.stream().noneMatch(record -> listsDelete(record, routing)));
  }

  private static Orphan createOrphan(Operation copy, List<Operation> sourceRecords) {
    return new Orphan(
        copy.routing(),
        getStamp(copy),
        sourceRecords.stream()
            .map(OrphanFinder::getStamp)
            .reduce(VersionStamp.NONE, VersionStamp::selectNewer));
  }

  private static boolean isLive(Operation record, @Nullable String routing) {
    return !record.isDelete() && Objects.equals(record.routing(), routing);
  }

  private static boolean listsDelete(Operation record, @Nullable String routing) {
    return (record.isDelete() && Objects.equals(record.routing(), routing))
        || StoredDocument.fromOperation(record, false).listFormerRoutings(Long.MIN_VALUE).stream()
            .anyMatch(former -> Objects.equals(former.routing(), routing));
  }

  private static VersionStamp getStamp(Operation record) {
    return StoredDocument.fromOperation(record, false).getStamp();
  }
}
