package wulan.server.runtime;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import wulan.engine.store.file.SectionReaderPool;
import wulan.runtime.Callback;
import wulan.runtime.Nanos;
import wulan.runtime.WulanException;
import wulan.runtime.task.BlockingExecutor;
import wulan.runtime.task.BlockingJob;
import wulan.runtime.task.PriorityExecutor;
import wulan.transport.LoopScheduler;

/**
 * The threads of shard searches. A task that uses more CPU time than a slice becomes a <em>long
 * task</em>: the pool gains a thread in its place, and the long tasks share a fixed number of
 * permits in round-robin order. So a short task never waits for a long one to end. Long tasks use
 * half of the processors beside short ones, and all of them alone. See
 * journal/decisions/search-isolation.md.
 */
final class SearchPool implements PriorityExecutor {
  private static final long SLICE_NANOS = Nanos.ofMillis(20);

  /** The CPU clock takes a system call, so it is read only for a task that has run this long. */
  private static final long MIN_MEASURED_NANOS = Nanos.ofMillis(2);

  private static final ThreadMXBean THREAD_CLOCK = ManagementFactory.getThreadMXBean();

  /** A task is long after this time, whatever its CPU time, since it can be waiting for a disk. */
  private static final long MAX_SHORT_NANOS = Nanos.ofSeconds(1);

  /** Beyond the limit of long tasks, one more keeps its thread for this long, and then fails. */
  private static final long MAX_UNSHARED_NANOS = Nanos.ofMillis(100);

  /** A waiting task can hold a lock that a running one needs, so the wait for a permit ends. */
  private static final long MAX_PERMIT_WAIT_NANOS = Nanos.ofSeconds(2);

  /** For this long after a short task, long tasks take two permits each. */
  private static final long SHORT_TASK_MEMORY_NANOS = Nanos.ofMillis(200);

  private static final ThreadLocal<@Nullable Job> CURRENT_JOB = new ThreadLocal<>();

  private final RecentThreadQueue queue;
  private final SectionReaderPool threads;
  private final LoopScheduler callbackLoop;
  private final int threadCount;
  private final int maxLongTaskCount;
  private final Semaphore permits;
  private int longTaskCount;

  private volatile long lastShortTaskNanos = System.nanoTime() - SHORT_TASK_MEMORY_NANOS;

  SearchPool(
      int threadCount, int maxLongTaskCount, ThreadFactory factory, LoopScheduler callbackLoop) {
    this.threadCount = threadCount;
    this.maxLongTaskCount = maxLongTaskCount;
    this.callbackLoop = callbackLoop;
    permits = new Semaphore(threadCount, true);
    queue = new RecentThreadQueue(threadCount);
    threads = new SectionReaderPool(threadCount, threadCount, 0, queue, factory);
  }

  /** Returns the threads, for their statistics and their shutdown only. */
  SectionReaderPool getThreads() {
    return threads;
  }

  @Override
  public int getThreadCount() {
    return threadCount;
  }

  @Override
  public <T> void submitTask(long rank, BlockingExecutor.Task<T> task, Callback<T> callback) {
    threads.execute(createJob(rank, task, callback));
  }

  /** A busy pool gets the task, because none of its threads needs a wake-up. */
  @Override
  public <T> void submitShortTask(long rank, BlockingExecutor.Task<T> task, Callback<T> callback) {
    Job job = createJob(rank, task, callback);
    if (!queue.hasIdleCapacity()
        || !callbackLoop.tryDetachTask(() -> runDetached(job), () -> threads.execute(job))) {
      threads.execute(job);
    }
  }

  private <T> Job createJob(long rank, BlockingExecutor.Task<T> task, Callback<T> callback) {
    return new Job(
        rank, () -> callbackLoop.executeTask(new BlockingJob<>(task, callback).runJob()));
  }

  private void runDetached(Job job) {
    threads.runOnCaller(job);
    // The job has counted as active, and the loop's thread takes no task from the queue.
    queue.wakeThread();
  }

  void executeTask(long rank, Runnable task) {
    threads.execute(new Job(rank, task));
  }

  @Override
  public long yieldThread() {
    Job job = CURRENT_JOB.get();
    return job == null ? 0 : job.yieldIfSliceEnded();
  }

  private synchronized boolean tryAddLongTask() {
    if (longTaskCount == maxLongTaskCount) {
      return false;
    }
    longTaskCount++;
    queue.removeActiveTask();
    // A thread has large buffers of its own, so it is kept for the next long task.
    if (threadCount + longTaskCount > threads.getCorePoolSize()) {
      threads.setMaximumPoolSize(threadCount + longTaskCount);
      threads.setCorePoolSize(threadCount + longTaskCount);
    }
    queue.wakeThread();
    return true;
  }

  private synchronized void removeLongTask() {
    longTaskCount--;
  }

  private final class Job implements Runnable, Comparable<Job> {
    private final long rank;
    private final Runnable work;
    private long sliceStartNanos;
    private long startCpuNanos = -1;
    private boolean longRunning;
    private int heldPermitCount;

    Job(long rank, Runnable work) {
      this.rank = rank;
      this.work = work;
    }

    @Override
    public int compareTo(Job other) {
      return Long.compare(rank, other.rank);
    }

    @Override
    public void run() {
      sliceStartNanos = System.nanoTime();
      queue.addActiveTask();
      CURRENT_JOB.set(this);
      try {
        work.run();
      } finally {
        CURRENT_JOB.set(null);
        releasePermits();
        if (longRunning) {
          removeLongTask();
        } else {
          queue.removeActiveTask();
          lastShortTaskNanos = sliceStartNanos;
        }
      }
    }

    long yieldIfSliceEnded() {
      long nowNanos = System.nanoTime();
      if (longRunning ? nowNanos - sliceStartNanos < SLICE_NANOS : !hasRunLong(nowNanos)) {
        return 0;
      }
      longRunning = longRunning || tryAddLongTask();
      if (!longRunning) {
        if (nowNanos - sliceStartNanos < MAX_UNSHARED_NANOS) {
          return 0;
        }
        throw WulanException.createRejection(
            "the search has run for over %d ms, and this node already runs %d long searches"
                .formatted(Nanos.toMillis(MAX_UNSHARED_NANOS), maxLongTaskCount));
      }
      releasePermits();
      try {
        int permitCount =
            nowNanos - lastShortTaskNanos < SHORT_TASK_MEMORY_NANOS ? Math.min(2, threadCount) : 1;
        heldPermitCount =
            permits.tryAcquire(permitCount, MAX_PERMIT_WAIT_NANOS, TimeUnit.NANOSECONDS)
                ? permitCount
                : 0;
      } catch (InterruptedException exception) {
        throw new IllegalStateException("a search thread must not be interrupted", exception);
      }
      sliceStartNanos = System.nanoTime();
      return sliceStartNanos - nowNanos;
    }

    /** On a busy machine, a short task can wait for a processor for longer than a slice. */
    private boolean hasRunLong(long nowNanos) {
      long elapsedNanos = nowNanos - sliceStartNanos;
      if (startCpuNanos < 0 && elapsedNanos >= MIN_MEASURED_NANOS) {
        startCpuNanos = THREAD_CLOCK.getCurrentThreadCpuTime();
      }
      return elapsedNanos >= MAX_SHORT_NANOS
          || (elapsedNanos >= SLICE_NANOS
              && THREAD_CLOCK.getCurrentThreadCpuTime() - startCpuNanos
                  >= SLICE_NANOS - MIN_MEASURED_NANOS);
    }

    private void releasePermits() {
      permits.release(heldPermitCount);
      heldPermitCount = 0;
    }
  }
}
