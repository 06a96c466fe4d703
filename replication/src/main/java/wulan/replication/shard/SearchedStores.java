package wulan.replication.shard;

import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import wulan.replication.ReadableCopies.Store;
import wulan.runtime.IndexUuid;
import wulan.runtime.ShardId;
import wulan.state.ClusterState;
import wulan.state.index.IndexState;

/**
 * The stores of the copies that a search has found in sync since their index last changed. The data
 * loop changes them, and any thread reads them.
 */
final class SearchedStores {
  private static final @Nullable Store[] NO_STORES = {};

  /** {@code stores} is indexed by shard number, and is not modified. */
  private record Entry(IndexState index, @Nullable Store[] stores) {}

  private final Map<IndexUuid, Entry> entriesByIndex = new ConcurrentHashMap<>();

  @Nullable Store[] findStores(IndexUuid index) {
    Entry entry = entriesByIndex.get(index);
    return entry == null ? NO_STORES : entry.stores;
  }

  /** Records that {@code store} is of a copy that is in sync in {@code index}. */
  void putStore(IndexState index, int shardNumber, Store store) {
    Entry entry = entriesByIndex.get(index.metadata().uuid());
    if (entry == null || entry.index != index) {
      entry = new Entry(index, new Store[index.metadata().shardCount()]);
    }
    replaceStore(entry, shardNumber, store);
  }

  void removeStore(ShardId shardId) {
    Entry entry = entriesByIndex.get(shardId.index());
    if (entry != null) {
      replaceStore(entry, shardId.number(), null);
    }
  }

  /** Forgets the stores of each index whose routing or metadata differs in {@code state}. */
  void applyState(ClusterState state) {
    entriesByIndex
        .entrySet()
        .removeIf(entry -> state.getIndex(entry.getKey()) != entry.getValue().index);
  }

  private void replaceStore(Entry entry, int shardNumber, @Nullable Store store) {
    if (entry.stores[shardNumber] != store) {
      @Nullable Store[] stores = Arrays.copyOf(entry.stores, entry.stores.length);
      stores[shardNumber] = store;
      entriesByIndex.put(entry.index.metadata().uuid(), new Entry(entry.index, stores));
    }
  }
}
