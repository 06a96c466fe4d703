package wulan.replication.group;

import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.replication.log.LogEntry;
import wulan.replication.log.RequestTable;
import wulan.replication.log.TermHistory;
import wulan.replication.store.StoreApplier;
import wulan.runtime.ShardId;
import wulan.runtime.codec.Since;
import wulan.runtime.codec.TypeId;
import wulan.runtime.network.Message;

/**
 * A message between a primary and another copy. The network packs those of all shards between two
 * nodes into one frame. Each can be lost, repeated or reordered.
 */
public sealed interface StreamMessage extends Message {
  Header header();

  /**
   * Binds a message to one stream.
   *
   * @param allocationId the copy that is not the primary
   * @param bootId the process of that copy
   * @param session increases whenever the primary starts the stream again; 0 if there is none
   */
  record Header(ShardId shardId, long primaryTerm, long allocationId, long bootId, long session) {}

  /** A message from the primary. */
  sealed interface ToReplica extends StreamMessage {}

  /** A message to the primary. */
  sealed interface ToPrimary extends StreamMessage {}

  /**
   * Starts a session: the copy truncates its log to match {@code terms}, and acknowledges.
   *
   * @param requests the primary's request table after {@link Reason#NEEDS_REQUESTS}, otherwise null
   */
  @TypeId(609)
  record Probe(
      Header header,
      long sendTime,
      TermHistory terms,
      @Since(4) RequestTable.@Nullable Snapshot requests)
      implements ToReplica {}

  /**
   * The next operations, if any, and what the copy may and must do. Each operation is durable on
   * the primary.
   *
   * @param sendTime the primary's send time, unique and increasing; 0 if no confirmation is needed
   */
  @TypeId(607)
  record Append(
      Header header, long sendTime, long firstSeqNo, List<LogEntry> entries, Targets targets)
      implements ToReplica {}

  /**
   * What a primary permits and requires of one copy.
   *
   * @param commitLimit every other required copy has synced up to here, so an operation up to here
   *     is committed as soon as the receiver has synced it
   * @param forcedSeqNo the copy refreshes without delay up to here
   * @param awaitedSeqNo the copy reports its refreshes until it has passed this
   * @param mayServe whether the term is established and requires the copy. The copy may then answer
   *     searches while it is in sync, once it has refreshed up to {@code forcedSeqNo}
   * @param importSeqNo the last operation of an import among those sent, or a later one
   */
  record Targets(
      long commitLimit, long forcedSeqNo, long awaitedSeqNo, boolean mayServe, long importSeqNo) {}

  /** Tells a copy that commits do not require to recover from the primary's store. */
  @TypeId(610)
  record StartRecovery(Header header) implements ToReplica {}

  /**
   * Confirms the term, and reports the copy's progress.
   *
   * @param sendTime the highest send time received
   * @param missing whether operations sent before {@code sendTime} have not arrived
   * @param visibleSeqNo see {@link StoreApplier#getVisibleSeqNo}
   * @param serving whether the copy has been told that it may answer searches
   * @param searchBlocked whether searches have recently waited for that permission
   * @param floodStage whether the disk of the copy's node is at the flood stage
   * @param damaged whether the copy can have a lost or corrupt value, which a patch would keep
   */
  @TypeId(606)
  record Ack(
      Header header,
      long sendTime,
      boolean missing,
      long lastSeqNo,
      long durableSeqNo,
      long visibleSeqNo,
      long appliedSeqNo,
      long refreshedSeqNo,
      boolean serving,
      boolean searchBlocked,
      boolean floodStage,
      @Since(value = 5, droppable = true) boolean damaged)
      implements ToPrimary {}

  /** Reports that the copy has no session. */
  @TypeId(611)
  record Unmatched(Header header, Reason reason) implements ToPrimary {}

  /** Why a copy has no session. */
  enum Reason {
    /** It is opening its store, recovering, or has another cluster state. */
    @TypeId(0)
    NOT_READY,
    /** It asks for a probe. */
    @TypeId(1)
    READY,
    /** Its store has operations of an abandoned history. */
    @TypeId(2)
    NEEDS_FILES,
    /** It has committed operations that the primary lacks, and keeps them. */
    @TypeId(3)
    DIVERGED,
    /** It has recovered from a store, and asks for a probe with the request table. */
    @TypeId(4)
    @Since(4)
    NEEDS_REQUESTS
  }
}
