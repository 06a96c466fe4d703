package wulan.server.runtime;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.util.concurrent.locks.LockSupport;
import javax.management.JMException;
import javax.management.ObjectName;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.runtime.Nanos;
import wulan.runtime.memory.HeapGuard;

/** The heap of this JVM, and the thread that lets a {@link HeapGuard} check it. */
public final class HeapMonitor implements HeapGuard.Heap {
  private static final Logger LOG = LoggerFactory.getLogger(HeapMonitor.class);
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private static final long MIN_INTERVAL_NANOS = Nanos.ofMillis(1);
  private static final long MAX_INTERVAL_NANOS = Nanos.ofMillis(10);
  private static final long IDLE_INTERVAL_NANOS = Nanos.ofMillis(100);

  /** The monitor is idle after this many checks in a row without a task. */
  private static final int IDLE_CHECK_COUNT = 100;

  /** The interval ends before threads that allocate at this rate can have filled the heap. */
  private static final int MAX_BYTES_PER_NANOSECOND = 4;

  /** Only the old generation supports a threshold. */
  private final MemoryPoolMXBean oldGeneration =
      ManagementFactory.getMemoryPoolMXBeans().stream()
          .filter(pool -> pool.getType() == MemoryType.HEAP && pool.isUsageThresholdSupported())
          .reduce((_, last) -> last)
          .orElseThrow();

  private final long capacityBytes =
      oldGeneration.getUsage().getMax() > 0
          ? oldGeneration.getUsage().getMax()
          : Runtime.getRuntime().maxMemory();
  private final HeapGuard guard;
  private final Thread thread;
  private volatile boolean idle;

  HeapMonitor(HeapGuard guard) {
    this.guard = guard;
    thread = Thread.ofPlatform().name("heap-monitor").daemon().unstarted(this::runChecks);
  }

  /** Guards the heap for the rest of the process, which must run no other node. */
  public static void startMonitor(HeapGuard guard) {
    OutOfMemoryHook.installHook();
    HeapMonitor monitor = new HeapMonitor(guard);
    guard.attachHeap(monitor);
    monitor.thread.start();
  }

  @Override
  public long getCapacityBytes() {
    return capacityBytes;
  }

  @Override
  public long getTenuredBytes() {
    return oldGeneration.getUsage().getUsed();
  }

  /**
   * With the node's options, G1 marks concurrently, and frees the regions without a live object.
   */
  @Override
  public void collectGarbage() {
    // The first call is slow, and would let the heap change between its check and its compaction.
    var _ = ManagementFactory.getPlatformMBeanServer();
    System.gc();
  }

  /** A class histogram starts with a full collection, whatever {@link System#gc} is set to do. */
  @Override
  public void compactHeap() {
    try {
      ManagementFactory.getPlatformMBeanServer()
          .invoke(
              new ObjectName("com.sun.management:type=DiagnosticCommand"),
              "gcClassHistogram",
              new Object[] {new String[0]},
              new String[] {String[].class.getName()});
    } catch (JMException exception) {
      LOG.warn("cannot compact the heap: {}", exception.toString());
    }
  }

  @Override
  public long getAllocatedBytes(Thread taskThread) {
    return taskThread == Thread.currentThread()
        ? THREADS.getCurrentThreadAllocatedBytes()
        : THREADS.getThreadAllocatedBytes(taskThread.threadId());
  }

  @Override
  public void recordTaskStart() {
    if (idle) {
      idle = false;
      LockSupport.unpark(thread);
    }
  }

  private void runChecks() {
    Runtime runtime = Runtime.getRuntime();
    int emptyCheckCount = 0;
    while (true) {
      emptyCheckCount = guard.checkHeap(System.nanoTime()) ? 0 : emptyCheckCount + 1;
      if (emptyCheckCount < IDLE_CHECK_COUNT) {
        long freeBytes = runtime.maxMemory() - runtime.totalMemory() + runtime.freeMemory();
        LockSupport.parkNanos(
            Math.clamp(
                freeBytes / MAX_BYTES_PER_NANOSECOND, MIN_INTERVAL_NANOS, MAX_INTERVAL_NANOS));
      } else {
        idle = true;
        LockSupport.parkNanos(IDLE_INTERVAL_NANOS);
        emptyCheckCount = idle ? IDLE_CHECK_COUNT : 0;
        idle = false;
      }
    }
  }
}
