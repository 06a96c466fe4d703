package wulan.engine.store.shared;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.apache.lucene.util.IOFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.engine.index.format.FilterStatistics;
import wulan.engine.index.format.OrderGoal;
import wulan.engine.index.format.StoredIndex;
import wulan.runtime.IndexUuid;
import wulan.runtime.budget.WorkClass;

/**
 * The shared index of one index's shards on this node. It has a {@link SharedState} while its
 * {@link BuildPolicy} says that it pays, and restores the one of the node's previous process.
 * Thread-safe.
 */
public final class SharedIndex {
  private static final Logger LOGGER = LoggerFactory.getLogger(SharedIndex.class);
  private static final long MAX_TAIL_BYTES = 16 << 20;

  /** After so many ticks without a write, a tail is flushed at a fraction of its usual size. */
  private static final int WRITE_IDLE_TICK_COUNT = 4;

  private static final int IDLE_TAIL_DIVISOR = 16;

  /** A speculative build is kept for this many times {@link SharedLimits#dormantTickCount}. */
  private static final int SPECULATION_TIMEOUT_FACTOR = 6;

  private static final long NOT_SPECULATIVE = Long.MAX_VALUE;

  /** An open store of the index. */
  private final class LocalShard implements SharedImport.Candidate {
    final int number;
    final ShardFeed feed;
    final MemberStore store;
    final RetryDelay importDelay = new RetryDelay(limits.retryTickCount());

    /** Whether a search has named it together with another shard, or it has joined such shards. */
    volatile boolean requested;

    /** Whether the index has most of its documents as those of a dormant member. */
    volatile boolean returning;

    /** Whether a small import has had no room for the documents that the index lacks of it. */
    volatile boolean oversized;

    LocalShard(int number, ShardFeed feed, MemberStore store) {
      this.number = number;
      this.feed = feed;
      this.store = store;
    }

    /**
     * A returning shard first replays its log: its older documents can have been merged away, and
     * importing one of them reads a whole segment.
     */
    boolean isImportDue(SharedState target) {
      if (feed.isMember() || !importDelay.isOver(node.getTick())) {
        return false;
      }
      Member dormant = target.findDormantMember(number);
      return requested || (dormant != null && store.getSeqNo() >= dormant.lastSeqNo);
    }

    boolean isNeeded() {
      return requested || feed.isCovered();
    }

    void updateCoverage(SharedState target) {
      if (feed.isImported()) {
        oversized = false;
      } else if (!feed.isMember()) {
        returning = !oversized && target.findDormantMember(number) != null;
      }
      feed.setCovered(
          feed.isMember() || ((requested || returning) && importDelay.isOver(node.getTick())),
          !returning && !feed.isImported());
      if (feed.isAwaitingImport()) {
        node.recordUnimportedCopy();
      }
    }

    @Override
    public int getNumber() {
      return number;
    }

    @Override
    public ShardFeed getFeed() {
      return feed;
    }

    @Override
    public MemberStore getStore() {
      return store;
    }

    @Override
    public void recordAttempt() {
      importDelay.recordFailure(node.getTick());
    }

    @Override
    public void recordOversize() {
      oversized = true;
      returning = false;
    }
  }

  private final SharedIndexes node;
  private final IndexUuid uuid;
  private final SharedLimits limits;
  private final SharedMergePlanner planner;
  private final BuildPolicy policy;
  private final LoadDetector loadDetector = new LoadDetector();
  private final RetryDelay buildDelay;
  private final FilterStatistics filterStatistics =
      new FilterStatistics(System::nanoTime, () -> {});
  private final Map<ShardFeed, LocalShard> shardsByFeed = new ConcurrentHashMap<>();
  private final AtomicBoolean flushScheduled = new AtomicBoolean();
  private final AtomicBoolean smallMergeScheduled = new AtomicBoolean();
  private final AtomicBoolean smallImportScheduled = new AtomicBoolean();
  private final AtomicBoolean largeTaskScheduled = new AtomicBoolean();

  /** Replaced under {@code this}. */
  private volatile @Nullable SharedState state;

  /**
   * The files of the previous process until they are restored; then empty. Set under the monitor.
   */
  private volatile List<String> restoredNames;

  /** The shards that were deleted while the files were restored. Guarded by the monitor. */
  private final List<Integer> deletedNumbers = new ArrayList<>();

  /** The goal of an open store, or else of the last one. Null until a store has opened. */
  private volatile @Nullable OrderGoal shardGoal;

  /** When a build that has followed a load is dropped, unless a search needs it before. */
  private volatile long speculationEndTick = NOT_SPECULATIVE;

  private volatile long lastWriteTick;
  private boolean closed;

  /** {@code restoredNames} are the files for {@link #startRestore}, oldest first. */
  SharedIndex(SharedIndexes node, IndexUuid uuid, List<String> restoredNames) {
    this.node = node;
    this.uuid = uuid;
    this.restoredNames = restoredNames;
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
    endSpeculation();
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
      if (feed.isCovered()) {
        node.recordAwaitedImport();
      }
    }
    if (feeds.size() > 1) {
      endSpeculation();
    }
    // While the index is built, its writes cost without a gain, which must not drop it.
    if (feeds.size() > 1 && (state == null || feeds.stream().anyMatch(ShardFeed::isMember))) {
      policy.recordSearch(feeds.size());
    }
  }

  boolean isSpeculative() {
    return speculationEndTick != NOT_SPECULATIVE;
  }

  private void endSpeculation() {
    if (isSpeculative()) {
      speculationEndTick = NOT_SPECULATIVE;
    }
  }

  void addShard(int number, ShardFeed feed, MemberStore store) {
    LocalShard shard = new LocalShard(number, feed, store);
    shardGoal = store.createOrderGoal();
    feed.bindIndex(this, store);
    // The next tick corrects this for a shard that the files turn out to lack.
    feed.setCovered(!restoredNames.isEmpty(), false);
    shardsByFeed.put(feed, shard);
    SharedState current = state;
    if (current != null) {
      // A copy that has arrived is about to be searched, and would first be merged and reordered.
      shard.requested =
          current.getServedCount() > 0
              && store.getMaxDoc() > 0
              && current.findDormantMember(number) == null;
      shard.updateCoverage(current);
      scheduleSmallImport(current);
    }
  }

  void removeShard(ShardFeed feed) {
    shardsByFeed.remove(feed);
  }

  synchronized void deleteShard(int number) {
    SharedState current = state;
    if (current != null) {
      current.expireMember(number);
    } else if (!restoredNames.isEmpty()) {
      deletedNumbers.add(number);
    }
  }

  /** Returns whether the index opens its files, or takes back a shard. */
  boolean isRestoring() {
    return !restoredNames.isEmpty() || smallImportScheduled.get();
  }

  boolean hasReturningShard() {
    return shardsByFeed.values().stream()
        .map(shard -> shard.feed)
        .anyMatch(feed -> feed.isCovered() && !feed.isAwaitingImport() && !feed.isImported());
  }

  /** Returns whether the index has no open store and no file. */
  boolean isEmpty() {
    return restoredNames.isEmpty() && state == null && shardsByFeed.isEmpty();
  }

  /** Opens the files of the previous process in the background, and deletes the unreadable ones. */
  void startRestore() {
    SharedState restored = createState();
    node.smallImportPool.execute(
        () -> {
          List<SharedFile> files = new ArrayList<>();
          for (String name : restoredNames) {
            node.getFiles().retainFile(name);
            try {
              files.add(new SharedFile(node, name, restored::reportFailure));
            } catch (IOException | RuntimeException exception) {
              LOGGER.info("the shared file {} is discarded: {}", name, exception.toString());
            } finally {
              node.getFiles().releaseFile(name);
            }
          }
          restored.restoreFiles(files);
          files.stream()
              .map(SharedFile::getIndex)
              .max(Comparator.comparingInt(StoredIndex::getMaxDoc))
              .ifPresent(largest -> filterStatistics.adoptShares(largest.getFilterShares()));
          files.forEach(SharedFile::releaseReference);
          finishRestore(restored);
        });
  }

  private synchronized void finishRestore(SharedState restored) {
    deletedNumbers.forEach(restored::expireMember);
    if (closed) {
      restored.close();
    } else {
      state = restored;
      shardsByFeed.values().forEach(shard -> shard.updateCoverage(restored));
      scheduleSmallImport(restored);
    }
    restoredNames = List.of();
  }

  private SharedState createState() {
    return new SharedState(
        node::addHeapBytes, this::recordTail, () -> node.getTick() + limits.dormantTickCount());
  }

  void recordWrite(long byteCount) {
    policy.recordWrite(byteCount);
    loadDetector.recordWrite();
  }

  void addHeapBytes(long byteCount) {
    node.addHeapBytes(byteCount);
  }

  /**
   * Returns whether a member can keep {@code byteCount} of writes until its next refresh. A
   * speculative build leaves half of the heap to the indexes that are searched.
   */
  boolean canBuffer(long byteCount) {
    return byteCount <= limits.tailBudgetBytes() / 4
        && !(isSpeculative() ? node.isOverHalfTailLimit() : node.isOverTailLimit());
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
    loadDetector.endPeriod();
    if (state != null) {
      dropUselessState(state);
    } else if (restoredNames.isEmpty() && buildDelay.isOver(node.getTick())) {
      startDueBuild();
    }
    SharedState current = state;
    if (current != null) {
      for (LocalShard shard : shardsByFeed.values()) {
        shard.updateCoverage(current);
      }
      scheduleSmallImport(current);
      boolean isIdle = node.getTick() - lastWriteTick >= WRITE_IDLE_TICK_COUNT;
      scheduleDueFlush(
          current, Math.ceilDiv(limits.tailDocCount(), isIdle ? IDLE_TAIL_DIVISOR : 1));
      scheduleLargeTask(current);
    }
  }

  private void startDueBuild() {
    if (shardsByFeed.size() > 1 && policy.shouldBuild(countDocs(LocalShard::isNeeded))) {
      endSpeculation();
    } else if (loadDetector.hasLoadEnded(shardsByFeed.size(), countDocs(_ -> true))) {
      shardsByFeed.values().forEach(shard -> shard.requested = true);
      speculationEndTick =
          node.getTick() + (long) SPECULATION_TIMEOUT_FACTOR * limits.dormantTickCount();
    } else {
      return;
    }
    policy.resetBalance();
    state = createState();
  }

  private void dropUselessState(SharedState current) {
    String reason = findEndReason(current);
    if (reason != null || !isSpeculative()) {
      loadDetector.resetWrites();
    }
    if (reason != null) {
      dropState(reason);
    } else if (policy.shouldDrop(countDocs(LocalShard::isNeeded))) {
      dropState("its writes have cost more than a new build");
    }
  }

  /** Returns why {@code current} is dropped regardless of its writes, or null. */
  private @Nullable String findEndReason(SharedState current) {
    if (!current.isOpen()) {
      return "it has failed with " + current.findFailure();
    }
    if (node.getTick() >= speculationEndTick) {
      return "no search has followed its load";
    }
    return Math.max(shardsByFeed.size(), current.countMembers(node.getTick())) < 2
        ? "the node has fewer than 2 of its shards"
        : null;
  }

  private long countDocs(Predicate<LocalShard> filter) {
    return shardsByFeed.values().stream()
        .filter(filter)
        .mapToLong(shard -> shard.store.getMaxDoc())
        .sum();
  }

  /** Logs {@code reason} and deletes the derived data. Later searches can start another build. */
  synchronized void dropState(String reason) {
    if (state != null) {
      LOGGER.info("the shared index of {} is dropped, because {}", uuid, reason);
      closeState();
    }
  }

  private void closeState() {
    SharedState current = state;
    if (current != null) {
      state = null;
      current.close();
      if (current.findFailure() != null) {
        node.lastFailure = current.findFailure();
      }
      node.dropCount.increment();
      shardsByFeed.values().forEach(shard -> shard.feed.setCovered(false, false));
      policy.resetBalance();
      if (isSpeculative()) {
        // The first searches must not wait for a delay that they have not caused.
        loadDetector.recordResumedLoad();
        shardsByFeed.values().forEach(shard -> shard.importDelay.resetDelay());
      } else {
        buildDelay.recordFailure(node.getTick());
        policy.recordDrop();
      }
    }
  }

  /** Like {@link #dropState}, and also ends a restore. */
  synchronized void close() {
    closed = true;
    closeState();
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
    writer.sealTail();
    writer.mergeSegments(WorkClass.FLUSH, planner::selectFlush);
    scheduleSmallMerge(writer.state());
    return false;
  }

  private void scheduleSmallMerge(SharedState target) {
    scheduleTask(
        node.smallMergePool,
        smallMergeScheduled,
        target,
        writer -> writer.mergeSegments(WorkClass.ROUTINE_MERGE, planner::selectSmallMerge));
  }

  private void scheduleSmallImport(SharedState target) {
    if (!listSmallImports(target).isEmpty()) {
      scheduleTask(node.smallImportPool, smallImportScheduled, target, this::runSmallImport);
    }
  }

  private boolean runSmallImport(SharedWriter writer) {
    boolean hasImported =
        SharedImport.importShards(
            writer, listSmallImports(writer.state()), planner.getMaxSmallDocCount(), () -> {});
    scheduleSmallMerge(writer.state());
    return hasImported;
  }

  /**
   * Returns the due shards that do not wait for the node's large task: the returning ones, or else
   * the others if they are small together, as a copy that has moved to the node is. A large merge
   * can take minutes, so during one any small shard is imported by itself.
   */
  private List<LocalShard> listSmallImports(SharedState target) {
    List<LocalShard> dueShards =
        listDueShards(target).stream().filter(shard -> !shard.oversized).toList();
    List<LocalShard> returningShards = dueShards.stream().filter(shard -> shard.returning).toList();
    if (!returningShards.isEmpty() || target.getServedCount() == 0) {
      return returningShards;
    }
    long maxDocCount = planner.getMaxSmallDocCount();
    return dueShards.stream().mapToLong(shard -> shard.store.getMaxDoc()).sum() <= maxDocCount
        ? dueShards
        : dueShards.stream()
            .filter(shard -> node.runsLargeMerge && shard.store.getMaxDoc() <= maxDocCount)
            .limit(1)
            .toList();
  }

  private List<LocalShard> listDueShards(SharedState target) {
    return shardsByFeed.values().stream()
        .filter(shard -> shard.isImportDue(target))
        .sorted(Comparator.comparingInt(shard -> shard.number))
        .toList();
  }

  private void scheduleLargeTask(SharedState target) {
    scheduleTask(node.largeTaskPool, largeTaskScheduled, target, this::runLargeTask);
  }

  /** If the shards need several segments, another thread imports the next one meanwhile. */
  private boolean runLargeImport(SharedWriter writer) {
    return SharedImport.importShards(
        writer,
        listDueShards(writer.state()).stream().filter(shard -> !shard.returning).toList(),
        Integer.MAX_VALUE,
        () -> {
          if (node.hasSeveralProcessors) {
            scheduleTask(
                node.smallImportPool,
                node.secondImportScheduled,
                writer.state(),
                this::runLargeImport);
          }
        });
  }

  /** Purges, imports and large merges run one at a time on a node. Returns whether one has run. */
  private boolean runLargeTask(SharedWriter writer) throws IOException {
    if (writer.state().purgeMember(node.getTick())) {
      return true;
    }
    if (runLargeImport(writer)) {
      return true;
    }
    if (!node.isRestoring() && writer.trackRestoredTerms()) {
      return true;
    }
    writer.checkOrders(filterStatistics);
    if (!writer.state().preloadFiles()) {
      shardsByFeed.values().forEach(shard -> shard.store.evictUnsearchedIndex());
    }
    try {
      return writer.mergeSegments(
          WorkClass.ROUTINE_MERGE,
          views -> {
            List<SharedView> inputs = planner.selectLargeMerge(views, filterStatistics);
            node.runsLargeMerge = !inputs.isEmpty();
            return inputs;
          });
    } finally {
      node.runsLargeMerge = false;
    }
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
            repeats =
                task.apply(
                    new SharedWriter(
                        node, uuid, target, this::createOrderGoal, this::isSpeculative));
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
    shardsByFeed.values().stream()
        .findAny()
        .ifPresent(shard -> shardGoal = shard.store.createOrderGoal());
    OrderGoal goal = requireNonNull(shardGoal, "only a store's documents can be merged");
    return new OrderGoal(
        goal.indexSort(),
        filterStatistics.getShares().isEmpty() ? goal.filterShares() : filterStatistics.getShares(),
        goal.isPointField(),
        goal.formatVersion());
  }
}
