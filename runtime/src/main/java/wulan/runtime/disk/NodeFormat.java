package wulan.runtime.disk;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.random.RandomGenerator;
import wulan.runtime.Ids;
import wulan.runtime.NodeId;
import wulan.runtime.codec.FormatVersions;

/**
 * The format version in which a node writes and sends records. It is also the marker of the data
 * directory, which a release that lacks the version refuses to open.
 *
 * <p>The version rises when the node learns that its cluster has finalized an upgrade: from the
 * cluster state, or from any message of a node that has learned it. The marker is durable before
 * the node handles that state or message, so no directory holds bytes that are newer than its
 * marker. Thread-safe.
 */
public final class NodeFormat {
  private final RecordFile<BootRecord> file;
  private volatile BootRecord record;
  private volatile long boundClusterUuid;

  private NodeFormat(RecordFile<BootRecord> file, BootRecord record) {
    this.file = file;
    this.record = record;
  }

  /** Reads or creates the directory's record, increments its boot count, and makes that durable. */
  public static NodeFormat recordBoot(Disk disk, RandomGenerator random) throws IOException {
    RecordFile<BootRecord> file = openFile(disk);
    BootRecord previous = file.readRecord();
    BootRecord current =
        previous == null
            ? new BootRecord(new NodeId(Ids.generateId(random)), 1, FormatVersions.BASE, 0)
            : new BootRecord(
                previous.nodeId(),
                previous.bootCount() + 1,
                Math.max(previous.formatVersion(), FormatVersions.BASE),
                previous.formatClusterUuid());
    file.writeRecord(current, current.formatVersion());
    file.reserveNextWrite();
    return new NodeFormat(file, current);
  }

  /** Returns whether a release after 0.1.0 has started on {@code disk}. It changes nothing. */
  public static boolean isConverted(Disk disk) throws IOException {
    BootRecord record = openFile(disk).readRecord();
    return record != null && record.formatVersion() >= FormatVersions.BASE;
  }

  public BootRecord getBootRecord() {
    return record;
  }

  public int getVersion() {
    return record.formatVersion();
  }

  /** Names the cluster that the data directory belongs to. */
  public void bindCluster(long clusterUuid) {
    boundClusterUuid = clusterUuid;
  }

  /**
   * Adopts {@code version}, which the cluster {@code clusterUuid} has finalized, unless the node
   * has it already or belongs to another cluster. Raising the version blocks for an fsync, once in
   * each upgrade, and throws if that fails.
   */
  public void raiseVersion(long clusterUuid, int version) {
    if (version > getVersion() && (boundClusterUuid == 0 || boundClusterUuid == clusterUuid)) {
      storeVersion(clusterUuid, version);
    }
  }

  private synchronized void storeVersion(long clusterUuid, int version) {
    if (version <= getVersion()) {
      return;
    }
    try {
      FormatVersions.checkReadable(version, "the cluster");
      BootRecord raised = new BootRecord(record.nodeId(), record.bootCount(), version, clusterUuid);
      file.writeRecord(raised, version);
      file.reserveNextWrite();
      record = raised;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static RecordFile<BootRecord> openFile(Disk disk) {
    return new RecordFile<>(disk, "node", BootRecord.class);
  }
}
