package wulan.coordinator.document;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.replication.protocol.WriteRequest;
import wulan.runtime.ShardId;
import wulan.state.index.IndexMetadata;

/** The items of one request that belong to one shard, with the state of their delivery. */
final class ShardBatch<I> {
  final ShardId shardId;
  final IndexMetadata index;
  final List<I> items = new ArrayList<>(1);

  /** The index of each item in the client's request. */
  final List<Integer> itemIndices = new ArrayList<>(1);

  /** The call that carries the current attempt; null between attempts and when finished. */
  PrimaryDispatch.@Nullable Call call;

  /**
   * The attempts whose former primaries can still report their outcomes, oldest first. No other
   * attempt that has ended since the first of them can have been executed.
   */
  final List<PrimaryDispatch.AbandonedAttempt> abandonedAttempts = new ArrayList<>(0);

  /** The primary term of the latest attempt; 0 before the first. */
  long primaryTerm;

  /** Whether an attempt has ended without telling if it was executed. */
  boolean possiblyExecuted;

  /** Whether the latest response has prepared the next attempt, which then follows at once. */
  boolean prepared;

  /** What every attempt of a write repeats; null before the first. */
  WriteRequest.@Nullable FirstAttempt firstAttempt;

  /** Why the latest attempt failed. */
  String lastProblem = "primary shard is not active";

  boolean finished;

  ShardBatch(ShardId shardId, IndexMetadata index) {
    this.shardId = shardId;
    this.index = index;
  }

  /** Names the shard in messages, as {@code [index][number]}. */
  String describeShard() {
    return "[" + index.name() + "][" + shardId.number() + "]";
  }
}
