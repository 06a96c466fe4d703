package wulan.api.write;

import org.jspecify.annotations.Nullable;
import wulan.runtime.IndexUuid;
import wulan.runtime.ShardId;
import wulan.runtime.codec.Since;

/**
 * A version that a reindex has seen in its source, but has not applied: that of an excluded
 * document, or of a delete under another routing. On a tombstone, it refuses the clients' events
 * that precede it. On a live document it refuses nothing, and passes to a copied delete.
 *
 * @param superseded whether {@code externalVersion} itself is refused too, because it is that of a
 *     delete, or a write without a version had followed it
 * @param origin null, unless a job of format version 3 has copied the marker's record. A marker
 *     that exists only for this component has the external version of its record
 * @param excludedFrom the index in which a reindex has excluded a document with this version, or
 *     null. Such a marker also refuses the older documents of every other index. It accepts those
 *     of that index, which a concurrent job can have read just before the version
 */
public record VersionMarker(
    long externalVersion,
    boolean superseded,
    @Nullable Origin origin,
    @Since(value = 5, droppable = true) @Nullable IndexUuid excludedFrom) {
  /**
   * The shard from which a reindex has copied a record, and the record's {@code _version} there.
   */
  public record Origin(ShardId shardId, long version) {}

  public VersionMarker(long externalVersion, boolean superseded) {
    this(externalVersion, superseded, null);
  }

  public VersionMarker(long externalVersion, boolean superseded, @Nullable Origin origin) {
    this(externalVersion, superseded, origin, null);
  }

  /**
   * Returns the marker of a document of {@code index} with {@code stamp} that a job does not copy.
   */
  public static VersionMarker ofExcluded(VersionStamp stamp, @Nullable IndexUuid index) {
    return new VersionMarker(stamp.externalVersion(), stamp.editCount() > 0, null, index);
  }

  /** Returns the marker that refuses the events which a live record with {@code stamp} refuses. */
  public static VersionMarker ofStamp(VersionStamp stamp) {
    return new VersionMarker(stamp.externalVersion(), stamp.editCount() > 0);
  }

  /** Returns the highest external version that a tombstone with these components refuses, or -1. */
  public static long computeLastRefusedVersion(
      long externalVersion, @Nullable VersionMarker marker) {
    return marker == null
        ? externalVersion
        : Math.max(externalVersion, marker.externalVersion - (marker.superseded ? 0 : 1));
  }

  /** Returns the newer of two markers, or null if both are null. */
  public static @Nullable VersionMarker selectNewer(
      @Nullable VersionMarker first, @Nullable VersionMarker second) {
    return first == null || (second != null && second.isNewerThan(first)) ? second : first;
  }

  /**
   * Returns whether a document of {@code index} precedes one that was excluded in another index.
   */
  public boolean refusesCopy(VersionStamp stamp, @Nullable IndexUuid index) {
    return excludedFrom != null && !excludedFrom.equals(index) && isNewerThan(ofStamp(stamp));
  }

  public boolean isNewerThan(VersionMarker other) {
    return externalVersion == other.externalVersion
        ? superseded && !other.superseded
        : externalVersion > other.externalVersion;
  }
}
