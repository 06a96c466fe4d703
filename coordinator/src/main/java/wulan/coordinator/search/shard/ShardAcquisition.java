package wulan.coordinator.search.shard;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;
import wulan.coordinator.search.SearchFailures;
import wulan.coordinator.search.protocol.SearchMessages;
import wulan.coordinator.search.protocol.SearchMessages.IndexShards;
import wulan.coordinator.search.protocol.SearchMessages.ShardsRequest;
import wulan.engineapi.search.AlignedShards;
import wulan.engineapi.search.NodeSearcher;
import wulan.engineapi.search.NodeSearcher.Shard;
import wulan.replication.ReadableCopies;
import wulan.replication.ReadableCopies.Store;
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
 * wait involve the data loop, and no reader is acquired before every wait has ended.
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

  /** {@code position} is the index of the shard in {@link #stores}. */
  private record Target(IndexShards index, ShardId id, int position) {
    int getOrdinal() {
      return index.firstOrdinal() + id.number();
    }
  }

  private final Services services;
  private final ShardsRequest request;
  private final Map<Integer, Failure> failures;
  private final ObjLongConsumer<List<Shard>> listener;

  /** The store of each of the request's shards that has been found readable, in their order. */
  private final @Nullable Store[] stores;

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
    int shardCount = 0;
    for (IndexShards index : request.indices()) {
      shardCount += index.shardNumbers().length;
    }
    this.stores = new Store[shardCount];
  }

  void acquireShards() {
    boolean leased = services.clusterView().hasLease();
    long nowNanos = services.dataLoop().getNanos();
    int position = 0;
    for (IndexShards index : request.indices()) {
      @Nullable Store[] searchedStores = services.copies().findSearchedStores(index.index());
      for (int number : index.shardNumbers()) {
        Store store = leased && number < searchedStores.length ? searchedStores[number] : null;
        if (store != null && store.isReadableAt(nowNanos)) {
          stores[position] = store;
        } else {
          deferredTargets.add(new Target(index, new ShardId(index.index(), number), position));
        }
        position++;
      }
    }
    if (deferredTargets.isEmpty()) {
      if (tryAcquireAligned()) {
        return;
      }
      List<Shard> shards = acquireEachShard(deferredTargets::add);
      if (deferredTargets.isEmpty()) {
        completeAcquisition(shards);
        return;
      }
      ShardSearchService.releaseReaders(shards);
    }
    if (tryAddWait()) {
      services.dataLoop().executeTask(this::awaitLease);
    } else {
      failDeferredTargets(WAIT_REJECTION);
    }
  }

  /**
   * Acquires all shards with one reference and passes them to the listener, or acquires none. A
   * context keeps a reference to each shard.
   */
  private boolean tryAcquireAligned() {
    IndexShards index = request.indices().getFirst();
    NodeSearcher.GroupReader reader =
        request.indices().size() == 1
                && failures.isEmpty()
                && isAscending(index.shardNumbers())
                && !(request.operation() instanceof SearchMessages.OpenContext)
            ? services.searcher().tryAcquireAligned(index.index(), index.shardNumbers())
            : null;
    if (reader == null) {
      return false;
    }
    // A state that is read after the last reader has every field of the readers' documents.
    ClusterState state = services.clusterView().getState();
    IndexState indexState = state.getIndex(index.index());
    if (indexState == null || !areStoresOpen()) {
      reader.releaseReference();
      return false;
    }
    listener.accept(
        new AlignedShards(
            reader,
            indexState.metadata(),
            index.filter(),
            index.firstOrdinal(),
            index.shardNumbers()),
        state.version());
    return true;
  }

  private static boolean isAscending(int[] numbers) {
    for (int i = 1; i < numbers.length; i++) {
      if (numbers[i] <= numbers[i - 1]) {
        return false;
      }
    }
    return true;
  }

  private boolean areStoresOpen() {
    for (Store store : stores) {
      if (store == null || !store.isOpen()) {
        return false;
      }
    }
    return true;
  }

  /** Returns the readable shards, except those that it passes to {@code closedListener}. */
  private List<Shard> acquireEachShard(Consumer<Target> closedListener) {
    List<Shard> shards = new ArrayList<>(stores.length);
    int position = -1;
    for (IndexShards index : request.indices()) {
      IndexState indexState = services.clusterView().getState().getIndex(index.index());
      for (int number : index.shardNumbers()) {
        Store store = stores[++position];
        if (store == null) {
          continue;
        }
        ShardId id = new ShardId(index.index(), number);
        NodeSearcher.ShardReader reader = services.searcher().acquireReader(id);
        if (reader != null && indexState != null && store.isOpen()) {
          shards.add(
              new Shard(
                  index.firstOrdinal() + number,
                  id,
                  indexState.metadata(),
                  index.filter(),
                  reader));
          continue;
        } else if (reader != null) {
          reader.releaseReference();
        }
        stores[position] = null;
        closedListener.accept(new Target(index, id, position));
      }
    }
    return shards;
  }

  private void awaitWithProof(Target target, SearchMessages.InSyncProof proof) {
    IndexState index = services.clusterView().getState().getIndex(target.id().index());
    SearchMessages.IndexDefinition expected = proof.definitions().get(target.id().index());
    if (index != null
        && expected != null
        && index.metadata().mapping().version() >= expected.mappingVersion()
        && index.metadata().settings().equals(expected.settings())) {
      awaitReadable(target);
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
      deferredTargets.forEach(target -> awaitWithProof(target, proof));
      completeStep();
      return;
    }
    Callback<ClusterState> callback =
        Callback.createCallback(
            _ -> {
              deferredTargets.forEach(this::awaitReadable);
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

  private void awaitReadable(Target target) {
    if (services.copies().isReadable(target.id())) {
      recordReadable(target);
    } else if (!tryAddWait()) {
      failures.put(target.getOrdinal(), WAIT_REJECTION);
    } else {
      pendingCount++;
      Callback<Unit> callback =
          Callback.createCallback(
              _ -> {
                recordReadable(target);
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

  private void recordReadable(Target target) {
    stores[target.position()] = services.copies().findOpenStore(target.id());
    if (stores[target.position()] == null) {
      failClosedTarget(target);
    }
  }

  private void failClosedTarget(Target target) {
    failures.put(
        target.getOrdinal(), SearchFailures.createNoCopy("the copy is not open on this node"));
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
    if (--pendingCount == 0 && !tryAcquireAligned()) {
      completeAcquisition(acquireEachShard(this::failClosedTarget));
    }
  }

  private void completeAcquisition(List<Shard> shards) {
    shards.sort(Comparator.comparingInt(Shard::ordinal));
    services.searcher().alignReaders(shards);
    // A state that is read after the last reader has every field of the readers' documents.
    ClusterState state = services.clusterView().getState();
    applyMetadata(shards, state);
    listener.accept(shards, state.version());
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
