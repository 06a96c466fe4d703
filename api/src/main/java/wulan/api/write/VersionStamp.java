package wulan.api.write;

import java.util.Comparator;

/**
 * The position of a record among the writes of its ID and routing. Unlike {@code _version}, it has
 * the same value in every index to which the record is copied.
 *
 * @param externalVersion the version of the last event, or -1 if there was none. Both counts are
 *     then 0, so such stamps order nothing
 * @param editCount the clients' writes without a version since that event
 * @param repeatCount the writes with {@code external_gte} and an equal version that have created,
 *     deleted or rerouted the document since that event. They all precede the edits
 */
public record VersionStamp(long externalVersion, long editCount, long repeatCount)
    implements Comparable<VersionStamp> {
  public static final VersionStamp NONE = ofEvent(-1);

  private static final Comparator<VersionStamp> ORDER =
      Comparator.comparingLong(VersionStamp::externalVersion)
          .thenComparingLong(VersionStamp::editCount)
          .thenComparingLong(VersionStamp::repeatCount);

  /** Returns the stamp of the first write with {@code externalVersion}. */
  public static VersionStamp ofEvent(long externalVersion) {
    return new VersionStamp(externalVersion, 0, 0);
  }

  public boolean hasExternalVersion() {
    return externalVersion >= 0;
  }

  /** Returns the stamp after a write without a version. */
  public VersionStamp addEdit() {
    return hasExternalVersion() ? new VersionStamp(externalVersion, editCount + 1, 0) : this;
  }

  public VersionStamp selectNewer(VersionStamp other) {
    return compareTo(other) >= 0 ? this : other;
  }

  @Override
  public int compareTo(VersionStamp other) {
    return ORDER.compare(this, other);
  }
}
