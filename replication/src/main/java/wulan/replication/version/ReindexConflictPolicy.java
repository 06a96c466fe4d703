package wulan.replication.version;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import wulan.api.write.CopyRules;
import wulan.api.write.CopyRules.Comparison;
import wulan.api.write.VersionHistory;
import wulan.api.write.VersionHistory.FormerRouting;
import wulan.api.write.VersionMarker;
import wulan.api.write.VersionStamp;
import wulan.api.write.WriteItem;
import wulan.api.write.WriteItem.RoutingDelete;
import wulan.engineapi.store.StoredDocument;
import wulan.replication.version.CopyDecision.Counting;
import wulan.runtime.IndexUuid;
import wulan.runtime.ShardId;
import wulan.runtime.codec.Feature;

/**
 * Merges one item of a reindex into the destination's record of its ID.
 *
 * <p>The record has one stamp for each routing: its own, and those of its former routings. A copy
 * raises each of them separately, so the result depends neither on the order of the items nor on
 * the index that they come from. Two rules compare across routings, and then only by external
 * version: a client's write refuses the older documents of every routing, and of two live documents
 * the newer one stays.
 */
public final class ReindexConflictPolicy {
  private static final String DUPLICATE_REASON =
      "the source has two documents with this ID, which belong to one shard of the destination";

  private final long jobId;
  private final WriteItem item;
  private final WriteItem.Merged copy;
  private final CopyRules rules;
  private final boolean mirrors;
  private final ReplacedRecord replaced;
  private final @Nullable StoredDocument latest;

  /** Null unless this job has written {@link #latest}. */
  private final VersionHistory.@Nullable Copy ownCopy;

  /** Null unless format version 3 has copied {@link #latest} from this job's source index. */
  private final VersionMarker.@Nullable Origin origin;

  private final @Nullable IndexUuid sourceIndex;
  private final int formatVersion;

  private ReindexConflictPolicy(
      WriteItem.AdvanceCursor batch, WriteItem item, ReplacedRecord replaced, int formatVersion) {
    this.formatVersion = formatVersion;
    this.jobId = batch.jobId();
    this.item = item;
    this.replaced = replaced;
    copy = (WriteItem.Merged) item.condition();
    rules = copy.rules();
    mirrors = rules.comparison() == Comparison.MIRROR;
    latest = replaced.findLatest();
    VersionHistory.Copy lastCopy = latest == null ? null : latest.findCopy();
    ownCopy = lastCopy != null && lastCopy.jobId() == jobId ? lastCopy : null;
    VersionMarker marker = latest == null ? null : latest.marker();
    VersionMarker.Origin lastOrigin = marker == null ? null : marker.origin();
    sourceIndex = findSourceIndex(batch);
    origin =
        lastOrigin != null && lastOrigin.shardId().index().equals(sourceIndex) ? lastOrigin : null;
  }

  private static @Nullable IndexUuid findSourceIndex(WriteItem.AdvanceCursor batch) {
    ShardId source = batch.source();
    return source == null ? null : source.index();
  }

  /**
   * Decides about {@code item}, whose condition is {@link WriteItem.Merged}. Throws a 400 if a live
   * reindex meets two live documents.
   */
  public static CopyDecision mergeItem(
      WriteItem.AdvanceCursor batch, WriteItem item, ReplacedRecord replaced, int formatVersion) {
    ReindexConflictPolicy policy = new ReindexConflictPolicy(batch, item, replaced, formatVersion);
    StoredDocument live = replaced.findLive();
    if (!(item.action() instanceof WriteItem.Delete)) {
      return policy.mergeDocument(batch.seqNos().length > 0 && !policy.mirrors);
    }
    return live == null ? policy.mergeIntoTombstone() : policy.mergeDeletesInto(live);
  }

  /**
   * Decides about {@code item} after a script has skipped its document. As for a document that the
   * job's query excludes, the destination gets its version marker and the deletes of its ID.
   */
  public static CopyDecision excludeItem(
      WriteItem.AdvanceCursor batch, WriteItem item, ReplacedRecord replaced, int formatVersion) {
    WriteItem.Merged copy = (WriteItem.Merged) item.condition();
    WriteItem.Merged versions =
        new WriteItem.Merged(
            copy.rules(),
            copy.sourceRouting(),
            copy.version(),
            VersionStamp.NONE,
            copy.sourceSeqNo(),
            copy.deletes(),
            copy.stamp().hasExternalVersion()
                ? VersionMarker.selectNewer(
                    copy.marker(), VersionMarker.ofExcluded(copy.stamp(), findSourceIndex(batch)))
                : copy.marker(),
            copy.clientStamp(),
            copy.moved(),
            List.of(),
            copy.duplicate(),
            copy.orphan(),
            copy.copiedFrom());
    return mergeItem(
        batch,
        new WriteItem(item.id(), item.routing(), new WriteItem.Delete(), versions),
        replaced,
        formatVersion);
  }

  /** In its {@code secondPass}, a job sends documents that it can have copied and counted. */
  private CopyDecision mergeDocument(boolean secondPass) {
    StoredDocument live = replaced.findLive();
    boolean counted = ownCopy != null && live != null && (secondPass || rules.readsOneIndex());
    if (secondPass && copy.duplicate()) {
      return new CopyDecision.Conflict(DUPLICATE_REASON + "; at most one of them was copied");
    } else if (ownCopy != null && latest != null) {
      if (secondPass && hasSourceRouting(latest) && ownCopy.sourceSeqNo() >= copy.sourceSeqNo()) {
        return CopyDecision.SKIP;
      }
      // Without a sourceSeqNo, the document is no result of a move, so the copy is another one.
      if (!secondPass && counted && copy.sourceSeqNo() < 0) {
        return ownCopy.sourceSeqNo() < 0 || copy.duplicate()
            ? refuseDuplicate(latest)
            : CopyDecision.SKIP;
      }
    }
    String conflict = latest == null ? null : findDocumentConflict(latest, counted);
    if (conflict != null) {
      return secondPass || counted || mirrors
          ? CopyDecision.SKIP
          : new CopyDecision.Conflict(conflict);
    }
    return writeDocument(counted && !mirrors ? Counting.NONE : Counting.BY_RESULT);
  }

  private CopyDecision refuseDuplicate(StoredDocument other) {
    if (mirrors) {
      throw CopyDecision.createDuplicateFailure(item, other.routing());
    }
    return new CopyDecision.Conflict(
        "%s; the one with the routing [%s] was not copied"
            .formatted(DUPLICATE_REASON, copy.sourceRouting()));
  }

  private @Nullable String findDocumentConflict(StoredDocument stored, boolean counted) {
    VersionStamp stamp = copy.stamp();
    if (rules.comparison() == Comparison.CREATE && !stored.deleted() && !counted) {
      return "document already exists (current version [" + stored.version() + "])";
    } else if (!stamp.hasExternalVersion()) {
      return mirrors ? null : VersionPolicy.findOverflow(item.routing(), replaced);
    } else if (rules.comparison() == Comparison.OVERWRITE) {
      return null;
    }
    boolean allowEqual = rules.comparison() != Comparison.EXTERNAL;
    if (stored.externalVersion() < 0
        && stored.version() > 0
        && !counted
        && (!allowEqual || rules.comparison() == Comparison.EXTERNAL_GTE)
        && (allowEqual ? copy.version() < stored.version() : copy.version() <= stored.version())) {
      return VersionPolicy.describeConflict(stored.version(), stamp.externalVersion(), allowEqual);
    }
    VersionMarker marker = stored.deleted() && !mirrors ? stored.marker() : null;
    if (marker != null && marker.refusesCopy(stamp, sourceIndex)) {
      return VersionPolicy.describeConflict(
          marker.externalVersion(), stamp.externalVersion(), allowEqual);
    }
    VersionStamp newer = findNewerStamp(stored, allowEqual);
    return newer == null
        ? null
        : VersionPolicy.describeConflict(
            newer.externalVersion(), stamp.externalVersion(), allowEqual);
  }

  /** Returns the stamp in {@code stored} that refuses the copied document, or null. */
  private @Nullable VersionStamp findNewerStamp(StoredDocument stored, boolean allowEqual) {
    VersionStamp stamp = copy.stamp();
    VersionStamp storedStamp = stored.getStamp();
    if (hasSourceRouting(stored)) {
      if (!mirrors && !replacesSameRouting(stored, allowEqual)) {
        return storedStamp;
      }
    } else if (!stored.deleted()
        && storedStamp.externalVersion() > stamp.externalVersion()
        && findCoveringDelete(stored) == null) {
      return storedStamp;
    } else if (!mirrors && origin == null) {
      VersionStamp clientStamp = stored.findClientStamp();
      if (clientStamp != null
          && (allowEqual
              ? clientStamp.externalVersion() > stamp.externalVersion()
              : clientStamp.compareTo(stamp) >= 0)) {
        return clientStamp;
      }
    }
    VersionStamp formerStamp = mirrors ? null : replaced.findFormerStamp(copy.sourceRouting());
    return formerStamp != null && formerStamp.compareTo(stamp) >= (allowEqual ? 1 : 0)
        ? formerStamp
        : null;
  }

  /** An operator's copy can restore an event over the edits and deletes of clients. */
  private boolean replacesSameRouting(StoredDocument stored, boolean allowEqual) {
    if (!allowEqual) {
      return isNewer(copy.stamp(), stored);
    }
    return isCopied(stored)
        ? copy.stamp().compareTo(stored.getStamp()) >= 0
        : copy.stamp().externalVersion() >= stored.externalVersion();
  }

  /**
   * Two edits have equal stamps if both indices have had edits, or if format version 3 has stored
   * them. Then {@code _version} decides.
   */
  private boolean isNewer(VersionStamp stamp, StoredDocument stored) {
    int order = stamp.compareTo(stored.getStamp());
    long storedVersion = origin == null ? stored.version() : origin.version();
    return order != 0 ? order > 0 : stamp.editCount() > 0 && copy.version() > storedVersion;
  }

  private CopyDecision writeDocument(Counting counting) {
    StoredDocument live = replaced.findLive();
    VersionStamp stamp = copy.stamp();
    long version = copy.version();
    if (!mirrors && !stamp.hasExternalVersion()) {
      stamp = VersionPolicy.computeBaseStamp(item.routing(), replaced).addEdit();
      version = VersionPolicy.computeBaseVersion(item.routing(), replaced) + 1;
    } else if (!mirrors) {
      version =
          live != null && live.getStamp().equals(stamp) && !isNewer(stamp, live)
              ? Math.max(version, live.version())
              : VersionPolicy.raiseVersion(version, latest);
    }
    // The source's delete of a displaced document has a higher stamp, and can still arrive.
    List<FormerRouting> formerRoutings =
        replaced.listFormerRoutings(
            item.routing(), live == null ? VersionStamp.NONE : live.getStamp());
    return new CopyDecision.Write(
        item.action(),
        item.routing(),
        DocumentVersions.ofStamp(
            version,
            stamp,
            mergeMarkers(stamp, List.of()),
            replaced.computeRecreatedSeqNo(item.routing()),
            addDeletes(formerRoutings, listDeletesExcept(item.routing())),
            new VersionHistory.Copy(
                jobId,
                copy.sourceSeqNo(),
                live == null || (ownCopy != null && ownCopy.created()),
                selectClientStamp(stamp),
                selectSourceIndex())),
        counting);
  }

  /** Returns the {@link VersionHistory.Copy#sourceIndex} of the copied document. */
  private @Nullable IndexUuid selectSourceIndex() {
    if (!copy.stamp().hasExternalVersion() || !Feature.MARKER_SOURCES.isEnabled(formatVersion)) {
      return null;
    }
    return mirrors ? copy.copiedFrom() : sourceIndex;
  }

  private CopyDecision mergeDeletesInto(StoredDocument live) {
    RoutingDelete covering = findCoveringDelete(live);
    WriteItem.Orphan orphan = findOrphan(live);
    RoutingDelete delete = covering == null && orphan != null ? inferDelete(orphan) : covering;
    if (delete != null) {
      if (!mirrors && copy.moved() && ownCopy != null && ownCopy.created()) {
        return writeDelete(delete, Counting.RETRACTION);
      } else if (rules.deletes() == CopyRules.Deletes.APPLY) {
        return writeDelete(delete, Counting.BY_RESULT);
      } else if (rules.deletes() == CopyRules.Deletes.REPORT
          && delete.stamp().hasExternalVersion()
          && live.externalVersion() >= 0) {
        return new CopyDecision.Conflict(
            "the source has deleted this document with version [%d]; set [dest.deletes] to [apply] to delete it in the destination too, or to [ignore] to keep it"
                .formatted(delete.stamp().externalVersion()));
      }
    } else if (orphan != null && rules.deletes() == CopyRules.Deletes.APPLY && !isNewest(orphan)) {
      return new CopyDecision.Conflict(
          "the source no longer has this document%s, but a copy from before format version 4 cannot be told from a client's write; delete the document in the destination, or reindex into a new index"
              .formatted(
                  live.routing() == null ? "" : " with the routing [" + live.routing() + "]"));
    }
    VersionMarker marker = copy.marker();
    if (rules.reportsOutdatedCopies() && marker != null && isOutdatedCopy(live, marker)) {
      return new CopyDecision.Conflict(
          "the job excludes version [%d] of this document, but the destination has version [%d] from another index; to drop such documents, reindex into a new index and start with the newest source; to keep them, set [dest.deletes] to [ignore]"
              .formatted(marker.externalVersion(), live.externalVersion()));
    }
    return rules.comparison() == Comparison.CREATE ? CopyDecision.SKIP : extendHistory(live);
  }

  /**
   * Returns whether {@code marker} would have refused {@code live} in the opposite order of jobs.
   */
  private boolean isOutdatedCopy(StoredDocument live, VersionMarker marker) {
    VersionHistory.Copy lastCopy = live.findCopy();
    IndexUuid copiedFrom = lastCopy == null ? null : lastCopy.sourceIndex();
    return copiedFrom != null
        && Objects.equals(marker.excludedFrom(), sourceIndex)
        && marker.refusesCopy(live.getStamp(), copiedFrom);
  }

  /** Returns the copied delete of the routing of {@code live} if it follows that, or else null. */
  private @Nullable RoutingDelete findCoveringDelete(StoredDocument live) {
    RoutingDelete delete = rules.reroutes() ? null : findDelete(live.routing());
    if (delete == null || mirrors) {
      return delete;
    } else if (ownCopy != null && ownCopy.sourceSeqNo() >= 0) {
      return delete.sourceSeqNo() > ownCopy.sourceSeqNo() ? delete : null;
    } else if (rules.comparison() == Comparison.OVERWRITE) {
      return delete;
    }
    boolean covers =
        (delete.stamp().hasExternalVersion() && live.externalVersion() >= 0)
            ? isNewer(delete.stamp(), live)
                || (isCopied(live) && delete.stamp().equals(live.getStamp()))
            : isCopied(live);
    return covers ? delete : null;
  }

  /** Returns null unless {@code live} is still the document that the job has found. */
  private WriteItem.@Nullable Orphan findOrphan(StoredDocument live) {
    WriteItem.Orphan orphan = copy.orphan();
    return orphan != null
            && ownCopy == null
            && Objects.equals(orphan.routing(), live.routing())
            && orphan.stamp().equals(live.getStamp())
        ? orphan
        : null;
  }

  /**
   * Format version 3 has kept no former routings. But a client's write removes {@link #origin}, so
   * an orphan that has one was deleted in the source.
   */
  private @Nullable RoutingDelete inferDelete(WriteItem.Orphan orphan) {
    return origin != null && findDelete(orphan.routing()) == null
        ? new RoutingDelete(orphan.routing(), orphan.sourceStamp().selectNewer(orphan.stamp()), -1)
        : null;
  }

  /** Returns whether external versions show that {@code orphan} follows the source's delete. */
  private boolean isNewest(WriteItem.Orphan orphan) {
    RoutingDelete listed = findDelete(orphan.routing());
    VersionStamp sourceStamp = listed == null ? orphan.sourceStamp() : listed.stamp();
    return sourceStamp.hasExternalVersion()
        && orphan.stamp().compareTo(sourceStamp) >= (listed == null ? 1 : 0);
  }

  private CopyDecision mergeIntoTombstone() {
    if (latest != null && !latest.isPlaceholder()) {
      RoutingDelete delete = findDelete(latest.routing());
      return delete != null && replacesTombstone(delete, latest)
          ? writeDelete(delete, Counting.NONE)
          : extendHistory(latest);
    }
    RoutingDelete first = copy.deletes().stream().filter(this::isStored).findFirst().orElse(null);
    return first == null || rules.reroutes()
        ? extendHistory(latest)
        : writeDelete(first, Counting.NONE);
  }

  private boolean replacesTombstone(RoutingDelete delete, StoredDocument tombstone) {
    if (mirrors) {
      return !delete.stamp().equals(tombstone.getStamp())
          || (!copy.moved() && copy.version() != tombstone.version());
    }
    return delete.stamp().compareTo(tombstone.getStamp()) > 0
        || (ownCopy != null && isStored(delete) && delete.sourceSeqNo() > ownCopy.sourceSeqNo());
  }

  /** Makes {@code delete} the record's own. */
  private CopyDecision writeDelete(RoutingDelete delete, Counting counting) {
    VersionStamp stamp = delete.stamp();
    long version = mirrors ? copy.version() : VersionPolicy.raiseVersion(copy.version(), latest);
    if (!mirrors && !stamp.hasExternalVersion() && latest != null) {
      stamp = latest.getStamp().addEdit();
    }
    // A former routing's external version can exceed the _version of the record that holds it.
    version = Math.max(version, stamp.externalVersion() + Long.signum(stamp.editCount()));
    List<FormerRouting> formerRoutings =
        addDeletes(
            replaced.listFormerRoutings(delete.routing(), stamp),
            listDeletesExcept(delete.routing()));
    return new CopyDecision.Write(
        new WriteItem.Delete(),
        delete.routing(),
        DocumentVersions.ofStamp(
            version,
            stamp,
            mergeMarkers(stamp, formerRoutings),
            0,
            formerRoutings,
            new VersionHistory.Copy(
                jobId, delete.sourceSeqNo(), false, selectClientStamp(stamp), null)),
        counting);
  }

  /**
   * Adds the other routings' deletes to {@code stored}, and the marker unless it is live. Without a
   * record, it writes a placeholder.
   */
  private CopyDecision extendHistory(@Nullable StoredDocument stored) {
    boolean placeholder = stored == null || stored.isPlaceholder();
    boolean live = stored != null && !stored.deleted();
    String routing = stored == null ? item.routing() : stored.routing();
    VersionStamp stamp = stored == null ? VersionStamp.NONE : stored.getStamp();
    List<FormerRouting> previous =
        stored == null
            ? replaced.listFormerRoutings(routing, stamp)
            : stored.listFormerRoutings(replaced.times().dropMillis());
    List<FormerRouting> formerRoutings =
        addDeletes(previous, placeholder ? copy.deletes() : listDeletesExcept(routing));
    VersionMarker storedMarker = stored == null ? null : stored.marker();
    VersionMarker marker = live ? storedMarker : mergeMarkers(stamp, formerRoutings);
    if (formerRoutings.equals(previous)
        && (marker == null || (storedMarker != null && !marker.isNewerThan(storedMarker)))) {
      return CopyDecision.SKIP;
    }
    return new CopyDecision.Write(
        live ? WriteItem.Update.REWRITE : new WriteItem.Delete(),
        routing,
        DocumentVersions.ofStamp(
            stored == null ? 0 : stored.version(),
            stamp,
            marker,
            live ? replaced.computeRecreatedSeqNo(routing) : 0,
            formerRoutings,
            stored == null ? null : stored.findCopy()),
        Counting.NONE);
  }

  /** Returns {@code formerRoutings} with each of {@code deletes} that is newer than its entry. */
  private List<FormerRouting> addDeletes(
      List<FormerRouting> formerRoutings, List<RoutingDelete> deletes) {
    List<FormerRouting> merged = new ArrayList<>(formerRoutings);
    for (RoutingDelete delete : deletes) {
      if (isStored(delete) && merged.stream().noneMatch(former -> includesDelete(former, delete))) {
        merged.removeIf(former -> Objects.equals(former.routing(), delete.routing()));
        merged.add(
            new FormerRouting(delete.routing(), delete.stamp(), replaced.times().nowMillis()));
      }
    }
    return replaced.limitCount(merged);
  }

  private boolean includesDelete(FormerRouting former, RoutingDelete delete) {
    return Objects.equals(former.routing(), delete.routing())
        && former.elapsedMillis() >= replaced.times().expiryMillis()
        && former.stamp().compareTo(delete.stamp()) >= 0;
  }

  /**
   * A delete without an external version refuses no later job. That of a moved document still
   * refuses a delayed copy of it by this job.
   */
  private boolean isStored(RoutingDelete delete) {
    return mirrors
        || delete.stamp().hasExternalVersion()
        || (copy.moved() && delete.sourceSeqNo() >= 0);
  }

  /**
   * Returns the marker of a record with {@code stamp}, or null if it would refuse nothing more. A
   * tombstone passes its {@code formerRoutings}, so that it refuses the late events of any routing.
   */
  private @Nullable VersionMarker mergeMarkers(
      VersionStamp stamp, List<FormerRouting> formerRoutings) {
    boolean overwrites =
        rules.comparison() == Comparison.OVERWRITE && !(item.action() instanceof WriteItem.Delete);
    VersionMarker marker =
        VersionMarker.selectNewer(
            latest == null || overwrites ? null : latest.marker(), copy.marker());
    for (FormerRouting former : formerRoutings) {
      long externalVersion = former.stamp().externalVersion();
      if (externalVersion > stamp.externalVersion()
          && former.elapsedMillis() >= replaced.times().expiryMillis()) {
        marker = VersionMarker.selectNewer(marker, new VersionMarker(externalVersion, true));
      }
    }
    return marker == null || !marker.isNewerThan(VersionMarker.ofStamp(stamp))
        ? null
        : new VersionMarker(
            marker.externalVersion(),
            marker.superseded(),
            null,
            Feature.MARKER_SOURCES.isEnabled(formatVersion) ? marker.excludedFrom() : null);
  }

  /** A copy with {@code stamp} has overruled a client's write whose stamp is not lower. */
  private @Nullable VersionStamp selectClientStamp(VersionStamp stamp) {
    if (mirrors) {
      return copy.clientStamp();
    }
    VersionStamp clientStamp = latest == null ? null : latest.findClientStamp();
    return requireNonNullElse(clientStamp, stamp).compareTo(stamp) < 0 ? clientStamp : null;
  }

  private @Nullable RoutingDelete findDelete(@Nullable String routing) {
    return copy.deletes().stream()
        .filter(delete -> Objects.equals(delete.routing(), routing))
        .findFirst()
        .orElse(null);
  }

  private List<RoutingDelete> listDeletesExcept(@Nullable String routing) {
    return copy.deletes().stream()
        .filter(delete -> !Objects.equals(delete.routing(), routing))
        .toList();
  }

  /** Returns whether the stamp of {@code stored} and that of the document are comparable. */
  private boolean hasSourceRouting(StoredDocument stored) {
    return !stored.isPlaceholder()
        && (Objects.equals(stored.routing(), item.routing())
            || Objects.equals(stored.routing(), copy.sourceRouting()));
  }

  /** Returns whether a reindex has written the source or the delete of {@code stored}. */
  private static boolean isCopied(StoredDocument stored) {
    VersionMarker marker = stored.marker();
    return (marker != null && marker.origin() != null)
        || !stored.getStamp().equals(stored.findClientStamp());
  }
}
