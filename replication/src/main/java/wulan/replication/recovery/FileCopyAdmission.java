package wulan.replication.recovery;

import wulan.runtime.disk.Disk;
import wulan.state.ClusterView;
import wulan.state.settings.ClusterSettings;

/**
 * Admits the file copies from and to this node by their number, and the incoming ones also by the
 * disk space that they still need. Data loop only.
 */
public final class FileCopyAdmission {
  // A target takes its incoming slot before the source's outgoing one, so they cannot deadlock.
  final Slots incoming = new Slots(this::getSlotCount);
  final Slots outgoing = new Slots(this::getSlotCount);

  private final ClusterView clusterView;
  private long reservedBytes;

  public FileCopyAdmission(ClusterView clusterView) {
    this.clusterView = clusterView;
  }

  /** Grants the free slots. */
  public void admitWaiting() {
    incoming.admitWaiting();
    outgoing.admitWaiting();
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

  private int getSlotCount() {
    return ClusterSettings.NODE_CONCURRENT_RECOVERIES.getValue(clusterView.getState());
  }
}
