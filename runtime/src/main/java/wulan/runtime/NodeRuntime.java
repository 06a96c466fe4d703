package wulan.runtime;

import java.io.UncheckedIOException;
import java.util.List;
import wulan.runtime.budget.BackgroundBudget;
import wulan.runtime.disk.Disk;
import wulan.runtime.disk.NodeFormat;
import wulan.runtime.memory.MemoryBudgets;
import wulan.runtime.network.Lane;
import wulan.runtime.task.BlockingExecutor;
import wulan.runtime.task.PriorityExecutor;
import wulan.runtime.task.Scheduler;

/**
 * Everything that a node's deterministic modules use of the outside world. Components are
 * constructed on one thread before any message is delivered; a constructor may register handlers
 * and read the disk, and starts its timers through {@link Scheduler#executeTask}.
 */
public interface NodeRuntime {
  /** The thread pools of a node. */
  enum Pool {
    /** Fsync of the WAL, the Raft log and small metadata files; never queues behind other work. */
    SYNC,
    /** Short tasks on the write path: lookups, validation, indexing and refresh. */
    WRITE,
    /** The same tasks for large bulk requests, at a low CPU priority. */
    IMPORT,
    /** Indexing and refresh of the few operations that searches wait for; never of a bulk load. */
    REFRESH,
    /** Shard searches. */
    SEARCH,
    /** Long tasks: opening, flushing and deleting shards, and encoding snapshots. */
    BACKGROUND,
    /** The reads and writes of snapshot repositories, at a low CPU priority. */
    REPOSITORY,
    /** The disk work of file copies, at a low CPU priority. */
    COPY,
    /** Parsing of large requests, and reduction and rendering of large responses. */
    REQUEST,
    /** Update scripts that are too slow for a batch of writes, at a low CPU priority. */
    SCRIPT
  }

  /** The name of the loop of {@link Lane.Kind#SEARCH} in {@link #listStalledComponents}. */
  String SEARCH_LOOP_NAME = "client loop";

  /** The time without a task from which that loop is stalled. */
  long SEARCH_LOOP_STALL_NANOS = Nanos.ofSeconds(5);

  NodeIdentity getIdentity();

  /** Returns how many times this data directory has been started, including this run. */
  long getBootCount();

  /** Returns the number of processors that this node may use. */
  int getProcessorCount();

  /** Returns the format version in which this node may write and send records. */
  NodeFormat getFormat();

  MemoryBudgets getMemory();

  Lane getLane(Lane.Kind kind);

  /** Returns the data directory. Each module uses its own subdirectory. */
  Disk getDisk();

  /** Returns an executor that runs tasks in {@code pool} and callbacks on {@code callbackLoop}. */
  BlockingExecutor getExecutor(Pool pool, Scheduler callbackLoop);

  /**
   * As {@link #getExecutor}, for tasks that usually take under a millisecond. The thread of {@code
   * callbackLoop} may run them between two iterations of that loop.
   */
  default BlockingExecutor getShortTaskExecutor(Pool pool, Scheduler callbackLoop) {
    return getExecutor(pool, callbackLoop);
  }

  /** Returns the executor of {@link Pool#SEARCH}, with callbacks on the loop of the search lane. */
  PriorityExecutor getSearchExecutor();

  /** Returns the budget that all background work of this node shares. */
  BackgroundBudget getBackgroundBudget();

  /**
   * Returns the names of the parts of this process that have stopped, in a fixed order: calls on
   * store files that do not return, and loops that start no task. Overload adds none. The control,
   * data and state loops and the WAL are omitted, because the heartbeats cover them. Thread-safe.
   */
  List<String> listStalledComponents();

  /**
   * Stops the node as a crash would, for example after a failed fsync. Callable from any thread.
   */
  void haltNode(String reason);

  /**
   * Calls {@link NodeFormat#raiseVersion}. If the version cannot be stored, halts the node and
   * returns false.
   */
  default boolean raiseFormatVersion(long clusterUuid, int version) {
    try {
      getFormat().raiseVersion(clusterUuid, version);
      return true;
    } catch (UncheckedIOException exception) {
      haltNode("cannot store format version " + version + ": " + exception.getCause());
      return false;
    }
  }
}
