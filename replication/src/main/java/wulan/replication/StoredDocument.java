package wulan.replication;

import org.jspecify.annotations.Nullable;

/**
 * The latest applied write of one document ID.
 *
 * @param deleted whether this is a tombstone
 * @param source null for a tombstone, or if the source was not requested
 */
public record StoredDocument(
    long primaryTerm,
    long seqNo,
    long version,
    boolean deleted,
    @Nullable String routing,
    byte @Nullable [] source) {
  /** Returns the length of {@code document}'s source, or 0 if either is null. */
  public static int countSourceBytes(@Nullable StoredDocument document) {
    return document == null || document.source == null ? 0 : document.source.length;
  }
}
