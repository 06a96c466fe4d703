package wulan.api.job;

/** The retries and the throttled time of a whole job, as its owner has counted them so far. */
public record JobDelays(int retryCount, long throttledMillis) {
  public static final JobDelays ZERO = new JobDelays(0, 0);

  public JobDelays computeMaximum(JobDelays other) {
    return new JobDelays(
        Math.max(retryCount, other.retryCount), Math.max(throttledMillis, other.throttledMillis));
  }
}
