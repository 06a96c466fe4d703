package wulan.simulation;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import wulan.runtime.Callback;
import wulan.runtime.Ids;
import wulan.runtime.Nanos;
import wulan.runtime.NodeIdentity;
import wulan.runtime.NodeRuntime;
import wulan.runtime.WulanException;
import wulan.runtime.budget.BackgroundBudget;
import wulan.runtime.disk.Disk;
import wulan.runtime.disk.FileCalls;
import wulan.runtime.disk.NodeFormat;
import wulan.runtime.memory.MemoryBudgets;
import wulan.runtime.network.Lane;
import wulan.runtime.task.BlockingExecutor;
import wulan.runtime.task.PriorityExecutor;
import wulan.runtime.task.Scheduler;

/** One run of a node. Its events are dropped when it stops. */
final class SimulatedProcess implements NodeRuntime {
  private static final int SEARCH_THREAD_COUNT = 8;

  private final Simulation simulation;
  private final SimulatedMachine machine;
  private final NodeFormat format;
  private final NodeIdentity identity;
  private final MemoryBudgets memory = new MemoryBudgets();
  private final SplittableRandom random;
  private final double clockRate;
  private final long clockOriginNanos;
  private final long startNanos;
  private final Map<Lane.Kind, Lane> lanes = new EnumMap<>(Lane.Kind.class);
  private final Map<Lane.Kind, SimulatedEndpoint> endpoints = new EnumMap<>(Lane.Kind.class);
  private final Map<Lane.Kind, SimulatedLoop> loops = new EnumMap<>(Lane.Kind.class);

  /** Runs the tasks of all pools, so that a pause holds them as it holds the loops. */
  private final SimulatedLoop poolThread;

  private final BackgroundBudget backgroundBudget;
  private boolean paused;
  private long suspendedNanos;
  private int stalledReadCount;

  SimulatedProcess(
      Simulation simulation, SimulatedMachine machine, NodeFormat format, double clockRate) {
    this.simulation = simulation;
    this.machine = machine;
    this.format = format;
    this.clockRate = clockRate;
    this.startNanos = simulation.getNanos();
    this.random = simulation.getRandom().split();
    this.clockOriginNanos = random.nextLong(Nanos.ofSeconds(1_000), Nanos.ofSeconds(1_000_000));
    this.identity =
        new NodeIdentity(
            format.getBootRecord().nodeId(), Ids.generateId(random), machine.getAddress());
    this.poolThread = new SimulatedLoop(simulation, this);
    this.backgroundBudget = new BackgroundBudget(poolThread::getNanos);
    for (Lane.Kind kind : Lane.Kind.values()) {
      SimulatedLoop loop =
          loops.computeIfAbsent(
              kind == Lane.Kind.RECOVERY ? Lane.Kind.DATA : kind,
              _ -> new SimulatedLoop(simulation, this));
      SimulatedEndpoint endpoint = new SimulatedEndpoint(simulation.getNetwork(), this, loop, kind);
      endpoints.put(kind, endpoint);
      lanes.put(kind, createLane(kind));
    }
  }

  @Override
  public NodeIdentity getIdentity() {
    return identity;
  }

  @Override
  public BackgroundBudget getBackgroundBudget() {
    return backgroundBudget;
  }

  @Override
  public int getProcessorCount() {
    return 1;
  }

  @Override
  public long getBootCount() {
    return format.getBootRecord().bootCount();
  }

  @Override
  public NodeFormat getFormat() {
    return format;
  }

  @Override
  public MemoryBudgets getMemory() {
    return memory;
  }

  @Override
  public Lane getLane(Lane.Kind kind) {
    // A stopped process gets a new lane, which has no components and runs nothing.
    return lanes.computeIfAbsent(kind, this::createLane);
  }

  @Override
  public Disk getDisk() {
    return machine.getDisk().getRoot();
  }

  @Override
  public BlockingExecutor getExecutor(Pool pool, Scheduler callbackLoop) {
    return new BlockingExecutor() {
      @Override
      public <T> void submitTask(Task<T> task, Callback<T> callback) {
        Runnable work =
            () -> poolThread.runTask(() -> runBlockingTask(pool, task, callbackLoop, callback));
        long delayNanos = drawTaskDelay(pool) + (pool == Pool.SYNC ? machine.getSyncNanos() : 0);
        simulation.scheduleEvent(delayNanos, () -> machine.runUnlessStalled(pool, work));
      }
    };
  }

  /** Tasks have random delays instead of a queue, so the rank has no effect. */
  @Override
  public PriorityExecutor getSearchExecutor() {
    BlockingExecutor executor = getExecutor(Pool.SEARCH, getLane(Lane.Kind.SEARCH).scheduler());
    return new PriorityExecutor() {
      @Override
      public int getThreadCount() {
        return SEARCH_THREAD_COUNT;
      }

      @Override
      public <T> void submitTask(long rank, BlockingExecutor.Task<T> task, Callback<T> callback) {
        executor.submitTask(task, callback);
      }

      @Override
      public long yieldThread() {
        return 0;
      }
    };
  }

  @Override
  public List<String> listStalledComponents() {
    List<String> names = new ArrayList<>();
    if (stalledReadCount > 0) {
      names.add(FileCalls.Kind.READ.componentName);
    }
    if (getEndpoint(Lane.Kind.SEARCH).loop.getStalledNanos() >= SEARCH_LOOP_STALL_NANOS) {
      names.add(SEARCH_LOOP_NAME);
    }
    return names;
  }

  /** Records a store read that starts now, and returns after {@code nanos}. */
  void recordBlockedRead(long nanos) {
    if (nanos > FileCalls.Kind.READ.stallNanos) {
      simulation.scheduleEvent(FileCalls.Kind.READ.stallNanos, () -> stalledReadCount++);
      simulation.scheduleEvent(nanos, () -> stalledReadCount--);
    }
  }

  @Override
  public void haltNode(String reason) {
    if (isAlive()) {
      machine.haltProcess(reason);
    }
  }

  /** Converts a duration on this process's clock to true time, never ending early by rounding. */
  long toTrueNanos(long localNanos) {
    return (long) Math.ceil(localNanos / clockRate) + 2;
  }

  long getNanos() {
    return clockOriginNanos + (long) ((simulation.getNanos() - suspendedNanos) * clockRate);
  }

  long getLeaseNanos() {
    return clockOriginNanos + (long) (simulation.getNanos() * clockRate);
  }

  /** Ends a pause of {@code pausedNanos}, in which the clock of {@link #getNanos} has stopped. */
  void resumeFromSuspension(long pausedNanos) {
    suspendedNanos += pausedNanos;
    setPaused(false);
  }

  long getWallMillis() {
    return machine.getWallMillis();
  }

  RandomGenerator getRandom() {
    return random;
  }

  SimulatedEndpoint getEndpoint(Lane.Kind kind) {
    return requireNonNull(endpoints.get(kind));
  }

  /** Lets the garbage collector free the components of this process, which has stopped. */
  void releaseComponents() {
    endpoints.values().forEach(SimulatedEndpoint::releaseComponents);
    poolThread.discardTasks();
    lanes.clear();
  }

  boolean isCpuFree() {
    return machine.getCpuModel().isFree();
  }

  long getLoopCpuNanos() {
    return machine.areLoopsBusy() ? getNanos() : 0;
  }

  long drawTaskNanos() {
    return machine.getCpuModel().drawTaskNanos(random, simulation.getNanos() - startNanos);
  }

  long drawWakeUpNanos() {
    return machine.getCpuModel().drawWakeUpNanos(random);
  }

  boolean isAlive() {
    return machine.getProcess() == this;
  }

  void setPaused(boolean newPaused) {
    paused = newPaused;
    loops.values().forEach(SimulatedLoop::resumeTasks);
    poolThread.resumeTasks();
  }

  boolean isPaused() {
    return paused;
  }

  /** Runs {@code task} now; the power can fail in the middle of it. */
  void runTask(Runnable task) {
    simulation.setActiveMachine(machine);
    try {
      task.run();
    } catch (SimulatedDisk.PowerLoss _) {
      machine.losePower();
    }
  }

  private Lane createLane(Lane.Kind kind) {
    return new Lane(getEndpoint(kind).loop, getEndpoint(kind), identity);
  }

  private <T> void runBlockingTask(
      Pool pool, BlockingExecutor.Task<T> task, Scheduler callbackLoop, Callback<T> callback) {
    Runnable completion;
    try {
      T result = task.runTask();
      completion = () -> callback.onSuccess(result);
    } catch (IOException | UncheckedIOException | WulanException failure) {
      completion = () -> callback.onFailure(WulanException.convertException(failure));
    }
    callbackLoop.scheduleTask(drawTaskDelay(pool) + machine.takeExtraTaskNanos(), completion);
  }

  /** Mostly a fraction of a millisecond, and one time in fifty 20 times that. */
  private long drawTaskDelay(Pool pool) {
    long boundNanos =
        pool == Pool.BACKGROUND || pool == Pool.COPY || pool == Pool.REPOSITORY
            ? 5_000_000
            : 500_000;
    long delayNanos = random.nextLong(random.nextInt(50) == 0 ? 20 * boundNanos : boundNanos);
    if (pool == Pool.SEARCH || pool == Pool.REQUEST) {
      machine.recordSearchPoolDelay(delayNanos);
    }
    return delayNanos;
  }
}
