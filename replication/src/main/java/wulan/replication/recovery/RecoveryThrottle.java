package wulan.replication.recovery;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import wulan.engineapi.store.StoreFile;
import wulan.replication.ReplicationContext;
import wulan.runtime.Cancellable;
import wulan.runtime.Nanos;
import wulan.runtime.ShardId;
import wulan.runtime.budget.BackgroundBudget;
import wulan.runtime.budget.BackgroundBudget.Traffic;
import wulan.runtime.budget.PriorityBucket;
import wulan.runtime.budget.WorkClass;
import wulan.runtime.network.ByteChunk;
import wulan.runtime.task.Scheduler;
import wulan.state.ClusterState;
import wulan.state.index.IndexState;
import wulan.state.settings.ClusterSettings;
import wulan.state.shard.ShardRouting;

/**
 * Sets the limits of the node's {@link BackgroundBudget}, and grants the bytes of recoveries,
 * snapshots and restores from it. Data loop only.
 */
public final class RecoveryThrottle {
  private static final int CHUNKS_PER_SECOND = 16;

  /** A late file copy runs at no more than this multiple of the rate that its size needs. */
  private static final int MAX_CATCH_UP_FACTOR = 2;

  private record Permit(int bytes, Runnable action) {}

  /** The progress of one file copy from or to this node. Cancelling it ends its demand. */
  final class Deadline implements Cancellable {
    private final ShardId shardId;
    private final long totalBytes;
    private final long startNanos = scheduler.getNanos();
    private long remainingBytes;

    private Deadline(ShardId shardId, long totalBytes) {
      this.shardId = shardId;
      this.totalBytes = totalBytes;
      this.remainingBytes = totalBytes;
    }

    void setRemainingBytes(long bytes) {
      remainingBytes = bytes;
    }

    @Override
    public void cancelTask() {
      deadlines.remove(this);
    }

    /** Returns 0 for a move, which has no deadline. */
    private double computeBytesPerSecond() {
      if (deadlineNanos <= 0 || classifyRecovery(shardId) == WorkClass.TRANSFER) {
        return 0;
      }
      double remainingNanos = Math.max(1, deadlineNanos - (scheduler.getNanos() - startNanos));
      return Nanos.ofSeconds(1)
          * Math.min(
              remainingBytes / remainingNanos,
              (double) MAX_CATCH_UP_FACTOR * totalBytes / deadlineNanos);
    }
  }

  private final Scheduler scheduler;
  private final BackgroundBudget budget;
  private final int processorCount;
  private final PriorityBucket ceilingBucket = new PriorityBucket();
  private final Map<WorkClass, Deque<Permit>> waitingPermits = new EnumMap<>(WorkClass.class);
  private final List<Deadline> deadlines = new ArrayList<>();
  private ClusterState state;
  private Traffic traffic = Traffic.NONE;
  private boolean usesBudget;
  private long ceiling;
  private long deadlineNanos;
  private long baseBytesPerSecond;
  private double backgroundProcessorCount;
  private long budgetBytesPerSecond;
  private Cancellable timer = () -> {};
  private boolean grantQueued;
  private long sentBytes;
  private long receivedBytes;

  public RecoveryThrottle(
      Scheduler scheduler, BackgroundBudget budget, int processorCount, ClusterState state) {
    this.scheduler = scheduler;
    this.budget = budget;
    this.processorCount = processorCount;
    applyState(state);
  }

  public void applyState(ClusterState newState) {
    state = newState;
    String mode = ClusterSettings.RECOVERY_THROTTLE.getValue(state);
    usesBudget = mode.equals("feedback");
    ceiling =
        mode.equals("none")
            ? 0
            : Math.max(0, ClusterSettings.RECOVERY_MAX_BYTES_PER_SECOND.getValue(state));
    deadlineNanos = usesBudget ? ClusterSettings.RECOVERY_DEADLINE.getValue(state) : -1;
    baseBytesPerSecond = ClusterSettings.BACKGROUND_BYTES_PER_SECOND.getValue(state);
    backgroundProcessorCount =
        processorCount * ClusterSettings.BACKGROUND_CPU_PERCENT.getValue(state) / 100.0;
    ceilingBucket.setRate(scheduler.getNanos(), ceiling);
    updateLimits(traffic);
  }

  /** Sets the budget from {@code newTraffic} and the deadlines. Called on each tick. */
  public void updateLimits(Traffic newTraffic) {
    traffic = newTraffic;
    long requiredBytesPerSecond = 0;
    for (Deadline deadline : deadlines) {
      requiredBytesPerSecond += (long) deadline.computeBytesPerSecond();
    }
    if (ceiling > 0) {
      requiredBytesPerSecond = Math.min(requiredBytesPerSecond, ceiling);
    }
    budgetBytesPerSecond = Math.max(baseBytesPerSecond, requiredBytesPerSecond);
    budget.setLimits(traffic, budgetBytesPerSecond, backgroundProcessorCount);
  }

  /** Returns the current limit of all transfers together, or 0 for none. */
  public long getBytesPerSecond() {
    return !usesBudget || traffic == Traffic.NONE
        ? ceiling
        : Math.min(budgetBytesPerSecond, ceiling == 0 ? Long.MAX_VALUE : ceiling);
  }

  /**
   * Returns the length, in whole blocks, of the chunks that suit the current limit. They are as
   * large as possible without making a slow transfer a series of bursts.
   */
  int getChunkBytes() {
    long bytesPerSecond = getBytesPerSecond();
    return bytesPerSecond == 0
        ? ByteChunk.MAX_BYTES
        : StoreFile.BLOCK_BYTES
            * Math.clamp(
                bytesPerSecond / CHUNKS_PER_SECOND / StoreFile.BLOCK_BYTES,
                1,
                ByteChunk.MAX_BYTES / StoreFile.BLOCK_BYTES);
  }

  public long getSentBytes() {
    return sentBytes;
  }

  public long getReceivedBytes() {
    return receivedBytes;
  }

  /** Raises the budget, if the shard lacks a copy, so that {@code totalBytes} arrive in time. */
  Deadline startDeadline(ShardId shardId, long totalBytes) {
    deadlines.add(new Deadline(shardId, totalBytes));
    return deadlines.getLast();
  }

  /**
   * Counts {@code bytes} as sent to a recovering copy, and runs {@code action} once the limits
   * allow {@code throttledBytes}.
   */
  void awaitSendPermit(ShardId shardId, long bytes, int throttledBytes, Runnable action) {
    sentBytes += bytes;
    awaitPermit(classifyRecovery(shardId), throttledBytes, action);
  }

  /** Like {@link #awaitSendPermit}, for received bytes. */
  void awaitReceivePermit(ShardId shardId, long bytes, int throttledBytes, Runnable action) {
    receivedBytes += bytes;
    awaitPermit(classifyRecovery(shardId), throttledBytes, action);
  }

  /** Counts bytes that only their sender throttles. */
  public void countReceivedBytes(long bytes) {
    receivedBytes += bytes;
  }

  /** Runs {@code action} once the limits allow {@code workClass} to transfer {@code bytes}. */
  public void awaitPermit(WorkClass workClass, int bytes, Runnable action) {
    if (bytes == 0) {
      action.run();
      return;
    }
    waitingPermits
        .computeIfAbsent(workClass, _ -> new ArrayDeque<>())
        .add(new Permit(bytes, action));
    if (!grantQueued) {
      grantQueued = true;
      timer.cancelTask();
      scheduler.executeTask(this::grantPermits);
    }
  }

  private WorkClass classifyRecovery(ShardId shardId) {
    ShardRouting routing = state.getShard(shardId);
    IndexState index = state.getIndex(shardId.index());
    if (routing == null || index == null) {
      return WorkClass.TRANSFER;
    }
    // A copy on a slow node delays the shard's writes until its replacement is in sync.
    long activeCount =
        routing.listActiveCopies(state).stream()
            .filter(copy -> !requireNonNull(state.getNode(copy.nodeId())).slow())
            .count();
    return activeCount > index.metadata().replicaCount()
        ? WorkClass.TRANSFER
        : activeCount <= 1 ? WorkClass.SOLE_COPY_REBUILD : WorkClass.REBUILD;
  }

  private void grantPermits() {
    grantQueued = false;
    long minDelayNanos = Long.MAX_VALUE;
    List<Permit> grantedPermits = new ArrayList<>();
    for (Map.Entry<WorkClass, Deque<Permit>> entry : waitingPermits.entrySet()) {
      minDelayNanos =
          Math.min(minDelayNanos, takePermits(entry.getKey(), entry.getValue(), grantedPermits));
    }
    if (minDelayNanos != Long.MAX_VALUE) {
      // The timer is at most one tick away, so that a changed limit applies within that time.
      timer =
          scheduler.scheduleTask(
              Math.min(ReplicationContext.TICK_NANOS, minDelayNanos), this::grantPermits);
    }
    grantedPermits.forEach(permit -> permit.action.run());
  }

  /** Returns the delay of the first permit that remains in {@code queue}, or the maximum long. */
  private long takePermits(WorkClass workClass, Deque<Permit> queue, List<Permit> grantedPermits) {
    long nowNanos = scheduler.getNanos();
    while (!queue.isEmpty()) {
      long delayNanos =
          Math.max(
              ceilingBucket.computeDelayNanos(nowNanos, workClass),
              usesBudget ? budget.computeDelayNanos(workClass) : 0);
      if (delayNanos > 0) {
        return delayNanos;
      }
      Permit permit = queue.removeFirst();
      ceilingBucket.chargeUnits(nowNanos, workClass, permit.bytes);
      budget.chargeBytes(usesBudget ? workClass : WorkClass.URGENT, permit.bytes);
      grantedPermits.add(permit);
    }
    return Long.MAX_VALUE;
  }
}
