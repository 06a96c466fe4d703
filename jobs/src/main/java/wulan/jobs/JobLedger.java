package wulan.jobs;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import wulan.api.job.ItemFailure;
import wulan.api.job.JobCounts;
import wulan.api.job.JobCursor;
import wulan.api.job.JobPosition;

/**
 * What the owner of a job knows of its streams: their positions, counts and failures. The shards'
 * cursors are the durable record, from which all of it can be rebuilt. Data loop only.
 */
final class JobLedger {
  private static final int MAX_FAILURE_COUNT = 100;

  private record CursorKey(int streamIndex, int shardNumber) {}

  private final boolean proceedsOnConflict;
  private final int sliceCount;
  private final int maxFailureCount;
  private final JobPosition[] positions;
  private final JobCounts[] streamCounts;
  private final Map<CursorKey, JobCounts> countsByCursor = new HashMap<>();
  private final List<ItemFailure> failures = new ArrayList<>();
  private @Nullable ItemFailure storedFailure;
  private JobCounts totalCounts = JobCounts.ZERO;

  JobLedger(DocumentJob job) {
    proceedsOnConflict = job.parameters().proceedsOnConflict();
    sliceCount = job.parameters().sliceCount();
    maxFailureCount = Math.min(MAX_FAILURE_COUNT, job.parameters().batchSize());
    positions = new JobPosition[job.streams().size()];
    streamCounts = new JobCounts[positions.length];
    Arrays.fill(positions, JobPosition.START);
    Arrays.fill(streamCounts, JobCounts.ZERO);
  }

  void recordBatch(int streamIndex, JobMessages.BatchResult result) {
    positions[streamIndex] = positions[streamIndex].advanceTo(result.end());
    result.cursors().forEach(this::recordCursor);
    result.failures().stream()
        .filter(this::endsJob)
        .limit(maxFailureCount - failures.size())
        .forEach(failures::add);
  }

  void recordCursor(int shardNumber, JobCursor cursor) {
    int streamIndex = cursor.streamIndex();
    positions[streamIndex] = positions[streamIndex].advanceTo(cursor.confirmed());
    JobCounts previous =
        countsByCursor.put(new CursorKey(streamIndex, shardNumber), cursor.counts());
    JobCounts change = cursor.counts().subtractCounts(requireNonNullElse(previous, JobCounts.ZERO));
    streamCounts[streamIndex] = streamCounts[streamIndex].addCounts(change);
    totalCounts = totalCounts.addCounts(change);
    ItemFailure failure = cursor.failure();
    if (storedFailure == null && failure != null && endsJob(failure)) {
      storedFailure = failure;
    }
  }

  /** Returns the position up to which every shard has executed the writes of a stream. */
  JobPosition getPosition(int streamIndex) {
    return positions[streamIndex];
  }

  JobCounts getStreamCounts(int streamIndex) {
    return streamCounts[streamIndex];
  }

  JobCounts getTotalCounts() {
    return totalCounts;
  }

  /** A slice is every {@code sliceCount}th stream. */
  List<JobCounts> listSliceCounts() {
    List<JobCounts> slices = new ArrayList<>(Collections.nCopies(sliceCount, JobCounts.ZERO));
    for (int i = 0; i < streamCounts.length; i++) {
      slices.set(i % sliceCount, slices.get(i % sliceCount).addCounts(streamCounts[i]));
    }
    return slices;
  }

  /** Returns the failed writes that end the job. A lost response leaves only the cursor's. */
  List<ItemFailure> listFailures() {
    return failures.isEmpty() && storedFailure != null ? List.of(storedFailure) : failures;
  }

  private boolean endsJob(ItemFailure failure) {
    return !proceedsOnConflict || !failure.isConflict();
  }
}
