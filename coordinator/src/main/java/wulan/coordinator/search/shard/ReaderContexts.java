package wulan.coordinator.search.shard;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;
import wulan.coordinator.search.protocol.SearchMessages.OpenContext;
import wulan.engineapi.search.NodeSearcher.Shard;
import wulan.engineapi.search.NodeSearcher.ShardReader;
import wulan.runtime.Cancellable;
import wulan.runtime.IndexUuid;
import wulan.runtime.Limit;
import wulan.runtime.WulanException;
import wulan.runtime.memory.MemoryBudget;
import wulan.runtime.task.Scheduler;
import wulan.state.ClusterState;
import wulan.state.index.IndexMetadata;

/** The readers that this node keeps for scrolls and points in time. Search loop only. */
public final class ReaderContexts {

  private static final class Context {
    final Map<Integer, Shard> shardsByOrdinal = new TreeMap<>();
    Cancellable expiryTimer = () -> {};
    long expiryNanos = Long.MIN_VALUE;
  }

  private final Scheduler scheduler;
  private final Map<Long, Context> contexts = new LinkedHashMap<>();

  /** The {@link #contexts} that are {@linkplain OpenContext#isTransient transient}. */
  private final Set<Long> transientIds = new HashSet<>();

  /** The contexts that were opened between two refreshes have equal readers, which count once. */
  private final Map<ShardReader, Integer> contextCountsByReader = new HashMap<>();

  private final MemoryBudget.Reservation memory;

  ReaderContexts(Scheduler scheduler, MemoryBudget budget) {
    this.memory = budget.createReservation();
    this.scheduler = scheduler;
  }

  public static WulanException createLimitFailure() {
    return WulanException.createRejection(
        "too many scrolls and points in time are open on this node; the limit "
            + Limit.CONTEXT_COUNT
            + " is "
            + Limit.CONTEXT_COUNT.getCount());
  }

  /** Callable from any thread, which can see an earlier count. */
  int getCount() {
    return contexts.size();
  }

  /**
   * Adds its own references to {@code shards}. A shard that the context has keeps its reader.
   * Throws a 429 if the readers do not fit.
   */
  void openContext(OpenContext request, List<Shard> shards) {
    long contextId = request.contextId();
    if (!request.isTransient()
        && contexts.size() - transientIds.size() >= Limit.CONTEXT_COUNT.getCount()
        && !contexts.containsKey(contextId)) {
      throw createLimitFailure();
    }
    long requiredBytes =
        shards.stream()
            .map(Shard::reader)
            .filter(reader -> !contextCountsByReader.containsKey(reader))
            .mapToLong(ShardReader::estimateRetainedBytes)
            .sum();
    memory.reserveBytes(requiredBytes);
    memory.adjustBytes(-requiredBytes);
    Context context = contexts.computeIfAbsent(contextId, _ -> new Context());
    for (Shard shard : shards) {
      if (context.shardsByOrdinal.putIfAbsent(shard.ordinal(), shard) == null) {
        retainReader(shard.reader());
      }
    }
    // The shards of one index can come from several requests, and are compiled with one mapping.
    Map<IndexUuid, IndexMetadata> newestIndices = new HashMap<>();
    for (Shard shard : context.shardsByOrdinal.values()) {
      newestIndices.merge(
          shard.id().index(),
          shard.index(),
          BinaryOperator.maxBy(Comparator.comparingLong(index -> index.mapping().version())));
    }
    context.shardsByOrdinal.replaceAll(
        (_, shard) -> shard.withIndex(requireNonNull(newestIndices.get(shard.id().index()))));
    if (request.isTransient()) {
      transientIds.add(contextId);
    }
    renewContext(contextId, request.keepAliveNanos());
  }

  /** Returns the shard with a new reference to its reader, or null if it is not kept. */
  @Nullable Shard acquireShard(long contextId, int ordinal) {
    Context context = contexts.get(contextId);
    Shard shard = context == null ? null : context.shardsByOrdinal.get(ordinal);
    if (shard != null) {
      shard.reader().retainReference();
    }
    return shard;
  }

  /** A {@code keepAliveNanos} of 0 closes the context. No other value shortens its life. */
  void renewContext(long contextId, long keepAliveNanos) {
    Context context = contexts.get(contextId);
    long expiryNanos = scheduler.getNanos() + keepAliveNanos;
    if (context != null && (keepAliveNanos == 0 || expiryNanos > context.expiryNanos)) {
      context.expiryNanos = keepAliveNanos == 0 ? Long.MAX_VALUE : expiryNanos;
      context.expiryTimer.cancelTask();
      context.expiryTimer =
          scheduler.scheduleTask(
              keepAliveNanos,
              () -> {
                contexts.remove(contextId);
                transientIds.remove(contextId);
                context.shardsByOrdinal.values().forEach(shard -> releaseReader(shard.reader()));
              });
    }
  }

  /** Closes the contexts that read an index which {@code state} no longer has. */
  void closeDeleted(ClusterState state) {
    contexts.forEach(
        (contextId, context) -> {
          if (context.shardsByOrdinal.values().stream()
              .anyMatch(shard -> state.getIndex(shard.id().index()) == null)) {
            renewContext(contextId, 0);
          }
        });
  }

  private void retainReader(ShardReader reader) {
    reader.retainReference();
    if (contextCountsByReader.merge(reader, 1, Integer::sum) == 1) {
      memory.adjustBytes(reader.estimateRetainedBytes());
    }
  }

  private void releaseReader(ShardReader reader) {
    if (contextCountsByReader.merge(reader, -1, Integer::sum) == 0) {
      contextCountsByReader.remove(reader);
      memory.adjustBytes(-reader.estimateRetainedBytes());
    }
    reader.releaseReference();
  }
}
