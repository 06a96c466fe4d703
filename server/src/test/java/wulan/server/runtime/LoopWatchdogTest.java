package wulan.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxyUtil;
import ch.qos.logback.core.read.ListAppender;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;
import wulan.transport.LoopScheduler;

class LoopWatchdogTest {
  @Test
  void logsTheStackOfABlockedLoopOnce() {
    LoopScheduler loop = new LoopScheduler("watched", 1, _ -> {});
    LoopWatchdog watchdog = new LoopWatchdog(List.of(loop, loop));
    ListAppender<ILoggingEvent> appender = new ListAppender<>();
    Logger logger = (Logger) LoggerFactory.getLogger(LoopWatchdog.class);
    appender.start();
    logger.addAppender(appender);
    CompletableFuture<Boolean> blocked = new CompletableFuture<>();
    CompletableFuture<Boolean> released = new CompletableFuture<>();
    try {
      for (int i = 0; i < 5; i++) {
        watchdog.checkLoops();
        loop.getLoop().submit(() -> {}).syncUninterruptibly();
      }
      assertThat(watchdog.getStallCount()).isZero();

      loop.executeTask(() -> blockLoop(blocked, released));
      blocked.join();
      for (int i = 0; i < 9; i++) {
        watchdog.checkLoops();
      }

      assertThat(watchdog.getStallCount()).isEqualTo(1);
      assertThat(appender.list)
          .singleElement()
          .satisfies(
              event ->
                  assertThat(ThrowableProxyUtil.asString(event.getThrowableProxy()))
                      .contains("blockLoop"));
    } finally {
      released.complete(true);
      logger.detachAppender(appender);
      loop.getLoop().parent().shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
    }
  }

  private static void blockLoop(
      CompletableFuture<Boolean> blocked, CompletableFuture<Boolean> released) {
    blocked.complete(true);
    released.join();
  }
}
