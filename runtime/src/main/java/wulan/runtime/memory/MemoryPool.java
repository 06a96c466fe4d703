package wulan.runtime.memory;

import java.util.concurrent.atomic.AtomicLong;
import wulan.runtime.Failure;
import wulan.runtime.FailureKind;
import wulan.runtime.Limit;

/**
 * Bounds the memory that all requests of this process hold for one purpose, within the shared part
 * of the heap of {@link NodeMemory}. Thread-safe.
 */
public final class MemoryPool {
  public static final MemoryPool RESPONSES = new MemoryPool(Limit.RESPONSE_MEMORY, true);
  public static final MemoryPool AGGREGATIONS = new MemoryPool(Limit.AGGREGATION_MEMORY, true);

  /** What stays between the requests of searches: open scrolls, and hits that await a fetch. */
  public static final MemoryPool SEARCH_STATE = new MemoryPool(Limit.RESPONSE_MEMORY, true);

  /** An update waits for memory while its request holds some, so it must not wait for that. */
  public static final MemoryPool UPDATES = new MemoryPool(Limit.UPDATE_MEMORY, false);

  /** A reservation holds this much outside the pool, so a small request is never rejected. */
  public static final long UNPOOLED_BYTES = 32 * 1024;

  private static final String DURABILITY = "durability";
  private static final String TRANSIENT = "TRANSIENT";

  private final Limit limit;
  private final boolean obeysSharedLimit;
  private final AtomicLong pooledBytes = new AtomicLong();

  private MemoryPool(Limit limit, boolean obeysSharedLimit) {
    this.obeysSharedLimit = obeysSharedLimit;
    this.limit = limit;
  }

  /** Returns whether {@code failure}, from any node, rejects a reservation that would fit alone. */
  public static boolean isTransientRejection(Failure failure) {
    return failure.getKind() == FailureKind.REJECTED
        && (TRANSIENT.equals(failure.details().get(DURABILITY))
            || (failure.cause() != null && isTransientRejection(failure.cause())));
  }

  /** Returns the bytes below the limit of this pool; negative if it is exceeded. */
  public long getFreeBytes() {
    return limit.getValue() - pooledBytes.get();
  }

  public Reservation createReservation() {
    return new Reservation();
  }

  /** The bytes that one request holds. Once it is closed, it ignores every change. Thread-safe. */
  public final class Reservation implements AutoCloseable {
    private long heldBytes;
    private boolean closed;

    private Reservation() {}

    public synchronized long getHeldBytes() {
      return heldBytes;
    }

    /** Returns whether any of the bytes count against the limit. */
    public synchronized boolean isPooled() {
      return heldBytes > UNPOOLED_BYTES;
    }

    /** Adds {@code byteCount} if the pool has room, and returns whether it had. */
    public synchronized boolean tryReserveBytes(long byteCount) {
      if (addBytes(byteCount)) {
        return true;
      }
      addBytes(-byteCount);
      return false;
    }

    /** Adds {@code byteCount}, or throws a 429 if the pool has no room. */
    public synchronized void reserveBytes(long byteCount) {
      if (!tryReserveBytes(byteCount)) {
        long requiredBytes = heldBytes + byteCount;
        Failure failure =
            pooledBytes.get() + byteCount <= limit.getValue()
                ? NodeMemory.createRejection(requiredBytes).getFailure()
                : new Failure(
                    429,
                    "circuit_breaking_exception",
                    "the request needs at least [%d] bytes, and all requests on this node are limited to [%d] by %s"
                        .formatted(requiredBytes, limit.getValue(), limit));
        boolean fitsAlone =
            requiredBytes <= Math.min(limit.getValue(), Limit.RESERVED_MEMORY.getValue());
        throw (fitsAlone ? failure.withDetail(DURABILITY, TRANSIENT) : failure).toException();
      }
    }

    /** Adds {@code byteCount}, which can be negative, even beyond the limit. */
    public synchronized void adjustBytes(long byteCount) {
      addBytes(byteCount);
    }

    @Override
    public synchronized void close() {
      addBytes(-heldBytes);
      closed = true;
    }

    /** Returns false if the addition took the pool beyond its limit. */
    private boolean addBytes(long byteCount) {
      if (closed) {
        return true;
      }
      long change =
          Math.max(UNPOOLED_BYTES, heldBytes + byteCount) - Math.max(UNPOOLED_BYTES, heldBytes);
      heldBytes += byteCount;
      if (change == 0) {
        return true;
      }
      boolean fitsPool = pooledBytes.addAndGet(change) <= limit.getValue();
      boolean fitsHeap = NodeMemory.addReservedBytes(change) || !obeysSharedLimit;
      return change < 0 || (fitsPool && fitsHeap);
    }
  }
}
