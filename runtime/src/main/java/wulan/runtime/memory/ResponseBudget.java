package wulan.runtime.memory;

import wulan.runtime.Callback;
import wulan.runtime.Failure;
import wulan.runtime.FailureKind;
import wulan.runtime.Limit;
import wulan.runtime.WulanException;
import wulan.runtime.network.Lane;
import wulan.runtime.network.NodeAddress;

/**
 * Bounds what one request gathers on one node, and what all requests gather together; see
 * journal/decisions/request-memory.md. Its owner closes it when it passes the result on.
 * Thread-safe.
 */
public final class ResponseBudget implements AutoCloseable {
  /** Keeps every message and every rendered response far below the 2 GiB of an array. */
  private static final long MAX_RESPONSE_BYTES = 512L << 20;

  private static final String SIZE_FAILURE_PREFIX = "the response takes more than the ";

  private final MemoryBudget.Reservation reservation;

  ResponseBudget(MemoryBudget.Reservation reservation) {
    this.reservation = reservation;
  }

  /** Returns the limit of one response. */
  public static long getMaxResponseBytes() {
    return Math.min(Limit.RESPONSE_SIZE.getValue(), MAX_RESPONSE_BYTES);
  }

  /** Returns the 400 for a response that exceeds {@link #getMaxResponseBytes}. */
  public static WulanException createSizeFailure() {
    return WulanException.createIllegalArgument(
        SIZE_FAILURE_PREFIX
            + "%d bytes of %s; request fewer documents or buckets at a time"
                .formatted(getMaxResponseBytes(), Limit.RESPONSE_SIZE));
  }

  /** Returns whether {@code failure} is from {@link #createSizeFailure}, on any node. */
  public static boolean isSizeFailure(Failure failure) {
    return failure.getKind() == FailureKind.INVALID_REQUEST
        && failure.reason().startsWith(SIZE_FAILURE_PREFIX);
  }

  /**
   * Counts {@code byteCount} more. Throws a 400 if the response is too large, and a 429 if it does
   * not fit beside the others. The first part is never too large, so that every stored document can
   * be read.
   */
  public void reserveBytes(long byteCount) {
    long heldBytes = reservation.getHeldBytes();
    if (heldBytes > 0 && heldBytes + byteCount > getMaxResponseBytes()) {
      throw createSizeFailure();
    }
    reservation.reserveBytes(byteCount);
  }

  public long getHeldBytes() {
    return reservation.getHeldBytes();
  }

  public void releaseBytes(long byteCount) {
    reservation.adjustBytes(-byteCount);
  }

  /** Returns a callback that closes this budget and then calls {@code next}. */
  public <T> Callback<T> closeBefore(Callback<T> next) {
    return next.runBefore(this::close);
  }

  /**
   * Returns a callback that replies, and closes this budget once the send queue to {@code caller}
   * has drained.
   */
  public <T> Callback<T> closeAfterReply(Lane lane, NodeAddress caller, Callback<T> reply) {
    return Callback.createCallback(
        result -> {
          reply.onSuccess(result);
          if (reservation.isCounted()) {
            lane.rpc().awaitSent(caller, this::close);
          } else {
            close();
          }
        },
        failure -> {
          close();
          reply.onFailure(failure);
        });
  }

  @Override
  public void close() {
    reservation.close();
  }
}
