package wulan.runtime.memory;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Divides a capacity among holders that are not known in advance, such as indices. A holder can
 * have {@code shareFactor} times what is still free. One holder therefore leaves {@code 1 /
 * (shareFactor + 1)} of the capacity to the others, and any number of holders leave some.
 * Thread-safe.
 *
 * @param <K> identifies a holder
 */
public final class FairShares<K> {
  /** An amount that a holder has. Closing it again has no effect. */
  public final class Claim implements AutoCloseable {
    private final K holder;
    private long amount;

    private Claim(K holder, long amount) {
      this.holder = holder;
      this.amount = amount;
    }

    @Override
    public void close() {
      synchronized (FairShares.this) {
        addAmount(holder, -amount);
        amount = 0;
      }
    }
  }

  private final LongSupplier capacity;
  private final int shareFactor;

  /** Has no entry whose value is 0. */
  private final Map<K, Long> heldAmounts = new HashMap<>();

  private long totalAmount;

  /** With a {@code shareFactor} of 2 or more, any one amount fits while nothing else is held. */
  public FairShares(LongSupplier capacity, int shareFactor) {
    this.capacity = capacity;
    this.shareFactor = shareFactor;
  }

  /** Returns whether {@code holder} stays within its share with {@code amount} more. */
  public synchronized boolean hasCapacity(K holder, long amount) {
    long countedAmount = countAmount(amount);
    return (getHeldAmount(holder) + countedAmount) / shareFactor
        < capacity.getAsLong() - totalAmount - countedAmount;
  }

  /** Adds {@code amount} to {@code holder}, even beyond its share. */
  public synchronized Claim claimAmount(K holder, long amount) {
    long countedAmount = countAmount(amount);
    addAmount(holder, countedAmount);
    return new Claim(holder, countedAmount);
  }

  public synchronized long getHeldAmount(K holder) {
    return heldAmounts.getOrDefault(holder, 0L);
  }

  /** One amount counts as half of the capacity at most. */
  private long countAmount(long amount) {
    return Math.min(amount, capacity.getAsLong() / 2);
  }

  private void addAmount(K holder, long amount) {
    if (amount != 0) {
      totalAmount += amount;
      heldAmounts.merge(holder, amount, (held, added) -> held + added == 0 ? null : held + added);
    }
  }
}
