package wulan.engine.store.shared;

import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.lucene.util.IOFunction;
import org.jspecify.annotations.Nullable;
import wulan.engine.index.format.FilterStatistics;
import wulan.engine.index.format.OrderGoal;
import wulan.runtime.budget.WorkClass;
import wulan.runtime.codec.FormatVersions;

/**
 * The shared index of one index's shards on this node. It exists while one of their stores is open,
 * and has a {@link SharedState} while its {@link BuildPolicy} says that it pays. Thread-safe.
 */
public final class SharedIndex {
  private static final long MAX_TAIL_BYTES = 16 << 20;

  /** After so many ticks without a write, a tail is flushed at a fraction of its usual size. */
  private static final int WRITE_IDLE_TICK_COUNT = 4;

  private static final int IDLE_TAIL_DIVISOR = 16;

  /** An open store of the index. */
  private final class LocalShard {
    final int number;
    final ShardFeed feed;
    final MemberStore store;
    final RetryDelay importDelay = new RetryDelay(limits.retryTickCount());

    /** Whether a search has named it together with another shard. */
    volatile boolean requested;

    LocalShard(int number, ShardFeed feed, MemberStore store) {
      this.number = number;
      this.feed = feed;
      this.store = store;
    }

    boolean isImportDue() {
      return requested && !feed.isMember() && importDelay.isOver(node.getTick());
    }
  }

  private final SharedIndexes node;
  private final SharedLimits limits;
  private final SharedMergePlanner planner;
  private final BuildPolicy policy;
  private final RetryDelay buildDelay;
  private final FilterStatistics filterStatistics =
      new FilterStatistics(System::nanoTime, () -> {});
  private final Map<ShardFeed, LocalShard> shardsByFeed = new ConcurrentHashMap<>();
  private final AtomicBoolean flushScheduled = new AtomicBoolean();
  private final AtomicBoolean smallMergeScheduled = new AtomicBoolean();
  private final AtomicBoolean largeTaskScheduled = new AtomicBoolean();

  /** Replaced under {@code this}. */
  private volatile @Nullable SharedState state;

  private volatile long lastWriteTick;

  SharedIndex(SharedIndexes node) {
    this.node = node;
    limits = node.getLimits();
    planner = new SharedMergePlanner(limits);
    policy = new BuildPolicy(limits);
    buildDelay = new RetryDelay(limits.retryTickCount());
  }

  /** Returns null if the index is not built. Never blocks. The caller closes the snapshot. */
  public @Nullable SharedSnapshot acquireSnapshot() {
    SharedState current = state;
    return current == null ? null : current.acquireSnapshot();
  }

  /** Returns what orders the shared segments. */
  public FilterStatistics getFilterStatistics() {
    return filterStatistics;
  }

  /** Records a search that the index has served for {@code shardCount} shards. */
  public void recordServedSearch(int shardCount) {
    policy.recordSearch(shardCount);
    node.servedSearchCount.increment();
  }

  /** Records a search of several shards that the index could not serve because of its request. */
  public void recordUnsupportedSearch() {
    node.unsupportedSearchCount.increment();
  }

  /** Records a search that has thrown another exception on the index. */
  public void recordFailedSearch(Exception exception) {
    node.lastFailure = exception;
    node.failedSearchCount.increment();
  }

  /** Records a search of several shards, in which the index lacked those of {@code feeds}. */
  public void recordMissingShards(List<ShardFeed> feeds) {
    for (ShardFeed feed : feeds) {
      LocalShard shard = shardsByFeed.get(feed);
      if (shard != null && !shard.requested) {
        shard.requested = true;
      }
    }
    // While the index is built, its writes cost without a gain, which must not drop it.
    if (feeds.size() > 1 && (state == null || feeds.stream().anyMatch(ShardFeed::isMember))) {
      policy.recordSearch(feeds.size());
    }
  }

  void addShard(int number, ShardFeed feed, MemberStore store) {
    shardsByFeed.put(feed, new LocalShard(number, feed, store));
    feed.bindIndex(this, store);
  }

  void removeShard(ShardFeed feed) {
    shardsByFeed.remove(feed);
    node.removeIfEmpty(this);
  }

  boolean isEmpty() {
    return shardsByFeed.isEmpty();
  }

  void recordWrite(long byteCount) {
    policy.recordWrite(byteCount);
  }

  void addHeapBytes(long byteCount) {
    node.addHeapBytes(byteCount);
  }

  /** Returns whether a member can keep {@code byteCount} of writes until its next refresh. */
  boolean canBuffer(long byteCount) {
    return byteCount <= limits.tailBudgetBytes() / 4 && !node.isOverTailLimit();
  }

  /** Returns whether a document whose indexing takes up to {@code byteCount} fits in a tail. */
  boolean canIndex(long byteCount) {
    return byteCount <= limits.tailBudgetBytes();
  }

  @Nullable SharedState findState() {
    return state;
  }

  /** Builds or drops the index, and starts its due work. Called by one thread. */
  synchronized void handleTick() {
    policy.endPeriod();
    SharedState current = state;
    long docCount =
        shardsByFeed.values().stream()
            .mapToLong(shard -> shard.requested ? shard.store.getMaxDoc() : 0)
            .sum();
    if (current == null) {
      if (policy.shouldBuild(docCount) && buildDelay.isOver(node.getTick())) {
        policy.resetBalance();
        current = new SharedState(node::addHeapBytes, this::recordTail);
        state = current;
      }
    } else if (!current.isOpen() || policy.shouldDrop(docCount) || shardsByFeed.size() < 2) {
      dropState();
      return;
    }
    if (current != null) {
      shardsByFeed
          .values()
          .forEach(shard -> shard.feed.setCovered(shard.feed.isMember() || shard.isImportDue()));
      boolean isIdle = node.getTick() - lastWriteTick >= WRITE_IDLE_TICK_COUNT;
      scheduleDueFlush(
          current, Math.ceilDiv(limits.tailDocCount(), isIdle ? IDLE_TAIL_DIVISOR : 1));
      scheduleLargeTask(current);
    }
  }

  /** Deletes the derived data. Later searches can start another build. */
  synchronized void dropState() {
    SharedState current = state;
    if (current != null) {
      state = null;
      current.close();
      if (current.findFailure() != null) {
        node.lastFailure = current.findFailure();
      }
      node.dropCount.increment();
      shardsByFeed.values().forEach(shard -> shard.feed.setCovered(false));
      policy.resetBalance();
      buildDelay.recordFailure(node.getTick());
    }
  }

  private void recordTail(SharedState target) {
    lastWriteTick = node.getTick();
    if (node.isOverTailLimit()) {
      target.reportFailure(new IOException("the flushes of shared indexes are behind the writes"));
    } else {
      scheduleDueFlush(target, limits.tailDocCount());
    }
  }

  private void scheduleDueFlush(SharedState target, int maxDocCount) {
    if (target.getTailDocCount() >= maxDocCount
        || target.getTailBytes() > MAX_TAIL_BYTES
        || node.isOverTailShare(target.getTailBytes())) {
      scheduleTask(node.flushPool, flushScheduled, target, this::flushTail);
    }
  }

  private boolean flushTail(SharedWriter writer) throws IOException {
    writer.state().sealTail();
    writer.mergeSegments(WorkClass.URGENT, planner::selectFlush);
    scheduleTask(
        node.smallMergePool,
        smallMergeScheduled,
        writer.state(),
        merger -> merger.mergeSegments(WorkClass.MERGE, planner::selectSmallMerge));
    return false;
  }

  private void scheduleLargeTask(SharedState target) {
    scheduleTask(node.largeTaskPool, largeTaskScheduled, target, this::runLargeTask);
  }

  /** Purges, imports and large merges run one at a time on a node. Returns whether one has run. */
  private boolean runLargeTask(SharedWriter writer) throws IOException {
    if (writer.state().purgeMember()) {
      return true;
    }
    List<SharedWriter.Candidate> candidates =
        shardsByFeed.values().stream()
            .filter(LocalShard::isImportDue)
            .sorted(Comparator.comparingInt(shard -> shard.number))
            .map(
                shard ->
                    new SharedWriter.Candidate(
                        shard.number,
                        shard.feed,
                        shard.store,
                        () -> shard.importDelay.recordFailure(node.getTick())))
            .toList();
    if (!candidates.isEmpty() && writer.importShards(candidates)) {
      return true;
    }
    if (!writer.state().preloadFiles()) {
      shardsByFeed.values().forEach(shard -> shard.store.evictUnsearchedIndex());
    }
    return writer.mergeSegments(
        WorkClass.MERGE, views -> planner.selectLargeMerge(views, filterStatistics));
  }

  /**
   * Runs {@code task} in {@code pool}, and again while it returns true. A failure drops the index.
   */
  private void scheduleTask(
      Executor pool,
      AtomicBoolean scheduled,
      SharedState target,
      IOFunction<SharedWriter, Boolean> task) {
    if (!target.isOpen() || !scheduled.compareAndSet(false, true)) {
      return;
    }
    pool.execute(
        () -> {
          boolean repeats = false;
          try {
            repeats = task.apply(new SharedWriter(node, target, this::createOrderGoal));
          } catch (IOException | RuntimeException exception) {
            target.reportFailure(exception);
          } finally {
            scheduled.set(false);
          }
          if (repeats) {
            scheduleTask(pool, scheduled, target, task);
          }
        });
  }

  private OrderGoal createOrderGoal() {
    OrderGoal goal = shardsByFeed.values().iterator().next().store.createOrderGoal();
    return new OrderGoal(
        goal.indexSort(),
        filterStatistics.getShares().isEmpty() ? goal.filterShares() : filterStatistics.getShares(),
        goal.isPointField(),
        FormatVersions.getLatest());
  }
}
