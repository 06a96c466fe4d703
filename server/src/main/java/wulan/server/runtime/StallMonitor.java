package wulan.server.runtime;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.runtime.NodeRuntime;
import wulan.runtime.disk.FileCalls;

/**
 * Finds the {@linkplain NodeRuntime#listStalledComponents stalled components} of this process. It
 * counts its own checks instead of time, so a pause of the whole process is no stall. One thread at
 * a time calls {@link #checkComponents}, and the other methods are thread-safe.
 */
public final class StallMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(StallMonitor.class);

  static final Duration CHECK_INTERVAL = Duration.ofMillis(250);

  /** For a loop that can be late without a fault, and that no failover of a shard depends on. */
  public static final Duration LONG_STALL_TIMEOUT = Duration.ofSeconds(30);

  private static final class WatchedLoop {
    final String name;
    final Executor loop;
    final LongSupplier taskCount;
    final long maxCheckCount;
    volatile boolean probePending;
    long observedTaskCount;
    long stalledCheckCount;

    WatchedLoop(String name, Executor loop, LongSupplier taskCount, Duration timeout) {
      this.name = name;
      this.loop = loop;
      this.taskCount = taskCount;
      this.maxCheckCount = timeout.dividedBy(CHECK_INTERVAL);
    }

    /** Returns whether the loop is stalled. The probe gives an idle loop a task. */
    boolean checkLoop() {
      long currentTaskCount = taskCount.getAsLong();
      stalledCheckCount =
          probePending && currentTaskCount == observedTaskCount ? stalledCheckCount + 1 : 0;
      observedTaskCount = currentTaskCount;
      if (!probePending) {
        probePending = true;
        try {
          loop.execute(() -> probePending = false);
        } catch (RejectedExecutionException _) {
          probePending = false; // The node is stopping.
        }
      }
      return stalledCheckCount >= maxCheckCount;
    }
  }

  private final List<WatchedLoop> loops = new CopyOnWriteArrayList<>();
  private volatile List<String> stalledComponents = List.of();

  /**
   * Reports {@code name} while the running {@code loop} has started no task for {@code timeout}.
   *
   * @param taskCount the tasks that the loop has started, or a constant if it does not count them
   */
  public void watchLoop(String name, Executor loop, LongSupplier taskCount, Duration timeout) {
    loops.add(new WatchedLoop(name, loop, taskCount, timeout));
  }

  List<String> listStalledComponents() {
    return stalledComponents;
  }

  void checkComponents() {
    List<String> names =
        Stream.concat(
                FileCalls.findStalledKinds(CHECK_INTERVAL.toNanos()).stream()
                    .map(kind -> kind.componentName),
                loops.stream().filter(WatchedLoop::checkLoop).map(loop -> loop.name))
            .distinct()
            .toList();
    if (!names.equals(stalledComponents)) {
      LOG.warn("the stalled components have changed from {} to {}", stalledComponents, names);
      stalledComponents = names;
    }
  }
}
