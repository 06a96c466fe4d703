package wulan.replication.version;

import org.jspecify.annotations.Nullable;
import wulan.api.write.WriteItem;
import wulan.runtime.WulanException;

/** What a destination shard does with one item of a reindex. */
public sealed interface CopyDecision {
  CopyDecision SKIP = new Skip();

  /** The shard has the item's record already, or does not need it. */
  record Skip() implements CopyDecision {}

  /** A version conflict, which the job counts. */
  record Conflict(String reason) implements CopyDecision {}

  /** An unconditional write with exactly {@code routing} and {@code versions}. */
  record Write(
      WriteItem.Action action,
      @Nullable String routing,
      DocumentVersions versions,
      Counting counting)
      implements CopyDecision {}

  /** How a write changes the counts of its job, which counts each document once. */
  enum Counting {
    /** It counts as created, updated or deleted. A tombstone of no live document does not count. */
    BY_RESULT,
    /** It changes only versions, or a document that the job has counted. */
    NONE,
    /** It removes a document that the job has created, and creates again in another shard. */
    RETRACTION
  }

  /** Returns the failure of a live reindex whose source has two live documents with one ID. */
  static WulanException createDuplicateFailure(WriteItem item, @Nullable String otherRouting) {
    return WulanException.createIllegalArgument(
        "the source has two documents [%s], with the routings [%s] and [%s], which belong to one shard of the destination"
            .formatted(item.id(), otherRouting, item.routing()));
  }
}
