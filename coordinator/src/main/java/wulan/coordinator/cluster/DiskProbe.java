package wulan.coordinator.cluster;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.BooleanSupplier;
import wulan.runtime.Callback;
import wulan.runtime.Nanos;
import wulan.runtime.NodeRuntime;
import wulan.runtime.Unit;
import wulan.runtime.disk.DiskFile;
import wulan.runtime.network.Lane;
import wulan.runtime.task.Scheduler;
import wulan.state.ClusterView;
import wulan.state.node.NodeInfo;

/**
 * Syncs a small file once a second while this node is marked as slow. Its copies move away, and
 * without writes its disk would seem to have recovered. Also does so while a copy opens, which
 * writes nothing to the WAL that would show a stalled disk. Data loop only.
 */
final class DiskProbe {
  private static final long INTERVAL_NANOS = Nanos.ofSeconds(1);

  private final NodeRuntime runtime;
  private final ClusterView view;
  private final Scheduler dataLoop;
  private final BooleanSupplier hasOpeningCopy;
  private long openingCheckNanos;
  private boolean copyWasOpening;
  private long startNanos;
  private long lastSyncNanos;
  private boolean running;

  DiskProbe(NodeRuntime runtime, ClusterView view, BooleanSupplier hasOpeningCopy) {
    this.hasOpeningCopy = hasOpeningCopy;
    this.runtime = runtime;
    this.view = view;
    this.dataLoop = runtime.getLane(Lane.Kind.DATA).scheduler();
  }

  /** Starts a sync if one is due. Returns the time of the last or the running one, or 0. */
  long measureSyncNanos() {
    NodeInfo node = view.getState().findProcess(runtime.getIdentity());
    if (node == null || !node.slow()) {
      probeWhileCopyOpens();
      lastSyncNanos = 0;
      return 0;
    }
    long elapsedNanos = dataLoop.getNanos() - startNanos;
    if (running) {
      return Math.max(lastSyncNanos, elapsedNanos);
    } else if (elapsedNanos >= INTERVAL_NANOS) {
      startSync();
    }
    return lastSyncNanos;
  }

  /** Returns how long the running sync has taken, or 0. */
  long getPendingSyncNanos() {
    return running ? dataLoop.getNanos() - startNanos : 0;
  }

  /**
   * Starts a sync if two successive checks find an opening copy, so a quick opening causes none.
   */
  private void probeWhileCopyOpens() {
    if (running || dataLoop.getNanos() - openingCheckNanos < INTERVAL_NANOS) {
      return;
    }
    openingCheckNanos = dataLoop.getNanos();
    boolean copyOpening = hasOpeningCopy.getAsBoolean();
    if (copyOpening && copyWasOpening) {
      startSync();
    }
    copyWasOpening = copyOpening;
  }

  private void startSync() {
    running = true;
    startNanos = dataLoop.getNanos();
    runtime
        .getExecutor(NodeRuntime.Pool.SYNC, dataLoop)
        .submitTask(this::syncFile, Callback.createCallback(_ -> finishSync(), _ -> finishSync()));
  }

  private Unit syncFile() throws IOException {
    try (DiskFile file = runtime.getDisk().openDirectory("cluster").openFile("disk-probe")) {
      file.writeBytes(0, ByteBuffer.allocate(Long.BYTES).putLong(0, startNanos));
      file.syncFile();
    }
    return Unit.INSTANCE;
  }

  private void finishSync() {
    running = false;
    lastSyncNanos = dataLoop.getNanos() - startNanos;
  }
}
