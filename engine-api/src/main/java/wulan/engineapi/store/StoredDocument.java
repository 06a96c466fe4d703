package wulan.engineapi.store;

import static java.util.Objects.requireNonNull;

import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.api.write.VersionMarker;
import wulan.runtime.codec.Since;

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
    long elapsedMillis,
    boolean format1,
    @Since(value = 3, droppable = true) boolean externalWrite,
    @Since(value = 3, droppable = true) @Nullable VersionMarker marker) {
  /** Creates a document of the current format. */
  public StoredDocument(
      long primaryTerm,
      long seqNo,
      long version,
      boolean deleted,
      @Nullable String routing,
      byte @Nullable [] source,
      long mappingVersion,
      long externalVersion,
      long elapsedMillis) {
    this(
        primaryTerm,
        seqNo,
        version,
        deleted,
        routing,
        source,
        mappingVersion,
        externalVersion,
        elapsedMillis,
        false,
        false,
        null);
  }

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
        operation.elapsedMillis(),
        operation.isFormat1(),
        operation.externalWrite(),
        operation.marker());
  }

  /** Returns the operation that wrote this live document, whose source must have been read. */
  public Operation toOperation(String id) {
    return new Operation(
        primaryTerm,
        seqNo,
        id,
        routing,
        version,
        requireNonNull(source),
        mappingVersion,
        format1 ? 1 : 0,
        externalVersion,
        elapsedMillis,
        List.of(),
        externalWrite,
        null);
  }

  public StoredDocument withMarker(VersionMarker newMarker) {
    return new StoredDocument(
        primaryTerm,
        seqNo,
        version,
        deleted,
        routing,
        source,
        mappingVersion,
        externalVersion,
        elapsedMillis,
        format1,
        externalWrite,
        newMarker);
  }

  /** Returns whether no write without an external version has followed the last one with it. */
  public boolean isExternalWrite() {
    return externalWrite || version == externalVersion;
  }

  /** Returns the length of {@code document}'s source, or 0 if either is null. */
  public static int countSourceBytes(@Nullable StoredDocument document) {
    return document == null || document.source == null ? 0 : document.source.length;
  }
}
