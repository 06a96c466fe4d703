package wulan.replication.version;

import static java.util.Objects.requireNonNull;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import wulan.api.write.VersionMarker;
import wulan.api.write.WriteItem;
import wulan.engineapi.store.Operation;
import wulan.engineapi.store.StoredDocument;
import wulan.runtime.ShardId;

/**
 * The version comparisons of {@link Format3CopyPolicy}. In each method, {@code latest} is the
 * document or its tombstone, or null, and {@code source} is the shard that the job reads, or null.
 */
final class Format3CopyRules {
  private Format3CopyRules() {}

  /** Returns why the write of {@code item} is a version conflict, or null if it is none. */
  static @Nullable String findConflict(
      WriteItem item, @Nullable StoredDocument latest, @Nullable ShardId source) {
    WriteItem.Condition condition = item.condition();
    if (source != null && replacesCopiedDelete(item, latest, source)) {
      return null;
    }
    String conflict =
        switch (condition) {
          case WriteItem.ExternalVersion external
              when precedesUnversionedWrites(external, latest) ->
              describeExternalConflict(requireNonNull(latest).version(), external);
          case WriteItem.ExternalVersion external -> findExternalConflict(external, latest, source);
          case WriteItem.Copied copied -> findCopyConflict(item, copied, latest, source);
          default -> null;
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
  private static long computeVersion(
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
  private static long computeExternalVersion(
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

  /** Returns the versions after a write that has no conflict. */
  static DocumentVersions computeVersions(
      WriteItem item, @Nullable StoredDocument latest, @Nullable ShardId source) {
    long version = computeVersion(item, latest, source);
    long externalVersion = computeExternalVersion(item, latest, source);
    boolean externalWrite =
        addsOnlyMarker(item, latest, source)
            ? latest != null && latest.externalWrite()
            : isExternalWrite(item.condition());
    return new DocumentVersions(
        version,
        externalVersion,
        externalWrite && version > externalVersion,
        computeMarker(externalVersion, item, latest, source),
        null);
  }

  /** Returns the marker after the write of {@code item} with {@code externalVersion}, or null. */
  private static @Nullable VersionMarker computeMarker(
      long externalVersion,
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
    if (!(item.action() instanceof WriteItem.Delete)) {
      marker = VersionMarker.removeOrigin(externalVersion, marker);
    }
    VersionMarker.Origin origin = computeOrigin(item, latest, source);
    if (origin != null) {
      marker = VersionMarker.selectNewer(marker, new VersionMarker(externalVersion, false));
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
    return VersionPolicy.describeConflict(
        currentVersion, provided.version(), provided.allowEqual());
  }
}
