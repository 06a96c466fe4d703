package wulan.runtime;

import java.util.concurrent.atomic.AtomicLong;

/** Bounds the memory that all requests of this process hold for one purpose. Thread-safe. */
public final class MemoryPool {
  public static final MemoryPool RESPONSES = new MemoryPool(Limit.RESPONSE_MEMORY);
  public static final MemoryPool AGGREGATIONS = new MemoryPool(Limit.AGGREGATION_MEMORY);
  public static final MemoryPool UPDATES = new MemoryPool(Limit.UPDATE_MEMORY);

  /** A reservation holds this much outside the pool, so a small request is never rejected. */
  private static final long UNPOOLED_BYTES = 32 * 1024;

  private final Limit limit;
  private final AtomicLong pooledBytes = new AtomicLong();

  private MemoryPool(Limit limit) {
    this.limit = limit;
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
        throw new WulanException(
            429,
            "circuit_breaking_exception",
            "the request needs at least [%d] bytes, and all requests on this node are limited to [%d] by %s"
                .formatted(heldBytes + byteCount, limit.getValue(), limit));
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
      return change == 0 || pooledBytes.addAndGet(change) <= limit.getValue() || change < 0;
    }
  }
}
