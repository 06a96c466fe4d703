package wulan.replication;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Callback;
import wulan.runtime.Nanos;
import wulan.state.ClusterState;
import wulan.state.MasterClient;
import wulan.state.NodeInfo;
import wulan.state.ShardCopy;
import wulan.state.ShardRouting;
import wulan.state.shard.ChangeInSyncRequest;
import wulan.state.shard.ChangeInSyncRequest.Addition;
import wulan.state.shard.ReportUnreachableRequest;
import wulan.state.shard.ShardRequest;

/**
 * Decides which copies a primary counts, and asks the master to change the in-sync set. The counted
 * copies always include every copy that the master could promote. Data loop only.
 */
final class InSyncTracker {
  private static final long REQUEST_TIMEOUT_NANOS = Nanos.ofSeconds(10);

  /**
   * Longer than the failure detector needs to confirm that a node is in several unreachable pairs.
   */
  private static final long REMOVAL_DELAY_NANOS = Nanos.ofMillis(1200);

  private final ReplicationContext context;
  private final ReplicationGroup group;
  private final List<ReplicaStream> streams = new ArrayList<>();

  /** In-sync copies whose process is gone. They confirm nothing, so they hold up every request. */
  private final List<ShardCopy> unverifiedCopies = new ArrayList<>();

  private final List<ShardCopy> offlineCopies = new ArrayList<>();
  private ShardRouting routing = ShardRouting.UNASSIGNED;
  private boolean requestInFlight;

  /** The time until which a copy that no longer counts may answer searches. */
  private long staleLeaseExpiryNanos;

  InSyncTracker(ReplicationContext context, ReplicationGroup group) {
    this.context = context;
    this.group = group;
    if (group.primaryTerm > 1) {
      staleLeaseExpiryNanos = context.scheduler.getNanos() + ReadLease.DURATION_WITH_DRIFT_NANOS;
    }
  }

  List<ReplicaStream> getStreams() {
    return streams;
  }

  long getStaleLeaseExpiryNanos() {
    return staleLeaseExpiryNanos;
  }

  /** Returns whether every copy that counts satisfies {@code condition}. */
  boolean matchesAllCounted(Predicate<ReplicaStream> condition) {
    for (ReplicaStream stream : streams) {
      if (stream.counted && !(stream.isStreaming() && condition.test(stream))) {
        return false;
      }
    }
    // Before the first routing, the other copies are not known yet.
    return unverifiedCopies.isEmpty() && routing.primaryTerm() != 0;
  }

  /** Returns the number of in-sync copies, including the primary. */
  int countInSyncCopies() {
    int count = 0;
    for (ShardCopy copy : routing.copies()) {
      count += copy.isInSync() ? 1 : 0;
    }
    return count;
  }

  @Nullable ReplicaStream findStream(long allocationId, long bootId) {
    for (ReplicaStream stream : streams) {
      if (stream.allocationId == allocationId && stream.node.bootId() == bootId) {
        return stream;
      }
    }
    return null;
  }

  /** Follows an applied state; returns whether a copy has entered the in-sync set. */
  boolean applyRouting(ClusterState state, ShardRouting newRouting) {
    List<ReplicaStream> currentStreams = new ArrayList<>();
    boolean entered = false;
    unverifiedCopies.clear();
    offlineCopies.clear();
    for (ShardCopy copy : newRouting.copies()) {
      if (copy.allocationId() == newRouting.primaryAllocationId()) {
        continue;
      }
      NodeInfo node = state.getNode(copy.nodeId());
      if (copy.isInSync() && (node == null || node.identity().bootId() != copy.inSyncBootId())) {
        unverifiedCopies.add(copy);
      } else if (copy.isInSync() && !copy.isActive(state)) {
        offlineCopies.add(copy);
      }
      ReplicaStream stream =
          node == null ? null : findStream(copy.allocationId(), node.identity().bootId());
      if (node == null) {
        continue;
      }
      boolean inSync = copy.inSyncBootId() == node.identity().bootId();
      boolean additionPending = stream != null && stream.additionEpoch >= newRouting.epoch();
      if (!node.online() && !inSync && !additionPending) {
        continue;
      }
      if (stream == null) {
        stream = new ReplicaStream(context, group, copy.allocationId(), node.identity());
      }
      if (inSync) {
        entered |= !isInSync(stream);
        startCounting(stream);
      } else if (!additionPending && (isInSync(stream) || stream.additionEpoch >= 0)) {
        stopCounting(stream);
      }
      currentStreams.add(stream);
    }
    // The master adds neither a copy that has left the routing nor one of an earlier process.
    streams.stream()
        .filter(stream -> !currentStreams.contains(stream))
        .forEach(this::recordStaleLease);
    streams.clear();
    streams.addAll(currentStreams);
    routing = newRouting;
    return entered;
  }

  boolean isInSync(ReplicaStream stream) {
    ShardCopy copy = routing.findAllocation(stream.allocationId);
    return copy != null && copy.inSyncBootId() == stream.node.bootId();
  }

  /** Asks to add the copies that have caught up and, if {@code heldUp}, to remove failing ones. */
  void requestChanges(boolean heldUp) {
    if (requestInFlight) {
      return;
    }
    List<Addition> additions = new ArrayList<>();
    List<Long> removals = new ArrayList<>();
    List<ReplicaStream> unreportedStreams = new ArrayList<>();
    for (ReplicaStream stream : streams) {
      if (!stream.counted && stream.isCaughtUp()) {
        startCounting(stream);
      }
      if (!stream.isOverdue()) {
        stream.removalNanos = Long.MAX_VALUE;
      }
      if (!stream.counted) {
        continue;
      }
      if (isInSync(stream)) {
        if (!heldUp && !stream.needsFiles()) {
          continue;
        }
        if (stream.isSilent()
            ? context.scheduler.getNanos() >= stream.removalNanos
            : stream.isFailing()) {
          removals.add(stream.allocationId);
        } else if (stream.isOverdue() && stream.removalNanos == Long.MAX_VALUE) {
          unreportedStreams.add(stream);
        }
      } else if (!stream.isFailing()) {
        if (stream.isStreaming() && stream.getDurableSeqNo() >= group.getRequiredSeqNo()) {
          stream.additionEpoch = routing.epoch();
          additions.add(new Addition(stream.allocationId, stream.node.bootId()));
        }
      } else if (stream.additionEpoch >= 0) {
        removals.add(stream.allocationId); // The new epoch voids the addition.
      } else {
        stopCounting(stream);
      }
    }
    for (ShardCopy copy : unverifiedCopies) {
      if (heldUp
          || streams.stream()
              .anyMatch(
                  stream -> stream.allocationId == copy.allocationId() && stream.needsFiles())) {
        removals.add(copy.allocationId());
      }
    }
    if (heldUp) {
      offlineCopies.forEach(copy -> removals.add(copy.allocationId()));
    }
    if (!additions.isEmpty() || !removals.isEmpty()) {
      submitRequest(
          new ChangeInSyncRequest(
              group.shardId, group.primaryTerm, routing.epoch(), additions, removals),
          () -> {});
    } else if (!unreportedStreams.isEmpty()) {
      reportSilentStreams(unreportedStreams);
    }
  }

  /** Returns whether the copy's log may be discarded: no process of it is or can become in sync. */
  boolean isRemovable(ReplicaStream stream) {
    ShardCopy copy = routing.findAllocation(stream.allocationId);
    return !stream.counted && copy != null && !copy.isInSync();
  }

  /**
   * A primary cannot tell a silent copy from its own failure to receive. So it removes the copy
   * only after the master has answered this report, and has had time to fail the primary's node
   * instead. Otherwise the last in-sync copy could be the one that nobody reaches.
   */
  private void reportSilentStreams(List<ReplicaStream> silentStreams) {
    submitRequest(
        new ReportUnreachableRequest(
            silentStreams.stream().map(stream -> stream.node.id()).toList()),
        () ->
            silentStreams.forEach(
                stream ->
                    stream.removalNanos = context.scheduler.getNanos() + REMOVAL_DELAY_NANOS));
  }

  private void submitRequest(ShardRequest request, Runnable onSuccess) {
    requestInFlight = true;
    context.masterClient.submitRequest(
        request,
        MasterClient.Completion.APPLIED_LOCALLY,
        REQUEST_TIMEOUT_NANOS,
        Callback.createCallback(
            _ -> {
              requestInFlight = false;
              onSuccess.run();
              group.updateProgress();
            },
            _ ->
                context.scheduler.scheduleTask(
                    ReplicationContext.TICK_NANOS, () -> requestInFlight = false)));
  }

  private void startCounting(ReplicaStream stream) {
    if (!stream.counted) {
      stream.counted = true;
      stream.joinSeqNo = group.getRequiredSeqNo();
    }
  }

  private void stopCounting(ReplicaStream stream) {
    stream.counted = false;
    stream.additionEpoch = -1;
    recordStaleLease(stream);
  }

  private void recordStaleLease(ReplicaStream stream) {
    staleLeaseExpiryNanos = Math.max(staleLeaseExpiryNanos, stream.leaseExpiryNanos);
  }
}
