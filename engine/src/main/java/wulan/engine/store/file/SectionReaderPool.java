package wulan.engine.store.file;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * A pool whose tasks can read stores: each is a task of its thread's {@link SectionReader}. After
 * its shutdown, it discards new tasks.
 */
public final class SectionReaderPool extends ThreadPoolExecutor {
  private final LongAdder callerRunCount = new LongAdder();

  public SectionReaderPool(
      int coreThreadCount,
      int maxThreadCount,
      long idleSeconds,
      BlockingQueue<Runnable> queue,
      ThreadFactory threadFactory) {
    super(
        coreThreadCount,
        maxThreadCount,
        idleSeconds,
        TimeUnit.SECONDS,
        queue,
        threadFactory,
        new DiscardPolicy());
  }

  /** Returns a pool with an unbounded queue, whose threads end when they are idle. */
  public static SectionReaderPool createFixed(int threadCount, ThreadFactory threadFactory) {
    SectionReaderPool pool =
        new SectionReaderPool(
            threadCount, threadCount, 60, new LinkedBlockingQueue<>(), threadFactory);
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }

  /** Runs {@code task} on the calling thread, and counts it as a completed task of this pool. */
  public void runOnCaller(Runnable task) {
    SectionReader.runTask(task);
    callerRunCount.increment();
  }

  @Override
  public long getCompletedTaskCount() {
    return super.getCompletedTaskCount() + callerRunCount.sum();
  }

  @Override
  protected void beforeExecute(Thread thread, Runnable task) {
    SectionReader.getCurrent().startTask();
  }

  @Override
  protected void afterExecute(Runnable task, @Nullable Throwable failure) {
    SectionReader.getCurrent().finishTask();
  }
}
