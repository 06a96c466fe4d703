package wulan.server.security;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Creates the pools that keep the cryptography of TLS handshakes off the event loops. */
public final class HandshakeExecutors {
  private static final long IDLE_TIMEOUT_SECONDS = 10;

  /** A connection that arrives after a burst of others does not wait for all their handshakes. */
  @SuppressWarnings("serial")
  private static final class NewestFirstQueue extends LinkedBlockingDeque<Runnable> {
    @Override
    public boolean offer(Runnable task) {
      return offerFirst(task);
    }
  }

  private HandshakeExecutors() {}

  /**
   * Returns a pool of half of the processors, so that many new connections leave the others to
   * established ones. It has threads only while it is used, and needs no shutdown.
   */
  public static Executor createExecutor(String threadName) {
    int threadCount = Math.max(1, Runtime.getRuntime().availableProcessors() / 2);
    // Each connection queues one task at a time, so the connection limit bounds the queue.
    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            IDLE_TIMEOUT_SECONDS,
            TimeUnit.SECONDS,
            new NewestFirstQueue(),
            new DefaultThreadFactory(threadName, true));
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }
}
