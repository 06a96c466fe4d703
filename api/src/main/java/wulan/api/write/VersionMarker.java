package wulan.api.write;

import org.jspecify.annotations.Nullable;

/**
 * The part of a tombstone that stands for a live document that a reindex has not copied. It refuses
 * the events that would undo a write of that document, and accepts the document itself.
 *
 * @param edited whether a write without an external version had followed {@code externalVersion}
 */
public record VersionMarker(long externalVersion, boolean edited) {
  /** Returns the highest external version that a record with these components refuses, or -1. */
  public static long computeLastRefusedVersion(
      long externalVersion, @Nullable VersionMarker marker) {
    return marker == null
        ? externalVersion
        : Math.max(externalVersion, marker.externalVersion - (marker.edited ? 0 : 1));
  }

  public boolean isNewerThan(VersionMarker other) {
    return externalVersion == other.externalVersion
        ? edited && !other.edited
        : externalVersion > other.externalVersion;
  }
}
