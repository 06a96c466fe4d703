package wulan.server.runtime;

import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;

/**
 * A pool's priority queue that wakes the thread which has been idle for the shortest time. The
 * JDK's queues wake the one that has been idle for longest, whose processor caches are coldest. It
 * also keeps spare threads idle while enough tasks are active.
 */
@SuppressWarnings("serial")
final class RecentThreadQueue extends PriorityBlockingQueue<Runnable> {
  private final Deque<Thread> idleThreads = new ConcurrentLinkedDeque<>();

  private final AtomicInteger activeCount = new AtomicInteger();
  private final int maxActiveCount;

  /** Concurrent starts can exceed {@code maxActiveCount} briefly. */
  RecentThreadQueue(int maxActiveCount) {
    this.maxActiveCount = maxActiveCount;
  }

  void addActiveTask() {
    activeCount.incrementAndGet();
  }

  /** The caller then takes the next task, or calls {@link #wakeThread}. */
  void removeActiveTask() {
    activeCount.decrementAndGet();
  }

  /** Returns whether a further task would start at once. */
  boolean hasIdleCapacity() {
    return activeCount.get() < maxActiveCount && isEmpty();
  }

  /** Wakes an idle thread if a task can start. */
  void wakeThread() {
    if (canStartTask()) {
      LockSupport.unpark(idleThreads.pollFirst());
    }
  }

  @Override
  public boolean offer(Runnable task) {
    super.offer(task);
    wakeThread();
    return true;
  }

  @Override
  public Runnable take() throws InterruptedException {
    Thread thread = Thread.currentThread();
    while (true) {
      Runnable task = activeCount.get() < maxActiveCount ? poll() : null;
      if (task != null) {
        return task;
      }
      idleThreads.addFirst(thread);
      if (!canStartTask()) {
        LockSupport.park(this);
      }
      idleThreads.remove(thread);
      if (Thread.interrupted()) {
        wakeThread();
        throw new InterruptedException();
      }
    }
  }

  private boolean canStartTask() {
    return activeCount.get() < maxActiveCount && !isEmpty();
  }
}
