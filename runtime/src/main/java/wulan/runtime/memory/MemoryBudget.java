package wulan.runtime.memory;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Cancellable;
import wulan.runtime.Failure;
import wulan.runtime.FailureKind;
import wulan.runtime.Limit;
import wulan.runtime.WulanException;

/**
 * A node of a tree that bounds the heap; see {@link MemoryBudgets}. The bytes of a budget also
 * count toward its parent. Thread-safe.
 */
public final class MemoryBudget {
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
  private final String name;
  private final LongSupplier limitBytes;
  private final boolean obeysParent;
  private final AtomicLong usedBytes = new AtomicLong();

  /** In the order of arrival. Guarded by itself. */
  private final Set<Waiter> waiters = new LinkedHashSet<>();

  private volatile boolean hasWaiters;

  /** Whether {@link HeapGuard} has found the heap full, so that nothing is free. */
  private volatile boolean exhausted;

  MemoryBudget(@Nullable MemoryBudget parent, Limit limit, boolean obeysParent) {
    this(parent, limit.toString(), limit::getValue, obeysParent);
  }

  private MemoryBudget(
      @Nullable MemoryBudget parent, String name, LongSupplier limitBytes, boolean obeysParent) {
    this.parent = parent;
    this.name = name;
    this.limitBytes = limitBytes;
    this.obeysParent = obeysParent;
  }

  /** Returns a root for a part of the heap that {@link MemoryBudgets#heap} leaves out. */
  public static MemoryBudget createRoot(String name, long limitBytes) {
    return new MemoryBudget(null, name, () -> limitBytes, false);
  }

  /** Returns a budget below this one, with {@code 1 / divisor} of its limit. */
  public MemoryBudget createShare(int divisor) {
    return new MemoryBudget(this, "a share of " + name, () -> getLimitBytes() / divisor, true);
  }

  public long getLimitBytes() {
    return limitBytes.getAsLong();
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
    long freeBytes = getLimitBytes() - usedBytes.get();
    return exhausted ? Math.min(-1, freeBytes) : freeBytes;
  }

  void setExhausted(boolean newExhausted) {
    exhausted = newExhausted;
    notifyWaiters();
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
    boolean exceeded = usedBytes.addAndGet(byteCount) > getLimitBytes() || exhausted;
    MemoryBudget exceededAncestor = parent == null ? null : parent.addBytes(byteCount);
    if (byteCount < 0 && hasWaiters) {
      notifyWaiters();
    }
    return exceeded ? this : obeysParent ? exceededAncestor : null;
  }

  /** Returns the 429 for a request that needs {@code byteCount}, which this budget lacks. */
  public WulanException createRejection(long byteCount) {
    if (exhausted) {
      return HeapGuard.createRejection();
    }
    return new WulanException(
        429,
        "circuit_breaking_exception",
        "the request needs at least [%d] bytes, but this node has reserved [%d] of the [%d] of %s"
            .formatted(byteCount, getUsedBytes(), getLimitBytes(), name));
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
        boolean fitsAlone =
            requiredBytes
                <= Math.min(
                    getLimitBytes(), parent == null ? Long.MAX_VALUE : parent.getLimitBytes());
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
