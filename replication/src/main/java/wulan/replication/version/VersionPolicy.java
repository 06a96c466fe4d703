package wulan.replication.version;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import wulan.api.write.VersionMarker;
import wulan.api.write.VersionStamp;
import wulan.api.write.WriteItem;
import wulan.engineapi.store.StoredDocument;

/**
 * The version rules of clients' writes and of writes by query. Every write can raise {@code
 * _version}, which never falls. The external version belongs to the client's feed, and only a write
 * that carries one changes it. In each method, {@code routing} is the routing that the write
 * stores.
 */
public final class VersionPolicy {
  private VersionPolicy() {}

  /** Returns why a write with {@code condition} is a version conflict, or null if it is none. */
  public static @Nullable String findConflict(
      WriteItem.Condition condition, @Nullable String routing, ReplacedRecord replaced) {
    StoredDocument latest = replaced.findLatest();
    if (condition instanceof WriteItem.ExternalVersion event) {
      return latest == null ? null : findEventConflict(event, routing, latest, replaced);
    }
    String conflict =
        condition instanceof WriteItem.IfSeqNo required
            ? findSeqNoConflict(required, replaced.findLive())
            : null;
    return conflict != null ? conflict : findOverflow(routing, replaced);
  }

  /**
   * Returns why the external version of {@code condition} is ambiguous, or null. If the record has
   * no external version, one that its {@code _version} has reached is either outdated or the first
   * of a feed. Accepting it would undo an edit, and a feed would take a conflict for success.
   */
  public static @Nullable String findAmbiguity(
      WriteItem.Condition condition, ReplacedRecord replaced) {
    if (!(condition instanceof WriteItem.ExternalVersion event)) {
      return null;
    }
    StoredDocument latest = replaced.findLatest();
    if (latest == null
        || latest.externalVersion() >= 0
        || latest.marker() != null
        || event.version() > latest.version()
        || (event.allowEqual() && event.version() == latest.version())) {
      return null;
    }
    return ("the external version [%d] is not above the _version [%d] of a document that was %s"
            + " without an external version. If the write is based on an outdated read, read the"
            + " document again and send a version above its _version. If it is the first event of"
            + " a feed, give the feed higher versions, or let it fill a new index")
        .formatted(event.version(), latest.version(), latest.deleted() ? "deleted" : "written");
  }

  /** Returns the versions after a write that has no conflict. */
  public static DocumentVersions computeVersions(
      WriteItem item, @Nullable String routing, ReplacedRecord replaced) {
    StoredDocument latest = replaced.findLatest();
    boolean deletes = item.action() instanceof WriteItem.Delete;
    long version;
    VersionStamp stamp;
    if (!(item.condition() instanceof WriteItem.ExternalVersion event)) {
      version = computeBaseVersion(routing, replaced) + 1;
      stamp = computeBaseStamp(routing, replaced).addEdit();
    } else if (latest != null && latest.externalVersion() == event.version()) {
      boolean changesState =
          deletes != latest.deleted() || !Objects.equals(routing, latest.routing());
      version = latest.version();
      stamp =
          new VersionStamp(
              event.version(), 0, latest.getStamp().repeatCount() + (changesState ? 1 : 0));
    } else {
      version = raiseVersion(event.version(), latest);
      stamp = VersionStamp.ofEvent(event.version());
    }
    return DocumentVersions.ofStamp(
        version,
        stamp,
        null,
        deletes ? 0 : replaced.computeRecreatedSeqNo(routing),
        replaced.listFormerRoutings(routing, stamp),
        null);
  }

  /** Returns the versions after an update by query, which changes neither source nor stamp. */
  public static DocumentVersions computeRewrite(StoredDocument live) {
    return new DocumentVersions(
        live.version() + 1,
        live.externalVersion(),
        live.isExternalWrite(),
        live.marker(),
        live.history());
  }

  /** Returns the greater of {@code version} and the successor of the {@code _version} of latest. */
  static long raiseVersion(long version, @Nullable StoredDocument latest) {
    return latest == null
        ? version
        : Math.max(version, Math.min(latest.version(), Long.MAX_VALUE - 1) + 1);
  }

  /** Returns the {@code _version} that a write without an external version increments. */
  static long computeBaseVersion(@Nullable String routing, ReplacedRecord replaced) {
    StoredDocument latest = replaced.findLatest();
    return latest == null
        ? 0
        : Math.max(latest.version(), computeBaseStamp(routing, replaced).externalVersion());
  }

  /**
   * Returns the stamp that a write without an external version follows. That write removes the
   * marker of a tombstone, so the stamp covers the versions that the marker refuses.
   */
  static VersionStamp computeBaseStamp(@Nullable String routing, ReplacedRecord replaced) {
    StoredDocument latest = replaced.findLatest();
    if (latest == null) {
      return VersionStamp.NONE;
    }
    VersionStamp stamp = getCurrentStamp(routing, latest, replaced);
    return stamp.selectNewer(
        VersionStamp.ofEvent(
            VersionMarker.computeLastRefusedVersion(
                stamp.externalVersion(), latest.deleted() ? latest.marker() : null)));
  }

  /** Returns the conflict of a write without an external version that cannot be numbered. */
  static @Nullable String findOverflow(@Nullable String routing, ReplacedRecord replaced) {
    return computeBaseVersion(routing, replaced) == Long.MAX_VALUE
        ? "current version [" + Long.MAX_VALUE + "] cannot be incremented"
        : null;
  }

  static String describeConflict(long currentVersion, long providedVersion, boolean allowEqual) {
    return "current version [%d] is higher %s the one provided [%d]"
        .formatted(
            currentVersion,
            allowEqual && currentVersion > providedVersion ? "than" : "or equal to",
            providedVersion);
  }

  /** A reindex can have merged a delete of {@code routing} that is newer than {@code latest}. */
  private static VersionStamp getCurrentStamp(
      @Nullable String routing, StoredDocument latest, ReplacedRecord replaced) {
    VersionStamp formerStamp = replaced.findFormerStamp(routing);
    return formerStamp == null ? latest.getStamp() : latest.getStamp().selectNewer(formerStamp);
  }

  private static @Nullable String findEventConflict(
      WriteItem.ExternalVersion event,
      @Nullable String routing,
      StoredDocument latest,
      ReplacedRecord replaced) {
    VersionStamp current = getCurrentStamp(routing, latest, replaced);
    boolean repeats = event.allowEqual() && event.version() == current.externalVersion();
    if (repeats && current.editCount() > 0) {
      return describeConflict(latest.version(), event.version(), true);
    }
    VersionMarker marker = latest.deleted() ? latest.marker() : null;
    if (marker != null && marker.isNewerThan(new VersionMarker(event.version(), false))) {
      return describeConflict(marker.externalVersion(), event.version(), event.allowEqual());
    }
    return repeats || event.version() > current.externalVersion()
        ? null
        : describeConflict(current.externalVersion(), event.version(), event.allowEqual());
  }

  private static @Nullable String findSeqNoConflict(
      WriteItem.IfSeqNo required, @Nullable StoredDocument live) {
    String actual;
    if (live == null) {
      actual = "but no document was found";
    } else if (live.seqNo() != required.seqNo() || live.primaryTerm() != required.primaryTerm()) {
      actual =
          "current document has seqNo [%d] and primary term [%d]"
              .formatted(live.seqNo(), live.primaryTerm());
    } else {
      return null;
    }
    return "required seqNo [%d], primary term [%d]. %s"
        .formatted(required.seqNo(), required.primaryTerm(), actual);
  }
}
