package wulan.runtime.disk;

import java.io.IOException;

/** Stored bytes fail their checksum or contradict each other. */
public final class CorruptDataException extends IOException {
  public CorruptDataException(String message) {
    super(message);
  }
}
