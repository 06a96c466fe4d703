package wulan.replication;

import java.util.List;
import wulan.replication.StreamMessage.Header;
import wulan.replication.log.TermHistory;
import wulan.runtime.ByteChunk;
import wulan.runtime.Message;
import wulan.runtime.Request;
import wulan.runtime.ShardId;
import wulan.runtime.codec.Since;
import wulan.runtime.codec.TypeId;

/**
 * The requests by which a copy that the WAL cannot supply pulls a primary's changes or files, over
 * the recovery lane. The session in a header identifies the transfer, so every request can be
 * repeated. A request fails once the primary has started another session.
 */
final class RecoveryMessages {
  /**
   * The failure type of a request whose work is still running at the source. The target repeats the
   * request, so that no timeout limits work that grows with the size of a shard.
   */
  static final String PENDING = "recovery_pending_exception";

  private RecoveryMessages() {}

  /**
   * Opens the primary's changes after {@code afterSeqNo}. Fails with {@link StoreFailures#REFUSED}
   * if the target must copy files instead.
   */
  @TypeId(6471)
  record OpenChanges(Header header, long afterSeqNo) implements Request<ChangeRange> {}

  /**
   * Describes the opened changes.
   *
   * @param terms the terms up to {@code lastSeqNo}
   * @param stateVersion a cluster state that has the mappings of all these operations
   */
  @TypeId(6472)
  record ChangeRange(long lastSeqNo, TermHistory terms, long stateVersion) implements Message {}

  /** Reads the next batch of the opened changes, or repeats the last one. The first index is 0. */
  @TypeId(6473)
  record ReadChanges(Header header, long batchIndex) implements Request<ChangeBatch> {}

  /**
   * Operations in ascending order; none after the last batch.
   *
   * @param throttledBytes the part of {@code bytes} that counts against the recovery throttle
   */
  @TypeId(6474)
  record ChangeBatch(List<Operation> operations, long bytes, int throttledBytes)
      implements Message {}

  /** Commits the primary's store, and pins that commit. */
  @TypeId(603)
  record ListFiles(Header header) implements Request<FileList> {}

  @TypeId(602)
  record FileList(List<StoreFile> files) implements Message {}

  @TypeId(604)
  record ReadChunk(Header header, String name, long offset, int length)
      implements Request<ByteChunk> {}

  /**
   * Asks the primary of {@code primaryTerm} which operations the in-sync copies contain. Fails with
   * {@link StoreFailures#REFUSED} while one of its documents is corrupt, unreadable or lost.
   *
   * @param allocationId the copy that is to replace the sender's corrupt files, for which the
   *     primary first verifies its own; 0 if the files are unassigned, or if that is unknown
   */
  @TypeId(6475)
  record FetchHistory(
      ShardId shardId, long primaryTerm, @Since(value = 3, droppable = true) long allocationId)
      implements Request<CommittedHistory> {}

  /** Every in-sync copy has the operations of {@code terms} up to {@code commitPoint}. */
  @TypeId(6476)
  record CommittedHistory(TermHistory terms, long commitPoint) implements Message {}
}
