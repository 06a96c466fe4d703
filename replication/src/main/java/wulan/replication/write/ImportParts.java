package wulan.replication.write;

import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import wulan.replication.ReplicationContext;
import wulan.replication.group.ReplicationGroup;
import wulan.replication.store.StoreDriver;
import wulan.runtime.Callback;

/**
 * One primary's parts of the node's {@link ImportWindow}, from the request for one until its
 * operations are indexed. Data loop only.
 */
final class ImportParts {
  private final ReplicationContext context;
  private final ReplicationGroup group;
  private final StoreDriver store;
  private final Runnable onGranted;
  private ImportWindow.@Nullable Part grantedPart;
  private boolean partRequested;

  /** {@code onGranted} runs when {@link #takePart} has a part. */
  ImportParts(
      ReplicationContext context, ReplicationGroup group, StoreDriver store, Runnable onGranted) {
    this.context = context;
    this.group = group;
    this.store = store;
    this.onGranted = onGranted;
  }

  /** Asks for a part, unless one is requested or granted. */
  void requestPart() {
    if (!partRequested && grantedPart == null) {
      partRequested = true;
      context.importWindow.requestPart(
          part -> {
            partRequested = false;
            grantedPart = part;
            onGranted.run();
          });
    }
  }

  /**
   * Returns the granted part, or null. The caller releases it, or calls {@link #holdUntilIndexed}.
   */
  ImportWindow.@Nullable Part takePart() {
    ImportWindow.Part part = grantedPart;
    grantedPart = null;
    return part;
  }

  /**
   * Holds {@code part}, which has just appended {@code byteCount} bytes, until they are indexed.
   */
  void holdUntilIndexed(ImportWindow.Part part, long byteCount) {
    if (byteCount == 0) {
      part.releasePart();
      return;
    }
    long seqNo = group.log.getLastSeqNo();
    long appendNanos = context.scheduler.getNanos();
    part.setBytes(byteCount);
    awaitCondition(
        part,
        () -> group.log.getCommitPoint() >= seqNo,
        () -> {
          long commitNanos = context.scheduler.getNanos() - appendNanos;
          awaitCondition(
              part,
              () -> store.getAppliedSeqNo() >= seqNo && group.isAcknowledged(seqNo),
              () -> part.completePart(commitNanos));
        });
  }

  private void awaitCondition(ImportWindow.Part part, BooleanSupplier condition, Runnable action) {
    group.awaitCondition(
        condition,
        Long.MAX_VALUE,
        Callback.createCallback(_ -> action.run(), _ -> part.releasePart()));
  }
}
