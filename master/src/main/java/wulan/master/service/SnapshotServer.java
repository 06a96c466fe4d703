package wulan.master.service;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import wulan.master.protocol.FetchSnapshot;
import wulan.master.protocol.MasterCalls;
import wulan.master.protocol.SnapshotCodec;
import wulan.runtime.Callback;
import wulan.runtime.Nanos;
import wulan.runtime.NodeRuntime;
import wulan.runtime.network.Lane;
import wulan.runtime.task.BlockingExecutor;
import wulan.runtime.task.Scheduler;
import wulan.state.ClusterState;

/**
 * Serves chunks of the committed state at a limited rate, on every master. One encoded snapshot is
 * shared by all nodes that fetch at about the same time. State loop only.
 */
final class SnapshotServer {
  private static final int CHUNK_BYTES = 256 * 1024;
  private static final long BYTES_PER_SECOND = 32_000_000;
  private static final long MAX_DELAY_NANOS = Nanos.ofSeconds(2);
  private static final int MAX_WAITING_REQUESTS = 4096;

  /** The previous snapshot is kept for the transfers that started from it. */
  private static final int RETAINED_SNAPSHOT_COUNT = 2;

  private final Scheduler scheduler;
  private final BlockingExecutor executor;
  private final CommittedState committed;
  private final NavigableMap<Long, byte[]> snapshots = new TreeMap<>();
  private List<Runnable> waitingRequests = new ArrayList<>();
  private long nextSendNanos;
  private long sentBytes;

  SnapshotServer(NodeRuntime runtime, CommittedState committed) {
    Lane lane = runtime.getLane(Lane.Kind.STATE);
    this.scheduler = lane.scheduler();
    this.executor = runtime.getExecutor(NodeRuntime.Pool.BACKGROUND, scheduler);
    this.committed = committed;
    lane.rpc()
        .registerHandler(FetchSnapshot.class, (_, request, reply) -> serveChunk(request, reply));
  }

  long getSentBytes() {
    return sentBytes;
  }

  private void serveChunk(FetchSnapshot request, Callback<FetchSnapshot.Chunk> reply) {
    ClusterState state = committed.getState();
    long version =
        request.version() != 0 || snapshots.isEmpty() ? request.version() : snapshots.lastKey();
    byte[] snapshot = snapshots.get(version);
    long delayNanos = Math.max(0, nextSendNanos - scheduler.getNanos());
    if (state.clusterUuid() != request.clusterUuid() || state.version() < request.minVersion()) {
      reply.onFailure(
          MasterCalls.createRetryFailure(
              "this master does not have version " + request.minVersion()));
    } else if (delayNanos > MAX_DELAY_NANOS || waitingRequests.size() >= MAX_WAITING_REQUESTS) {
      reply.onFailure(MasterCalls.createRetryFailure("too many snapshot transfers are queued"));
    } else if (snapshot != null && version >= request.minVersion()) {
      int offset = Math.clamp(request.offset(), 0, snapshot.length);
      int end = Math.min(snapshot.length, offset + CHUNK_BYTES);
      nextSendNanos =
          scheduler.getNanos() + delayNanos + Nanos.ofSeconds(end - offset) / BYTES_PER_SECOND;
      sentBytes += end - offset;
      scheduler.scheduleTask(
          delayNanos,
          () ->
              reply.onSuccess(
                  new FetchSnapshot.Chunk(
                      version, snapshot.length, Arrays.copyOfRange(snapshot, offset, end))));
    } else if (request.version() != 0) {
      reply.onFailure(MasterCalls.createRetryFailure("snapshot " + version + " has been replaced"));
    } else {
      waitingRequests.add(() -> serveChunk(request, reply));
      if (waitingRequests.size() == 1) {
        encodeSnapshot(state);
      }
    }
  }

  private void encodeSnapshot(ClusterState state) {
    executor.submitTask(
        () -> SnapshotCodec.encodeState(state),
        Callback.createCallback(
            bytes -> {
              snapshots.put(state.version(), bytes);
              if (snapshots.size() > RETAINED_SNAPSHOT_COUNT) {
                snapshots.pollFirstEntry();
              }
              List<Runnable> requests = waitingRequests;
              waitingRequests = new ArrayList<>();
              requests.forEach(Runnable::run);
            },
            failure -> {
              throw new IllegalStateException("cannot encode state " + state.version(), failure);
            }));
  }
}
