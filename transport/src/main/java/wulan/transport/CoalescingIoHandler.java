package wulan.transport;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Nanos;

/**
 * Makes an event loop poll at most once an interval while the machine is short of CPU, so that each
 * wake-up handles more events. The interval follows the time that the loop's thread waits for a
 * core, and is zero while it hardly waits. Only socket events are delayed: a pause ends at the
 * loop's next timer, and when {@link #wakeup} announces a task. See
 * journal/decisions/runtime-tuning.md.
 *
 * <p>While the node starts its requests in batches, the loop instead wakes only at <em>ticks</em>,
 * for which timers and the tasks of other threads wait too. No other thread then has to wake it.
 * See journal/decisions/request-batches.md.
 */
final class CoalescingIoHandler implements IoHandler {
  /** Its second field is the nanoseconds that the reading thread has spent in a run queue. */
  private static final Path SCHEDULER_STATISTICS = Path.of("/proc/thread-self/schedstat");

  private static final long SAMPLE_NANOS = Nanos.ofMillis(200);
  private static final long MAX_INTERVAL_NANOS = Nanos.ofMillis(3);

  // The interval rises from zero to its maximum between these shares of time spent waiting.
  private static final double MIN_WAIT_SHARE = 0.04;
  private static final double MAX_WAIT_SHARE = 0.16;

  /** After a pause in which nothing arrived, the loop polls at once for this many iterations. */
  private static final int ITERATIONS_AFTER_EMPTY_PAUSE = 8;

  private final IoHandler delegate;
  private final LongSupplier tickDelayNanos;
  private final long maxIntervalNanos;
  private final LongSupplier runQueueNanos;

  /** The loop's thread while it pauses, or is about to. */
  private volatile @Nullable Thread pausedThread;

  private long intervalNanos;
  private long lastPollNanos = System.nanoTime();
  private long lastSampleNanos = lastPollNanos;
  private long sampledWaitNanos;
  private int unpausedIterationCount;
  private boolean ticking;
  private long tickNanos;

  CoalescingIoHandler(IoHandler delegate, LongSupplier tickDelayNanos) {
    this(delegate, tickDelayNanos, MAX_INTERVAL_NANOS, CoalescingIoHandler::readRunQueueNanos);
  }

  /** {@code runQueueNanos} returns the total time that the calling thread has waited for a core. */
  CoalescingIoHandler(
      IoHandler delegate,
      LongSupplier tickDelayNanos,
      long maxIntervalNanos,
      LongSupplier runQueueNanos) {
    this.delegate = delegate;
    this.tickDelayNanos = tickDelayNanos;
    this.maxIntervalNanos = maxIntervalNanos;
    this.runQueueNanos = runQueueNanos;
  }

  @Override
  public int run(IoHandlerContext context) {
    if (ticking) {
      // A task that another thread submits from here on unparks nothing, and runs at the tick.
      if (context.canBlock()) {
        LockSupport.parkNanos(this, tickNanos - System.nanoTime());
      }
      if (System.nanoTime() - tickNanos < 0) {
        return 0;
      }
    }
    long delayNanos = tickDelayNanos.getAsLong();
    ticking = delayNanos > 0;
    if (ticking) {
      tickNanos = System.nanoTime() + delayNanos;
      return delegate.run(NonBlockingContext.INSTANCE);
    }
    return pollWithoutTicks(context);
  }

  private int pollWithoutTicks(IoHandlerContext context) {
    if (!context.canBlock()) {
      return delegate.run(context);
    }
    long nowNanos = System.nanoTime();
    if (nowNanos - lastSampleNanos >= SAMPLE_NANOS) {
      updateInterval(nowNanos);
    }
    long pauseNanos = lastPollNanos + intervalNanos - nowNanos;
    if (unpausedIterationCount > 0 || pauseNanos <= 0) {
      unpausedIterationCount = Math.max(0, unpausedIterationCount - 1);
      lastPollNanos = nowNanos;
      return delegate.run(context);
    }
    // A task that is submitted before this write makes canBlock false, and a later one unparks.
    pausedThread = Thread.currentThread();
    if (context.canBlock()) {
      boolean hasTimer = context.deadlineNanos() != -1;
      LockSupport.parkNanos(
          this, hasTimer ? Math.min(pauseNanos, context.delayNanos(nowNanos)) : pauseNanos);
    }
    pausedThread = null;
    lastPollNanos = System.nanoTime();
    int eventCount = delegate.run(NonBlockingContext.INSTANCE);
    if (eventCount == 0 && context.canBlock()) {
      // The thread now sleeps a second time, so with so few events a pause only adds a wake-up.
      unpausedIterationCount = ITERATIONS_AFTER_EMPTY_PAUSE;
    }
    return eventCount;
  }

  /** Makes a handler poll without waiting. */
  private enum NonBlockingContext implements IoHandlerContext {
    INSTANCE;

    @Override
    public boolean canBlock() {
      return false;
    }

    @Override
    public long delayNanos(long currentTimeNanos) {
      return 0;
    }

    @Override
    public long deadlineNanos() {
      return -1;
    }
  }

  private static long readRunQueueNanos() {
    try {
      return Long.parseLong(Files.readString(SCHEDULER_STATISTICS).split(" ", -1)[1]);
    } catch (IOException _) {
      return 0; // Without the statistics, the loop polls at once.
    }
  }

  private void updateInterval(long nowNanos) {
    long waitNanos = Math.max(sampledWaitNanos, runQueueNanos.getAsLong());
    double waitShare = (double) (waitNanos - sampledWaitNanos) / (nowNanos - lastSampleNanos);
    double pressure =
        Math.clamp((waitShare - MIN_WAIT_SHARE) / (MAX_WAIT_SHARE - MIN_WAIT_SHARE), 0, 1);
    intervalNanos = (intervalNanos + (long) (pressure * maxIntervalNanos)) / 2;
    sampledWaitNanos = waitNanos;
    lastSampleNanos = nowNanos;
  }

  @Override
  public void initialize() {
    delegate.initialize();
  }

  @Override
  public void prepareToDestroy() {
    delegate.prepareToDestroy();
  }

  @Override
  public void destroy() {
    delegate.destroy();
  }

  @Override
  public IoRegistration register(IoHandle handle) throws Exception {
    return delegate.register(handle);
  }

  @Override
  public void wakeup() {
    LockSupport.unpark(pausedThread);
    delegate.wakeup();
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> handleType) {
    return delegate.isCompatible(handleType);
  }
}
