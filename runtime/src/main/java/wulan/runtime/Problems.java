package wulan.runtime;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Collects the refusals of independent checks, so that one error names them all. Single use. */
public final class Problems {
  /** Further checks are not run, which bounds the time and the length of the error. */
  private static final int MAX_PROBLEM_COUNT = 50;

  private final Map<String, WulanException> refusalsByReason = new LinkedHashMap<>();

  /** Runs {@code check}, and returns whether it has passed. */
  public boolean runCheck(Runnable check) {
    return computeValue(
            () -> {
              check.run();
              return Unit.INSTANCE;
            })
        != null;
  }

  /** Returns the result of {@code computation}, or null after recording its refusal. */
  public <T> @Nullable T computeValue(Supplier<T> computation) {
    if (refusalsByReason.size() >= MAX_PROBLEM_COUNT) {
      throwIfAny();
    }
    try {
      return computation.get();
    } catch (WulanException refusal) {
      refusalsByReason.putIfAbsent(refusal.getFailure().reason(), refusal);
      return null;
    }
  }

  public boolean isEmpty() {
    return refusalsByReason.isEmpty();
  }

  /** Throws the first refusal, with the reasons of the others appended to its own. */
  public void throwIfAny() {
    if (isEmpty()) {
      return;
    }
    WulanException first = refusalsByReason.values().iterator().next();
    throw refusalsByReason.size() == 1
        ? first
        : first.getFailure().withReason(String.join("; ", refusalsByReason.keySet())).toException();
  }
}
