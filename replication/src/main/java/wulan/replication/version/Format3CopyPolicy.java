package wulan.replication.version;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import wulan.api.write.VersionMarker;
import wulan.api.write.WriteItem;
import wulan.api.write.WriteItem.CopyMode;
import wulan.engineapi.store.StoredDocument;
import wulan.replication.version.CopyDecision.Counting;
import wulan.runtime.ShardId;
import wulan.state.index.DocumentRouting;
import wulan.state.index.IndexState;

/**
 * Decides about the items of a reindex that was planned in format version 3, exactly as the
 * primaries of release 0.3.0 in the same cluster do. Those records cannot hold stamps. Delete it
 * once a rolling upgrade starts from format version 4.
 *
 * @param swapSource the source of a live reindex, or null
 * @param source the shard that the item's stream reads, or null
 */
public record Format3CopyPolicy(
    @Nullable IndexState swapSource, @Nullable ShardId source, SourceReader sourceReader) {
  /** Reads the source of the replaced document. */
  public interface SourceReader {
    /** Returns null if there is no live document, or if its source is unreadable. */
    byte @Nullable [] readSource() throws IOException;
  }

  public CopyDecision decideItem(WriteItem item, ReplacedRecord replaced) throws IOException {
    WriteItem markerUpdate = findMarkerUpdate(item, replaced.findLive());
    if (markerUpdate != null) {
      return decideWrite(markerUpdate, replaced.findLive());
    }
    return isNeededBySwap(item, replaced.stored())
        ? decideWrite(item, findComparedRecord(item, replaced.findLatest()))
        : CopyDecision.SKIP;
  }

  private CopyDecision decideWrite(WriteItem item, @Nullable StoredDocument latest) {
    boolean live = latest != null && !latest.deleted();
    boolean deletes = item.action() instanceof WriteItem.Delete;
    String conflict =
        latest != null && live && item.action() instanceof WriteItem.Create
            ? "document already exists (current version [" + latest.version() + "])"
            : Format3CopyRules.findConflict(item, latest, source);
    if (conflict != null) {
      return deletes ? CopyDecision.SKIP : new CopyDecision.Conflict(conflict);
    }
    // The routing of an eviction belongs to another shard.
    boolean keepsRouting =
        (live && hasMode(item, CopyMode.EVICT))
            || Format3CopyRules.addsOnlyMarker(item, latest, source);
    return new CopyDecision.Write(
        item.action(),
        latest != null && keepsRouting ? latest.routing() : item.routing(),
        Format3CopyRules.computeVersions(item, latest, source),
        item.action() instanceof WriteItem.Update ? Counting.NONE : Counting.BY_RESULT);
  }

  /**
   * A copy that changes nothing is not newer than the origin of {@code latest}, or reindexes in
   * both directions would raise {@code _version} without end.
   */
  private @Nullable StoredDocument findComparedRecord(
      WriteItem item, @Nullable StoredDocument latest) throws IOException {
    StoredDocument advanced =
        latest == null ? null : Format3CopyRules.advanceOrigin(item, latest, source);
    boolean repeatsContent =
        advanced != null
            && (item.action() instanceof WriteItem.Index(byte[] copiedSource)
                ? Arrays.equals(copiedSource, sourceReader.readSource())
                : item.action() instanceof WriteItem.Delete && advanced.deleted());
    return repeatsContent ? advanced : latest;
  }

  /** With custom routing, two source shards can have one ID, and both can map to this shard. */
  private boolean isNeededBySwap(WriteItem item, @Nullable StoredDocument stored) {
    if (swapSource == null || !(item.condition() instanceof WriteItem.Copied copied)) {
      return true;
    }
    boolean live = stored != null && !stored.deleted();
    if (stored == null || hasSameOrigin(item, stored)) {
      return live || copied.mode() != CopyMode.EVICT;
    } else if (item.action() instanceof WriteItem.Delete) {
      return !live
          && copied.mode() == CopyMode.MIRROR
          && VersionMarker.computeLastRefusedVersion(copied.externalVersion(), copied.marker())
              > VersionMarker.computeLastRefusedVersion(stored.externalVersion(), stored.marker());
    } else if (live && copied.mode() != CopyMode.REPLACE) {
      throw CopyDecision.createDuplicateFailure(item, stored.routing());
    }
    return true;
  }

  /**
   * A copied delete leaves the document of another origin, whose own, older delete can follow.
   * Returns the update that stores the newer version on that document meanwhile, or null.
   */
  private @Nullable WriteItem findMarkerUpdate(WriteItem item, @Nullable StoredDocument live) {
    if (live == null
        || !(item.action() instanceof WriteItem.Delete)
        || !(item.condition() instanceof WriteItem.Copied copied)
        || (copied.mode() != CopyMode.MIRROR && copied.mode() != CopyMode.KEEP_NEWER)
        || hasSameOrigin(item, live)) {
      return null;
    }
    long version =
        VersionMarker.computeLastRefusedVersion(copied.externalVersion(), copied.marker());
    if (version <= VersionMarker.computeLastRefusedVersion(live.externalVersion(), live.marker())) {
      return null;
    }
    return new WriteItem(
        item.id(),
        live.routing(),
        WriteItem.Update.REWRITE,
        new WriteItem.Copied(
            live.version(),
            live.externalVersion(),
            CopyMode.MIRROR,
            live.externalWrite(),
            new VersionMarker(version, true)));
  }

  /** Returns whether both have one routing, or come from one shard of a live reindex's source. */
  private boolean hasSameOrigin(WriteItem item, StoredDocument stored) {
    return Objects.equals(stored.routing(), item.routing())
        || (swapSource != null
            && computeShard(swapSource, item.id(), stored.routing())
                == computeShard(swapSource, item.id(), item.routing()));
  }

  private static int computeShard(IndexState index, String id, @Nullable String routing) {
    return DocumentRouting.computeShardNumber(index.metadata(), requireNonNullElse(routing, id));
  }

  private static boolean hasMode(WriteItem item, CopyMode mode) {
    return item.condition() instanceof WriteItem.Copied copied && copied.mode() == mode;
  }
}
