package wulan.runtime;

import java.io.IOException;

/** Stored bytes fail their checksum or have an unreadable format. */
public final class CorruptDataException extends IOException {
  public CorruptDataException(String message) {
    super(message);
  }
}
