package wulan.simulation;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.random.RandomGenerator;
import wulan.runtime.BlockingExecutor;
import wulan.runtime.BootRecord;
import wulan.runtime.Callback;
import wulan.runtime.Cancellable;
import wulan.runtime.Disk;
import wulan.runtime.Ids;
import wulan.runtime.Lane;
import wulan.runtime.Nanos;
import wulan.runtime.NodeIdentity;
import wulan.runtime.NodeRuntime;
import wulan.runtime.Scheduler;
import wulan.runtime.WulanException;

/** One run of a node. All its lanes share one scheduler; its events vanish when it stops. */
final class SimulatedProcess implements NodeRuntime, Scheduler {
  private final Simulation simulation;
  private final SimulatedMachine machine;
  private final BootRecord boot;
  private final NodeIdentity identity;
  private final SplittableRandom random;
  private final double clockRate;
  private final long clockOriginNanos;
  private final Map<Lane.Kind, Lane> lanes = new EnumMap<>(Lane.Kind.class);
  private final Map<Lane.Kind, SimulatedEndpoint> endpoints = new EnumMap<>(Lane.Kind.class);
  private final List<Runnable> pausedTasks = new ArrayList<>();
  private boolean paused;

  SimulatedProcess(
      Simulation simulation, SimulatedMachine machine, BootRecord boot, double clockRate) {
    this.simulation = simulation;
    this.machine = machine;
    this.boot = boot;
    this.clockRate = clockRate;
    this.random = simulation.getRandom().split();
    this.clockOriginNanos = random.nextLong(Nanos.ofSeconds(1_000), Nanos.ofSeconds(1_000_000));
    this.identity = new NodeIdentity(boot.nodeId(), Ids.generateId(random), machine.getAddress());
    for (Lane.Kind kind : Lane.Kind.values()) {
      SimulatedEndpoint endpoint = new SimulatedEndpoint(simulation.getNetwork(), this, kind);
      endpoints.put(kind, endpoint);
      lanes.put(kind, new Lane(this, endpoint, identity));
    }
  }

  @Override
  public NodeIdentity getIdentity() {
    return identity;
  }

  @Override
  public long getBootCount() {
    return boot.bootCount();
  }

  @Override
  public Lane getLane(Lane.Kind kind) {
    return requireNonNull(lanes.get(kind));
  }

  @Override
  public Disk getDisk() {
    return machine.getDisk().getRoot();
  }

  @Override
  public BlockingExecutor getExecutor(Pool pool, Scheduler callbackLoop) {
    return new BlockingExecutor() {
      @Override
      public <T> void submit(Task<T> task, Callback<T> callback) {
        Runnable work = () -> runTask(() -> runBlockingTask(pool, task, callback));
        boolean usesDisk = pool == Pool.SYNC || pool == Pool.BACKGROUND;
        simulation.schedule(
            drawTaskDelay(pool), usesDisk ? () -> machine.runUnlessStalled(work) : work);
      }
    };
  }

  @Override
  public void halt(String reason) {
    if (isAlive()) {
      machine.halt(reason);
    }
  }

  @Override
  public void execute(Runnable task) {
    simulation.schedule(0, () -> runTask(task));
  }

  @Override
  public Cancellable schedule(long delayNanos, Runnable task) {
    AtomicReference<Runnable> pendingTask = new AtomicReference<>(task);
    // Two extra nanoseconds keep rounding from firing the timer early on this process's clock.
    simulation.schedule(
        (long) Math.ceil(delayNanos / clockRate) + 2,
        () ->
            runTask(
                () -> {
                  if (pendingTask.get() != null) {
                    pendingTask.get().run();
                  }
                }));
    return () -> pendingTask.set(null);
  }

  @Override
  public long getNanos() {
    return clockOriginNanos + (long) (simulation.getNanos() * clockRate);
  }

  @Override
  public long getWallMillis() {
    return machine.getWallMillis();
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  SimulatedEndpoint getEndpoint(Lane.Kind kind) {
    return requireNonNull(endpoints.get(kind));
  }

  boolean isAlive() {
    return machine.getProcess() == this;
  }

  void setPaused(boolean newPaused) {
    paused = newPaused;
    if (!paused) {
      pausedTasks.forEach(this::execute);
      pausedTasks.clear();
    }
  }

  /** Runs {@code task} now, holds it while the process is paused, or drops it if it has stopped. */
  void runTask(Runnable task) {
    if (!isAlive()) {
      return;
    }
    if (paused) {
      pausedTasks.add(task);
      return;
    }
    try {
      task.run();
    } catch (SimulatedDisk.PowerLoss _) {
      machine.losePower();
    }
  }

  private <T> void runBlockingTask(Pool pool, BlockingExecutor.Task<T> task, Callback<T> callback) {
    Runnable completion;
    try {
      T result = task.run();
      completion = () -> callback.onSuccess(result);
    } catch (IOException | UncheckedIOException | WulanException failure) {
      completion = () -> callback.onFailure(WulanException.from(failure));
    }
    schedule(drawTaskDelay(pool), completion);
  }

  /** Mostly a fraction of a millisecond, and one time in fifty 20 times that. */
  private long drawTaskDelay(Pool pool) {
    long boundNanos = pool == Pool.BACKGROUND ? 5_000_000 : 500_000;
    return random.nextLong(random.nextInt(50) == 0 ? 20 * boundNanos : boundNanos);
  }
}
