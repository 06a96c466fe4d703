package wulan.master.allocation;

import org.jspecify.annotations.Nullable;

/** What one shard needs from the allocator next. */
sealed interface ShardDemand {
  /** Nothing, until the shard or one of its nodes changes. */
  record Satisfied() implements ShardDemand {}

  /** A copy cannot be added because of {@code reason}, until the shard or the settings change. */
  record Blocked(String decision, String reason) implements ShardDemand {}

  /** A copy will be added at {@code dueNanos}. */
  record Deferred(long dueNanos, String decision, String reason) implements ShardDemand {}

  /**
   * A copy is needed now.
   *
   * @param priority lower values recover first
   */
  record AddCopy(TrackedShard.@Nullable Copy replacedCopy, int priority) implements ShardDemand {}

  /** The primary is not needed, and is retired once the active {@code successor} has its role. */
  record ReplacePrimary(TrackedShard.Copy successor) implements ShardDemand {}

  /** {@code copy} is not needed. */
  record RetireCopy(TrackedShard.Copy copy) implements ShardDemand {}
}
