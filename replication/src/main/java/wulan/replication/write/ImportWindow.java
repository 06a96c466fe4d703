package wulan.replication.write;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.Consumer;
import wulan.runtime.Nanos;
import wulan.runtime.task.Scheduler;

/**
 * Bounds the bytes of imports that the primaries of a node have started and that are not yet
 * indexed. A small write waits for at most that much work. The bound follows the time that parts
 * take, so it shrinks when other requests use the processors. See journal/decisions/imports.md.
 * Data loop only.
 */
public final class ImportWindow {
  /** The largest part, and the time for a part, while the node serves small writes or searches. */
  private static final int SHARED_PART_BYTES = 64 << 10;

  private static final long SHARED_TARGET_NANOS = Nanos.ofMillis(25);

  /** The same while it only imports. */
  private static final int EXCLUSIVE_PART_BYTES = 256 << 10;

  private static final long EXCLUSIVE_TARGET_NANOS = Nanos.ofMillis(100);

  private static final long INTERACTIVE_NANOS = Nanos.ofSeconds(10);

  /** A window has at least this many parts, so that resolving, syncing and indexing overlap. */
  private static final int MIN_PART_COUNT = 4;

  private static final long MAX_WINDOW_BYTES = 32 << 20;

  /** An older part no longer counts, so that a blocked shard does not stop the others. */
  private static final long PART_EXPIRY_NANOS = Nanos.ofMillis(500);

  /** The permission to execute one batch of import requests. */
  final class Part {
    final int maxBytes = getPartBytes();
    private final long startNanos = scheduler.getNanos();
    private long chargedBytes;

    /** Replaces the estimate of the part's size, which is {@link #maxBytes} at first. */
    void setBytes(long byteCount) {
      if (parts.contains(this)) {
        inFlightBytes += byteCount - chargedBytes;
        chargedBytes = byteCount;
        grantParts();
      }
    }

    /** Ends an indexed part, which has waited {@code commitNanos} for disks and the network. */
    void completePart(long commitNanos) {
      adjustWindow(scheduler.getNanos() - startNanos - commitNanos, chargedBytes);
      releasePart();
    }

    /** Ends the part without a measurement. Can be called more than once. */
    void releasePart() {
      if (parts.remove(this)) {
        inFlightBytes -= chargedBytes;
        grantParts();
      }
    }
  }

  private final Scheduler scheduler;
  private final Deque<Consumer<Part>> waiters = new ArrayDeque<>();
  private final SequencedSet<Part> parts = new LinkedHashSet<>();
  private long windowBytes;
  private long inFlightBytes;
  private long nextDecreaseNanos;
  private long interactiveUntilNanos;
  private boolean granting;

  public ImportWindow(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Records a small write or a search, which shortens the parts for a while. */
  void recordInteractiveRequest() {
    interactiveUntilNanos = scheduler.getNanos() + INTERACTIVE_NANOS;
  }

  /** Passes a part to {@code consumer}, possibly inline, after those that have asked earlier. */
  void requestPart(Consumer<Part> consumer) {
    waiters.add(consumer);
    grantParts();
  }

  void releaseExpiredParts() {
    while (!parts.isEmpty()
        && scheduler.getNanos() - parts.getFirst().startNanos > PART_EXPIRY_NANOS) {
      parts.getFirst().releasePart();
    }
  }

  private boolean isShared() {
    return scheduler.getNanos() < interactiveUntilNanos;
  }

  private int getPartBytes() {
    return (int) Math.min(getMaxPartBytes(), getWindowBytes() / MIN_PART_COUNT);
  }

  private int getMaxPartBytes() {
    return isShared() ? SHARED_PART_BYTES : EXCLUSIVE_PART_BYTES;
  }

  private long getWindowBytes() {
    return Math.max(windowBytes, getMaxPartBytes());
  }

  private void adjustWindow(long processingNanos, long byteCount) {
    long targetNanos = isShared() ? SHARED_TARGET_NANOS : EXCLUSIVE_TARGET_NANOS;
    if (processingNanos <= targetNanos) {
      if (!waiters.isEmpty()) {
        windowBytes = Math.min(MAX_WINDOW_BYTES, getWindowBytes() + byteCount / 4);
      }
    } else if (scheduler.getNanos() >= nextDecreaseNanos) {
      windowBytes =
          (long) (getWindowBytes() * Math.clamp((double) targetNanos / processingNanos, 0.5, 0.8));
      // The parts in flight have started under the previous window.
      nextDecreaseNanos = scheduler.getNanos() + processingNanos;
    }
  }

  private void grantParts() {
    if (granting) {
      return;
    }
    granting = true;
    while (!waiters.isEmpty() && inFlightBytes < getWindowBytes()) {
      Part part = new Part();
      parts.add(part);
      part.setBytes(part.maxBytes);
      waiters.removeFirst().accept(part);
    }
    granting = false;
  }
}
