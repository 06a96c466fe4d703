package wulan.replication.write;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Cancellable;
import wulan.runtime.memory.MemoryBudget;

/**
 * The documents of one primary that {@link SlowScript}s have read. No other write changes such a
 * document until the script's item is resolved, so a busy document cannot make the script repeat
 * forever. Data loop only.
 *
 * <p>Invariant: a write holds at most one lock, that of its next item, and so waits for no other.
 */
final class DocumentLocks {
  private final Map<String, PendingWrite> ownersById = new HashMap<>();
  private final Map<String, Set<Runnable>> waitersById = new HashMap<>();

  private final Consumer<MemoryBudget.Reservation> memoryReleaser;

  /** {@code memoryReleaser} receives the {@link SlowScript#memory} of each discarded script. */
  DocumentLocks(Consumer<MemoryBudget.Reservation> memoryReleaser) {
    this.memoryReleaser = memoryReleaser;
  }

  /** Returns an immutable copy of the owner of each locked ID. */
  Map<String, PendingWrite> copyOwners() {
    return ownersById.isEmpty() ? Map.of() : Map.copyOf(ownersById);
  }

  /** Returns the ID of the next item of {@code write} if another write has locked it, or null. */
  @Nullable String findBlockingLock(PendingWrite write) {
    if (ownersById.isEmpty()
        || write.isExecuted()
        || write.knownResults[write.nextItemIndex] != null) {
      return null;
    }
    String id = write.request.items().get(write.nextItemIndex).id();
    return ownersById.getOrDefault(id, write) == write ? null : id;
  }

  /** Requires that no other write holds the lock of the document of {@code script}. */
  void acquireLock(PendingWrite write, SlowScript script) {
    discardScript(write);
    write.slowScript = script;
    ownersById.put(script.input.id(), write);
  }

  /** Releases the lock of {@code write}, if it has one, and discards the result of its script. */
  void releaseLock(PendingWrite write) {
    SlowScript script = write.slowScript;
    if (script != null) {
      discardScript(write);
      ownersById.remove(script.input.id());
      Set<Runnable> waiters = waitersById.remove(script.input.id());
      if (waiters != null) {
        waiters.forEach(Runnable::run);
      }
    }
  }

  private void discardScript(PendingWrite write) {
    SlowScript script = write.slowScript;
    write.slowScript = null;
    if (script != null && script.memory != null) {
      memoryReleaser.accept(script.memory);
    }
  }

  /**
   * Runs {@code action} once {@code id} is not locked, maybe inline. It must not use this object.
   */
  Cancellable awaitRelease(String id, Runnable action) {
    if (!ownersById.containsKey(id)) {
      action.run();
      return () -> {};
    }
    Set<Runnable> waiters = waitersById.computeIfAbsent(id, _ -> new LinkedHashSet<>());
    waiters.add(action);
    return () -> waiters.remove(action);
  }
}
