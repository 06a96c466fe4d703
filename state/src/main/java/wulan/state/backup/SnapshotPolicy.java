package wulan.state.backup;

import org.jspecify.annotations.Nullable;

/**
 * A schedule of snapshots, and their retention.
 *
 * @param cron five fields in Unix syntax, which are evaluated in {@code timeZone}
 * @param minCount the number of successful snapshots that is kept at any age
 * @param maxAgeMillis the age at which a snapshot is deleted, or {@link Long#MAX_VALUE}
 * @param lastStartMillis the wall time of the last scheduled start, or of the policy's definition
 * @param lastFailure why the last scheduled snapshot failed, or null if it did not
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
    @Nullable String lastFailure) {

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
        failure);
  }
}
