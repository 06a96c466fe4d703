package wulan.state.backup;

import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.runtime.codec.Since;

/**
 * A schedule of snapshots, and their retention.
 *
 * @param cron five fields in Unix syntax, which are evaluated in {@code timeZone}
 * @param minCount the number of successful snapshots that is kept at any age
 * @param maxAgeMillis the age at which a snapshot is deleted, or {@link Long#MAX_VALUE}
 * @param lastStartMillis the wall time of the last scheduled start, or of the policy's definition
 * @param lastFailure why the last scheduled snapshot failed, or null if it did not
 * @param starts read only by release 0.3.0. Each start clears it, so that after a rollback that
 *     release takes no snapshot of this one for another cluster's
 * @param lastSuccessMillis the start of the last complete snapshot since the policy's definition,
 *     or 0
 */
public record SnapshotPolicy(
    String name,
    String description,
    SnapshotSpec spec,
    String cron,
    String timeZone,
    int minCount,
    int maxCount,
    long maxAgeMillis,
    long lastStartMillis,
    @Nullable String lastFailure,
    @Since(3) List<Start> starts,
    @Since(4) long lastSuccessMillis) {
  /** An element of {@link #starts}. */
  public record Start(long runId, long millis) {}

  public SnapshotPolicy(
      String name,
      String description,
      SnapshotSpec spec,
      String cron,
      String timeZone,
      int minCount,
      int maxCount,
      long maxAgeMillis,
      long lastStartMillis,
      @Nullable String lastFailure) {
    this(
        name,
        description,
        spec,
        cron,
        timeZone,
        minCount,
        maxCount,
        maxAgeMillis,
        lastStartMillis,
        lastFailure,
        List.of(),
        0);
  }

  public SnapshotPolicy withLastStart(long startMillis, @Nullable String failure) {
    return new SnapshotPolicy(
        name,
        description,
        spec,
        cron,
        timeZone,
        minCount,
        maxCount,
        maxAgeMillis,
        startMillis,
        failure,
        List.of(),
        lastSuccessMillis);
  }

  public SnapshotPolicy withLastSuccess(long startMillis) {
    return new SnapshotPolicy(
        name,
        description,
        spec,
        cron,
        timeZone,
        minCount,
        maxCount,
        maxAgeMillis,
        lastStartMillis,
        lastFailure,
        starts,
        startMillis);
  }
}
