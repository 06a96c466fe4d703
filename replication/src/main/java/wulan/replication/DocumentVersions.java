package wulan.replication;

import static java.util.Objects.requireNonNull;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import wulan.api.write.WriteItem;

/**
 * The rules for a document's two versions. Every write can raise {@code _version}, which never
 * falls. The external version belongs to the client's feed, and only a write that carries one
 * changes it. In each method, {@code latest} is the document or its tombstone, or null.
 *
 * <p>A <em>version marker</em> is a tombstone for a document that a reindex has not copied. It has
 * that document's external version, and a {@code _version} one below it, which no other record has.
 * So it refuses the earlier events, and accepts the document itself.
 */
final class DocumentVersions {
  private DocumentVersions() {}

  /** Returns the version marker of {@code document}, whose external version must be positive. */
  static Operation createMarker(Operation document) {
    return new Operation(
        document.primaryTerm(),
        document.seqNo(),
        document.id(),
        document.routing(),
        document.externalVersion() - 1,
        null,
        document.mappingVersion(),
        document.externalVersion(),
        document.elapsedMillis());
  }

  /**
   * Returns why the write of {@code item} is a version conflict, or null if it is none. An item
   * {@code fromJob} is an operator's copy, which may restore an event over later writes.
   */
  static @Nullable String findConflict(
      WriteItem item, @Nullable StoredDocument latest, boolean fromJob) {
    WriteItem.Condition condition = item.condition();
    String conflict =
        switch (condition) {
          case WriteItem.Unconditional _, WriteItem.AdvanceCursor _ -> null;
          case WriteItem.IfSeqNo required -> findSeqNoConflict(required, latest);
          case WriteItem.ExternalVersion external
              when !fromJob && undoesLaterWrite(external, latest) ->
              "current version [%d] is higher than the one provided [%d]"
                  .formatted(requireNonNull(latest).version(), external.version());
          case WriteItem.ExternalVersion external -> findExternalConflict(external, latest);
          case WriteItem.Copied copied -> findCopyConflict(item, copied, latest);
        };
    boolean overflows =
        latest != null
            && latest.version() == Long.MAX_VALUE
            && findExternalVersion(condition) == null;
    return conflict == null && overflows
        ? "current version [" + Long.MAX_VALUE + "] cannot be incremented"
        : conflict;
  }

  /** Returns the {@code _version} after a write that has no conflict. */
  static long computeVersion(WriteItem.Condition condition, @Nullable StoredDocument latest) {
    if (condition instanceof WriteItem.Copied copied && copied.mode().isExact()) {
      return copied.version();
    }
    if (condition instanceof WriteItem.Copied copied && raisesTombstone(copied, latest)) {
      return Math.max(requireNonNull(latest).version(), copied.externalVersion());
    }
    if (findExternalVersion(condition)
        instanceof WriteItem.ExternalVersion(long externalVersion, _, long version, _)) {
      if (latest == null || version > latest.version()) {
        return version;
      }
      boolean repeatsLastWrite =
          externalVersion == latest.externalVersion()
              && (version == latest.version()
                  || (latest.isExternalWrite() && isExternalWrite(condition)));
      if (repeatsLastWrite || latest.version() == Long.MAX_VALUE) {
        return latest.version();
      }
    }
    return latest == null ? 1 : latest.version() + 1;
  }

  /** Returns the external version after a write that has no conflict. */
  static long computeExternalVersion(
      WriteItem.Condition condition, @Nullable StoredDocument latest) {
    if (condition instanceof WriteItem.Copied copied && copied.mode().isExact()) {
      return copied.externalVersion();
    }
    if (condition instanceof WriteItem.Copied copied && raisesTombstone(copied, latest)) {
      return copied.externalVersion() - 1;
    }
    if (findExternalVersion(condition)
        instanceof WriteItem.ExternalVersion(long version, _, _, _)) {
      return version;
    }
    if (latest == null) {
      return Operation.NO_EXTERNAL_VERSION;
    }
    return latest.isMarker() ? latest.externalVersion() - 1 : latest.externalVersion();
  }

  /**
   * Returns whether {@code copied} is a version marker that replaces the tombstone of a delete. The
   * result stays an ordinary tombstone, with the preceding external version.
   */
  private static boolean raisesTombstone(WriteItem.Copied copied, @Nullable StoredDocument latest) {
    return copied.isMarker() && latest != null && !latest.isMarker();
  }

  /** Returns whether the write is an event of a feed, or the copy of one that nothing followed. */
  static boolean isExternalWrite(WriteItem.Condition condition) {
    return switch (condition) {
      case WriteItem.ExternalVersion external ->
          external.externalWrite() || external.version() == external.documentVersion();
      case WriteItem.Copied copied ->
          copied.externalWrite() || copied.version() == copied.externalVersion();
      default -> false;
    };
  }

  /** Returns whether {@code provided} repeats an event that an unversioned write has followed. */
  private static boolean undoesLaterWrite(
      WriteItem.ExternalVersion provided, @Nullable StoredDocument latest) {
    return latest != null
        && provided.allowEqual()
        && provided.version() == latest.externalVersion()
        && !latest.isExternalWrite()
        && !latest.isMarker();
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
      WriteItem item, WriteItem.Copied copied, @Nullable StoredDocument latest) {
    if (latest == null
        || copied.mode() == WriteItem.CopyMode.OVERWRITE
        || copied.mode().isExact()) {
      return null;
    }
    boolean deletes = item.action() instanceof WriteItem.Delete;
    // A concurrent reindex of other documents can have read a later version of this one.
    if (!deletes && latest.isMarker()) {
      return null;
    }
    boolean related =
        latest.externalVersion() >= 0 && Objects.equals(item.routing(), latest.routing());
    if (!latest.deleted()
        && (copied.mode() == WriteItem.CopyMode.KEEP_LIVE || (deletes && !related))) {
      return "document already exists (current version [" + latest.version() + "])";
    }
    return copied.externalVersion() < 0
        ? null
        : findExternalConflict(
            new WriteItem.ExternalVersion(
                copied.externalVersion(), !deletes, copied.version(), copied.externalWrite()),
            latest);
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
      WriteItem.ExternalVersion provided, @Nullable StoredDocument latest) {
    if (latest == null
        || provided.version() > latest.externalVersion()
        || (provided.version() == latest.externalVersion()
            && (provided.allowEqual() || provided.documentVersion() > latest.version()))) {
      return null;
    }
    return "current version [%d] is higher %s the one provided [%d]"
        .formatted(
            latest.externalVersion(),
            provided.allowEqual() ? "than" : "or equal to",
            provided.version());
  }
}
