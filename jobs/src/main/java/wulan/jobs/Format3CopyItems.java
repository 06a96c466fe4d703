package wulan.jobs;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.api.write.VersionMarker;
import wulan.api.write.WriteItem;
import wulan.coordinator.document.DocumentCoordinator;
import wulan.coordinator.document.JobWrite;
import wulan.engineapi.store.Operation;
import wulan.state.index.DocumentRouting;
import wulan.state.index.IndexMetadata;

/**
 * Turns the operations of a source shard into the writes of a reindex that was planned in format
 * version 3. Delete it once a rolling upgrade starts from format version 4.
 */
record Format3CopyItems(
    DocumentJob job,
    JobMessages.RunBatch request,
    IndexMetadata source,
    IndexMetadata destination) {
  /** Returns the writes of {@code operation}, whose position is {@code seqNo}, or its ID if -1. */
  List<JobWrite.Item> createItems(Operation operation, long seqNo) {
    boolean changed = operation.seqNo() > job.streams().get(request.streamIndex()).startSeqNo();
    WriteItem item = convertOperation(job, operation, changed);
    if (item == null) {
      return List.of();
    }
    String routing = item.routing();
    if (routing == null && destination.mapping().isRoutingRequired() && !operation.isDelete()) {
      throw DocumentCoordinator.createRoutingMissing(destination, item.id());
    }
    int shardNumber =
        DocumentRouting.computeShardNumber(destination, requireNonNullElse(routing, item.id()));
    List<JobWrite.Item> items = new ArrayList<>(1);
    items.add(new JobWrite.Item(shardNumber, seqNo, item));
    // A later operation can have replaced a copied version whose routing leads to another shard.
    boolean evicts =
        changed
            && (routing != null || request.evictsUnrouted())
            && job.parameters().action() instanceof JobAction.Mirror
            && (source.shardCount() != destination.shardCount()
                || DocumentRouting.getRoutingShardCount(source)
                    != DocumentRouting.getRoutingShardCount(destination));
    for (int number = 0; evicts && number < destination.shardCount(); number++) {
      if (number != shardNumber) {
        items.add(new JobWrite.Item(number, seqNo, createEviction(operation)));
      }
    }
    return items;
  }

  /**
   * Returns the write that copies a document or a tombstone, or null if it needs no copy.
   *
   * @param replaces whether a live reindex writes a document with {@link
   *     WriteItem.CopyMode#REPLACE}
   */
  private static @Nullable WriteItem convertOperation(
      DocumentJob job, Operation operation, boolean replaces) {
    byte[] source = operation.source();
    if (!(job.parameters().action() instanceof JobAction.Copy copy)) {
      return new WriteItem(
          operation.id(),
          operation.routing(),
          source == null ? new WriteItem.Delete() : new WriteItem.Index(source),
          copyVersions(
              operation,
              replaces && source != null ? WriteItem.CopyMode.REPLACE : WriteItem.CopyMode.MIRROR));
    }
    String routing = copy.convertRouting(operation.routing());
    if (source != null) {
      WriteItem.Action action =
          copy.createOnly() ? new WriteItem.Create(source) : new WriteItem.Index(source);
      return new WriteItem(
          operation.id(), routing, action, createCondition(copy.versionType(), operation));
    }
    // Otherwise a live document of the destination can have another origin.
    boolean deletes =
        job.readsWholeIndex()
            && operation.externalVersion() >= 0
            && !copy.createOnly()
            && copy.versionType() != JobAction.VersionType.INTERNAL
            && copy.routing().equals("keep");
    // A tombstone without an external version or a marker refuses no write.
    return operation.externalVersion() < 0 && operation.marker() == null
        ? null
        : new WriteItem(
            operation.id(),
            routing,
            new WriteItem.Delete(),
            copyVersions(
                operation, deletes ? WriteItem.CopyMode.KEEP_NEWER : WriteItem.CopyMode.KEEP_LIVE));
  }

  /**
   * Returns the delete of the copy that an earlier routing of the document put in another shard.
   */
  private static WriteItem createEviction(Operation operation) {
    return new WriteItem(
        operation.id(),
        operation.routing(),
        new WriteItem.Delete(),
        new WriteItem.Copied(
            operation.version(),
            operation.externalVersion(),
            WriteItem.CopyMode.EVICT,
            operation.externalWrite(),
            operation.isDelete()
                ? operation.marker()
                : VersionMarker.removeOrigin(operation.externalVersion(), operation.marker())));
  }

  private static WriteItem.Condition createCondition(
      JobAction.VersionType type, Operation operation) {
    return switch (type) {
      case UNSET -> copyVersions(operation, WriteItem.CopyMode.KEEP_NEWER);
      case INTERNAL -> copyVersions(operation, WriteItem.CopyMode.OVERWRITE);
      case EXTERNAL, EXTERNAL_GTE ->
          WriteItem.ExternalVersion.createForCopy(
              operation.version(),
              operation.externalVersion(),
              type == JobAction.VersionType.EXTERNAL_GTE,
              operation.externalWrite());
    };
  }

  private static WriteItem.Copied copyVersions(Operation operation, WriteItem.CopyMode mode) {
    return new WriteItem.Copied(
        operation.version(),
        operation.externalVersion(),
        mode,
        operation.externalWrite(),
        operation.marker());
  }
}
