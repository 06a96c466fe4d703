package wulan.runtime.budget;

import java.util.Arrays;
import wulan.runtime.Nanos;

/**
 * A token bucket whose rate goes to the {@link WorkClass}es in the order of their priority, after
 * each has received a minimum share. A class may work while it has no debt, and is charged for the
 * units that it then uses. Debts are in units and not in time, so a changed rate applies at once.
 * Not thread-safe.
 */
public final class PriorityBucket {
  /** The part of the rate that a class receives whatever the other classes use. */
  public static final double MIN_SHARE = 1.0 / 32;

  /** A class keeps the tokens of this much time, so that late timers do not lower its rate. */
  private static final long MAX_BURST_NANOS = Nanos.ofMillis(20);

  /** Urgent work can exceed the rate. It then delays the lower classes for this long after it. */
  private static final long MAX_URGENT_DEBT_NANOS = Nanos.ofSeconds(1);

  private static final long MIN_DELAY_NANOS = Nanos.ofMillis(1);

  /** By the ordinal of the class. A negative debt is a credit. */
  private final double[] debts = new double[WorkClass.values().length];

  private double unitsPerNano;
  private long lastRefillNanos;

  /** Sets the rate from {@code nowNanos} on. A rate of 0 is no limit, and cancels all debts. */
  public void setRate(long nowNanos, long unitsPerSecond) {
    refillTokens(nowNanos);
    unitsPerNano = unitsPerSecond / 1e9;
    Arrays.setAll(
        debts,
        index -> unitsPerNano == 0 ? 0 : Math.max(debts[index], -unitsPerNano * MAX_BURST_NANOS));
  }

  public void chargeUnits(long nowNanos, WorkClass workClass, long units) {
    refillTokens(nowNanos);
    if (unitsPerNano > 0) {
      debts[workClass.ordinal()] =
          Math.min(
              debts[workClass.ordinal()] + units,
              workClass == WorkClass.URGENT
                  ? unitsPerNano * MAX_URGENT_DEBT_NANOS
                  : Double.MAX_VALUE);
    }
  }

  /** Returns 0 if {@code workClass} may work now, and otherwise the time until it asks again. */
  public long computeDelayNanos(long nowNanos, WorkClass workClass) {
    refillTokens(nowNanos);
    double debt = debts[workClass.ordinal()];
    if (debt <= 0 || workClass == WorkClass.URGENT) {
      return 0;
    }
    double maxShare = workClass == WorkClass.SCRUB ? MIN_SHARE : 1;
    return Math.max(MIN_DELAY_NANOS, 1 + (long) (debt / unitsPerNano / maxShare));
  }

  private void refillTokens(long nowNanos) {
    double tokens = unitsPerNano * (nowNanos - lastRefillNanos);
    lastRefillNanos = nowNanos;
    double surplus = tokens;
    for (int index = 0; index < debts.length; index++) {
      surplus -= reduceDebt(index, tokens * MIN_SHARE);
    }
    for (int index = 0; index < WorkClass.SCRUB.ordinal(); index++) {
      surplus -= reduceDebt(index, surplus);
    }
  }

  /** Returns how many of {@code maxTokens} the class with the ordinal {@code index} has taken. */
  private double reduceDebt(int index, double maxTokens) {
    double tokens = Math.max(0, Math.min(maxTokens, debts[index] + unitsPerNano * MAX_BURST_NANOS));
    debts[index] -= tokens;
    return tokens;
  }
}
