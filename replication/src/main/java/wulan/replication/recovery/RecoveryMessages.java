package wulan.replication.recovery;

import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.engineapi.store.Operation;
import wulan.engineapi.store.StoreFile;
import wulan.replication.group.StreamMessage.Header;
import wulan.replication.log.TermHistory;
import wulan.replication.store.StoreFailures;
import wulan.runtime.ShardId;
import wulan.runtime.codec.Since;
import wulan.runtime.codec.TypeId;
import wulan.runtime.network.ByteChunk;
import wulan.runtime.network.Message;
import wulan.runtime.network.Request;

/**
 * The requests by which a copy that the WAL cannot supply pulls a primary's changes or files, over
 * the recovery lane. The session in a header identifies the transfer, so every request can be
 * repeated. A request fails once the primary has started another session.
 */
public final class RecoveryMessages {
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
  public record OpenChanges(Header header, long afterSeqNo) implements Request<ChangeRange> {}

  /**
   * Describes the opened changes.
   *
   * @param terms the terms up to {@code lastSeqNo}
   * @param stateVersion a cluster state that has the mappings of all these operations
   */
  @TypeId(6472)
  public record ChangeRange(long lastSeqNo, TermHistory terms, long stateVersion)
      implements Message {}

  /** Reads the next batch of the opened changes, or repeats the last one. The first index is 0. */
  @TypeId(6473)
  public record ReadChanges(Header header, long batchIndex) implements Request<ChangeBatch> {}

  /**
   * Operations in ascending order; none after the last batch.
   *
   * @param throttledBytes the part of {@code bytes} that counts against the recovery throttle
   */
  @TypeId(6474)
  public record ChangeBatch(List<Operation> operations, long bytes, int throttledBytes)
      implements Message {}

  /** Commits the primary's store, and pins that commit. */
  @TypeId(603)
  public record ListFiles(Header header) implements Request<FileList> {}

  @TypeId(602)
  public record FileList(List<StoreFile> files) implements Message {}

  @TypeId(604)
  public record ReadChunk(Header header, String name, long offset, int length)
      implements Request<ByteChunk> {}

  /**
   * Asks the primary of {@code primaryTerm} which operations the in-sync copies contain. Fails with
   * {@link StoreFailures#REFUSED} while one of its documents is corrupt, unreadable or lost.
   *
   * @param allocationId the copy that is to replace the sender's corrupt files, for which the
   *     primary first verifies its own; 0 if the files are unassigned, or if that is unknown
   */
  @TypeId(6475)
  public record FetchHistory(
      ShardId shardId, long primaryTerm, @Since(value = 3, droppable = true) long allocationId)
      implements Request<CommittedHistory> {}

  /** Every in-sync copy has the operations of {@code terms} up to {@code commitPoint}. */
  @TypeId(6476)
  public record CommittedHistory(TermHistory terms, long commitPoint) implements Message {}

  /** Asks any node for the write {@code seqNo} of a document that the primary cannot read. */
  @TypeId(6477)
  @Since(5)
  public record FetchDocument(ShardId shardId, String id, long seqNo)
      implements Request<FetchedDocument> {}

  /** {@code operation} has its whole source. It is null if the node lacks it intact. */
  @TypeId(6478)
  @Since(5)
  public record FetchedDocument(@Nullable Operation operation) implements Message {}
}
