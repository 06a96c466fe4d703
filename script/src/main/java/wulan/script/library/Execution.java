package wulan.script.library;

import static java.util.Objects.requireNonNull;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Matcher;
import org.jspecify.annotations.Nullable;
import wulan.runtime.memory.TaskMemory;
import wulan.runtime.regex.BoundedPattern;
import wulan.runtime.regex.StepBudget;

/**
 * The superclass of every compiled script: its variables, and the steps, memory and call depth of
 * the current run. An instance runs any number of times, on one thread.
 */
public abstract class Execution {
  /** A step is one token of the source that is executed, or one element that a method visits. */
  public static final long MAX_STEP_COUNT = 50_000_000;

  /** The most bytes that one run allocates, whether or not it keeps them. */
  public static final long MAX_ALLOCATED_BYTES = 32 << 20;

  /** The most nested calls, and the deepest collection that is compared, printed or returned. */
  public static final int MAX_DEPTH = 100;

  private static final int STEPS_PER_CHECK = 1 << 12;

  /** At this rate, lookups visit at most a million entries between two checks. */
  private static final int ENTRIES_PER_WORST_CASE_STEP = 256;

  /** At this rate, {@link #MAX_STEP_COUNT} is 2 s of CPU time. */
  private static final long CPU_NANOS_PER_STEP = 40;

  /** The step count of a run that is shorter than this does not depend on the machine. */
  private static final long MIN_COUNTED_CPU_NANOS = 200_000_000;

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  /** A run allocates this much before it reserves memory from its task, and then in such parts. */
  private static final long RESERVATION_BYTES = 1 << 20;

  private static final int MAX_MEMOIZED_COUNT = 64;

  /** The literals and class constants that are objects. */
  public Object[] constants = {};

  /** The values of the params that the code reads by index. */
  public @Nullable Object[] paramValues = {};

  public @Nullable Map<String, @Nullable Object> params;
  public @Nullable DocumentFields doc;
  public @Nullable Map<String, @Nullable Object> ctx;
  public double score;

  /** The variable {@code _value}. */
  public @Nullable Object value;

  /** The source offset of the current statement. */
  public int position;

  private List<String> fieldNames = List.of();
  private @Nullable FieldValues[] fields = {};
  private long nowMillis;
  private Runnable check = () -> {};

  /** The steps of all runs. */
  private long stepCount;

  private long runStartStepCount;
  private long nextCheckStepCount = STEPS_PER_CHECK;

  /** The thread's CPU time at the run's first measurement, or -1. */
  private long runStartCpuNanos;

  /** The work of the run's hash lookups if all of their keys collided, in steps. */
  private long worstCaseLookupStepCount;

  private long allocatedBytes;
  private long reservedBytes;
  private int depth;
  private @Nullable Map<String, Object> memoizedValues;

  /**
   * Prepares the instance for its first run.
   *
   * @param fieldNames the fields that the code reads through {@link #getField}
   * @param check runs regularly, and throws to stop the script
   */
  public final void initializeExecution(List<String> fieldNames, long nowMillis, Runnable check) {
    this.fieldNames = fieldNames;
    this.fields = new FieldValues[fieldNames.size()];
    this.nowMillis = nowMillis;
    this.check = check;
  }

  /** A compiled script overrides the one of these three methods that its context uses. */
  public @Nullable Object computeValue() {
    throw new IllegalStateException("the script was not compiled to return an object");
  }

  public double computeNumber() {
    throw new IllegalStateException("the script was not compiled to return a number");
  }

  public boolean computeBoolean() {
    throw new IllegalStateException("the script was not compiled to return a boolean");
  }

  /** Resets the limits. */
  public final void beginRun() {
    runStartStepCount = stepCount;
    runStartCpuNanos = -1;
    worstCaseLookupStepCount = 0;
    allocatedBytes = 0;
    depth = 0;
  }

  /** Releases the memory of the run. */
  public final void endRun() {
    if (reservedBytes != 0) {
      TaskMemory.reserveBytes(-reservedBytes);
      reservedBytes = 0;
    }
  }

  public final long getStepCount() {
    return stepCount;
  }

  public final FieldValues getField(int index) {
    FieldValues field = fields[index];
    return field != null ? field : resolveField(index);
  }

  private FieldValues resolveField(int index) {
    FieldValues field = requireNonNull(doc).getField(fieldNames.get(index));
    fields[index] = field;
    return field;
  }

  public final void countSteps(long count) {
    stepCount += count;
    if (stepCount > nextCheckStepCount) {
      checkSteps();
    }
  }

  /**
   * Counts a lookup in a hash table of {@code entryCount} entries. It visits all of them if their
   * keys collide, so the next check of the CPU time comes earlier, though the lookup is one step.
   */
  final void countLookup(int entryCount) {
    long worstCaseStepCount = entryCount / ENTRIES_PER_WORST_CASE_STEP;
    worstCaseLookupStepCount += worstCaseStepCount;
    nextCheckStepCount -= worstCaseStepCount;
    countSteps(1);
  }

  /**
   * Raises the step count to the run's CPU time. An operation on a hash table counts as a few
   * steps, but visits the whole table if that is nearly empty or its keys collide.
   */
  private void countCpuTime() {
    long cpuNanos = THREADS.getCurrentThreadCpuTime();
    if (runStartCpuNanos < 0) {
      runStartCpuNanos = cpuNanos;
    }
    long elapsedNanos = cpuNanos - runStartCpuNanos;
    if (elapsedNanos > MIN_COUNTED_CPU_NANOS) {
      stepCount = Math.max(stepCount, runStartStepCount + elapsedNanos / CPU_NANOS_PER_STEP);
    }
  }

  private void checkSteps() {
    if (stepCount - runStartStepCount + worstCaseLookupStepCount >= STEPS_PER_CHECK) {
      countCpuTime();
    }
    checkStepLimit();
  }

  private void checkStepLimit() {
    if (stepCount - runStartStepCount > MAX_STEP_COUNT) {
      throw new IllegalArgumentException(
          "the script exceeds the limit of " + MAX_STEP_COUNT + " steps or 2 s of CPU time");
    }
    nextCheckStepCount = Math.min(stepCount + STEPS_PER_CHECK, runStartStepCount + MAX_STEP_COUNT);
    check.run();
  }

  /** Counts {@code byteCount} before it is allocated. */
  public final void allocateBytes(long byteCount) {
    allocatedBytes += byteCount;
    if (allocatedBytes > reservedBytes + RESERVATION_BYTES) {
      if (allocatedBytes > MAX_ALLOCATED_BYTES) {
        throw new IllegalArgumentException(
            "the script exceeds the limit of " + MAX_ALLOCATED_BYTES + " allocated bytes");
      }
      TaskMemory.reserveBytes(allocatedBytes - reservedBytes);
      reservedBytes = allocatedBytes;
    }
    countSteps(byteCount >> 3);
  }

  /** Enters a function or a nested collection; {@link #leaveLevel} must follow unless it throws. */
  public final void enterLevel(long levelStepCount) {
    if (++depth > MAX_DEPTH) {
      throw new IllegalArgumentException(
          "the script exceeds the limit of " + MAX_DEPTH + " nested calls or collections");
    }
    countSteps(levelStepCount);
  }

  public final void leaveLevel() {
    depth--;
  }

  final long getNowMillis() {
    return nowMillis;
  }

  final DocumentFields getDocument() {
    if (doc == null) {
      throw new IllegalArgumentException("the function is available only in a script with [doc]");
    }
    return doc;
  }

  /** Returns the result of {@code operation}, whose steps count in the run while it matches. */
  final <T> T applyMatcher(BoundedPattern pattern, String text, Function<Matcher, T> operation) {
    StepBudget budget = StepBudget.createShared(StepBudget.Origin.REQUEST);
    long startStepCount = stepCount;
    // A deeply nested match continues on another thread, so this does not read the CPU time.
    budget.setProgressListener(
        matchStepCount -> {
          stepCount = startStepCount + matchStepCount;
          checkStepLimit();
        });
    T result = pattern.applyMatcher(text, budget, operation);
    stepCount = startStepCount;
    countSteps(budget.getUsedStepCount());
    return result;
  }

  /** Returns what {@code parser} gives for {@code text}, which is usually equal in every run. */
  final <T> T parseOnce(Class<T> type, String text, Function<String, T> parser) {
    if (memoizedValues == null || memoizedValues.size() > MAX_MEMOIZED_COUNT) {
      memoizedValues = new HashMap<>();
    }
    countSteps(text.length());
    Object parsed = memoizedValues.get(text);
    if (!type.isInstance(parsed)) {
      parsed = parser.apply(StaticMethods.checkParsedText(this, text));
      memoizedValues.put(text, parsed);
    }
    return type.cast(parsed);
  }
}
