package wulan.runtime.memory;

/**
 * The heap that the calling thread's task holds until it returns, such as a compiled query or the
 * candidates of a sort. It counts in {@link MemoryBudgets#responses}. The account is bound to the
 * thread, so code that indexing shares with searches can report to it; indexing has none. {@link
 * HeapGuard} can stop the task at each reservation.
 */
public final class TaskMemory {
  /** A nested task replaces the reservation, which costs less than another binding. */
  private static final class Account {
    final HeapGuard guard;
    MemoryBudget.Reservation reservation;

    Account(HeapGuard guard, MemoryBudget.Reservation reservation) {
      this.guard = guard;
      this.reservation = reservation;
    }
  }

  private static final ScopedValue<Account> CURRENT = ScopedValue.newInstance();

  private TaskMemory() {}

  /** Runs {@code task} with an account of its own, which is released when it returns. */
  public static <T, X extends Throwable> T runTask(ScopedValue.CallableOp<T, X> task) throws X {
    MemoryBudgets memory = MemoryBudgets.getCurrent();
    try (MemoryBudget.Reservation reservation = memory.responses.createReservation()) {
      if (!CURRENT.isBound()) {
        return memory.guard.runTask(
            _ -> {},
            () -> ScopedValue.where(CURRENT, new Account(memory.guard, reservation)).call(task));
      }
      Account account = CURRENT.get();
      MemoryBudget.Reservation outerReservation = account.reservation;
      account.reservation = reservation;
      try {
        return task.call();
      } finally {
        account.reservation = outerReservation;
      }
    }
  }

  /** Runs {@code step} with the account of the current task, or else as a task of its own. */
  public static <T, X extends Throwable> T runStep(ScopedValue.CallableOp<T, X> step) throws X {
    return CURRENT.isBound() ? step.call() : runTask(step);
  }

  /** Returns what the current task has reserved, or 0 outside a task. */
  public static long getHeldBytes() {
    return CURRENT.isBound() ? CURRENT.get().reservation.getHeldBytes() : 0;
  }

  /** Lets {@link HeapGuard} stop the current task, for work that reserves nothing. */
  public static void checkHeap() {
    if (CURRENT.isBound()) {
      CURRENT.get().guard.checkTask();
    }
  }

  /** Counts {@code byteCount} before it is allocated, or throws a 429. A negative one releases. */
  public static void reserveBytes(long byteCount) {
    if (CURRENT.isBound()) {
      Account account = CURRENT.get();
      if (byteCount > 0) {
        account.guard.checkTask();
      }
      account.reservation.reserveBytes(byteCount);
    }
  }
}
