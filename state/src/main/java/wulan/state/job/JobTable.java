package wulan.state.job;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.PSortedMap;
import org.pcollections.PVector;
import org.pcollections.TreePMap;
import org.pcollections.TreePVector;
import wulan.runtime.IndexUuid;

/** The running jobs by ID, and the latest jobs that have ended, oldest first. */
public record JobTable(PSortedMap<Long, Job> running, PVector<Job> ended) {
  public static final JobTable EMPTY = new JobTable(TreePMap.empty(), TreePVector.empty());

  private static final int MAX_DETACHED_OUTCOME_COUNT = 1_000;

  /** A waiting client takes its outcome at once, so these are bounded apart from the others. */
  private static final int MAX_AWAITED_OUTCOME_COUNT = 100;

  private static final long MAX_ENDED_BYTES = 16 << 20;

  public @Nullable Job findJob(long id) {
    Job job = running.get(id);
    return job != null
        ? job
        : ended.stream().filter(each -> each.getId() == id).findFirst().orElse(null);
  }

  /** Returns a running job that reads or writes {@code index}, or null. */
  public @Nullable Job findUser(IndexUuid index) {
    return running.values().stream()
        .filter(
            job ->
                job.header().writtenIndices().contains(index)
                    || job.header().readIndices().contains(index))
        .findFirst()
        .orElse(null);
  }

  /** Returns the jobs in an order in which {@link #putJob} rebuilds this table. */
  public List<Job> listJobs() {
    return Stream.concat(ended.stream(), running.values().stream()).toList();
  }

  public JobTable putJob(Job job) {
    if (job.outcome() == null) {
      return new JobTable(running.plus(job.getId(), job), ended);
    }
    boolean detached = job.header().detached();
    List<Job> peers = ended.stream().filter(each -> each.header().detached() == detached).toList();
    boolean full =
        peers.size() >= (detached ? MAX_DETACHED_OUTCOME_COUNT : MAX_AWAITED_OUTCOME_COUNT);
    PVector<Job> retained = full ? ended.minus(peers.getFirst()) : ended;
    long byteCount = job.estimateBytes() + retained.stream().mapToLong(Job::estimateBytes).sum();
    while (byteCount > MAX_ENDED_BYTES && !retained.isEmpty()) {
      byteCount -= retained.getFirst().estimateBytes();
      retained = retained.minus(0);
    }
    return new JobTable(running.minus(job.getId()), retained.plus(job));
  }
}
