package wulan.runtime.memory;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Cancellable;
import wulan.runtime.Failure;
import wulan.runtime.FailureKind;
import wulan.runtime.Limit;
import wulan.runtime.WulanException;

/**
 * A node of the tree that bounds the heap of this process. The bytes of a budget also count toward
 * its parent. The tree is static, like its {@link Limit}s, because all nodes in a process share one
 * heap. Thread-safe.
 */
public final class MemoryBudget {
  /** The root. Memory that cannot be refused, such as tail segments, is added to it directly. */
  public static final MemoryBudget HEAP = new MemoryBudget(null, Limit.RESERVED_MEMORY, false);

  public static final MemoryBudget BODIES = new MemoryBudget(HEAP, Limit.REQUEST_MEMORY, true);
  public static final MemoryBudget RESPONSES = new MemoryBudget(HEAP, Limit.RESPONSE_MEMORY, true);
  public static final MemoryBudget AGGREGATIONS =
      new MemoryBudget(HEAP, Limit.AGGREGATION_MEMORY, true);

  /** What stays between the requests of searches: open scrolls, and hits that await a fetch. */
  public static final MemoryBudget SEARCH_STATE =
      new MemoryBudget(HEAP, Limit.RESPONSE_MEMORY, true);

  /** An update waits for this while its body counts toward the root, so it ignores that limit. */
  public static final MemoryBudget UPDATES = new MemoryBudget(HEAP, Limit.UPDATE_MEMORY, false);

  /** A reservation holds this much outside the budget, so a small request is never rejected. */
  public static final long UNCOUNTED_BYTES = 32 * 1024;

  private static final String DURABILITY = "durability";
  private static final String TRANSIENT = "TRANSIENT";

  private static final class Waiter {
    final long byteCount;
    final Runnable action;

    Waiter(long byteCount, Runnable action) {
      this.byteCount = byteCount;
      this.action = action;
    }
  }

  private final @Nullable MemoryBudget parent;
  private final Limit limit;
  private final boolean obeysParent;
  private final AtomicLong usedBytes = new AtomicLong();

  /** In the order of arrival. Guarded by itself. */
  private final Set<Waiter> waiters = new LinkedHashSet<>();

  private volatile boolean hasWaiters;

  private MemoryBudget(@Nullable MemoryBudget parent, Limit limit, boolean obeysParent) {
    this.parent = parent;
    this.limit = limit;
    this.obeysParent = obeysParent;
  }

  /** Returns whether {@code failure}, from any node, rejects a reservation that would fit alone. */
  public static boolean isTransientRejection(Failure failure) {
    return failure.getKind() == FailureKind.REJECTED
        && (TRANSIENT.equals(failure.details().get(DURABILITY))
            || (failure.cause() != null && isTransientRejection(failure.cause())));
  }

  public long getUsedBytes() {
    return usedBytes.get();
  }

  /** Returns the bytes below the limit of this budget; negative if it is exceeded. */
  public long getFreeBytes() {
    return limit.getValue() - usedBytes.get();
  }

  public boolean isExceeded() {
    return getFreeBytes() < 0;
  }

  /**
   * Adds {@code byteCount}, which can be negative, even beyond a limit. Returns the lowest budget
   * that is then exceeded and that this one obeys, or null. A caller that can refuse its work
   * subtracts the bytes again.
   */
  public @Nullable MemoryBudget addBytes(long byteCount) {
    boolean exceeded = usedBytes.addAndGet(byteCount) > limit.getValue();
    MemoryBudget exceededAncestor = parent == null ? null : parent.addBytes(byteCount);
    if (byteCount < 0 && hasWaiters) {
      notifyWaiters();
    }
    return exceeded ? this : obeysParent ? exceededAncestor : null;
  }

  /** Returns the 429 for a request that needs {@code byteCount}, which this budget lacks. */
  public WulanException createRejection(long byteCount) {
    return new WulanException(
        429,
        "circuit_breaking_exception",
        "the request needs at least [%d] bytes, but this node has reserved [%d] of the [%d] of %s"
            .formatted(byteCount, getUsedBytes(), limit.getValue(), limit));
  }

  /**
   * Runs {@code action} once a new reservation of {@code byteCount} fits this budget's own limit:
   * inline, or on the thread that releases the bytes. Nothing is reserved for it, so it tries
   * again. It must not block.
   */
  public Cancellable awaitFreeBytes(long byteCount, Runnable action) {
    Waiter waiter = new Waiter(byteCount - UNCOUNTED_BYTES, action);
    synchronized (waiters) {
      waiters.add(waiter);
      hasWaiters = true;
    }
    notifyWaiters();
    return () -> {
      synchronized (waiters) {
        waiters.remove(waiter);
      }
    };
  }

  public Reservation createReservation() {
    return new Reservation();
  }

  private void notifyWaiters() {
    List<Waiter> readyWaiters;
    synchronized (waiters) {
      long freeBytes = Math.max(0, getFreeBytes());
      readyWaiters = waiters.stream().filter(waiter -> waiter.byteCount <= freeBytes).toList();
      readyWaiters.forEach(waiters::remove);
      hasWaiters = !waiters.isEmpty();
    }
    readyWaiters.forEach(waiter -> waiter.action.run());
  }

  /** The bytes that one request holds. Once it is closed, it ignores every change. Thread-safe. */
  public final class Reservation implements AutoCloseable {
    private long heldBytes;
    private long refusedBytes;
    private boolean closed;

    private Reservation() {}

    public synchronized long getHeldBytes() {
      return heldBytes;
    }

    /** Returns the {@code byteCount} of the last refused addition, or 0. */
    public synchronized long getRefusedBytes() {
      return refusedBytes;
    }

    /** Returns whether any of the bytes count against the limit. */
    public synchronized boolean isCounted() {
      return heldBytes > UNCOUNTED_BYTES;
    }

    /** Adds {@code byteCount} if it fits, and returns whether it did. */
    public synchronized boolean tryReserveBytes(long byteCount) {
      return addIfFitting(byteCount) == null;
    }

    /** Adds {@code byteCount}, or throws a 429 if it does not fit. */
    public synchronized void reserveBytes(long byteCount) {
      MemoryBudget exceeded = addIfFitting(byteCount);
      if (exceeded != null) {
        long requiredBytes = heldBytes + byteCount;
        Failure failure = exceeded.createRejection(requiredBytes).getFailure();
        boolean fitsAlone = requiredBytes <= Math.min(limit.getValue(), HEAP.limit.getValue());
        throw (fitsAlone ? failure.withDetail(DURABILITY, TRANSIENT) : failure).toException();
      }
    }

    /** Adds {@code byteCount}, which can be negative, even beyond the limit. */
    public synchronized void adjustBytes(long byteCount) {
      addHeldBytes(byteCount);
    }

    @Override
    public synchronized void close() {
      addHeldBytes(-heldBytes);
      closed = true;
    }

    /** Returns the budget that {@code byteCount} would exceed, or null once it is added. */
    private @Nullable MemoryBudget addIfFitting(long byteCount) {
      MemoryBudget exceeded = addHeldBytes(byteCount);
      if (exceeded != null) {
        addHeldBytes(-byteCount);
        refusedBytes = byteCount;
      }
      return exceeded;
    }

    /** Returns the budget that an increase has exceeded, or null. */
    private @Nullable MemoryBudget addHeldBytes(long byteCount) {
      if (closed) {
        return null;
      }
      long change =
          Math.max(UNCOUNTED_BYTES, heldBytes + byteCount) - Math.max(UNCOUNTED_BYTES, heldBytes);
      heldBytes += byteCount;
      MemoryBudget exceeded = change == 0 ? null : addBytes(change);
      return change > 0 ? exceeded : null;
    }
  }
}
