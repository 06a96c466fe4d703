package wulan.runtime.codec;

import java.io.IOException;

/** Intact data has a format version that this release cannot read. It is never discarded. */
public final class UnsupportedFormatException extends IOException {
  public UnsupportedFormatException(String subject, int version, int latestVersion) {
    super(
        subject
            + " has format version "
            + version
            + ", but this release reads versions up to "
            + latestVersion);
  }
}
