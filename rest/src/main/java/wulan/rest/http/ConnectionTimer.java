package wulan.rest.http;

import io.netty.channel.Channel;
import io.netty.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Limit;

/**
 * Closes a connection at a deadline. Postponing the deadline schedules nothing. The connection's
 * loop only.
 */
final class ConnectionTimer {
  private final Channel channel;
  private @Nullable Limit timeout;
  private long deadlineNanos;
  private @Nullable Future<?> check;
  private long checkNanos;

  ConnectionTimer(Channel channel) {
    this.channel = channel;
    channel.closeFuture().addListener(_ -> cancelCheck());
  }

  /** Starts {@code newTimeout}, unless it is already running. */
  void startTimeout(Limit newTimeout) {
    if (timeout != newTimeout && channel.isOpen()) {
      timeout = newTimeout;
      deadlineNanos = System.nanoTime() + newTimeout.getValue();
      if (check == null || deadlineNanos - checkNanos < 0) {
        scheduleCheck();
      }
    }
  }

  void stopTimeout() {
    timeout = null;
  }

  private void scheduleCheck() {
    cancelCheck();
    checkNanos = deadlineNanos;
    check =
        channel
            .eventLoop()
            .schedule(this::closeIfExpired, checkNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
  }

  private void closeIfExpired() {
    check = null;
    if (timeout != null && deadlineNanos - System.nanoTime() <= 0) {
      channel.close();
    } else if (timeout != null) {
      scheduleCheck();
    }
  }

  private void cancelCheck() {
    if (check != null) {
      check.cancel(false);
    }
  }
}
