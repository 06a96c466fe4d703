package wulan.state.backup;

import java.util.List;
import java.util.stream.Stream;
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
 * @param starts the latest snapshots that it has started, oldest first. A cluster that runs on a
 *     copy of this one's data directories has the same UUID and policy, but other starts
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
    @Since(3) List<Start> starts) {
  private static final int MAX_START_COUNT = 1024;

  /** The start of a scheduled snapshot. One with the run ID 0 marks when the recording began. */
  public record Start(long runId, long millis) {}

  /** Defines a policy that has started no snapshot. */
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
        List.of());
  }

  /** Returns whether it has started a snapshot of its name and cluster, or no longer knows. */
  public boolean hasStarted(long runId, long startMillis) {
    return starts.isEmpty()
        || startMillis <= starts.getFirst().millis
        || starts.stream().anyMatch(start -> start.runId == runId);
  }

  public SnapshotPolicy addStart(Start start) {
    List<Start> earlier = starts.isEmpty() ? List.of(new Start(0, lastStartMillis)) : starts;
    return withStarts(
        Stream.concat(earlier.stream(), Stream.of(start))
            .skip(Math.max(0, earlier.size() + 1 - MAX_START_COUNT))
            .toList());
  }

  public SnapshotPolicy withStarts(List<Start> newStarts) {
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
        newStarts);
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
        starts);
  }
}
