package wulan.transport;

import static java.util.Objects.requireNonNull;

import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SingleThreadIoEventLoop;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Nanos;

/**
 * An event loop whose thread can run blocking tasks between two iterations, which saves the two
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
  private static final long WATCH_INTERVAL_NANOS = Nanos.ofMillis(20);

  /** The standby thread takes the loop over from a task that has run this long. */
  private static final long MAX_DETACHED_NANOS = Nanos.ofMillis(3);

  /** Tasks are detached while the previous window of this length had enough of them. */
  private static final long WINDOW_NANOS = Nanos.ofMillis(200);

  /** With fewer, the standby thread's checks would cost more wake-ups than the tasks save. */
  private static final int MIN_WINDOW_TASK_COUNT = 12;

  /** A loop whose own work takes over the inverse of this of a window detaches no task. */
  private static final int OWN_WORK_DIVISOR = 3;

  private static final ThreadMXBean THREAD_CLOCK = ManagementFactory.getThreadMXBean();

  /** Detached tasks take at most the inverse of this of the loop's time. */
  private static final int TIME_SHARE_DIVISOR = 2;

  /** The unused time that counts toward that share, which permits a burst of tasks. */
  private static final long MAX_CREDIT_NANOS = Nanos.ofMillis(8);

  /** Bounds how long one long task keeps the loop from detaching after its end. */
  private static final long MAX_DEBT_NANOS = Nanos.ofSeconds(1);

  /** Further tasks of a burst run in their pools, in parallel. */
  private static final int MAX_PENDING_COUNT = 16;

  private static final long STANDBY_TASK_QUANTUM_NANOS = Nanos.ofMillis(10);

  private record PendingTask(Runnable task, Runnable fallback) {}

  private final ThreadFactory threadFactory;

  /** Null while a task is detached and the standby thread has not taken over. */
  private final AtomicReference<@Nullable Thread> owner = new AtomicReference<>();

  /** The thread that Netty has started, once it has detached a task. */
  private volatile @Nullable Thread mainThread;

  private volatile long detachNanos;
  private volatile boolean standbyParked;

  // The owner only.
  private @Nullable Thread standbyThread;
  private final Queue<PendingTask> pendingTasks = new ArrayDeque<>();
  private boolean hasPolled;
  private boolean mainThreadWaits;
  private long windowStartNanos = System.nanoTime();
  private int windowTaskCount;
  private long windowStartCpuNanos;
  private long windowDetachedNanos;
  private boolean isDetaching;

  /** Before this time, detached tasks have exceeded their share of the loop's time. */
  private long debtEndNanos = windowStartNanos;

  DetachableEventLoop(
      IoEventLoopGroup parent,
      Executor executor,
      IoHandlerFactory handlerFactory,
      ThreadFactory threadFactory) {
    super(parent, executor, handlerFactory);
    this.threadFactory = threadFactory;
  }

  /**
   * Accepts {@code task} to run after the current iteration. If earlier tasks take too long, the
   * loop runs {@code fallback} instead, which submits the task to a pool. Neither may throw.
   * Returns false if the caller has to use a pool, as it always does off the loop.
   */
  boolean tryDetachTask(Runnable task, Runnable fallback) {
    if (!inEventLoop() || !super.inEventLoop(Thread.currentThread())) {
      return false;
    }
    long nowNanos = System.nanoTime();
    if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
      startWindow(nowNanos);
    }
    windowTaskCount++;
    if (pendingTasks.size() >= MAX_PENDING_COUNT || !isDetaching || nowNanos - debtEndNanos < 0) {
      return false;
    }
    pendingTasks.add(new PendingTask(task, fallback));
    return true;
  }

  private void startWindow(long nowNanos) {
    long elapsedNanos = nowNanos - windowStartNanos;
    long cpuNanos = THREAD_CLOCK.getCurrentThreadCpuTime();
    long ownWorkNanos = cpuNanos - windowStartCpuNanos - windowDetachedNanos;
    isDetaching =
        windowTaskCount * WINDOW_NANOS >= MIN_WINDOW_TASK_COUNT * elapsedNanos
            && ownWorkNanos * OWN_WORK_DIVISOR <= elapsedNanos;
    windowStartNanos = nowNanos;
    windowStartCpuNanos = cpuNanos;
    windowDetachedNanos = 0;
    windowTaskCount = 0;
  }

  @Override
  public boolean inEventLoop(Thread thread) {
    return mainThread == null ? super.inEventLoop(thread) : thread == owner.get();
  }

  /** Keeps a poll from blocking while a task waits to be detached. */
  @Override
  protected boolean hasTasks() {
    return !pendingTasks.isEmpty() || super.hasTasks();
  }

  /**
   * Netty calls this before it runs the queued tasks. The pending tasks run in a row, on warm
   * caches, until they exceed their share of the time. A poll follows them.
   */
  @Override
  protected int runIo() {
    if (pendingTasks.isEmpty() || !hasPolled) {
      hasPolled = true;
      return super.runIo();
    }
    hasPolled = false;
    while (!pendingTasks.isEmpty()) {
      runDetached(pendingTasks.remove().task());
    }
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
    chargeTime(startNanos, System.nanoTime());
  }

  private void chargeTime(long startNanos, long endNanos) {
    windowDetachedNanos += endNanos - startNanos;
    long priorDebtNanos = Math.max(debtEndNanos - startNanos, -MAX_CREDIT_NANOS);
    long debtNanos = priorDebtNanos + (TIME_SHARE_DIVISOR - 1) * (endNanos - startNanos);
    debtEndNanos = endNanos + Math.min(debtNanos, MAX_DEBT_NANOS);
    if (debtNanos > 0) {
      submitPendingTasks();
    }
  }

  private void submitPendingTasks() {
    while (!pendingTasks.isEmpty()) {
      pendingTasks.remove().fallback().run();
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
    submitPendingTasks();
    while (!mainThreadWaits) {
      var _ = super.runIo();
      runAllTasks(STANDBY_TASK_QUANTUM_NANOS);
    }
    mainThreadWaits = false;
    owner.set(requireNonNull(mainThread));
    LockSupport.unpark(mainThread);
  }
}
