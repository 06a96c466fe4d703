package wulan.runtime.codec;

import wulan.runtime.WulanException;

/**
 * The versions of the encoded records. One version number covers every stored and wire record, and
 * a release that changes any of them raises it.
 */
public final class FormatVersions {
  /** The version of release 0.1.0. Its stored records are read, but it is never written or sent. */
  public static final int FIRST = 1;

  /** The version of release 0.2.0, which stored records keep while they need no later one. */
  public static final int BASE = 2;

  /**
   * The lowest version in which a node sends messages and writes its logs. Only a cluster that has
   * finalized this version can be upgraded node by node.
   */
  public static final int MIN_CLUSTER = 4;

  private FormatVersions() {}

  /** Returns the highest version that this build reads and writes. */
  public static int getLatest() {
    return 5;
  }

  /** Returns {@code version} if this build can read it. {@code subject} names the data. */
  public static int checkReadable(int version, String subject) throws UnsupportedFormatException {
    if (version < FIRST || version > getLatest()) {
      throw new UnsupportedFormatException(subject, version, getLatest());
    }
    return version;
  }

  /** Returns the 400 for using {@code feature} before the cluster has its format version. */
  public static WulanException createNotFinalizedError(
      String feature, int requiredVersion, int currentVersion) {
    return WulanException.createIllegalArgument(
        feature
            + " needs cluster format version "
            + requiredVersion
            + ", but the cluster has version "
            + currentVersion
            + "; upgrade every node and then run `wulan admin finalize-upgrade`");
  }
}
