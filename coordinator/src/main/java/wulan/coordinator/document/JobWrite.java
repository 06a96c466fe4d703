package wulan.coordinator.document;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import wulan.api.job.ItemFailure;
import wulan.api.job.JobCursor;
import wulan.api.job.JobDelays;
import wulan.api.job.JobPosition;
import wulan.api.job.JobScript;
import wulan.api.write.WriteFilter;
import wulan.api.write.WriteItem;
import wulan.replication.protocol.ResolvedAliases;
import wulan.runtime.ShardId;
import wulan.state.index.IndexMetadata;

/**
 * The writes of one batch of a job's stream. Each takes effect once, however often it is sent.
 *
 * @param startCount see {@link WriteItem.AdvanceCursor#startCount}
 * @param confirmed see {@link JobCursor#confirmed}
 * @param items in ascending order of position
 * @param aliases null if the job names the index itself
 */
public record JobWrite(
    IndexMetadata index,
    long jobId,
    int startCount,
    int streamIndex,
    JobPosition confirmed,
    List<Item> items,
    @Nullable WriteFilter filter,
    int requiredCopyCount,
    @Nullable JobDelays delays,
    @Nullable ShardId source,
    @Nullable JobScript script,
    @Nullable ResolvedAliases aliases) {
  /**
   * The detail of a retryable failure that counts the items left, if a shard has written others.
   */
  public static final String REMAINING_ITEMS = "remaining_items";

  /** {@code seqNo} is the position of {@code write}, or -1 if its ID is. */
  public record Item(int shardNumber, long seqNo, WriteItem write) {}

  /** The cursors of the written shards by shard number, and the failures among the new outcomes. */
  public record Result(Map<Integer, JobCursor> cursors, List<ItemFailure> failures) {}
}
