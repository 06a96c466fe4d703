package wulan.runtime.regex;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The steps that regular expressions may still take on one text. A step is one read of a character
 * or one probe of {@link PatternProbes}, so the count is equal on every node. Not thread-safe.
 */
public final class StepBudget {
  static final long BASE_STEP_COUNT = 50_000_000;
  static final int STEPS_PER_CHARACTER = 64;

  /** Stored text can predate the limit, so it gets this multiple of a request's steps. */
  private static final int STORED_TEXT_FACTOR = 10;

  private static final ScopedValue<StepBudget> REQUEST_BUDGET = ScopedValue.newInstance();
  private static final ScopedValue<Boolean> STORED_TEXT = ScopedValue.newInstance();

  private final int factor;
  private final @Nullable StepBudget requestBudget;
  private long remainingCount;

  private StepBudget(int factor, @Nullable StepBudget requestBudget) {
    this.factor = factor;
    this.requestBudget = requestBudget;
    remainingCount = factor * BASE_STEP_COUNT;
  }

  /** Returns the budget for one text in the calling thread's scope. */
  public static StepBudget createForText() {
    return new StepBudget(
        isInStoredScope() ? STORED_TEXT_FACTOR : 1,
        REQUEST_BUDGET.isBound() ? REQUEST_BUDGET.get() : null);
  }

  /** Runs {@code task}, all of whose texts together also get the steps of one text. */
  public static <T> T runInRequestScope(Supplier<T> task) {
    return ScopedValue.where(REQUEST_BUDGET, new StepBudget(1, null)).call(task::get);
  }

  /** Runs {@code task} on text that is already committed. */
  public static <T, X extends Throwable> T runInStoredScope(ScopedValue.CallableOp<T, X> task)
      throws X {
    return ScopedValue.where(STORED_TEXT, true).call(task);
  }

  public static boolean isInStoredScope() {
    return STORED_TEXT.isBound();
  }

  /** Adds the steps of {@code characterCount} characters, and returns the available steps. */
  long addCharacters(int characterCount) {
    remainingCount += (long) factor * STEPS_PER_CHARACTER * characterCount;
    return requestBudget == null
        ? remainingCount
        : Math.min(remainingCount, requestBudget.addCharacters(characterCount));
  }

  void subtractSteps(long stepCount) {
    remainingCount = Math.max(0, remainingCount - stepCount);
    if (requestBudget != null) {
      requestBudget.subtractSteps(stepCount);
    }
  }
}
