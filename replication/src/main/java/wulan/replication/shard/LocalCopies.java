package wulan.replication.shard;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import wulan.replication.ReadableCopies;
import wulan.replication.ReplicationContext;
import wulan.replication.store.StoreApplier;
import wulan.replication.store.StoreDriver;
import wulan.replication.store.WalTrimmer;
import wulan.runtime.Callback;
import wulan.runtime.IndexUuid;
import wulan.runtime.Nanos;
import wulan.runtime.ShardId;
import wulan.runtime.Unit;
import wulan.state.ClusterState;
import wulan.state.MasterClient;
import wulan.state.StateChange;
import wulan.state.index.IndexState;
import wulan.state.node.NodeInfo;
import wulan.state.shard.ReportCopiesRequest;
import wulan.state.shard.ShardRouting;

/** The shard copies of this node, kept in line with the cluster state. Data loop only. */
public final class LocalCopies implements LocalCopy.Owner, ReadableCopies {
  private static final int REPORT_TICKS = 10;
  private static final long REPORT_TIMEOUT_NANOS = Nanos.ofSeconds(5);

  private final ReplicationContext context;
  private final NavigableMap<ShardId, LocalCopy> copies = new TreeMap<>();

  /** The same copies, for the lookup of each message. */
  private final Map<ShardId, LocalCopy> copiesByHash = new HashMap<>();

  private final SearchedStores searchedStores = new SearchedStores();

  private final WalTrimmer walTrimmer;
  private final CapacityReporter capacityReporter;

  /** The state that every copy has applied; empty while they apply another one. */
  private ClusterState appliedState = ClusterState.EMPTY;

  private boolean joined;
  private long tickCount;
  private boolean reportScheduled;
  private boolean reportInFlight;

  /** Finds the copies on disk. Blocks. */
  public LocalCopies(ReplicationContext context) throws IOException {
    this.context = context;
    this.walTrimmer = new WalTrimmer(context, copies.values());
    this.capacityReporter = new CapacityReporter(context, this);
    context.stores.listShards().forEach(this::addCopy);
    context.nodeLog.listShards().forEach(this::addCopy);
    context.removalAcknowledgements.setListener(this::handleRemovalAcknowledgement);
  }

  public @Nullable LocalCopy findCopy(ShardId shardId) {
    return copiesByHash.get(shardId);
  }

  public List<LocalCopy> listCopies() {
    return List.copyOf(copies.values());
  }

  /** Takes time in proportion to the changes and the local copies, except after a snapshot. */
  public void applyState(
      ClusterState previous, ClusterState state, @Nullable List<StateChange> changes) {
    appliedState = ClusterState.EMPTY;
    searchedStores.applyState(state);
    NodeInfo localNode = state.getNode(context.identity.id());
    boolean wasJoined = joined;
    // An earlier state can lack indices and assignments that this disk holds.
    joined |= localNode != null && localNode.identity().bootId() == context.identity.bootId();
    if (!joined) {
      return;
    }
    if (changes == null || !wasJoined) {
      for (IndexState index : state.indices().values()) {
        for (int number = 0; number < index.shards().size(); number++) {
          addIfAssigned(new ShardId(index.metadata().uuid(), number), index.shards().get(number));
        }
      }
      for (LocalCopy copy : copies.values()) {
        ShardRouting routing = state.getShard(copy.shardId);
        if (routing != null) {
          copy.removedCopies.applyRouting(routing);
        }
      }
    } else {
      for (StateChange change : changes) {
        if (change instanceof StateChange.PutShard(ShardId shardId, ShardRouting routing)) {
          applyShardChange(shardId, routing);
        }
      }
    }
    context.throttle.applyState(state);
    context.diskMonitor.updateFloodStage();
    AffectedShards affected = new AffectedShards(previous, state, wasJoined ? changes : null);
    for (LocalCopy copy : listCopies()) {
      if (copy.getStore() == null || affected.containsShard(copy.shardId)) {
        copy.reconcileState();
      }
    }
    appliedState = state;
  }

  public void handleTick() {
    context.diskMonitor.handleTick(sumUncommittedBytes());
    if (!joined) {
      return;
    }
    tickCount++;
    listCopies().forEach(LocalCopy::handleTick);
    if (tickCount % REPORT_TICKS == 0) {
      sendReports();
    }
    walTrimmer.staggerCommits();
    walTrimmer.trimWal();
    context.throttle.updateLimits(
        context.trafficMonitor.updateTraffic(
            context.scheduler.getNanos(), context.nodeLog.getWal().getDurablePosition()));
    context.fileCopies.admitWaiting();
    capacityReporter.handleTick();
  }

  @Override
  public void scheduleReports() {
    if (!reportScheduled) {
      reportScheduled = true;
      context.scheduler.scheduleTask(Nanos.ofMillis(10), this::sendReports);
    }
  }

  @Override
  public void removeCopy(ShardId shardId) {
    copies.remove(shardId);
    copiesByHash.remove(shardId);
    searchedStores.removeStore(shardId);
    context.nodeLog.removeLog(shardId);
  }

  @Override
  public boolean isReadable(ShardId shardId) {
    LocalCopy copy = copiesByHash.get(shardId);
    if (copy == null) {
      return false;
    }
    StoreApplier applier = copy.findApplier();
    IndexState index = appliedState.getIndex(shardId.index());
    if (applier != null && index != null && copy.isInSync()) {
      searchedStores.putStore(index, shardId.number(), applier);
    }
    return copy.searchGate.isReadable();
  }

  @Override
  public @Nullable Store[] findSearchedStores(IndexUuid index) {
    return searchedStores.findStores(index);
  }

  @Override
  public @Nullable Store findOpenStore(ShardId shardId) {
    LocalCopy copy = copiesByHash.get(shardId);
    return copy == null ? null : copy.findApplier();
  }

  @Override
  public void awaitReadable(ShardId shardId, long timeoutNanos, Callback<Unit> callback) {
    LocalCopy copy = copiesByHash.get(shardId);
    if (copy == null) {
      callback.onFailure(SearchGate.createNoCopyFailure(shardId));
    } else {
      copy.searchGate.awaitReadable(context.scheduler.getNanos() + timeoutNanos, callback);
    }
  }

  /** Each change is observed, because one state can add a copy and remove it again. */
  private void applyShardChange(ShardId shardId, ShardRouting routing) {
    addIfAssigned(shardId, routing);
    LocalCopy copy = copiesByHash.get(shardId);
    if (copy != null) {
      copy.removedCopies.applyRouting(routing);
    }
  }

  private void handleRemovalAcknowledgement() {
    for (LocalCopy copy : listCopies()) {
      Primary primary = copy.getPrimary();
      if (primary != null) {
        primary.group.updateProgress();
      }
    }
  }

  private long sumUncommittedBytes() {
    long bytes = 0;
    for (LocalCopy copy : copies.values()) {
      StoreDriver store = copy.getStore();
      bytes += store == null ? 0 : store.getUncommittedBytes();
    }
    return bytes;
  }

  private void addIfAssigned(ShardId shardId, ShardRouting routing) {
    if (routing.findCopy(context.identity.id()) != null) {
      addCopy(shardId);
    }
  }

  private void addCopy(ShardId shardId) {
    copiesByHash.put(
        shardId, copies.computeIfAbsent(shardId, _ -> new LocalCopy(context, this, shardId)));
  }

  /** The master forgets reports in an election, so they are repeated until they are acted on. */
  private void sendReports() {
    reportScheduled = false;
    List<ReportCopiesRequest.Report> reports =
        copies.values().stream().map(LocalCopy::createReport).filter(Objects::nonNull).toList();
    if (reports.isEmpty() || reportInFlight) {
      return;
    }
    reportInFlight = true;
    context.masterClient.submitRequest(
        new ReportCopiesRequest(reports),
        MasterClient.Completion.APPLIED_LOCALLY,
        REPORT_TIMEOUT_NANOS,
        Callback.createCallback(_ -> reportInFlight = false, _ -> reportInFlight = false));
  }
}
