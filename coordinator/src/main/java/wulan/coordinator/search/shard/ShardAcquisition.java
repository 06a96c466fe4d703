package wulan.coordinator.search.shard;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.ObjLongConsumer;
import wulan.coordinator.search.SearchFailures;
import wulan.coordinator.search.protocol.SearchMessages;
import wulan.coordinator.search.protocol.SearchMessages.IndexShards;
import wulan.coordinator.search.protocol.SearchMessages.ShardsRequest;
import wulan.engineapi.search.NodeSearcher;
import wulan.engineapi.search.NodeSearcher.Shard;
import wulan.replication.ReadableCopies;
import wulan.runtime.Callback;
import wulan.runtime.Failure;
import wulan.runtime.ShardId;
import wulan.runtime.Unit;
import wulan.runtime.WulanException;
import wulan.runtime.task.Scheduler;
import wulan.state.ClusterState;
import wulan.state.ClusterView;
import wulan.state.index.IndexState;

/**
 * Acquires the latest readers of one request's shards, once they are {@linkplain ReadableCopies
 * readable}. A node without the state lease may have missed the removal of its copies, so it does
 * not search them without an {@link SearchMessages.InSyncProof}. Only the shards that may have to
 * wait involve the data loop.
 */
final class ShardAcquisition {
  /**
   * The most searches that wait for the state lease or a readable copy; a further one is rejected.
   */
  static final int MAX_WAIT_COUNT = 10_000;

  private static final Failure WAIT_REJECTION =
      WulanException.createRejection(
              MAX_WAIT_COUNT + " shard searches already wait for a copy on this node")
          .getFailure();

  /** What the acquisitions of one node share. */
  record Services(
      Scheduler dataLoop,
      ClusterView clusterView,
      ReadableCopies copies,
      NodeSearcher searcher,
      AtomicInteger waitCount) {}

  private record Target(IndexShards index, ShardId id) {
    int getOrdinal() {
      return index.firstOrdinal() + id.number();
    }
  }

  private final Services services;
  private final ShardsRequest request;
  private final Map<Integer, Failure> failures;
  private final ObjLongConsumer<List<Shard>> listener;
  private final List<Shard> shards;

  /** The shards that need the data loop. */
  private final List<Target> deferredTargets = new ArrayList<>(0);

  private int pendingCount = 1;

  /**
   * Each shard ends in {@code failures}, by its ordinal, or in the list that {@code listener}
   * receives on the calling thread or on the data loop, with the version of the state that has
   * supplied their mappings.
   */
  ShardAcquisition(
      Services services,
      ShardsRequest request,
      Map<Integer, Failure> failures,
      ObjLongConsumer<List<Shard>> listener) {
    this.services = services;
    this.request = request;
    this.failures = failures;
    this.listener = listener;
    this.shards = new ArrayList<>(request.indices().getFirst().shardNumbers().length);
  }

  void acquireShards() {
    boolean leased = services.clusterView().hasLease();
    if (leased
        && request.indices().size() == 1
        && tryAcquireAligned(request.indices().getFirst())) {
      return;
    }
    for (IndexShards index : request.indices()) {
      IndexState indexState =
          leased ? services.clusterView().getState().getIndex(index.index()) : null;
      for (int number : index.shardNumbers()) {
        ShardId id = new ShardId(index.index(), number);
        if (indexState == null || !tryAcquireAtOnce(index, id, indexState)) {
          deferredTargets.add(new Target(index, id));
        }
      }
    }
    if (deferredTargets.isEmpty()) {
      completeStep();
    } else if (!tryAddWait()) {
      failDeferredTargets(WAIT_REJECTION);
    } else {
      services.dataLoop().executeTask(this::awaitLease);
    }
  }

  /**
   * Acquires all shards of {@code index} with one call of the searcher and passes them to the
   * listener, or acquires none.
   */
  private boolean tryAcquireAligned(IndexShards index) {
    int[] numbers = index.shardNumbers();
    ShardId[] ids = new ShardId[numbers.length];
    Object[] stores = new Object[numbers.length];
    for (int i = 0; i < numbers.length; i++) {
      ids[i] = new ShardId(index.index(), numbers[i]);
      stores[i] = services.copies().findReadableStore(ids[i]);
      if (stores[i] == null || (i > 0 && numbers[i] < numbers[i - 1])) {
        return false;
      }
    }
    List<NodeSearcher.ShardReader> readers =
        services.searcher().tryAcquireAligned(index.index(), numbers);
    if (readers == null) {
      return false;
    }
    // A state that is read after the last reader has every field of the readers' documents.
    ClusterState state = services.clusterView().getState();
    IndexState indexState = state.getIndex(index.index());
    for (int i = 0; i < numbers.length; i++) {
      if (indexState == null || services.copies().findReadableStore(ids[i]) != stores[i]) {
        readers.forEach(NodeSearcher.ShardReader::releaseReference);
        shards.clear();
        return false;
      }
      addShard(index, ids[i], indexState, readers.get(i));
    }
    listener.accept(shards, state.version());
    return true;
  }

  private boolean tryAcquireAtOnce(IndexShards index, ShardId id, IndexState indexState) {
    Object store = services.copies().findReadableStore(id);
    NodeSearcher.ShardReader reader = store == null ? null : services.searcher().acquireReader(id);
    if (reader == null) {
      return false;
    } else if (services.copies().findReadableStore(id) != store) {
      reader.releaseReference();
      return false;
    }
    addShard(index, id, indexState, reader);
    return true;
  }

  private void acquireWithProof(Target target, SearchMessages.InSyncProof proof) {
    IndexState index = services.clusterView().getState().getIndex(target.id().index());
    SearchMessages.IndexDefinition expected = proof.definitions().get(target.id().index());
    if (index != null
        && expected != null
        && index.metadata().mapping().version() >= expected.mappingVersion()
        && index.metadata().settings().equals(expected.settings())) {
      acquireWhenReadable(target);
    } else {
      failures.put(
          target.getOrdinal(),
          SearchFailures.createNoCopy(
              "the offline node has not applied the latest mapping or settings"));
    }
  }

  private void awaitLease() {
    SearchMessages.InSyncProof proof = request.inSyncProof();
    if (proof != null && !services.clusterView().hasLease()) {
      removeWait();
      deferredTargets.forEach(target -> acquireWithProof(target, proof));
      completeStep();
      return;
    }
    Callback<ClusterState> callback =
        Callback.createCallback(
            _ -> {
              deferredTargets.forEach(this::acquireWhenReadable);
              completeStep();
            },
            _ ->
                failDeferredTargets(
                    SearchFailures.createNoCopy(
                        "neither a master nor most data nodes confirm that the copy is in sync")));
    services
        .clusterView()
        .awaitLeaseUntilTimeout(request.readWaitNanos(), callback.runBefore(this::removeWait));
  }

  private void failDeferredTargets(Failure failure) {
    deferredTargets.forEach(target -> failures.put(target.getOrdinal(), failure));
    completeStep();
  }

  private void acquireWhenReadable(Target target) {
    if (services.copies().isReadable(target.id())) {
      acquireShard(target);
    } else if (!tryAddWait()) {
      failures.put(target.getOrdinal(), WAIT_REJECTION);
    } else {
      pendingCount++;
      Callback<Unit> callback =
          Callback.createCallback(
              _ -> {
                acquireShard(target);
                completeStep();
              },
              failure -> {
                failures.put(target.getOrdinal(), failure.getFailure());
                completeStep();
              });
      services
          .copies()
          .awaitReadable(
              target.id(), request.readWaitNanos(), callback.runBefore(this::removeWait));
    }
  }

  private void acquireShard(Target target) {
    IndexState indexState = services.clusterView().getState().getIndex(target.id().index());
    NodeSearcher.ShardReader reader =
        indexState == null ? null : services.searcher().acquireReader(target.id());
    if (indexState == null || reader == null) {
      failures.put(
          target.getOrdinal(), SearchFailures.createNoCopy("the copy is not open on this node"));
    } else {
      addShard(target.index(), target.id(), indexState, reader);
    }
  }

  private void addShard(
      IndexShards index, ShardId id, IndexState indexState, NodeSearcher.ShardReader reader) {
    shards.add(
        new Shard(
            index.firstOrdinal() + id.number(), id, indexState.metadata(), index.filter(), reader));
  }

  private boolean tryAddWait() {
    if (services.waitCount().incrementAndGet() <= MAX_WAIT_COUNT) {
      return true;
    }
    removeWait();
    return false;
  }

  private void removeWait() {
    services.waitCount().decrementAndGet();
  }

  private void completeStep() {
    if (--pendingCount == 0) {
      shards.sort(Comparator.comparingInt(Shard::ordinal));
      services.searcher().alignReaders(shards);
      // A state that is read after the last reader has every field of the readers' documents.
      ClusterState state = services.clusterView().getState();
      applyMetadata(shards, state);
      listener.accept(shards, state.version());
    }
  }

  /** Gives {@code shards} the metadata that their indices have in {@code state}. */
  static void applyMetadata(List<Shard> shards, ClusterState state) {
    IndexState index = null;
    for (int i = 0; i < shards.size(); i++) {
      Shard shard = shards.get(i);
      if (index == null || !index.metadata().uuid().equals(shard.id().index())) {
        index = state.getIndex(shard.id().index());
      }
      if (index != null && index.metadata() != shard.index()) {
        shards.set(i, shard.withIndex(index.metadata()));
      }
    }
  }
}
