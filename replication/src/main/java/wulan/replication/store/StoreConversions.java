package wulan.replication.store;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import wulan.replication.ReplicationContext;
import wulan.replication.protocol.ConversionLeaseRequest;
import wulan.replication.shard.LocalCopies;
import wulan.replication.shard.LocalCopy;
import wulan.runtime.Callback;
import wulan.runtime.Nanos;
import wulan.runtime.NodeId;
import wulan.runtime.NodeIdentity;
import wulan.runtime.ShardId;
import wulan.runtime.Unit;
import wulan.runtime.WulanException;
import wulan.state.ClusterState;
import wulan.state.node.NodeInfo;
import wulan.state.shard.ShardCopy;
import wulan.state.shard.ShardRouting;

/**
 * Starts the conversions of stores from an older format: one store of this node, and one copy of a
 * shard, at a time. So each shard keeps a copy whose disk is not busy with it. The node of a
 * shard's primary grants the lease. A failover or a lost renewal can let two conversions overlap,
 * which costs only time. Data loop only.
 */
public final class StoreConversions {
  private static final long LEASE_NANOS = Nanos.ofSeconds(3);
  private static final long RENEWAL_INTERVAL_NANOS = Nanos.ofSeconds(1);

  private record Lease(NodeId holder, long expiryNanos) {}

  private final ReplicationContext context;
  private final LocalCopies copies;
  private final Map<ShardId, Lease> grantedLeases = new HashMap<>();

  /** The copy that this node converts. */
  private @Nullable LocalCopy convertingCopy;

  private long nextRequestNanos = Long.MIN_VALUE;
  private int requestCount;

  public StoreConversions(ReplicationContext context, LocalCopies copies) {
    this.context = context;
    this.copies = copies;
  }

  public void handleTick() {
    long nowNanos = context.scheduler.getNanos();
    grantedLeases.values().removeIf(lease -> lease.expiryNanos() <= nowNanos);
    if (convertingCopy != null && !needsConversion(convertingCopy)) {
      convertingCopy = null;
      nextRequestNanos = nowNanos;
    }
    if (nowNanos < nextRequestNanos) {
      return;
    }
    nextRequestNanos = nowNanos + RENEWAL_INTERVAL_NANOS;
    List<LocalCopy> candidates =
        convertingCopy != null
            ? List.of(convertingCopy)
            : copies.listCopies().stream().filter(StoreConversions::needsConversion).toList();
    if (!candidates.isEmpty()) {
      requestLease(candidates.get(Math.floorMod(requestCount++, candidates.size())));
    }
  }

  public void handleRequest(
      NodeIdentity sender, ConversionLeaseRequest request, Callback<Unit> reply) {
    Lease lease = grantedLeases.get(request.shardId());
    if (lease != null && !lease.holder().equals(sender.id())) {
      reply.onFailure(
          WulanException.createRejection(
              "node %s is converting its copy of shard %s"
                  .formatted(lease.holder(), request.shardId())));
      return;
    }
    grantedLeases.put(
        request.shardId(), new Lease(sender.id(), context.scheduler.getNanos() + LEASE_NANOS));
    reply.onSuccess(Unit.INSTANCE);
  }

  private static boolean needsConversion(LocalCopy copy) {
    StoreDriver store = copy.getStore();
    return store != null && store.needsConversion();
  }

  /** After a failure, the next request is for another copy. */
  private void requestLease(LocalCopy copy) {
    ClusterState state = context.clusterView.getState();
    ShardRouting routing = state.getShard(copy.shardId);
    ShardCopy primary = routing == null ? null : routing.findActivePrimary(state);
    NodeInfo node = primary == null ? null : state.getNode(primary.nodeId());
    if (node != null) {
      context
          .dataLane
          .rpc()
          .callNode(
              node.identity().address(),
              new ConversionLeaseRequest(copy.shardId),
              RENEWAL_INTERVAL_NANOS,
              Callback.createCallback(_ -> startConversion(copy), _ -> {}));
    }
  }

  private void startConversion(LocalCopy copy) {
    StoreDriver store = copy.getStore();
    if (store != null && (convertingCopy == null || convertingCopy == copy)) {
      convertingCopy = copy;
      store.startConversion();
    }
  }
}
