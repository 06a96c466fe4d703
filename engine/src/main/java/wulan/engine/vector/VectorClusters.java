package wulan.engine.vector;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.github.benmanes.caffeine.cache.RemovalCause;
import com.github.benmanes.caffeine.cache.Scheduler;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.engine.column.SearchSegment;
import wulan.engine.column.SearchShard;
import wulan.engine.store.ShardSnapshot;
import wulan.engine.store.ShardSnapshots;
import wulan.engine.store.file.Pacer;
import wulan.engine.store.file.SectionReaderPool;
import wulan.runtime.IndexUuid;
import wulan.runtime.Nanos;
import wulan.runtime.ShardId;
import wulan.runtime.budget.BackgroundBudget;
import wulan.runtime.budget.WorkClass;
import wulan.runtime.memory.MemoryBudget;
import wulan.runtime.memory.MemoryBudgets;

/**
 * Builds a node's {@link ClusterPostings} on one background thread, for the fields and shards that
 * {@code knn} queries name. No search waits for it, and its failures affect none. Thread-safe.
 */
public final class VectorClusters implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(VectorClusters.class);

  /** Fewer vectors of a field on a node are scanned in about 0.1 ms. */
  private static final long MIN_VECTOR_COUNT = 12_000;

  /** The time from a build that has failed, or was not possible, to the next one. */
  private static final long RETRY_DELAY_NANOS = Nanos.ofSeconds(5);

  private record FieldKey(IndexUuid index, String field) {}

  private static final class FieldState {
    final ClusterBuilder builder;
    final AtomicBoolean isScheduled = new AtomicBoolean();
    volatile long nextBuildNanos = System.nanoTime();

    /** Has the estimated heap of the field's clusters. */
    final MemoryBudget.Reservation memory;

    FieldState(ClusterBuilder builder, MemoryBudget.Reservation memory) {
      this.memory = memory;
      this.builder = builder;
    }
  }

  private final BackgroundBudget budget;
  private final long maxHeapBytes;
  private final ExecutorService pool;
  private final LoadingCache<FieldKey, FieldState> states;

  /** A field gets no clusters if those of all fields would take over {@code maxHeapBytes}. */
  public VectorClusters(
      ShardSnapshots snapshots, BackgroundBudget budget, ThreadFactory threads, long maxHeapBytes) {
    this.budget = budget;
    this.maxHeapBytes = maxHeapBytes;
    pool = SectionReaderPool.createFixed(1, threads);
    MemoryBudget heap = MemoryBudgets.getCurrent().heap;
    states =
        Caffeine.newBuilder()
            .expireAfterAccess(Duration.ofMinutes(10))
            .scheduler(Scheduler.systemScheduler())
            .evictionListener(
                (@Nullable FieldKey _, @Nullable FieldState state, RemovalCause _) ->
                    requireNonNull(state).memory.close())
            .build(
                key ->
                    new FieldState(
                        new ClusterBuilder(snapshots, key.field()), heap.createReservation()));
  }

  /** Records a search of {@code field} in shards of one index, and schedules what they lack. */
  public void recordSearch(List<ShardId> shardIds, List<ShardSnapshot> searched, String field) {
    FieldState state = states.get(new FieldKey(shardIds.getFirst().index(), field));
    shardIds.forEach(state.builder::addShard);
    if (!state.isScheduled.get()
        && System.nanoTime() - state.nextBuildNanos >= 0
        && searched.stream().anyMatch(snapshot -> lacksPostings(snapshot, field))
        && state.isScheduled.compareAndSet(false, true)) {
      pool.execute(() -> runBuild(field, state));
    }
  }

  /** Returns whether a segment of {@code snapshot} is large enough for postings, but has none. */
  public static boolean lacksPostings(ShardSnapshot snapshot, String field) {
    for (SearchSegment segment : SearchShard.getShard(snapshot).getSegments()) {
      VectorColumn column = segment.getIndex().getVectorColumns().get(field);
      if (column != null && ClusterBuilder.isClusterable(column) && column.findPostings() == null) {
        return true;
      }
    }
    return false;
  }

  /** Returns how many vectors the current centroids of {@code field} were compared with. */
  public long getAssignedCount(IndexUuid index, String field) {
    return states.get(new FieldKey(index, field)).builder.getAssignedCount();
  }

  @Override
  public void close() {
    pool.shutdown();
  }

  private void runBuild(String field, FieldState state) {
    boolean isBuilt = false;
    try {
      long vectorCount = state.builder.countVectors();
      long addedBytes = Clustering.BYTES_PER_VECTOR * vectorCount - state.memory.getHeldBytes();
      long usedBytes =
          states.asMap().values().stream().mapToLong(other -> other.memory.getHeldBytes()).sum();
      if (vectorCount >= MIN_VECTOR_COUNT && usedBytes + addedBytes <= maxHeapBytes) {
        state.memory.adjustBytes(addedBytes);
        Pacer pacer = new Pacer(budget, () -> WorkClass.MERGE, this::checkOpen);
        state.builder.buildPostings(pacer::paceWork);
        isBuilt = true;
      }
    } catch (IOException | RuntimeException exception) {
      if (!pool.isShutdown()) {
        LOGGER.warn("the clusters of vector field [{}] will be built again", field, exception);
      }
    } finally {
      state.nextBuildNanos = System.nanoTime() + (isBuilt ? 0 : RETRY_DELAY_NANOS);
      state.isScheduled.set(false);
    }
  }

  private void checkOpen() throws IOException {
    if (pool.isShutdown()) {
      throw new IOException("the node is stopping");
    }
  }
}
