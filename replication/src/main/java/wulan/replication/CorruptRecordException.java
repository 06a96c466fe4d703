package wulan.replication;

import java.io.IOException;

/** One stored document fails its checksum. The store can still serve its other documents. */
public final class CorruptRecordException extends IOException {
  public CorruptRecordException(String message) {
    super(message);
  }
}
