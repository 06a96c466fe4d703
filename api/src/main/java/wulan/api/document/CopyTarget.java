package wulan.api.document;

import org.jspecify.annotations.Nullable;
import wulan.api.write.WriteItem;
import wulan.runtime.Failure;
import wulan.runtime.codec.TypeId;

/**
 * The {@code dest} object of a reindex: where documents and tombstones are copied to, and how their
 * versions are compared there.
 *
 * @param index an index or alias name
 * @param routing {@code keep}, {@code discard} or {@code =value}
 */
public record CopyTarget(
    String index,
    boolean createOnly,
    VersionType versionType,
    String routing,
    boolean requireAlias) {
  /** The {@code version_type} parameter. */
  public enum VersionType {
    /** Overwrites every document that has no higher external version. */
    @TypeId(0)
    UNSET,
    /** Overwrites every document. */
    @TypeId(1)
    INTERNAL,
    @TypeId(2)
    EXTERNAL,
    @TypeId(3)
    EXTERNAL_GTE
  }

  /**
   * Returns the write that copies a document. {@code externalVersion} is negative if it has none.
   */
  public DocumentWrite createDocumentWrite(
      String id,
      @Nullable String sourceRouting,
      long version,
      long externalVersion,
      byte[] source) {
    WriteItem.Condition condition =
        switch (versionType) {
          case UNSET ->
              new WriteItem.Copied(version, externalVersion, WriteItem.CopyMode.KEEP_NEWER);
          case INTERNAL ->
              new WriteItem.Copied(version, externalVersion, WriteItem.CopyMode.OVERWRITE);
          case EXTERNAL, EXTERNAL_GTE ->
              WriteItem.ExternalVersion.createForCopy(
                  version, externalVersion, versionType == VersionType.EXTERNAL_GTE);
        };
    return new DocumentWrite(
        index,
        id,
        mapRouting(sourceRouting),
        createOnly ? new WriteItem.Create(source) : new WriteItem.Index(source),
        condition,
        requireAlias);
  }

  /**
   * Returns the write that copies a tombstone.
   *
   * @param wholeIndex whether the reindex copies all of exactly one index. Otherwise a live
   *     document of the destination can have another origin, and is never deleted
   */
  public DocumentWrite createTombstoneWrite(
      String id,
      @Nullable String sourceRouting,
      long version,
      long externalVersion,
      boolean wholeIndex) {
    boolean deletes =
        wholeIndex && !createOnly && versionType != VersionType.INTERNAL && routing.equals("keep");
    return new DocumentWrite(
        index,
        id,
        mapRouting(sourceRouting),
        new WriteItem.Delete(),
        new WriteItem.Copied(
            version,
            externalVersion,
            deletes ? WriteItem.CopyMode.KEEP_NEWER : WriteItem.CopyMode.KEEP_LIVE),
        requireAlias);
  }

  /** Returns whether {@code failure} of a tombstone's write means that it needs no copy. */
  public static boolean isTombstoneUnneeded(Failure failure) {
    return failure.status() == 409 || failure.type().equals("routing_missing_exception");
  }

  private @Nullable String mapRouting(@Nullable String sourceRouting) {
    return switch (routing) {
      case "keep" -> sourceRouting;
      case "discard" -> null;
      default -> routing.substring(1);
    };
  }
}
