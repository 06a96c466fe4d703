package wulan.engineapi.store;

import java.io.IOException;

/** One stored document fails its checksum. The store can still serve its other documents. */
public sealed class CorruptRecordException extends IOException permits LostDocumentException {
  public CorruptRecordException(String message) {
    super(message);
  }
}
