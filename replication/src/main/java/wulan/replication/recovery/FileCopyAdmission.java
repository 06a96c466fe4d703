package wulan.replication.recovery;

import java.util.List;
import java.util.function.LongSupplier;
import wulan.replication.ReplicationOptions;
import wulan.runtime.disk.Disk;
import wulan.state.ClusterView;
import wulan.state.settings.ClusterSettings;

/**
 * Admits the file copies from and to this node by their number, and the incoming ones also by the
 * disk space that they still need. It also admits the recoveries that hold batches of operations on
 * the heap, by a number that the heap has room for. Data loop only.
 */
public final class FileCopyAdmission {
  // A target takes its incoming slot before the source's outgoing one, so they cannot deadlock.
  final RecoverySlots incoming;
  final RecoverySlots outgoing;
  final RecoverySlots incomingCatchUps;
  final RecoverySlots outgoingCatchUps;

  /** The batches that have been read from the WAL, until the throttle lets them be sent. */
  final RecoverySlots logReads;

  private final ClusterView clusterView;
  private long reservedBytes;

  public FileCopyAdmission(ClusterView clusterView, ReplicationOptions options) {
    this.clusterView = clusterView;
    LongSupplier fileCopyCount =
        () -> ClusterSettings.NODE_CONCURRENT_RECOVERIES.getValue(clusterView.getState());
    incoming = new RecoverySlots(fileCopyCount);
    outgoing = new RecoverySlots(fileCopyCount);
    incomingCatchUps = new RecoverySlots(options::getMaxCatchUpCount);
    outgoingCatchUps = new RecoverySlots(options::getMaxCatchUpCount);
    logReads = new RecoverySlots(options::getMaxCatchUpCount);
  }

  /** Grants the free slots. */
  public void admitWaiting() {
    List.of(incoming, outgoing, incomingCatchUps, outgoingCatchUps, logReads)
        .forEach(RecoverySlots::admitWaiting);
  }

  /** Returns the bytes that the admitted file copies have yet to write. */
  long getReservedBytes() {
    return reservedBytes;
  }

  /** Changes the reservation by {@code bytes}, which is negative for bytes written or given up. */
  public void addReservedBytes(long bytes) {
    reservedBytes += bytes;
  }

  /** Returns how many more bytes can be reserved without reaching the flood-stage watermark. */
  public long computeAvailableBytes(Disk.Usage usage) {
    return ClusterSettings.computeWritableBytes(clusterView.getState(), usage) - reservedBytes;
  }
}
