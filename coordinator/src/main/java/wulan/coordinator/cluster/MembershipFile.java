package wulan.coordinator.cluster;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import wulan.runtime.Callback;
import wulan.runtime.Lane;
import wulan.runtime.NodeRuntime;
import wulan.runtime.RecordFile;
import wulan.runtime.Unit;

/**
 * The cluster that this data directory belongs to, and the boots that it has seen. A disk that
 * lacks the boot registered in the cluster state is an old copy. Control loop only, unless noted.
 */
final class MembershipFile {

  /** The registered boot is kept, so this only limits the boots that failed to join after it. */
  private static final int MAX_BOOT_COUNT = 1024;

  record Content(long clusterUuid, List<Long> bootIds) {}

  private final NodeRuntime runtime;
  private final RecordFile<Content> file;
  private volatile Content content;
  private boolean writing;

  /** Durably adds the current boot. */
  MembershipFile(NodeRuntime runtime) throws IOException {
    this.runtime = runtime;
    file =
        new RecordFile<>(runtime.getDisk().openDirectory("cluster"), "membership", Content.class);

    Content stored = Objects.requireNonNullElse(file.readRecord(), new Content(0, List.of()));
    List<Long> bootIds = new ArrayList<>(stored.bootIds());
    bootIds.add(runtime.getIdentity().bootId());
    if (bootIds.size() > MAX_BOOT_COUNT) {
      bootIds.remove(1);
    }
    content = new Content(stored.clusterUuid(), bootIds);
    file.writeRecord(content);
  }

  /** Returns the stored cluster UUID, or 0 before the first contact. Callable from any thread. */
  long getClusterUuid() {
    return content.clusterUuid();
  }

  boolean hasBoot(long bootId) {
    return content.bootIds().contains(bootId);
  }

  /** Binds the directory to a cluster for good, then runs {@code onStored}. No effect if busy. */
  void storeClusterUuid(long clusterUuid, Runnable onStored) {
    writeContent(new Content(clusterUuid, content.bootIds()), onStored);
  }

  /** Drops the earlier boots, now that the current one is registered. */
  void forgetEarlierBoots() {
    if (content.bootIds().size() > 1) {
      writeContent(
          new Content(content.clusterUuid(), List.of(content.bootIds().getLast())), () -> {});
    }
  }

  private void writeContent(Content newContent, Runnable onStored) {
    if (writing) {
      return;
    }
    writing = true;
    runtime
        .getExecutor(NodeRuntime.Pool.SYNC, runtime.getLane(Lane.Kind.CONTROL).scheduler())
        .submitTask(
            () -> {
              file.writeRecord(newContent);
              return Unit.INSTANCE;
            },
            Callback.createCallback(
                _ -> {
                  writing = false;
                  content = newContent;
                  onStored.run();
                },
                // The file is replaced whole, and the next heartbeat reply repeats the attempt.
                _ -> writing = false));
  }
}
