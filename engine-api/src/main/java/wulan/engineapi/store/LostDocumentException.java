package wulan.engineapi.store;

import java.util.List;

/**
 * One stored document was corrupt on the shard's only in-sync copy, which has recorded it as lost.
 * No other copy can supply it, so it is no {@link ShardStore.Fault}.
 */
public final class LostDocumentException extends CorruptRecordException {
  public LostDocumentException(String description) {
    this(description, "no in-sync copy had it intact, so overwrite or delete the document");
  }

  public LostDocumentException(String description, String remedy) {
    super(description + "; " + remedy);
  }

  /** Throws an exception that names the first of {@code lostIds}, unless that is empty. */
  public static void checkNoIds(List<String> lostIds) throws LostDocumentException {
    if (!lostIds.isEmpty()) {
      throw new LostDocumentException("document [" + lostIds.getFirst() + "] is corrupt");
    }
  }
}
