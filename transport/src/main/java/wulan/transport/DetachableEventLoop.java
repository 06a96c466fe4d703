package wulan.transport;

import static java.util.Objects.requireNonNull;

import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SingleThreadIoEventLoop;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Nanos;

/**
 * An event loop whose thread can run a blocking task between two iterations, which saves the two
 * wake-ups of a hand-off to a pool. During such a <em>detached task</em>, no thread owns the loop.
 * If the task takes long, a standby thread runs the loop until the task ends, so a read from a slow
 * disk stalls the loop for about {@link #WATCH_INTERVAL_NANOS} at most. See
 * journal/decisions/detached-tasks.md.
 *
 * <p>Invariant: only {@link #owner} runs handlers, tasks and timers, and each change of the owner
 * orders the old owner's writes before the new one's reads.
 */
final class DetachableEventLoop extends SingleThreadIoEventLoop {
  /** How often the standby thread checks the running task. */
  private static final long WATCH_INTERVAL_NANOS = Nanos.ofMillis(10);

  /** The standby thread takes the loop over from a task that has run this long. */
  private static final long MAX_DETACHED_NANOS = Nanos.ofMillis(3);

  /** Tasks are detached while the previous window of this length had enough of them. */
  private static final long WINDOW_NANOS = Nanos.ofMillis(200);

  /** With fewer, the standby thread's checks would cost more wake-ups than the tasks save. */
  private static final int MIN_WINDOW_TASK_COUNT = 12;

  /** A longer task gains little from a saved hand-off, and delays the loop's other work. */
  private static final long MAX_SHORT_TASK_NANOS = Nanos.ofMillis(1);

  /** After a longer task, none is detached for this many times its duration, up to the maximum. */
  private static final int BACKOFF_FACTOR = 8;

  private static final long MAX_BACKOFF_NANOS = Nanos.ofSeconds(1);

  private static final long STANDBY_TASK_QUANTUM_NANOS = Nanos.ofMillis(10);

  private final ThreadFactory threadFactory;

  /** Null while a task is detached and the standby thread has not taken over. */
  private final AtomicReference<@Nullable Thread> owner = new AtomicReference<>();

  /** The thread that Netty has started, once it has detached a task. */
  private volatile @Nullable Thread mainThread;

  private volatile long detachNanos;
  private volatile boolean standbyParked;

  // The owner only.
  private @Nullable Thread standbyThread;
  private @Nullable Runnable pendingTask;
  private boolean hasPolled;
  private boolean mainThreadWaits;
  private long windowStartNanos = System.nanoTime();
  private int windowTaskCount;
  private boolean hasFrequentTasks;
  private long backoffEndNanos = windowStartNanos;

  DetachableEventLoop(
      IoEventLoopGroup parent,
      Executor executor,
      IoHandlerFactory handlerFactory,
      ThreadFactory threadFactory) {
    super(parent, executor, handlerFactory);
    this.threadFactory = threadFactory;
  }

  /**
   * Accepts {@code task}, which must not throw, to run after the current iteration. Returns false
   * if the caller has to use a pool: off the loop, and for all but one task of an iteration.
   */
  boolean tryDetachTask(Runnable task) {
    if (!inEventLoop() || !super.inEventLoop(Thread.currentThread())) {
      return false;
    }
    long nowNanos = System.nanoTime();
    if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
      hasFrequentTasks =
          windowTaskCount * WINDOW_NANOS >= MIN_WINDOW_TASK_COUNT * (nowNanos - windowStartNanos);
      windowStartNanos = nowNanos;
      windowTaskCount = 0;
    }
    windowTaskCount++;
    if (pendingTask != null || !hasFrequentTasks || nowNanos - backoffEndNanos < 0) {
      return false;
    }
    pendingTask = task;
    return true;
  }

  @Override
  public boolean inEventLoop(Thread thread) {
    return mainThread == null ? super.inEventLoop(thread) : thread == owner.get();
  }

  /** Keeps a poll from blocking while a task waits to be detached. */
  @Override
  protected boolean hasTasks() {
    return pendingTask != null || super.hasTasks();
  }

  /** Netty calls this before it runs the queued tasks. A poll follows each detached task. */
  @Override
  protected int runIo() {
    Runnable task = pendingTask;
    if (task == null || !hasPolled) {
      hasPolled = true;
      return super.runIo();
    }
    pendingTask = null;
    hasPolled = false;
    runDetached(task);
    return 0;
  }

  private void runDetached(Runnable task) {
    Thread thread = Thread.currentThread();
    long startNanos = System.nanoTime();
    detachNanos = startNanos;
    if (standbyThread == null) {
      startStandbyThread();
    }
    Thread standby = standbyThread;
    owner.set(null);
    if (standbyParked) {
      LockSupport.unpark(standby);
    }
    task.run();
    if (!owner.compareAndSet(null, thread)) {
      execute(() -> mainThreadWaits = true);
      while (owner.get() != thread) {
        LockSupport.park(this);
      }
    }
    long durationNanos = System.nanoTime() - startNanos;
    if (durationNanos > MAX_SHORT_TASK_NANOS) {
      backoffEndNanos =
          startNanos + durationNanos + Math.min(MAX_BACKOFF_NANOS, BACKOFF_FACTOR * durationNanos);
    }
  }

  private void startStandbyThread() {
    owner.set(Thread.currentThread());
    mainThread = Thread.currentThread();
    Thread standby = threadFactory.newThread(this::watchDetachedTasks);
    standbyThread = standby;
    terminationFuture().addListener(_ -> LockSupport.unpark(standby));
    standby.start();
  }

  private void watchDetachedTasks() {
    while (!isTerminated()) {
      LockSupport.parkNanos(this, WATCH_INTERVAL_NANOS);
      long elapsedNanos = System.nanoTime() - detachNanos;
      if (elapsedNanos >= MAX_DETACHED_NANOS && owner.compareAndSet(null, Thread.currentThread())) {
        runLoopUntilTaskEnds();
      } else if (elapsedNanos >= WINDOW_NANOS) {
        // A task that is detached before this write is seen below, and a later one unparks.
        standbyParked = true;
        if (owner.get() != null && !isTerminated()) {
          LockSupport.park(this);
        }
        standbyParked = false;
      }
    }
  }

  private void runLoopUntilTaskEnds() {
    while (!mainThreadWaits) {
      var _ = super.runIo();
      runAllTasks(STANDBY_TASK_QUANTUM_NANOS);
    }
    mainThreadWaits = false;
    owner.set(requireNonNull(mainThread));
    LockSupport.unpark(mainThread);
  }
}
