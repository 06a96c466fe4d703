package wulan.engine.store;

import java.io.IOException;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import wulan.engine.document.IndexSchema;
import wulan.engine.index.format.FilterStatistics;
import wulan.engine.index.format.OrderGoal;
import wulan.engine.store.segment.DiskSegment;
import wulan.engine.store.segment.SegmentList;
import wulan.engine.store.shared.ShardFeed;
import wulan.engine.store.shared.SharedIndexes;
import wulan.runtime.ShardId;

/**
 * Prepares a store for searches and gives them its snapshots: it preloads the segments, sets their
 * initial order, and adds the shard to its shared index. Thread-safe.
 */
final class StoreSearchAccess {
  private final StoreState state;
  private final SegmentCompactor compactor;
  private final ShardMaintenance maintenance;
  private final FilterStatistics filterStatistics;
  private final Supplier<IndexSchema> schemaSupplier;
  private final Supplier<OrderGoal> orderSupplier;

  StoreSearchAccess(
      StoreState state,
      SegmentCompactor compactor,
      ShardMaintenance maintenance,
      FilterStatistics filterStatistics,
      Supplier<IndexSchema> schemaSupplier,
      Supplier<OrderGoal> orderSupplier) {
    this.state = state;
    this.compactor = compactor;
    this.maintenance = maintenance;
    this.filterStatistics = filterStatistics;
    this.schemaSupplier = schemaSupplier;
    this.orderSupplier = orderSupplier;
  }

  /** Returns null if the store is closed or has failed. */
  @Nullable ShardSnapshot acquireSnapshot() {
    StoreSnapshot snapshot = state.acquireSnapshot();
    if (state.getFeed().isCovered()) {
      maintenance.recordFetch();
    } else {
      maintenance.recordSearch();
    }
    return snapshot;
  }

  /** Like {@link #acquireSnapshot}, but with a private segment file instead of the tail. */
  @Nullable ShardSnapshot acquireSnapshotWithoutTail() throws IOException {
    try (StoreSnapshot snapshot = state.acquireSnapshot()) {
      return snapshot == null ? null : compactor.copyTails(snapshot);
    }
  }

  /**
   * Loads the segments into the block cache, if a known order shows that they get searched. A shard
   * that returns to its shared index loads only what its fetches need, after its first search.
   */
  void preloadSearchedSegments() {
    if (!filterStatistics.getShares().isEmpty() && !state.getFeed().isCovered()) {
      preloadSegments();
    }
  }

  /** Sets the order of new segments until searches have shown one; see {@link OrderInheritance}. */
  void inheritOrder(List<OrderInheritance.Model> models) {
    IndexSchema schema = schemaSupplier.get();
    try (StoreSnapshot snapshot = state.acquireSnapshot()) {
      if (snapshot != null) {
        filterStatistics.adoptShares(
            OrderInheritance.selectShares(
                snapshot.getViews(), path -> schema.findField(path) != null, models));
      }
    }
  }

  void joinSharedIndex(ShardId shardId, SharedIndexes sharedIndexes) {
    sharedIndexes.addShard(
        shardId, state.getFeed(), new StoreMember(state, orderSupplier, maintenance));
  }

  /** Blocks until the whole segment files are in the block cache, as far as it has room. */
  void preloadSegments() {
    try (SegmentList segments = state.acquireSegments()) {
      for (DiskSegment segment : segments.listDiskSegments().reversed()) {
        segment.preloadBlocks(true);
      }
    } catch (IOException _) {
      // The store reports its own failure, and a search reads again what is not loaded.
    }
  }

  /**
   * Returns whether searches will use an index of the store that is not whole in the block cache.
   */
  boolean needsWarmUp() {
    ShardFeed feed = state.getFeed();
    return (!feed.isCovered() || feed.isAwaitingImport())
        && !state.peekSegments().listDiskSegments().stream().allMatch(DiskSegment::isIndexCached);
  }

  /** Loads what the current searches need of {@code segment} into the block cache. */
  void preloadSegment(DiskSegment segment) throws IOException {
    if (maintenance.isSearched()) {
      segment.preloadBlocks(maintenance.isIndexSearched() || state.getFeed().isAwaitingImport());
    }
  }
}
