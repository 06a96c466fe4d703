package wulan.runtime.regex;

import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The steps that regular expressions may still take on one text. A step is one read of a character
 * or one probe of {@link PatternProbes}, so the count is equal on every node. Not thread-safe.
 */
public final class StepBudget {
  /** Where a text comes from, which determines its steps. */
  public enum Origin {
    REQUEST(1, 500_000_000),
    /** A committed text, which a request can repeat without being charged for it. */
    STORED(10, 500_000_000),
    /** A committed text that a release without a limit of steps can have indexed. */
    STORED_WITHOUT_LIMIT(10, 20_000_000_000L),
    /**
     * Such a text whose analysis a primary has completed, which proves that it terminates. It has
     * no limit, except in {@link #createLimitedForText}.
     */
    VALIDATED(10, 20_000_000_000L);

    private final int factor;
    private final long maxScanStepCount;

    Origin(int factor, long maxScanStepCount) {
      this.factor = factor;
      this.maxScanStepCount = maxScanStepCount;
    }
  }

  private static final long BASE_STEP_COUNT = 50_000_000;
  private static final int STEPS_PER_CHARACTER = 64;

  /** The steps for each character that a match attempt at one start offset scans. */
  private static final int STEPS_PER_SCANNED_CHARACTER = 4;

  private static final ScopedValue<StepBudget> SHARED_BUDGET = ScopedValue.newInstance();
  private static final ScopedValue<Origin> ORIGIN = ScopedValue.newInstance();

  private final Origin origin;
  private final @Nullable StepBudget sharedBudget;
  private long remainingCount;
  private long ungrantedScanStepCount;
  private long usedStepCount;
  private boolean exceeded;
  private LongConsumer progressListener = _ -> {};

  private StepBudget(Origin origin, @Nullable StepBudget sharedBudget) {
    this.origin = origin;
    this.sharedBudget = sharedBudget;
    remainingCount = origin.factor * BASE_STEP_COUNT;
    ungrantedScanStepCount = origin.maxScanStepCount;
  }

  /** Returns the budget for one text in the calling thread's scope. */
  public static StepBudget createForText() {
    return new StepBudget(
        ORIGIN.orElse(Origin.REQUEST), SHARED_BUDGET.isBound() ? SHARED_BUDGET.get() : null);
  }

  /** As {@link #createForText}, for a pattern that primaries of earlier releases did not run. */
  public static StepBudget createLimitedForText() {
    StepBudget budget = createForText();
    return budget.origin == Origin.VALIDATED
        ? new StepBudget(Origin.STORED_WITHOUT_LIMIT, budget.sharedBudget)
        : budget;
  }

  /** Returns a budget for {@link #runInSharedScope}, with the steps of one text. */
  public static StepBudget createShared(Origin origin) {
    return new StepBudget(origin, null);
  }

  /** {@code listener} regularly gets the steps of the running match, and throws to stop it. */
  public void setProgressListener(LongConsumer listener) {
    progressListener = listener;
  }

  void reportProgress(long matchStepCount) {
    progressListener.accept(matchStepCount);
  }

  /** Runs {@code task}, all of whose texts are also charged to this budget. */
  public <T, X extends Throwable> T runInSharedScope(ScopedValue.CallableOp<T, X> task) throws X {
    return ScopedValue.where(SHARED_BUDGET, this).where(ORIGIN, origin).call(task);
  }

  /** Runs {@code task}, all of whose texts together also get the steps of one text. */
  public static <T> T runInRequestScope(Supplier<T> task) {
    return ScopedValue.where(SHARED_BUDGET, createShared(Origin.REQUEST)).call(task::get);
  }

  /** Runs {@code task} on committed texts of {@code origin}. */
  public static <T, X extends Throwable> T runInStoredScope(
      Origin origin, ScopedValue.CallableOp<T, X> task) throws X {
    return ScopedValue.where(ORIGIN, origin).call(task);
  }

  public static boolean isInStoredScope() {
    return ORIGIN.orElse(Origin.REQUEST) != Origin.REQUEST;
  }

  /** Returns whether a match was stopped at the limit of steps or of nested calls. */
  public boolean isExceeded() {
    return exceeded;
  }

  void markExceeded() {
    exceeded = true;
    if (sharedBudget != null) {
      sharedBudget.markExceeded();
    }
  }

  boolean isUnlimited() {
    return origin == Origin.VALIDATED && (sharedBudget == null || sharedBudget.isUnlimited());
  }

  /**
   * Adds the steps of a text, and returns the available steps. They include a scan of the pattern
   * from every start offset, which a list of alternatives needs. {@link
   * Origin#STORED_WITHOUT_LIMIT} adds such scans of the text, which a leading {@code .*} needs.
   */
  long addText(int textLength, int patternLength) {
    long scanLength =
        (long) patternLength + (origin == Origin.STORED_WITHOUT_LIMIT ? textLength : 0);
    long scanStepCount =
        STEPS_PER_SCANNED_CHARACTER
            * Math.min(
                ungrantedScanStepCount / STEPS_PER_SCANNED_CHARACTER, textLength * scanLength);
    ungrantedScanStepCount -= scanStepCount;
    remainingCount += scanStepCount + (long) origin.factor * STEPS_PER_CHARACTER * textLength;
    return sharedBudget == null
        ? remainingCount
        : Math.min(remainingCount, sharedBudget.addText(textLength, patternLength));
  }

  /**
   * Charges work of a token filter on {@code textLength} further characters, and returns whether it
   * is within the budget. Only the shared scope of a request has this limit, so that no replay
   * fails.
   */
  public boolean tryChargeFilter(long stepCount, int textLength) {
    if (sharedBudget == null || sharedBudget.origin != Origin.REQUEST) {
      return true;
    }
    boolean isWithinBudget = stepCount <= addText(textLength, 0);
    subtractSteps(stepCount);
    if (!isWithinBudget) {
      markExceeded();
    }
    return isWithinBudget;
  }

  /** Returns the steps of all matches so far. */
  public long getUsedStepCount() {
    return usedStepCount;
  }

  void subtractSteps(long stepCount) {
    usedStepCount += stepCount;
    remainingCount = Math.max(0, remainingCount - stepCount);
    if (sharedBudget != null) {
      sharedBudget.subtractSteps(stepCount);
    }
  }
}
