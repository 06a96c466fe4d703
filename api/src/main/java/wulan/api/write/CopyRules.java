package wulan.api.write;

import wulan.runtime.codec.Since;
import wulan.runtime.codec.TypeId;

/**
 * How a reindex treats the records of its destination.
 *
 * @param reroutes whether {@code dest.routing} replaces the routings of the source, which then
 *     identify no live document of the destination
 * @param readsOneIndex whether two documents with one ID can differ only by their routing
 * @param reportsOutdatedCopies whether it is a version conflict if the job excludes a document of
 *     which the destination has an older copy from another index
 */
public record CopyRules(
    Comparison comparison,
    Deletes deletes,
    boolean reroutes,
    boolean readsOneIndex,
    @Since(value = 5, droppable = true) boolean reportsOutdatedCopies) {
  /** Which records of the destination a copy replaces. */
  public enum Comparison {
    /** Older and equal stamps, and a client's write with an equal external version. */
    @TypeId(0)
    DEFAULT,
    /** Older stamps. A record without an external version is compared by {@code _version}. */
    @TypeId(1)
    EXTERNAL,
    /** Like {@link #DEFAULT}, but a record without an external version is compared too. */
    @TypeId(2)
    EXTERNAL_GTE,
    /** All. */
    @TypeId(3)
    OVERWRITE,
    /** All of the same routing, and {@code _version} is stored unchanged: a live reindex. */
    @TypeId(4)
    MIRROR,
    /** Like {@link #DEFAULT}, but no live document. */
    @TypeId(5)
    CREATE
  }

  /** What a copied delete does to an older live document of its routing. */
  public enum Deletes {
    @TypeId(0)
    IGNORE,
    /** It is a version conflict if both have an external version, and is otherwise ignored. */
    @TypeId(1)
    REPORT,
    @TypeId(2)
    APPLY
  }
}
