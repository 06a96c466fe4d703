package wulan.runtime.task;

/**
 * Counts the ticks of one loop in which another loop, which has a timer of at most the same
 * interval, has started no task. A pause of the whole process adds no tick. The first loop only.
 */
public final class LoopStallCounter {
  private final Scheduler watchedLoop;
  private long observedTaskCount;
  private int stalledTickCount;

  public LoopStallCounter(Scheduler watchedLoop) {
    this.watchedLoop = watchedLoop;
  }

  public void handleTick() {
    long taskCount = watchedLoop.getStartedTaskCount();
    stalledTickCount = taskCount == observedTaskCount ? stalledTickCount + 1 : 0;
    observedTaskCount = taskCount;
  }

  public int getStalledTickCount() {
    return stalledTickCount;
  }
}
