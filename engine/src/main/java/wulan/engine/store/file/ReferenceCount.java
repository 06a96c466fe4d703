package wulan.engine.store.file;

import java.util.concurrent.atomic.AtomicInteger;
import wulan.runtime.Invariants;

/** The references to a shared resource, of which its creator holds the first. Thread-safe. */
public final class ReferenceCount {
  private final AtomicInteger count = new AtomicInteger(1);
  private final Runnable releaseAction;

  /** {@code releaseAction} runs on the thread that releases the last reference. */
  public ReferenceCount(Runnable releaseAction) {
    this.releaseAction = releaseAction;
  }

  /** Adds a reference, unless the last one was already released. */
  public boolean tryRetain() {
    return count.getAndUpdate(value -> value == 0 ? 0 : value + 1) > 0;
  }

  /** Adds a reference; the caller already holds one. */
  public void retainReference() {
    Invariants.checkInvariant(tryRetain(), "the last reference was already released");
  }

  public void releaseReference() {
    if (count.decrementAndGet() == 0) {
      releaseAction.run();
    }
  }
}
