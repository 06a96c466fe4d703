package wulan.coordinator.cluster;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import wulan.runtime.Callback;
import wulan.runtime.NodeRuntime;
import wulan.runtime.Unit;
import wulan.runtime.codec.Since;
import wulan.runtime.disk.MirroredRecordFile;
import wulan.runtime.network.Lane;
import wulan.state.node.BootSummary;

/**
 * The cluster that this data directory belongs to, and how far each recent process has written to
 * it. The masters compare that with their own record to find an old disk. Control loop only, unless
 * noted.
 */
final class MembershipFile {
  /** How many earlier boots are kept once the current one is registered. */
  private static final int RETAINED_BOOT_COUNT = 64;

  /** The retained boots include the registered one, so this limits those that failed to join. */
  private static final int MAX_BOOT_COUNT = 1024;

  /**
   * The stored record.
   *
   * @param bootIds the processes whose final WAL position is not known yet
   * @param endedBoots the other processes, oldest first
   */
  record Content(long clusterUuid, List<Long> bootIds, @Since(2) List<BootSummary> endedBoots) {}

  private final NodeRuntime runtime;
  private final MirroredRecordFile<Content> file;
  private final Queue<Runnable> pendingWrites = new ArrayDeque<>();
  private volatile Content content;

  MembershipFile(NodeRuntime runtime) throws IOException {
    this.runtime = runtime;
    file =
        new MirroredRecordFile<>(
            runtime.getDisk().openDirectory("cluster"), "membership", Content.class);
    content = Objects.requireNonNullElse(file.readRecord(), new Content(0, List.of(), List.of()));
    runtime.getFormat().bindCluster(content.clusterUuid());
  }

  /**
   * Durably adds the current boot, whose WAL {@code logId} starts at {@code walPosition}. Blocks;
   * at startup.
   */
  void recordBoot(long logId, long walPosition, boolean dataNode) throws IOException {
    List<BootSummary> earlierBoots = new ArrayList<>(content.endedBoots());
    content
        .bootIds()
        .forEach(bootId -> earlierBoots.add(new BootSummary(bootId, Long.MAX_VALUE, 0)));
    List<BootSummary> boots =
        new ArrayList<>(
            new WalHistoryFile(runtime, dataNode).recordWal(earlierBoots, logId, walPosition));
    if (boots.size() > MAX_BOOT_COUNT) {
      boots.remove(RETAINED_BOOT_COUNT + 1);
    }
    content = new Content(content.clusterUuid(), List.of(runtime.getIdentity().bootId()), boots);
    file.writeRecord(content);
  }

  /** Returns the stored cluster UUID, or 0 before the first contact. Callable from any thread. */
  long getClusterUuid() {
    return content.clusterUuid();
  }

  List<BootSummary> listEndedBoots() {
    return content.endedBoots();
  }

  /** Binds the directory to a cluster for good, then runs {@code onStored}. No effect if busy. */
  void storeClusterUuid(long clusterUuid, Runnable onStored) {
    if (pendingWrites.isEmpty()) {
      // The next heartbeat reply repeats a failed attempt.
      updateContent(
          stored -> new Content(clusterUuid, stored.bootIds(), stored.endedBoots()),
          Callback.createCallback(_ -> onStored.run(), _ -> {}));
    }
  }

  /** Drops the oldest boots, now that the current one is registered. No effect if busy. */
  void dropOldestBoots() {
    int excessCount = content.endedBoots().size() - RETAINED_BOOT_COUNT;
    if (excessCount > 0 && pendingWrites.isEmpty()) {
      updateContent(
          stored ->
              new Content(
                  stored.clusterUuid(),
                  stored.bootIds(),
                  stored.endedBoots().stream().skip(excessCount).toList()),
          Callback.createCallback(_ -> {}, _ -> {}));
    }
  }

  /** Stores {@code summary} as the end of the current boot. */
  void storeShutdown(BootSummary summary, Callback<Unit> callback) {
    updateContent(
        stored ->
            new Content(
                stored.clusterUuid(),
                List.of(),
                Stream.concat(stored.endedBoots().stream(), Stream.of(summary)).toList()),
        callback);
  }

  /** Replaces the file by {@code update} of its content, after the writes that are pending. */
  private void updateContent(UnaryOperator<Content> update, Callback<Unit> callback) {
    pendingWrites.add(() -> writeContent(update.apply(content), callback));
    if (pendingWrites.size() == 1) {
      pendingWrites.element().run();
    }
  }

  private void writeContent(Content newContent, Callback<Unit> callback) {
    runtime
        .getExecutor(NodeRuntime.Pool.SYNC, runtime.getLane(Lane.Kind.CONTROL).scheduler())
        .submitTask(
            () -> {
              file.writeRecord(newContent);
              return Unit.INSTANCE;
            },
            Callback.createCallback(
                result -> {
                  content = newContent;
                  runtime.getFormat().bindCluster(newContent.clusterUuid());
                  startNextWrite();
                  callback.onSuccess(result);
                },
                failure -> {
                  startNextWrite();
                  callback.onFailure(failure);
                }));
  }

  private void startNextWrite() {
    pendingWrites.remove();
    if (!pendingWrites.isEmpty()) {
      pendingWrites.element().run();
    }
  }
}
