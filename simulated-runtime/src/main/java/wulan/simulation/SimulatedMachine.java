package wulan.simulation;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Invariants;
import wulan.runtime.Nanos;
import wulan.runtime.NodeRuntime;
import wulan.runtime.disk.NodeFormat;
import wulan.runtime.network.Lane;
import wulan.runtime.network.NodeAddress;

/** A machine with a disk and clocks, on which at most one process runs. */
public final class SimulatedMachine {
  private static final long START_WALL_MILLIS = 1_750_000_000_000L;

  private final Simulation simulation;
  private final NodeAddress address;
  private final Map<NodeRuntime.Pool, List<Runnable>> stalledTasks =
      new EnumMap<>(NodeRuntime.Pool.class);
  private SimulatedDisk disk;
  private @Nullable SimulatedProcess process;
  private @Nullable String haltReason;
  private boolean poweredOff;
  private double clockRate = 1;
  private long wallOffsetMillis;
  private long extraTaskNanos;
  private boolean loopsBusy;
  private CpuModel cpuModel = CpuModel.FREE;
  private long syncNanos;
  private long searchPoolDelayNanos;

  SimulatedMachine(Simulation simulation, NodeAddress address) {
    this.simulation = simulation;
    this.address = address;
    this.disk = new SimulatedDisk();
  }

  public NodeAddress getAddress() {
    return address;
  }

  public SimulatedDisk getDisk() {
    return disk;
  }

  /** Swaps the disk of a stopped machine, for a new one or for an earlier {@code copy()}. */
  public void replaceDisk(SimulatedDisk newDisk) {
    Invariants.checkInvariant(process == null, "%s is running", address);
    disk = newDisk;
  }

  /** Sets the speed of the monotonic clock relative to true time, from the next start on. */
  public void setClockRate(double rate) {
    clockRate = rate;
  }

  public void setCpuModel(CpuModel newCpuModel) {
    cpuModel = newCpuModel;
  }

  /** Makes every task of the sync pool take {@code nanos} longer, as on a slow disk. */
  public void setSyncNanos(long nanos) {
    syncNanos = nanos;
  }

  public void shiftWallClock(long millis) {
    wallOffsetMillis += millis;
  }

  /** While the disk is stalled, tasks of the sync and background pools do not run. */
  public void setDiskStalled(boolean stalled) {
    setPoolStalled(NodeRuntime.Pool.SYNC, stalled);
    setPoolStalled(NodeRuntime.Pool.BACKGROUND, stalled);
    setPoolStalled(NodeRuntime.Pool.COPY, stalled);
  }

  /** Holds or releases the tasks of one thread pool. */
  public void setPoolStalled(NodeRuntime.Pool pool, boolean stalled) {
    if (stalled) {
      stalledTasks.putIfAbsent(pool, new ArrayList<>());
    } else if (stalledTasks.containsKey(pool)) {
      stalledTasks.remove(pool).forEach(task -> simulation.scheduleEvent(0, task));
    }
  }

  /** Delays the result of the pool task that calls this, as if its work had taken {@code nanos}. */
  public void prolongCurrentTask(long nanos) {
    extraTaskNanos += nanos;
  }

  /** As {@link #prolongCurrentTask}, for a task that spends {@code nanos} in one store read. */
  public void blockCurrentRead(long nanos) {
    prolongCurrentTask(nanos);
    requireNonNull(process).recordBlockedRead(nanos);
  }

  /** Holds or releases the event loop of {@code lane}, while the process's other loops run. */
  public void setLoopStalled(Lane.Kind lane, boolean stalled) {
    if (process != null) {
      process.getEndpoint(lane).loop.setStalled(stalled);
    }
  }

  /** Resets the connections of the running process, which both ends notice. */
  public void resetConnections() {
    if (process != null) {
      simulation.getNetwork().resetConnections(process);
    }
  }

  /** Starts a process, on whose runtime the caller then constructs the components under test. */
  public NodeRuntime startProcess() {
    Invariants.checkInvariant(process == null, "%s is already running", address);
    poweredOff = false;
    try {
      NodeFormat format = NodeFormat.recordBoot(disk.getRoot(), simulation.getRandom());
      haltReason = null;
      process = new SimulatedProcess(simulation, this, format, clockRate);
      return process;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  public boolean isRunning() {
    return process != null;
  }

  /** Returns why the last process stopped itself, or null if it did not. */
  public @Nullable String getHaltReason() {
    return haltReason;
  }

  /** Kills the process: peers see their connections reset, and unsynced writes survive. */
  public void killProcess() {
    stopProcess(true);
  }

  /**
   * Cuts the power: the machine is silent until it starts, and unsynced writes are lost at random.
   */
  public void losePower() {
    poweredOff = true;
    stopProcess(false);
    disk.losePower(simulation.getRandom());
  }

  /** Freezes or wakes the process. Its clocks keep running and its messages queue up. */
  public void setPaused(boolean paused) {
    if (process != null) {
      process.setPaused(paused);
    }
  }

  /** Pauses the process and stops its monotonic clock, and returns the action that resumes both. */
  public Runnable suspendMachine() {
    SimulatedProcess suspended = requireNonNull(process);
    long startNanos = simulation.getNanos();
    suspended.setPaused(true);
    return () -> suspended.resumeFromSuspension(simulation.getNanos() - startNanos);
  }

  void haltProcess(String reason) {
    haltReason = reason;
    killProcess();
  }

  @Nullable SimulatedProcess getProcess() {
    return process;
  }

  /** Returns and clears the time that {@link #prolongCurrentTask} has added. */
  long takeExtraTaskNanos() {
    long nanos = extraTaskNanos;
    extraTaskNanos = 0;
    return nanos;
  }

  /** Returns the sum of the random delays of the tasks in the SEARCH and REQUEST pools. */
  public long getSearchPoolDelayNanos() {
    return searchPoolDelayNanos;
  }

  void recordSearchPoolDelay(long delayNanos) {
    searchPoolDelayNanos += delayNanos;
  }

  /** Sets whether the loops report all of their time as CPU time, instead of none. */
  public void setLoopsBusy(boolean newLoopsBusy) {
    loopsBusy = newLoopsBusy;
  }

  boolean areLoopsBusy() {
    return loopsBusy;
  }

  CpuModel getCpuModel() {
    return cpuModel;
  }

  long getSyncNanos() {
    return syncNanos;
  }

  boolean isPoweredOff() {
    return poweredOff;
  }

  long getWallMillis() {
    return START_WALL_MILLIS + wallOffsetMillis + Nanos.toMillis(simulation.getNanos());
  }

  void runUnlessStalled(NodeRuntime.Pool pool, Runnable task) {
    if (stalledTasks.containsKey(pool)) {
      stalledTasks.get(pool).add(task);
    } else {
      task.run();
    }
  }

  private void stopProcess(boolean resetConnections) {
    if (process != null) {
      SimulatedProcess stopped = process;
      process = null;
      if (resetConnections) {
        simulation.getNetwork().resetConnections(stopped);
      }
      stopped.releaseComponents();
    }
  }
}
