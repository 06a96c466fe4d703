package wulan.jobs;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import wulan.api.write.CopyRules;
import wulan.api.write.CopyRules.Comparison;
import wulan.api.write.VersionHistory;
import wulan.api.write.VersionHistory.FormerRouting;
import wulan.api.write.VersionMarker;
import wulan.api.write.VersionStamp;
import wulan.api.write.WriteItem;
import wulan.api.write.WriteItem.RoutingDelete;
import wulan.coordinator.document.DocumentCoordinator;
import wulan.coordinator.document.JobWrite;
import wulan.engineapi.source.OmittedValue;
import wulan.engineapi.store.Operation;
import wulan.engineapi.store.StoredDocument;
import wulan.state.index.DocumentRouting;
import wulan.state.index.IndexMetadata;

/**
 * Turns the source's records of one ID into the writes of a reindex. The document and the delete of
 * each routing go to the destination shard of that routing, and each shard gets at most one item.
 */
record CopyItems(JobAction action, CopyRules rules, IndexMetadata destination) {
  /**
   * What a job has found out about an ID in other shards than those of its records.
   *
   * @param moved whether the destination gets or keeps a document with this ID in some shard
   * @param duplicateShards the destination's shards for which the source has two documents
   * @param mayHaveOtherRouting whether the job can have read a deleted ID under several routings
   * @param countingShard the shard that keeps the count of such an ID that a script has skipped, or
   *     -1
   */
  record Findings(
      boolean moved,
      Set<Integer> duplicateShards,
      List<WriteItem.Orphan> orphans,
      boolean mayHaveOtherRouting,
      int countingShard) {
    static final Findings NONE = new Findings(false, Set.of(), List.of(), false, -1);
  }

  /** What one shard of the destination gets. */
  private static final class ShardItem {
    final List<RoutingDelete> deletes = new ArrayList<>(0);
    @Nullable VersionMarker marker;
    WriteItem.@Nullable Orphan orphan;

    /** The document, or else the first record with a routing of this shard. */
    SourceRecord record;

    @Nullable String sourceRouting;
    boolean hasDocument;

    ShardItem(SourceRecord record, @Nullable String sourceRouting) {
      this.record = record;
      this.sourceRouting = sourceRouting;
    }
  }

  /**
   * Returns no item if the records would change nothing.
   *
   * @param records of distinct shards. Of two documents for one shard, the newer one is written
   * @param seqNo the position of the items, or -1 if their ID is
   */
  List<JobWrite.Item> createItems(List<SourceRecord> records, long seqNo, Findings findings) {
    boolean moved = findings.moved || records.stream().anyMatch(SourceRecord::isDocument);
    Map<Integer, ShardItem> itemsByShard = new TreeMap<>();
    records.forEach(record -> addRecord(itemsByShard, record));
    for (WriteItem.Orphan orphan : findings.orphans) {
      findItem(itemsByShard, records.getFirst(), orphan.routing()).orphan = orphan;
    }
    List<JobWrite.Item> items = new ArrayList<>(1);
    itemsByShard.forEach(
        (shardNumber, item) -> {
          if (item.hasDocument
              || item.marker != null
              || item.orphan != null
              || item.deletes.stream().anyMatch(delete -> hasEffect(delete, moved))) {
            boolean duplicate =
                findings.duplicateShards.contains(shardNumber)
                    || (!item.hasDocument
                        && findings.mayHaveOtherRouting
                        && findings.countingShard != shardNumber);
            items.add(new JobWrite.Item(shardNumber, seqNo, createWrite(item, moved, duplicate)));
          }
        });
    return items;
  }

  private void addRecord(Map<Integer, ShardItem> itemsByShard, SourceRecord record) {
    Operation operation = record.operation();
    StoredDocument stored = StoredDocument.fromOperation(operation, false);
    ShardItem item = findItem(itemsByShard, record, operation.routing());
    item.marker = VersionMarker.selectNewer(item.marker, operation.marker());
    if (record.isDocument()) {
      if (!item.hasDocument
          || operation.externalVersion() > item.record.operation().externalVersion()) {
        item.record = record;
        item.sourceRouting = operation.routing();
        item.hasDocument = true;
      }
    } else if (!operation.isDelete() && operation.externalVersion() >= 0) {
      item.marker =
          VersionMarker.selectNewer(
              item.marker,
              VersionMarker.ofExcluded(stored.getStamp(), record.stream().shardId().index()));
    } else if (operation.isDelete() && !stored.isPlaceholder()) {
      VersionStamp stamp =
          rules.deletes() == CopyRules.Deletes.APPLY ? getCopiedStamp(stored) : stored.getStamp();
      item.deletes.add(new RoutingDelete(operation.routing(), stamp, record.getChangeSeqNo()));
    }
    for (FormerRouting former : stored.listFormerRoutings(Long.MIN_VALUE)) {
      findItem(itemsByShard, record, former.routing())
          .deletes
          .add(new RoutingDelete(former.routing(), former.stamp(), record.getChangeSeqNo()));
    }
  }

  private ShardItem findItem(
      Map<Integer, ShardItem> itemsByShard, SourceRecord record, @Nullable String sourceRouting) {
    return itemsByShard.computeIfAbsent(
        computeShardNumber(record.operation().id(), sourceRouting),
        _ -> new ShardItem(record, sourceRouting));
  }

  /** Returns the destination's shard for a record of the source. */
  int computeShardNumber(String id, @Nullable String sourceRouting) {
    return DocumentRouting.computeShardNumber(
        destination, requireNonNullElse(action.convertRouting(sourceRouting), id));
  }

  /**
   * A delete without an external version refuses no event, so it can only remove a document, or the
   * count of one that a script has skipped.
   */
  private boolean hasEffect(RoutingDelete delete, boolean moved) {
    return delete.stamp().hasExternalVersion()
        || rules.deletes() == CopyRules.Deletes.APPLY
        || ((moved || action.script() != null) && delete.sourceSeqNo() >= 0);
  }

  private WriteItem createWrite(ShardItem item, boolean moved, boolean duplicate) {
    Operation operation = item.record.operation();
    StoredDocument stored = StoredDocument.fromOperation(operation, false);
    VersionHistory.Copy lastCopy = stored.findCopy();
    String routing = action.convertRouting(item.sourceRouting);
    if (item.hasDocument && routing == null && destination.mapping().isRoutingRequired()) {
      throw DocumentCoordinator.createRoutingMissing(destination, operation.id());
    }
    return new WriteItem(
        operation.id(),
        routing,
        item.hasDocument
            ? new WriteItem.Index(requireNonNull(operation.source()))
            : new WriteItem.Delete(),
        new WriteItem.Merged(
            rules,
            item.sourceRouting,
            operation.version(),
            item.hasDocument ? getCopiedStamp(stored) : VersionStamp.NONE,
            item.record.getChangeSeqNo(),
            item.deletes,
            item.marker,
            rules.comparison() == Comparison.MIRROR ? stored.findClientStamp() : null,
            moved,
            item.hasDocument
                ? operation.omittedValues().stream().map(OmittedValue::toPlaceholder).toList()
                : List.of(),
            duplicate,
            item.orphan,
            rules.comparison() == Comparison.MIRROR && lastCopy != null
                ? lastCopy.sourceIndex()
                : null));
  }

  /**
   * With an external {@code version_type}, {@code _version} replaces a missing external version.
   */
  private VersionStamp getCopiedStamp(StoredDocument stored) {
    boolean external =
        rules.comparison() == Comparison.EXTERNAL || rules.comparison() == Comparison.EXTERNAL_GTE;
    return external && stored.externalVersion() < 0
        ? VersionStamp.ofEvent(stored.version())
        : stored.getStamp();
  }
}
