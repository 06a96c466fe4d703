package wulan.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The handler sees full CPU pressure and has an interval of hours, so no pause ends by itself. */
class CoalescingIoHandlerTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final long startNanos = System.nanoTime();
  private final AtomicBoolean hasSampled = new AtomicBoolean();
  private final EventLoop loop =
      new MultiThreadIoEventLoopGroup(
              1,
              executor ->
                  new CoalescingIoHandler(
                      NioIoHandler.newFactory().newHandler(executor),
                      () -> 0,
                      Duration.ofDays(1).toNanos(),
                      this::sampleRunQueueNanos))
          .next();

  private long sampleRunQueueNanos() {
    hasSampled.set(true);
    return System.nanoTime() - startNanos;
  }

  @AfterEach
  void stopLoop() {
    loop.parent().shutdownGracefully(0, 0, TimeUnit.SECONDS);
  }

  @Test
  void taskFromAnotherThreadEndsAPause() throws Exception {
    Thread loopThread = loop.submit(Thread::currentThread).get();
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (!(LockSupport.getBlocker(loopThread) instanceof CoalescingIoHandler)) {
      assertThat(System.nanoTime() - deadlineNanos).as("the loop never paused").isNegative();
      if (!hasSampled.get()) {
        loop.execute(() -> {});
      }
      Thread.sleep(10);
    }

    Future<String> result = loop.submit(() -> "done");

    assertThat(result).succeedsWithin(TIMEOUT).isEqualTo("done");
  }

  @Test
  void timerEndsAPause() {
    // The first timer runs after the sampling period, so the second is due during a pause.
    Future<Future<Boolean>> firstTimer =
        loop.schedule(
            () -> loop.schedule(hasSampled::get, 50, TimeUnit.MILLISECONDS),
            300,
            TimeUnit.MILLISECONDS);

    assertThat(firstTimer).succeedsWithin(TIMEOUT);
    assertThat(firstTimer.resultNow()).succeedsWithin(TIMEOUT);
  }
}
