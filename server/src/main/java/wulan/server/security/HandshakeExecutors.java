package wulan.server.security;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Creates the pools that keep the cryptography of TLS handshakes off the event loops. */
public final class HandshakeExecutors {
  private static final long IDLE_TIMEOUT_SECONDS = 10;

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
            new LinkedBlockingQueue<>(),
            new DefaultThreadFactory(threadName, true));
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }
}
