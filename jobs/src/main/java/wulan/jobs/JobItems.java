package wulan.jobs;

import org.jspecify.annotations.Nullable;
import wulan.api.write.VersionMarker;
import wulan.api.write.WriteItem;
import wulan.engineapi.store.Operation;
import wulan.replication.protocol.ScanRequest;

/**
 * Turns a document into the write that a job makes of it. This is the one place that decides what a
 * job does to a document.
 */
final class JobItems {
  private JobItems() {}

  /**
   * Returns the write of a write by query. It names the version that the search saw; if the
   * document has another by then, the primary evaluates the query on that one.
   */
  static WriteItem convertMatch(JobAction action, ScanRequest.Match match) {
    return new WriteItem(
        match.id(),
        match.routing(),
        action instanceof JobAction.Delete ? new WriteItem.Delete() : WriteItem.Update.REWRITE,
        new WriteItem.IfSeqNo(match.seqNo(), match.primaryTerm()));
  }

  /**
   * Returns the write that copies a document or a tombstone, or null if it needs no copy.
   *
   * @param replaces whether a live reindex writes a document with {@link
   *     WriteItem.CopyMode#REPLACE}
   */
  static @Nullable WriteItem convertOperation(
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
    String routing =
        switch (copy.routing()) {
          case "keep" -> operation.routing();
          case "discard" -> null;
          default -> copy.routing().substring(1);
        };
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
  static WriteItem createEviction(Operation operation) {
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
