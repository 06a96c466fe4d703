package wulan.replication;

import org.jspecify.annotations.Nullable;

/**
 * The latest applied write of one document ID. {@link Operation} describes the components.
 *
 * @param deleted whether this is a tombstone
 * @param source null for a tombstone, or if the source was not requested
 * @param elapsedMillis has a meaning only for a tombstone
 */
public record StoredDocument(
    long primaryTerm,
    long seqNo,
    long version,
    boolean deleted,
    @Nullable String routing,
    byte @Nullable [] source,
    long mappingVersion,
    long externalVersion,
    long elapsedMillis) {
  public static StoredDocument fromOperation(Operation operation, boolean includeSource) {
    return new StoredDocument(
        operation.primaryTerm(),
        operation.seqNo(),
        operation.version(),
        operation.isDelete(),
        operation.routing(),
        includeSource ? operation.source() : null,
        operation.mappingVersion(),
        operation.externalVersion(),
        operation.elapsedMillis());
  }

  /** Returns the length of {@code document}'s source, or 0 if either is null. */
  public static int countSourceBytes(@Nullable StoredDocument document) {
    return document == null || document.source == null ? 0 : document.source.length;
  }
}
