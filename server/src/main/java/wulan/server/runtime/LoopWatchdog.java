package wulan.server.runtime;

import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.transport.LoopScheduler;

/**
 * Logs the stack of an event loop that has not run a task for half a second. It counts its own
 * checks instead of time, so a pause of the whole process is no stall. One thread calls {@link
 * #checkLoops}.
 */
public final class LoopWatchdog {
  private static final Logger LOG = LoggerFactory.getLogger(LoopWatchdog.class);

  public static final Duration CHECK_INTERVAL = Duration.ofMillis(250);
  private static final int STALL_CHECK_COUNT = 2;

  /** A loop's stack is logged at most once in this many checks. */
  private static final int REPORT_CHECK_COUNT = 40;

  private static final class WatchedLoop {
    final LoopScheduler scheduler;
    volatile @Nullable Thread thread;
    volatile boolean probePending;
    int pendingCheckCount;
    long nextReportCheck;

    WatchedLoop(LoopScheduler scheduler) {
      this.scheduler = scheduler;
    }

    void sendProbe() {
      pendingCheckCount = 0;
      probePending = true;
      scheduler.executeTask(
          () -> {
            thread = Thread.currentThread();
            probePending = false;
          });
    }
  }

  private final List<WatchedLoop> loops;
  private final AtomicLong stallCount = new AtomicLong();
  private long checkCount;

  public LoopWatchdog(Collection<LoopScheduler> schedulers) {
    loops = schedulers.stream().distinct().map(WatchedLoop::new).toList();
  }

  /** Thread-safe. */
  public long getStallCount() {
    return stallCount.get();
  }

  /** A loop that has never run a probe is still starting, and is not reported. */
  public void checkLoops() {
    checkCount++;
    for (WatchedLoop loop : loops) {
      Thread thread = loop.thread;
      if (!loop.probePending) {
        loop.sendProbe();
      } else if (++loop.pendingCheckCount == STALL_CHECK_COUNT && thread != null) {
        stallCount.incrementAndGet();
        if (checkCount >= loop.nextReportCheck) {
          loop.nextReportCheck = checkCount + REPORT_CHECK_COUNT;
          Throwable stack = new Throwable("the current stack of " + thread.getName());
          stack.setStackTrace(thread.getStackTrace());
          LOG.warn(
              "the event loop {} is at least {} ms late",
              thread.getName(),
              STALL_CHECK_COUNT * CHECK_INTERVAL.toMillis(),
              stack);
        }
      }
    }
  }
}
