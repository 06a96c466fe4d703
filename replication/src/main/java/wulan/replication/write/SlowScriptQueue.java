package wulan.replication.write;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.atomic.AtomicReference;
import wulan.runtime.Callback;
import wulan.runtime.IndexUuid;
import wulan.runtime.Unit;
import wulan.runtime.task.BlockingExecutor;

/**
 * Runs the {@link SlowScript}s of a node, in round-robin order of their indices. A task of the pool
 * chooses its script only when it starts, so the queue of one index does not delay another index.
 */
public final class SlowScriptQueue {
  private record Entry(Runnable run, Runnable onEnd) {}

  private final BlockingExecutor executor;

  /** Has no empty queue, and one entry for each task that has not started. Guarded by this. */
  private final SequencedMap<IndexUuid, Deque<Entry>> entriesByIndex = new LinkedHashMap<>();

  public SlowScriptQueue(BlockingExecutor executor) {
    this.executor = executor;
  }

  /** {@code onEnd} runs on the data loop, also if the pool has refused to start {@code run}. */
  void submitScript(IndexUuid index, Runnable run, Runnable onEnd) {
    synchronized (this) {
      entriesByIndex.computeIfAbsent(index, _ -> new ArrayDeque<>()).add(new Entry(run, onEnd));
    }
    AtomicReference<Entry> started = new AtomicReference<>();
    Runnable finish =
        () -> {
          Entry entry = started.get();
          (entry != null ? entry : takeNextEntry()).onEnd.run();
        };
    executor.submitTask(
        () -> {
          Entry entry = takeNextEntry();
          started.set(entry);
          entry.run.run();
          return Unit.INSTANCE;
        },
        Callback.createCallback(_ -> finish.run(), _ -> finish.run()));
  }

  private synchronized Entry takeNextEntry() {
    Map.Entry<IndexUuid, Deque<Entry>> first = requireNonNull(entriesByIndex.pollFirstEntry());
    Entry entry = first.getValue().remove();
    if (!first.getValue().isEmpty()) {
      entriesByIndex.put(first.getKey(), first.getValue());
    }
    return entry;
  }
}
