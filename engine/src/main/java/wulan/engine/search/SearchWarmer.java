package wulan.engine.search;

import java.io.IOException;
import java.lang.ref.SoftReference;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.engineapi.search.NodeSearcher;
import wulan.engineapi.search.ShardSearchRequest;
import wulan.runtime.IndexUuid;
import wulan.runtime.Nanos;
import wulan.runtime.ShardId;
import wulan.runtime.WulanException;
import wulan.state.index.IndexMetadata;

/**
 * Loads the searched blocks of a copy that does not serve yet, by running a sample of the node's
 * recent searches of its index on it. Thread-safe.
 */
final class SearchWarmer {
  private static final Logger LOG = LoggerFactory.getLogger(SearchWarmer.class);
  private static final int SAMPLE_COUNT = 1024;

  /** One in this many searches replaces a sample. */
  private static final int REPLACEMENT_INTERVAL = 16;

  private static final long TIMEOUT_NANOS = Nanos.ofSeconds(1);

  private record Sample(IndexUuid index, ShardSearchRequest job) {}

  /** Soft references, because a search can be megabytes long. */
  private final AtomicReferenceArray<@Nullable SoftReference<Sample>> samples =
      new AtomicReferenceArray<>(SAMPLE_COUNT);

  void recordSearch(IndexUuid index, ShardSearchRequest job) {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    int slot = random.nextInt(SAMPLE_COUNT);
    if (samples.get(slot) == null || random.nextInt(REPLACEMENT_INTERVAL) == 0) {
      samples.set(slot, new SoftReference<>(new Sample(index, job)));
    }
  }

  /** Blocks for at most about a second, and stops at the first search that fails. */
  void warmCopy(NodeSearcher searcher, ShardId shardId, IndexMetadata index) {
    List<ShardSearchRequest> jobs = listJobs(index.uuid());
    NodeSearcher.ShardReader reader = jobs.isEmpty() ? null : searcher.acquireReader(shardId);
    if (reader == null) {
      return;
    }
    long deadlineNanos = System.nanoTime() + TIMEOUT_NANOS;
    Runnable checkDeadline =
        () -> {
          if (System.nanoTime() - deadlineNanos > 0) {
            throw new WulanException(504, "timeout_exception", "the warm-up has timed out");
          }
        };
    List<NodeSearcher.Shard> shards =
        List.of(new NodeSearcher.Shard(0, shardId, index, null, reader));
    try {
      for (ShardSearchRequest job : jobs) {
        searcher.searchShards(job, shards, checkDeadline);
      }
    } catch (IOException | RuntimeException exception) {
      LOG.debug("the warm-up of shard {} has stopped: {}", shardId, exception.toString());
    } finally {
      reader.releaseReference();
    }
  }

  private List<ShardSearchRequest> listJobs(IndexUuid index) {
    List<ShardSearchRequest> jobs = new ArrayList<>();
    for (int slot = 0; slot < SAMPLE_COUNT; slot++) {
      SoftReference<Sample> reference = samples.get(slot);
      Sample sample = reference == null ? null : reference.get();
      if (sample != null && sample.index.equals(index)) {
        jobs.add(sample.job);
      }
    }
    return jobs;
  }
}
