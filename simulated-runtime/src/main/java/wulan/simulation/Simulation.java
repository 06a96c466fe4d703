package wulan.simulation;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Callback;
import wulan.runtime.Nanos;
import wulan.runtime.WulanException;
import wulan.runtime.network.NodeAddress;

/**
 * Virtual time and one queue of events for any number of machines, on the calling thread. The seed
 * determines every delay and fault, so a run replays exactly.
 *
 * <pre>{@code
 * Simulation simulation = new Simulation(seed);
 * SimulatedMachine machine = simulation.addMachine("data-0");
 * MyService service = new MyService(machine.startProcess());
 * simulation.runUntil(service::isReady, Nanos.ofSeconds(10));
 * machine.losePower();
 * }</pre>
 */
public final class Simulation {
  private record Event(long nanos, long sequence, Runnable action) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return nanos != other.nanos
          ? Long.compare(nanos, other.nanos)
          : Long.compare(sequence, other.sequence);
    }
  }

  private final long seed;
  private final SplittableRandom random;
  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final Map<NodeAddress, SimulatedMachine> machines = new LinkedHashMap<>();
  private final List<Runnable> invariants = new ArrayList<>();
  private final SimulatedNetwork network = new SimulatedNetwork(this);
  private long nanos;
  private long nextSequence;
  private long traceHash;
  private long eventCount;
  private long maxLoopDelayNanos;
  private @Nullable SimulatedMachine activeMachine;

  /**
   * The system property {@code wulan.seed_offset} is added to {@code seed}, to vary fixed tests.
   */
  public Simulation(long seed) {
    this.seed = seed + Long.getLong("wulan.seed_offset", 0);
    this.random = new SplittableRandom(this.seed);
  }

  /** Adds a stopped machine with an empty disk, at the address {@code name:9700}. */
  public SimulatedMachine addMachine(String name) {
    return addMachine(new NodeAddress(name, 9700));
  }

  /** Machines with the same host in their {@code address} share nothing in the simulation. */
  public SimulatedMachine addMachine(NodeAddress address) {
    SimulatedMachine machine = new SimulatedMachine(this, address);
    machines.put(machine.getAddress(), machine);
    return machine;
  }

  public @Nullable SimulatedMachine findMachine(NodeAddress address) {
    return machines.get(address);
  }

  public SimulatedNetwork getNetwork() {
    return network;
  }

  public SplittableRandom getRandom() {
    return random;
  }

  /** Returns true virtual time, from which each machine's clock drifts. */
  public long getNanos() {
    return nanos;
  }

  /** Returns a hash of the time and order of all events so far; equal runs have equal hashes. */
  public long getTraceHash() {
    return traceHash;
  }

  public long getEventCount() {
    return eventCount;
  }

  /** Returns the machine whose task is running, or null outside the tasks of machines. */
  public @Nullable SimulatedMachine getActiveMachine() {
    return activeMachine;
  }

  /**
   * Delays some tasks that are handed to an event loop by up to {@code nanos}, so that the loops of
   * one process interleave in more orders. The default is 0.
   */
  public void setMaxLoopDelayNanos(long nanos) {
    maxLoopDelayNanos = nanos;
  }

  /** Adds a check that runs after every event. */
  public void addInvariant(Runnable invariant) {
    invariants.add(invariant);
  }

  /** Schedules an action that belongs to no machine, such as a fault or a client's step. */
  public void scheduleEvent(long delayNanos, Runnable action) {
    events.add(new Event(nanos + Math.max(0, delayNanos), nextSequence++, action));
  }

  public void runFor(long durationNanos) {
    tryRunUntil(() -> false, durationNanos);
  }

  /** Runs until {@code condition} holds, and throws if it does not within {@code timeoutNanos}. */
  public void runUntil(BooleanSupplier condition, long timeoutNanos) {
    if (!tryRunUntil(condition, timeoutNanos)) {
      throw new AssertionError(
          "condition did not hold within "
              + Nanos.toMillis(timeoutNanos)
              + " ms with seed "
              + seed);
    }
  }

  /**
   * Runs until {@code condition} holds or {@code timeoutNanos} pass, and returns whether it holds.
   */
  public boolean tryRunUntil(BooleanSupplier condition, long timeoutNanos) {
    long deadlineNanos = nanos + timeoutNanos;
    while (!condition.getAsBoolean()) {
      Event event = events.peek();
      if (event == null || event.nanos > deadlineNanos) {
        nanos = deadlineNanos;
        return condition.getAsBoolean();
      }
      events.remove();
      runEvent(event);
    }
    return true;
  }

  /**
   * Starts an asynchronous call and runs until it completes; returns its result or throws its
   * failure.
   */
  public <T> T awaitResult(Consumer<Callback<T>> call, long timeoutNanos) {
    List<T> results = new ArrayList<>();
    List<WulanException> failures = new ArrayList<>();
    call.accept(Callback.createCallback(results::add, failures::add));
    runUntil(() -> results.size() + failures.size() > 0, timeoutNanos);
    if (!failures.isEmpty()) {
      throw failures.getFirst();
    }
    return results.getFirst();
  }

  long drawLoopDelay() {
    return maxLoopDelayNanos > 0 && random.nextInt(8) == 0 ? random.nextLong(maxLoopDelayNanos) : 0;
  }

  void setActiveMachine(SimulatedMachine machine) {
    activeMachine = machine;
  }

  private void runEvent(Event event) {
    eventCount++;
    nanos = event.nanos;
    traceHash = traceHash * 31 + (event.nanos ^ event.sequence);
    try {
      event.action.run();
      invariants.forEach(Runnable::run);
    } catch (RuntimeException | AssertionError failure) {
      throw new AssertionError(
          "seed " + seed + " failed at " + Nanos.toMillis(nanos) + " ms: " + failure, failure);
    } finally {
      activeMachine = null;
    }
  }
}
