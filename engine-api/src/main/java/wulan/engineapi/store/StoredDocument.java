package wulan.engineapi.store;

import static java.util.Objects.requireNonNull;

import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.api.write.VersionHistory;
import wulan.api.write.VersionMarker;
import wulan.api.write.VersionStamp;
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
    @Since(value = 3, droppable = true) @Nullable VersionMarker marker,
    @Since(value = 4, droppable = true) @Nullable VersionHistory history) {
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
        null,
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
        operation.marker(),
        operation.history());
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
        null,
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
        newMarker,
        history);
  }

  /** Returns whether no write without an external version has followed the last one with it. */
  public boolean isExternalWrite() {
    return externalWrite || version == externalVersion;
  }

  /** Without a history, the writes that have followed the last event count as one. */
  public VersionStamp getStamp() {
    if (externalVersion < 0) {
      return VersionStamp.NONE;
    }
    return history == null
        ? new VersionStamp(externalVersion, isExternalWrite() ? 0 : 1, 0)
        : new VersionStamp(externalVersion, history.editCount(), history.repeatCount());
  }

  /** Returns whether this tombstone stands for no delete, and only holds a marker or a history. */
  public boolean isPlaceholder() {
    return version == 0 && externalVersion < 0;
  }

  /** Returns the former routings that were deleted at or after {@code expiryMillis}. */
  public List<VersionHistory.FormerRouting> listFormerRoutings(long expiryMillis) {
    return history == null || history.formerRoutings().isEmpty()
        ? List.of()
        : history.formerRoutings().stream()
            .filter(former -> former.elapsedMillis() >= expiryMillis)
            .toList();
  }

  public VersionHistory.@Nullable Copy findCopy() {
    return history == null ? null : history.copy();
  }

  /** Returns the stamp of the last write of a client. Every record of format version 3 is one. */
  public @Nullable VersionStamp findClientStamp() {
    VersionHistory.Copy copy = findCopy();
    if (copy != null) {
      return copy.clientStamp();
    }
    return isPlaceholder() ? null : getStamp();
  }

  /** Returns the length of {@code document}'s source, or 0 if either is null. */
  public static int countSourceBytes(@Nullable StoredDocument document) {
    return document == null || document.source == null ? 0 : document.source.length;
  }
}
