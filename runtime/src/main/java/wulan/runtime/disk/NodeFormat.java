package wulan.runtime.disk;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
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
  private final MirroredRecordFile<BootRecord> file;
  private final int previousVersion;
  private final List<Runnable> versionListeners = new CopyOnWriteArrayList<>();
  private volatile BootRecord record;
  private volatile long boundClusterUuid;

  private NodeFormat(MirroredRecordFile<BootRecord> file, BootRecord record, int previousVersion) {
    this.file = file;
    this.previousVersion = previousVersion;
    this.record = record;
  }

  /** Reads or creates the directory's record, increments its boot count, and makes that durable. */
  public static NodeFormat recordBoot(Disk disk, RandomGenerator random) throws IOException {
    MirroredRecordFile<BootRecord> file = openFile(disk);
    BootRecord previous = file.readRecord();
    BootRecord current =
        previous == null
            ? new BootRecord(new NodeId(Ids.generateId(random)), 1, FormatVersions.MIN_CLUSTER, 0)
            : new BootRecord(
                previous.nodeId(),
                previous.bootCount() + 1,
                Math.max(previous.formatVersion(), FormatVersions.MIN_CLUSTER),
                previous.formatVersion() < FormatVersions.MIN_CLUSTER
                    ? 0
                    : previous.formatClusterUuid());
    file.writeRecord(current, current.formatVersion());
    return new NodeFormat(file, current, previous == null ? 0 : previous.formatVersion());
  }

  /** Returns the directory's record without counting a boot, or null if it has none. */
  public static @Nullable BootRecord readBootRecord(Disk disk) throws IOException {
    return openFile(disk).readRecord();
  }

  public BootRecord getBootRecord() {
    return record;
  }

  /** Returns the version that the directory had before this process, or 0 if it was new. */
  public int getPreviousVersion() {
    return previousVersion;
  }

  public int getVersion() {
    return record.formatVersion();
  }

  /**
   * Returns whether a cluster has confirmed the version. That is false for a new directory until
   * its node joins, and for one of a format version below {@link FormatVersions#MIN_CLUSTER} until
   * its cluster is finalized.
   */
  public boolean isFinalized() {
    return record.formatClusterUuid() != 0;
  }

  /** Runs {@code listener} after each stored version, on the thread that has raised it. */
  public void addVersionListener(Runnable listener) {
    versionListeners.add(listener);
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
    if (isNewVersion(clusterUuid, version)
        && (boundClusterUuid == 0 || boundClusterUuid == clusterUuid)) {
      storeVersion(clusterUuid, version);
    }
  }

  private boolean isNewVersion(long clusterUuid, int version) {
    return version > getVersion()
        || (version == getVersion() && clusterUuid != 0 && !isFinalized());
  }

  private synchronized void storeVersion(long clusterUuid, int version) {
    if (!isNewVersion(clusterUuid, version)) {
      return;
    }
    try {
      FormatVersions.checkReadable(version, "the cluster");
      BootRecord raised = new BootRecord(record.nodeId(), record.bootCount(), version, clusterUuid);
      file.writeRecord(raised, version);
      record = raised;
      versionListeners.forEach(Runnable::run);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static MirroredRecordFile<BootRecord> openFile(Disk disk) {
    return new MirroredRecordFile<>(disk, "node", BootRecord.class);
  }
}
