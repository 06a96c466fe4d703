package wulan.simulation;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Cancellable;
import wulan.runtime.task.Scheduler;

/**
 * One event loop of a process. Its tasks wait, in order, while it or the process is stalled, and
 * for the time that the machine's {@link CpuModel} gives them.
 */
final class SimulatedLoop implements Scheduler {
  private final class Timer implements Runnable, Cancellable {
    private @Nullable Runnable task;

    Timer(Runnable task) {
      this.task = task;
    }

    @Override
    public void run() {
      if (task != null) {
        runTask(this::runUnlessCancelled);
      }
    }

    @Override
    public void cancelTask() {
      task = null;
      pendingTimers.remove(this);
    }

    private void runUnlessCancelled() {
      if (task != null) {
        pendingTimers.remove(this);
        task.run();
      }
    }
  }

  private final Simulation simulation;
  private final SimulatedProcess process;
  private final Deque<Runnable> heldTasks = new ArrayDeque<>();
  private final Set<Timer> pendingTimers = new HashSet<>();
  private long lastTaskNanos;
  private long startedTaskCount;
  private boolean stalled;
  private long stallStartNanos;
  private boolean heldTaskScheduled;

  SimulatedLoop(Simulation simulation, SimulatedProcess process) {
    this.simulation = simulation;
    this.process = process;
  }

  @Override
  public void executeTask(Runnable task) {
    lastTaskNanos = Math.max(lastTaskNanos, simulation.getNanos() + simulation.drawLoopDelay());
    simulation.scheduleEvent(lastTaskNanos - simulation.getNanos(), () -> runTask(task));
  }

  @Override
  public Cancellable scheduleTask(long delayNanos, Runnable task) {
    Timer timer = new Timer(task);
    pendingTimers.add(timer);
    simulation.scheduleEvent(process.toTrueNanos(delayNanos), timer);
    return timer;
  }

  @Override
  public long getNanos() {
    return process.getNanos();
  }

  @Override
  public long getLeaseNanos() {
    return process.getLeaseNanos();
  }

  @Override
  public long getWallMillis() {
    return process.getWallMillis();
  }

  @Override
  public RandomGenerator getRandom() {
    return process.getRandom();
  }

  @Override
  public long getStartedTaskCount() {
    return startedTaskCount;
  }

  @Override
  public long getCpuNanos() {
    return process.getLoopCpuNanos();
  }

  /** Drops the timers and held tasks of a stopped process. */
  void discardTasks() {
    List.copyOf(pendingTimers).forEach(Timer::cancelTask);
    heldTasks.clear();
  }

  void setStalled(boolean newStalled) {
    stallStartNanos = stalled ? stallStartNanos : simulation.getNanos();
    stalled = newStalled;
    resumeTasks();
  }

  long getStalledNanos() {
    return stalled ? simulation.getNanos() - stallStartNanos : 0;
  }

  /** Runs {@code task} now, holds it behind earlier held tasks, or drops it after a stop. */
  void runTask(Runnable task) {
    if (isRunnable() && heldTasks.isEmpty() && process.isCpuFree()) {
      startTask(task);
    } else if (process.isAlive()) {
      heldTasks.add(task);
      resumeTasks();
    }
  }

  /** Runs the held tasks, one in each event, for as long as nothing stalls this loop. */
  void resumeTasks() {
    scheduleHeldTask(true);
  }

  private void scheduleHeldTask(boolean wakingUp) {
    if (heldTaskScheduled || !isRunnable() || heldTasks.isEmpty()) {
      return;
    }
    heldTaskScheduled = true;
    simulation.scheduleEvent(
        process.isCpuFree()
            ? simulation.drawLoopDelay() / heldTasks.size()
            : process.drawTaskNanos() + (wakingUp ? process.drawWakeUpNanos() : 0),
        () -> {
          if (isRunnable() && !heldTasks.isEmpty()) {
            startTask(heldTasks.remove());
          }
          heldTaskScheduled = false;
          scheduleHeldTask(false);
        });
  }

  private void startTask(Runnable task) {
    startedTaskCount++;
    process.runTask(task);
  }

  private boolean isRunnable() {
    return !stalled && !process.isPaused() && process.isAlive();
  }
}
