package wulan.api.job;

/**
 * The outcomes of a job's writes.
 *
 * @param noopCount the matches whose document no longer matched on the primary
 * @param failedCount the failures other than version conflicts
 */
public record JobCounts(
    long createdCount,
    long updatedCount,
    long deletedCount,
    long noopCount,
    long conflictCount,
    long failedCount) {
  public static final JobCounts ZERO = new JobCounts(0, 0, 0, 0, 0, 0);

  public JobCounts addCounts(JobCounts other) {
    return new JobCounts(
        createdCount + other.createdCount,
        updatedCount + other.updatedCount,
        deletedCount + other.deletedCount,
        noopCount + other.noopCount,
        conflictCount + other.conflictCount,
        failedCount + other.failedCount);
  }

  public JobCounts subtractCounts(JobCounts other) {
    return new JobCounts(
        createdCount - other.createdCount,
        updatedCount - other.updatedCount,
        deletedCount - other.deletedCount,
        noopCount - other.noopCount,
        conflictCount - other.conflictCount,
        failedCount - other.failedCount);
  }

  public long countWritten() {
    return createdCount + updatedCount + deletedCount;
  }

  public long countProcessed() {
    return countWritten() + noopCount + conflictCount + failedCount;
  }
}
