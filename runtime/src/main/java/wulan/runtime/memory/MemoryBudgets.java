package wulan.runtime.memory;

import wulan.runtime.Limit;
import wulan.runtime.NodeRuntime;

/**
 * The {@link MemoryBudget} tree of one node. Components get it from {@link NodeRuntime#getMemory}.
 * The engine, whose code Lucene calls without any reference to a node, gets it from its thread: the
 * runtime {@linkplain #bindTask binds} it to every thread of the node. Thread-safe.
 */
public final class MemoryBudgets {
  private static final ScopedValue<MemoryBudgets> CURRENT = ScopedValue.newInstance();

  /** The root. Memory that cannot be refused, such as tail segments, is added to it directly. */
  public final MemoryBudget heap = new MemoryBudget(null, Limit.RESERVED_MEMORY, false);

  /** Stops tasks and exhausts the root when the heap is full of what no budget has counted. */
  public final HeapGuard guard = new HeapGuard(heap);

  public final MemoryBudget bodies = new MemoryBudget(heap, Limit.REQUEST_MEMORY, true);
  public final MemoryBudget responses = new MemoryBudget(heap, Limit.RESPONSE_MEMORY, true);
  public final MemoryBudget aggregations = new MemoryBudget(heap, Limit.AGGREGATION_MEMORY, true);

  /** What stays between the requests of searches: open scrolls, and hits that await a fetch. */
  public final MemoryBudget searchState = new MemoryBudget(heap, Limit.RESPONSE_MEMORY, true);

  /** An update waits for this while its body counts toward the root, so it ignores that limit. */
  public final MemoryBudget updates = new MemoryBudget(heap, Limit.UPDATE_MEMORY, false);

  /** The term caches of aggregations, which outlast searches and cannot be refused. */
  public final MemoryBudget.Reservation termCaches = heap.createReservation();

  /**
   * Returns the tree of the calling thread's node. A thread of no node, as in an offline command,
   * gets a new tree, in which only the caller's own reservations count.
   */
  public static MemoryBudgets getCurrent() {
    return CURRENT.isBound() ? CURRENT.get() : new MemoryBudgets();
  }

  /** Returns a task that runs {@code task} with this tree as {@link #getCurrent}. */
  public Runnable bindTask(Runnable task) {
    return () -> ScopedValue.where(CURRENT, this).run(task);
  }

  /** Calls {@code task} with this tree as {@link #getCurrent}. */
  public <T, X extends Throwable> T callBound(ScopedValue.CallableOp<T, X> task) throws X {
    return ScopedValue.where(CURRENT, this).call(task);
  }

  public ResponseBudget createResponseBudget() {
    return new ResponseBudget(responses.createReservation());
  }
}
