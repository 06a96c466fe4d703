package wulan.engine.store.file;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A pool whose tasks can read stores: each is a task of its thread's {@link SectionReader}. After
 * its shutdown, it discards new tasks.
 */
public final class SectionReaderPool extends ThreadPoolExecutor {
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

  @Override
  protected void beforeExecute(Thread thread, Runnable task) {
    SectionReader.getCurrent().startTask();
  }

  @Override
  protected void afterExecute(Runnable task, @Nullable Throwable failure) {
    SectionReader.getCurrent().finishTask();
  }
}
