package wulan.transport;

import io.netty.channel.EventLoop;
import java.lang.management.ManagementFactory;
import java.util.SplittableRandom;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import wulan.runtime.Cancellable;
import wulan.runtime.Nanos;
import wulan.runtime.task.Scheduler;
import wulan.transport.EventLoops.Polling;

/** A {@link Scheduler} on the Netty event loop that also serves its lanes' sockets. */
public final class LoopScheduler implements Scheduler {
  private static final long CLOCK_ORIGIN_NANOS = System.nanoTime() - Nanos.ofSeconds(1_000_000);
  private static final long LEASE_CLOCK_ORIGIN_NANOS =
      BootClock.readNanos() - Nanos.ofSeconds(1_000_000);

  private final DetachableEventLoop loop;
  private final Consumer<Throwable> defectHandler;
  private final SplittableRandom random;
  private final AtomicLong startedTaskCount = new AtomicLong();

  public LoopScheduler(String threadName, long seed, Consumer<Throwable> defectHandler) {
    this(threadName, Polling.IMMEDIATE, UnaryOperator.identity(), seed, defectHandler);
  }

  /**
   * The thread runs inside {@code threadWrapper}. {@code defectHandler} receives whatever a task or
   * a message handler throws.
   */
  public LoopScheduler(
      String threadName,
      Polling polling,
      UnaryOperator<Runnable> threadWrapper,
      long seed,
      Consumer<Throwable> defectHandler) {
    this.loop =
        (DetachableEventLoop) EventLoops.createGroup(threadName, 1, polling, threadWrapper).next();
    this.random = new SplittableRandom(seed);
    this.defectHandler = defectHandler;
  }

  public EventLoop getLoop() {
    return loop;
  }

  @Override
  public void executeTask(Runnable task) {
    try {
      loop.execute(() -> runTask(task));
    } catch (RejectedExecutionException _) {
      // The node has stopped, and its remaining work is dropped as in a crash.
    }
  }

  /**
   * Runs {@code task}, which can block, on the loop's thread but not as a part of the loop, or
   * returns false. The loop can run {@code fallback} instead; see {@link DetachableEventLoop}.
   */
  public boolean tryDetachTask(Runnable task, Runnable fallback) {
    return loop.tryDetachTask(
        () -> {
          try {
            task.run();
          } catch (Throwable defect) {
            defectHandler.accept(defect);
          }
        },
        () -> runTask(fallback));
  }

  @Override
  public Cancellable scheduleTask(long delayNanos, Runnable task) {
    Future<?> future = loop.schedule(() -> runTask(task), delayNanos, TimeUnit.NANOSECONDS);
    return () -> future.cancel(false);
  }

  @Override
  public long getNanos() {
    return System.nanoTime() - CLOCK_ORIGIN_NANOS;
  }

  @Override
  public long getLeaseNanos() {
    return BootClock.readNanos() - LEASE_CLOCK_ORIGIN_NANOS;
  }

  @Override
  public long getWallMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public long getStartedTaskCount() {
    return startedTaskCount.getOpaque();
  }

  @Override
  public long getCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  /** Closes the loop's channels and ends its thread. Does not wait. */
  public Future<?> shutDown() {
    return loop.parent().shutdownGracefully(0, 0, TimeUnit.SECONDS);
  }

  void runTask(Runnable task) {
    if (loop.isShuttingDown()) {
      return;
    }
    startedTaskCount.setOpaque(startedTaskCount.getPlain() + 1); // Only the loop's thread writes.
    try {
      task.run();
    } catch (Throwable defect) {
      defectHandler.accept(defect);
    }
  }
}
