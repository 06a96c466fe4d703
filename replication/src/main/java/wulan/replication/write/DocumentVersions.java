package wulan.replication.write;

import static java.util.Objects.requireNonNull;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import wulan.api.write.VersionMarker;
import wulan.api.write.WriteItem;
import wulan.engineapi.store.Operation;
import wulan.engineapi.store.StoredDocument;
import wulan.runtime.ShardId;

/**
 * The rules for a document's two versions. Every write can raise {@code _version}, which never
 * falls. The external version belongs to the client's feed, and only a write that carries one
 * changes it. In each method, {@code latest} is the document or its tombstone, or null, and {@code
 * source} is the shard that the write's job reads, or null.
 *
 * <p>A {@link VersionMarker} changes neither version of its tombstone. Where nothing was deleted,
 * that tombstone has a {@code _version} of 0 and no external version.
 */
public final class DocumentVersions {
  private DocumentVersions() {}

  /**
   * Returns a tombstone with only the marker of {@code document}, which has an external version.
   */
  public static Operation createMarker(Operation document) {
    return new Operation(
            document.primaryTerm(),
            document.seqNo(),
            document.id(),
            document.routing(),
            0,
            null,
            document.mappingVersion(),
            Operation.NO_EXTERNAL_VERSION,
            document.elapsedMillis())
        .withMarker(
            new VersionMarker(
                document.externalVersion(),
                !StoredDocument.fromOperation(document, false).isExternalWrite()));
  }

  /**
   * Returns why the write of {@code item} is a version conflict, or null if it is none. An item
   * {@code fromJob} is an operator's copy, which may restore an event over later writes. No marker
   * refuses it, because a concurrent reindex of other documents can have read a later version of
   * this one.
   */
  static @Nullable String findConflict(
      WriteItem item, @Nullable StoredDocument latest, boolean fromJob, @Nullable ShardId source) {
    WriteItem.Condition condition = item.condition();
    if (source != null && replacesCopiedDelete(item, latest, source)) {
      return null;
    }
    VersionMarker marker = findActiveMarker(latest);
    String conflict =
        switch (condition) {
          case WriteItem.Unconditional _, WriteItem.AdvanceCursor _ -> null;
          case WriteItem.IfSeqNo required -> findSeqNoConflict(required, latest);
          case WriteItem.ExternalVersion external
              when !fromJob && undoesLaterWrite(external, latest) ->
              "current version [%d] is higher than the one provided [%d]"
                  .formatted(requireNonNull(latest).version(), external.version());
          case WriteItem.ExternalVersion external
              when !fromJob
                  && marker != null
                  && marker.isNewerThan(new VersionMarker(external.version(), false)) ->
              describeExternalConflict(marker.externalVersion(), external);
          case WriteItem.ExternalVersion external
              when fromJob && precedesUnversionedWrites(external, latest) ->
              describeExternalConflict(requireNonNull(latest).version(), external);
          case WriteItem.ExternalVersion external -> findExternalConflict(external, latest, source);
          case WriteItem.Copied copied -> findCopyConflict(item, copied, latest, source);
        };
    boolean overflows =
        latest != null
            && getBaseVersion(latest) == Long.MAX_VALUE
            && findExternalVersion(condition) == null
            && !addsOnlyMarker(item, latest, source);
    return conflict == null && overflows
        ? "current version [" + Long.MAX_VALUE + "] cannot be incremented"
        : conflict;
  }

  /** Returns the {@code _version} after a write that has no conflict. */
  static long computeVersion(
      WriteItem item, @Nullable StoredDocument latest, @Nullable ShardId source) {
    WriteItem.Condition condition = item.condition();
    if (condition instanceof WriteItem.Copied copied && copied.mode().isExact()) {
      return copied.version();
    }
    if (addsOnlyMarker(item, latest, source)) {
      return latest == null ? 0 : latest.version();
    }
    if (findExternalVersion(condition)
        instanceof WriteItem.ExternalVersion(long externalVersion, _, long version, _)) {
      if (latest == null || version > latest.version()) {
        return version;
      }
      boolean repeatsLastWrite =
          externalVersion == latest.externalVersion()
              && !followsEvent(condition, latest)
              && !followsOrigin(version, latest, source)
              && (version == latest.version()
                  || (latest.isExternalWrite() && isExternalWrite(condition)));
      if (repeatsLastWrite || latest.version() == Long.MAX_VALUE) {
        return latest.version();
      }
      return latest.version() + 1;
    }
    return latest == null ? 1 : getBaseVersion(latest) + 1;
  }

  /** Returns the {@code _version} that a write without an external version increments. */
  private static long getBaseVersion(StoredDocument latest) {
    return Math.max(
        latest.version(),
        VersionMarker.computeLastRefusedVersion(
            latest.externalVersion(), findActiveMarker(latest)));
  }

  /** Returns the external version after a write that has no conflict. */
  static long computeExternalVersion(
      WriteItem item, @Nullable StoredDocument latest, @Nullable ShardId source) {
    WriteItem.Condition condition = item.condition();
    if (condition instanceof WriteItem.Copied copied && copied.mode().isExact()) {
      return copied.externalVersion();
    }
    if (addsOnlyMarker(item, latest, source)) {
      return latest == null ? Operation.NO_EXTERNAL_VERSION : latest.externalVersion();
    }
    if (findExternalVersion(condition)
        instanceof WriteItem.ExternalVersion(long version, _, _, _)) {
      return version;
    }
    if (latest == null) {
      return Operation.NO_EXTERNAL_VERSION;
    }
    return VersionMarker.computeLastRefusedVersion(
        latest.externalVersion(), findActiveMarker(latest));
  }

  /**
   * Returns {@code operation}, which has its two versions, with the components of format version 3.
   */
  static Operation completeOperation(
      Operation operation,
      WriteItem item,
      @Nullable StoredDocument latest,
      boolean fromJob,
      @Nullable ShardId source) {
    boolean externalWrite =
        addsOnlyMarker(item, latest, source)
            ? latest != null && latest.externalWrite()
            : isExternalWrite(item.condition());
    Operation completed =
        externalWrite && operation.version() > operation.externalVersion()
            ? operation.markExternalWrite()
            : operation;
    VersionMarker marker = fromJob ? computeMarker(operation, item, latest, source) : null;
    return marker == null ? completed : completed.withMarker(marker);
  }

  /** Returns the marker of {@code operation}, which a job writes for {@code item}, or null. */
  private static @Nullable VersionMarker computeMarker(
      Operation operation,
      WriteItem item,
      @Nullable StoredDocument latest,
      @Nullable ShardId source) {
    VersionMarker marker =
        latest == null || latest.deleted()
            ? findActiveMarker(latest)
            : VersionMarker.removeOrigin(latest.externalVersion(), latest.marker());
    if (latest != null && latest.externalVersion() >= 0 && replacesOtherRouting(item, latest)) {
      marker = VersionMarker.selectNewer(marker, new VersionMarker(latest.externalVersion(), true));
    }
    if (item.condition() instanceof WriteItem.Copied copied) {
      marker =
          copied.mode() == WriteItem.CopyMode.OVERWRITE
              ? null
              : VersionMarker.selectNewer(marker, copied.marker());
    }
    if (!operation.isDelete()) {
      marker = VersionMarker.removeOrigin(operation.externalVersion(), marker);
    }
    VersionMarker.Origin origin = computeOrigin(item, latest, source);
    if (origin != null) {
      marker =
          VersionMarker.selectNewer(marker, new VersionMarker(operation.externalVersion(), false));
    }
    return marker == null
        ? null
        : new VersionMarker(marker.externalVersion(), marker.superseded(), origin);
  }

  /** Returns the origin after a job's write. Only a record with an external version has one. */
  private static VersionMarker.@Nullable Origin computeOrigin(
      WriteItem item, @Nullable StoredDocument latest, @Nullable ShardId source) {
    // The update of a job does not change the document's source.
    if (item.action() instanceof WriteItem.Update || addsOnlyMarker(item, latest, source)) {
      return latest == null ? null : findOrigin(latest.marker());
    }
    if (item.condition() instanceof WriteItem.Copied copied && copied.mode().isExact()) {
      return findOrigin(copied.marker());
    }
    WriteItem.ExternalVersion external = findExternalVersion(item.condition());
    return source == null || external == null
        ? null
        : new VersionMarker.Origin(source, external.documentVersion());
  }

  /** Returns whether a copied tombstone has a marker, but no delete that follows {@code latest}. */
  static boolean addsOnlyMarker(
      WriteItem item, @Nullable StoredDocument latest, @Nullable ShardId source) {
    return item.condition() instanceof WriteItem.Copied copied
        && item.action() instanceof WriteItem.Delete
        && copied.marker() != null
        && !copied.mode().isExact()
        && (copied.externalVersion() < 0
            || findCopiedVersionConflict(copied, false, latest, source) != null);
  }

  private static @Nullable VersionMarker findActiveMarker(@Nullable StoredDocument latest) {
    return latest != null && latest.deleted() ? latest.marker() : null;
  }

  /**
   * Returns whether {@code item} is a document that meets the copied delete of another shard of its
   * index. The source can hold both, in different shards, and their order of arrival must not
   * matter.
   */
  private static boolean replacesCopiedDelete(
      WriteItem item, @Nullable StoredDocument latest, ShardId source) {
    VersionMarker.Origin origin = findOrigin(findActiveMarker(latest));
    return origin != null
        && origin.shardId().index().equals(source.index())
        && origin.shardId().number() != source.number()
        && !(item.action() instanceof WriteItem.Delete);
  }

  private static boolean replacesOtherRouting(WriteItem item, @Nullable StoredDocument latest) {
    return latest != null
        && latest.deleted()
        && !(item.action() instanceof WriteItem.Delete)
        && !Objects.equals(item.routing(), latest.routing());
  }

  private static VersionMarker.@Nullable Origin findOrigin(@Nullable VersionMarker marker) {
    return marker == null ? null : marker.origin();
  }

  private static boolean hasNewerMarker(WriteItem.Copied copied, StoredDocument latest) {
    VersionMarker marker = copied.marker();
    return marker != null
        && marker.isNewerThan(
            new VersionMarker(latest.externalVersion(), !latest.isExternalWrite()))
        && (latest.marker() == null || marker.isNewerThan(latest.marker()));
  }

  /** Returns whether the write is an event of a feed, or the copy of one that nothing followed. */
  private static boolean isExternalWrite(WriteItem.Condition condition) {
    return switch (condition) {
      case WriteItem.ExternalVersion external ->
          external.externalWrite() || external.version() == external.documentVersion();
      case WriteItem.Copied copied ->
          copied.externalWrite() || copied.version() == copied.externalVersion();
      default -> false;
    };
  }

  /**
   * Returns whether {@code latest} has no external version, and a {@code _version} that refuses the
   * copy {@code provided}.
   */
  private static boolean precedesUnversionedWrites(
      WriteItem.ExternalVersion provided, @Nullable StoredDocument latest) {
    return latest != null
        && latest.externalVersion() < 0
        && latest.version() > 0
        && (provided.allowEqual()
            ? provided.documentVersion() < latest.version()
            : provided.documentVersion() <= latest.version());
  }

  /**
   * Returns whether {@code latest} is a live event, and a copy with the same external version is a
   * later write. The {@code _version} of two indices can differ, so it does not show this order.
   */
  private static boolean followsEvent(WriteItem.Condition copy, StoredDocument latest) {
    return !latest.deleted() && latest.isExternalWrite() && !isExternalWrite(copy);
  }

  /**
   * Returns whether {@code latest} is a copy of a record that precedes {@code version} in {@code
   * source}. A client's write removes the origin, so this never overrides one.
   */
  private static boolean followsOrigin(
      long version, StoredDocument latest, @Nullable ShardId source) {
    VersionMarker.Origin origin = findOrigin(latest.marker());
    return origin != null && origin.shardId().equals(source) && origin.version() < version;
  }

  /**
   * Returns {@code latest} as a copy of the version of {@code item}, or null unless only its origin
   * shows that {@code item} is newer.
   */
  static @Nullable StoredDocument advanceOrigin(
      WriteItem item, StoredDocument latest, @Nullable ShardId source) {
    WriteItem.ExternalVersion provided = findExternalVersion(item.condition());
    if (provided == null
        || provided.version() != latest.externalVersion()
        || provided.documentVersion() > latest.version()
        || !followsOrigin(provided.documentVersion(), latest, source)) {
      return null;
    }
    VersionMarker marker = requireNonNull(latest.marker());
    return latest.withMarker(
        new VersionMarker(
            marker.externalVersion(),
            marker.superseded(),
            new VersionMarker.Origin(requireNonNull(source), provided.documentVersion())));
  }

  /** Returns whether {@code provided} repeats an event that an unversioned write has followed. */
  private static boolean undoesLaterWrite(
      WriteItem.ExternalVersion provided, @Nullable StoredDocument latest) {
    return latest != null
        && provided.allowEqual()
        && provided.version() == latest.externalVersion()
        && !latest.isExternalWrite();
  }

  private static WriteItem.@Nullable ExternalVersion findExternalVersion(
      WriteItem.Condition condition) {
    return switch (condition) {
      case WriteItem.ExternalVersion external -> external;
      case WriteItem.Copied copied when copied.externalVersion() >= 0 ->
          new WriteItem.ExternalVersion(
              copied.externalVersion(), true, copied.version(), copied.externalWrite());
      default -> null;
    };
  }

  private static @Nullable String findCopyConflict(
      WriteItem item,
      WriteItem.Copied copied,
      @Nullable StoredDocument latest,
      @Nullable ShardId source) {
    if (latest == null
        || copied.mode() == WriteItem.CopyMode.OVERWRITE
        || copied.mode().isExact()) {
      return null;
    }
    boolean deletes = item.action() instanceof WriteItem.Delete;
    boolean related =
        latest.externalVersion() >= 0 && Objects.equals(item.routing(), latest.routing());
    if (!latest.deleted()
        && (copied.mode() == WriteItem.CopyMode.KEEP_LIVE || (deletes && !related))) {
      return "document already exists (current version [" + latest.version() + "])";
    }
    if (deletes && latest.deleted() && hasNewerMarker(copied, latest)) {
      return null;
    }
    return copied.externalVersion() < 0 && !deletes
        ? null
        : findCopiedVersionConflict(copied, !deletes, latest, source);
  }

  private static @Nullable String findCopiedVersionConflict(
      WriteItem.Copied copied,
      boolean allowEqual,
      @Nullable StoredDocument latest,
      @Nullable ShardId source) {
    return findExternalConflict(
        new WriteItem.ExternalVersion(
            copied.externalVersion(), allowEqual, copied.version(), copied.externalWrite()),
        latest,
        source);
  }

  private static @Nullable String findSeqNoConflict(
      WriteItem.IfSeqNo required, @Nullable StoredDocument latest) {
    String actual;
    if (latest == null || latest.deleted()) {
      actual = "but no document was found";
    } else if (latest.seqNo() != required.seqNo()
        || latest.primaryTerm() != required.primaryTerm()) {
      actual =
          "current document has seqNo [%d] and primary term [%d]"
              .formatted(latest.seqNo(), latest.primaryTerm());
    } else {
      return null;
    }
    return "required seqNo [%d], primary term [%d]. %s"
        .formatted(required.seqNo(), required.primaryTerm(), actual);
  }

  private static @Nullable String findExternalConflict(
      WriteItem.ExternalVersion provided,
      @Nullable StoredDocument latest,
      @Nullable ShardId source) {
    if (latest == null
        || provided.version() > latest.externalVersion()
        || (provided.version() == latest.externalVersion()
            && (provided.allowEqual()
                || provided.documentVersion() > latest.version()
                || followsEvent(provided, latest)
                || followsOrigin(provided.documentVersion(), latest, source)))) {
      return null;
    }
    return describeExternalConflict(latest.externalVersion(), provided);
  }

  private static String describeExternalConflict(
      long currentVersion, WriteItem.ExternalVersion provided) {
    return "current version [%d] is higher %s the one provided [%d]"
        .formatted(
            currentVersion,
            provided.allowEqual() && currentVersion > provided.version() ? "than" : "or equal to",
            provided.version());
  }
}
