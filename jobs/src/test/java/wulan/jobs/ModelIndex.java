package wulan.jobs;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import wulan.api.job.JobPosition;
import wulan.api.query.Query;
import wulan.api.write.CopyRules;
import wulan.api.write.WriteItem;
import wulan.coordinator.document.JobWrite;
import wulan.engineapi.store.Operation;
import wulan.engineapi.store.StoredDocument;
import wulan.replication.version.CopyDecision;
import wulan.replication.version.DocumentVersions;
import wulan.replication.version.ReindexConflictPolicy;
import wulan.replication.version.ReplacedRecord;
import wulan.replication.version.VersionPolicy;
import wulan.runtime.IndexUuid;
import wulan.runtime.ShardId;
import wulan.runtime.codec.FormatVersions;
import wulan.state.index.DocumentRouting;
import wulan.state.index.IndexMetadata;
import wulan.state.mapping.Mapping;
import wulan.state.settings.Settings;

/** The immutable records of one ID in an index, which only the production policies change. */
record ModelIndex(
    IndexMetadata metadata, Map<Integer, Operation> records, ReplacedRecord.Times times) {
  /** A client's write. {@code content} is null for a delete. */
  record Write(String routing, @Nullable String content, WriteItem.Condition condition) {
    WriteItem toItem() {
      return new WriteItem(
          ID,
          routing,
          content == null ? new WriteItem.Delete() : new WriteItem.Index(content.getBytes(UTF_8)),
          condition);
    }
  }

  /** A reindex, with the last sequence number of each source shard that preceded it. */
  record Reindex(long id, JobAction action, CopyRules rules, long startSeqNo) {}

  private static final String ID = "listing";

  static ModelIndex createIndex(int shardCount) {
    return new ModelIndex(
        new IndexMetadata(
            new IndexUuid(1),
            "index",
            shardCount,
            0,
            Settings.EMPTY,
            Mapping.EMPTY,
            new TreeMap<>()),
        Map.of(),
        new ReplacedRecord.Times(0, -1, -1));
  }

  ModelIndex withTimes(ReplacedRecord.Times newTimes) {
    return new ModelIndex(metadata, records, newTimes);
  }

  int computeShard(String routing) {
    return DocumentRouting.computeShardNumber(metadata, routing);
  }

  List<Operation> listLiveDocuments() {
    return records.values().stream().filter(record -> !record.isDelete()).toList();
  }

  /** Returns the sorted contents, each of which names its routing. */
  List<String> listContents() {
    return listLiveDocuments().stream()
        .map(document -> new String(document.source(), UTF_8))
        .sorted()
        .toList();
  }

  boolean acceptsWrite(Write write) {
    return VersionPolicy.findConflict(
            write.condition, write.routing, findReplaced(computeShard(write.routing)))
        == null;
  }

  /** Returns this index if {@code write} is a version conflict. */
  ModelIndex applyWrite(Write write) {
    int shardNumber = computeShard(write.routing);
    WriteItem item = write.toItem();
    return acceptsWrite(write)
        ? storeRecord(
            shardNumber,
            item.action(),
            write.routing,
            VersionPolicy.computeVersions(item, write.routing, findReplaced(shardNumber)))
        : this;
  }

  /** Returns this index after {@code reindex} has copied {@code record} into it. */
  ModelIndex mergeRecord(Reindex reindex, Operation record) {
    DocumentJob.JobStream stream =
        new DocumentJob.JobStream(
            new ShardId(metadata.uuid(), 0), new Query.Slice(0, 1), 0, reindex.startSeqNo);
    WriteItem.AdvanceCursor batch =
        new WriteItem.AdvanceCursor(
            reindex.id, 0, JobPosition.START, new long[0], null, null, null, 0);
    ModelIndex merged = this;
    for (JobWrite.Item item :
        new CopyItems(reindex.action, reindex.rules, metadata)
            .createItems(List.of(new SourceRecord(stream, record)), -1, CopyItems.Findings.NONE)) {
      if (ReindexConflictPolicy.mergeItem(
              batch, item.write(), findReplaced(item.shardNumber()), FormatVersions.getLatest())
          instanceof CopyDecision.Write write) {
        merged =
            merged.storeRecord(
                item.shardNumber(), write.action(), write.routing(), write.versions());
      }
    }
    return merged;
  }

  /** Copies the documents of {@code source} and then its tombstones, as one whole job does. */
  ModelIndex mergeIndex(Reindex reindex, ModelIndex source) {
    List<Operation> ordered = new ArrayList<>(source.listLiveDocuments());
    source.records.values().stream().filter(Operation::isDelete).forEach(ordered::add);
    ModelIndex merged = this;
    for (Operation record : ordered) {
      merged = merged.mergeRecord(reindex, record);
    }
    return merged;
  }

  private ReplacedRecord findReplaced(int shardNumber) {
    Operation record = records.get(shardNumber);
    return new ReplacedRecord(
        record == null ? null : StoredDocument.fromOperation(record, false),
        record == null ? 0 : record.seqNo() + 1,
        times);
  }

  private ModelIndex storeRecord(
      int shardNumber, WriteItem.Action action, String routing, DocumentVersions versions) {
    byte[] source =
        switch (action) {
          case WriteItem.Index index -> index.source();
          case WriteItem.Update _ -> records.get(shardNumber).source();
          default -> null;
        };
    Map<Integer, Operation> changed = new TreeMap<>(records);
    changed.put(
        shardNumber,
        versions.createOperation(
            1, findReplaced(shardNumber).seqNo(), ID, routing, source, 0, times.nowMillis()));
    return new ModelIndex(metadata, changed, times);
  }
}
