package wulan.simulation;

import java.util.random.RandomGenerator;

/**
 * The virtual time that the tasks of a machine take. A loop runs one task at a time, so its queue
 * grows while tasks arrive faster than that.
 *
 * @param taskNanos the mean time of a task in a warm process
 * @param maxWakeUpNanos the longest wait of an idle thread for a core
 * @param coldFactor how many times longer a task takes in a process that has just started
 * @param warmUpNanos the age of a process at which that factor has fallen to 1
 */
public record CpuModel(long taskNanos, long maxWakeUpNanos, double coldFactor, long warmUpNanos) {
  /** Tasks take no time. */
  public static final CpuModel FREE = createStarved(0, 0);

  /** Describes a warm process that competes for its cores. */
  public static CpuModel createStarved(long taskNanos, long maxWakeUpNanos) {
    return new CpuModel(taskNanos, maxWakeUpNanos, 1, 1);
  }

  boolean isFree() {
    return taskNanos == 0 && maxWakeUpNanos == 0;
  }

  long drawTaskNanos(RandomGenerator random, long processAgeNanos) {
    double coldShare = Math.max(0, 1 - (double) processAgeNanos / warmUpNanos);
    return (long) (random.nextLong(2 * taskNanos + 1) * (1 + (coldFactor - 1) * coldShare));
  }

  long drawWakeUpNanos(RandomGenerator random) {
    return random.nextLong(maxWakeUpNanos + 1);
  }
}
