package wulan.engineapi.store;

import static java.util.Objects.requireNonNull;

import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.api.write.VersionHistory;
import wulan.api.write.VersionMarker;
import wulan.engineapi.source.OmittedValue;
import wulan.engineapi.source.PartialSource;
import wulan.runtime.codec.Since;

/**
 * One resolved write in a shard's history. Sequence numbers are contiguous from 0.
 *
 * @param source the document as JSON, without {@code omittedValues}; null for a delete
 * @param mappingVersion the mapping version that the primary validated {@code source} against
 * @param wallMillis the primary's wall clock in format 1, and 0 in later formats
 * @param externalVersion the last external version that the ID was written with, or {@link
 *     #NO_EXTERNAL_VERSION}. Format 1 has none, so there it is {@code version}
 * @param elapsedMillis the time of the {@link ShardClock}, which is 0 in format 1
 * @param omittedValues the large values that the ID's previous version has too. An operation that
 *     omits any is a <em>patch</em>
 * @param externalWrite whether this write carried {@code externalVersion}, although earlier writes
 *     had raised {@code version} above it. See {@link StoredDocument#isExternalWrite}
 * @param marker null unless a job has written this operation
 * @param history see {@link StoredDocument#getStamp}
 */
public record Operation(
    long primaryTerm,
    long seqNo,
    String id,
    @Nullable String routing,
    long version,
    byte @Nullable [] source,
    long mappingVersion,
    long wallMillis,
    @Since(value = 2, defaultValue = "-2") long externalVersion,
    @Since(2) long elapsedMillis,
    @Since(2) List<OmittedValue> omittedValues,
    @Since(value = 3, droppable = true) boolean externalWrite,
    @Since(3) @Nullable VersionMarker marker,
    @Since(4) @Nullable VersionHistory history) {
  /** The external version of an ID that has only had unversioned writes. */
  public static final long NO_EXTERNAL_VERSION = -1;

  private static final long FORMAT_1_EXTERNAL_VERSION = -2;
  private static final long HEADER_BYTES = 64;

  /** Creates an operation of the current format that omits no value. */
  public Operation(
      long primaryTerm,
      long seqNo,
      String id,
      @Nullable String routing,
      long version,
      byte @Nullable [] source,
      long mappingVersion,
      long externalVersion,
      long elapsedMillis) {
    this(
        primaryTerm,
        seqNo,
        id,
        routing,
        version,
        source,
        mappingVersion,
        0,
        externalVersion,
        elapsedMillis,
        List.of(),
        false,
        null,
        null);
  }

  @Override
  public long externalVersion() {
    return externalVersion == FORMAT_1_EXTERNAL_VERSION ? version : externalVersion;
  }

  public boolean isDelete() {
    return source == null;
  }

  /** Returns about the size of this operation in a message. */
  public long estimateBytes() {
    return HEADER_BYTES + countKeyLength() + (source == null ? 0 : source.length);
  }

  /** Returns the length of the ID and all routings. The routing of a job's cursors can be large. */
  public int countKeyLength() {
    return id.length()
        + (routing == null ? 0 : routing.length())
        + (history == null ? 0 : history.countRoutingLength());
  }

  /**
   * Returns whether this live document has replaced a tombstone or a routing after {@code
   * startSeqNo}.
   */
  public boolean isRecreatedAfter(long startSeqNo) {
    return history != null && history.recreatedSeqNo() > Math.max(0, startSeqNo);
  }

  public boolean isPatch() {
    return !omittedValues.isEmpty();
  }

  /** Returns whether {@code previous} omits every value that this operation omits. */
  public boolean canPatch(@Nullable Operation previous) {
    return !isPatch() || (previous != null && previous.omitsValues(omittedValues));
  }

  /** Returns whether this operation omits each of {@code values}, at any position. */
  public boolean omitsValues(List<OmittedValue> values) {
    return !isDelete()
        && getPartialSource()
            .collectDigests()
            .containsAll(values.stream().map(OmittedValue::digest).toList());
  }

  /** Requires a write. */
  public PartialSource getPartialSource() {
    return new PartialSource(requireNonNull(source), omittedValues);
  }

  /** Returns this write with the same document in another form. */
  public Operation withSource(PartialSource newSource) {
    return new Operation(
        primaryTerm,
        seqNo,
        id,
        routing,
        version,
        newSource.json(),
        mappingVersion,
        wallMillis,
        externalVersion,
        elapsedMillis,
        newSource.omittedValues(),
        externalWrite,
        marker,
        history);
  }

  /** Returns this operation at a later position of its shard's log. */
  public Operation withPosition(long newPrimaryTerm, long newSeqNo, long newElapsedMillis) {
    return new Operation(
        newPrimaryTerm,
        newSeqNo,
        id,
        routing,
        version,
        source,
        mappingVersion,
        wallMillis,
        externalVersion,
        newElapsedMillis,
        omittedValues,
        externalWrite,
        marker,
        history);
  }

  /** Returns this operation with other values of the components of format versions 3 and 4. */
  public Operation withVersionDetails(
      boolean newExternalWrite,
      @Nullable VersionMarker newMarker,
      @Nullable VersionHistory newHistory) {
    return new Operation(
        primaryTerm,
        seqNo,
        id,
        routing,
        version,
        source,
        mappingVersion,
        wallMillis,
        externalVersion,
        elapsedMillis,
        omittedValues,
        newExternalWrite,
        newMarker,
        newHistory);
  }

  /** Returns this operation with {@link #externalWrite} set. */
  public Operation markExternalWrite() {
    return withVersionDetails(true, marker, history);
  }

  /** Returns whether a primary that wrote format 1 validated this operation. */
  public boolean isFormat1() {
    return wallMillis != 0;
  }
}
