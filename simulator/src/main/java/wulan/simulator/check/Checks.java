package wulan.simulator.check;

import java.util.function.Supplier;

/** Fails a run. */
public final class Checks {
  private Checks() {}

  /** Throws an {@link AssertionError} with {@code message} unless {@code condition} holds. */
  public static void checkCondition(boolean condition, Supplier<String> message) {
    if (!condition) {
      throw new AssertionError(message.get());
    }
  }
}
