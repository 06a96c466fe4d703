package wulan.replication.version;

import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.api.write.VersionHistory;
import wulan.api.write.VersionHistory.FormerRouting;
import wulan.api.write.VersionMarker;
import wulan.api.write.VersionStamp;
import wulan.engineapi.store.Operation;

/** The components of an {@link Operation} that a version policy assigns. */
public record DocumentVersions(
    long version,
    long externalVersion,
    boolean externalWrite,
    @Nullable VersionMarker marker,
    @Nullable VersionHistory history) {
  /** Omits a history that would hold only what the other components imply. */
  static DocumentVersions ofStamp(
      long version,
      VersionStamp stamp,
      @Nullable VersionMarker marker,
      long recreatedSeqNo,
      List<FormerRouting> formerRoutings,
      VersionHistory.@Nullable Copy copy) {
    boolean implied =
        stamp.editCount() <= 1
            && stamp.repeatCount() == 0
            && recreatedSeqNo == 0
            && formerRoutings.isEmpty()
            && copy == null;
    return new DocumentVersions(
        version,
        stamp.externalVersion(),
        stamp.hasExternalVersion() && stamp.editCount() == 0 && version > stamp.externalVersion(),
        marker,
        implied
            ? null
            : new VersionHistory(
                stamp.editCount(), stamp.repeatCount(), recreatedSeqNo, formerRoutings, copy));
  }

  /** {@code source} is null for a delete. */
  public Operation createOperation(
      long primaryTerm,
      long seqNo,
      String id,
      @Nullable String routing,
      byte @Nullable [] source,
      long mappingVersion,
      long elapsedMillis) {
    return new Operation(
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
        externalWrite,
        marker,
        history);
  }
}
