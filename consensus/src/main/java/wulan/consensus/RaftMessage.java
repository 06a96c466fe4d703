package wulan.consensus;

import java.util.List;
import wulan.runtime.codec.TypeId;
import wulan.runtime.network.Message;
import wulan.runtime.network.NodeAddress;

/** The messages of elections and log replication. */
sealed interface RaftMessage extends Message {
  /** The sender's group and term. */
  record Header(long groupId, long term) {}

  Header header();

  /** In a pre-vote, the header has the candidate's present term, and the vote is for the next. */
  @TypeId(411)
  record VoteRequest(Header header, boolean preVote, long round, LogPosition lastPosition)
      implements RaftMessage {}

  @TypeId(410)
  record VoteReply(Header header, long round, boolean granted) implements RaftMessage {}

  /** Entries or a heartbeat. {@code stamp} is the leader's send time, and strictly increases. */
  @TypeId(406)
  record Append(
      Header header, long stamp, LogPosition previous, List<LogEntry> entries, long commitIndex)
      implements RaftMessage {}

  /** The part of a snapshot's data that starts at {@code offset}. */
  @TypeId(408)
  record SnapshotChunk(Header header, long stamp, Snapshot part, int offset, int totalBytes)
      implements RaftMessage {}

  /**
   * Answers an {@link Append} or a {@link SnapshotChunk} at once, and again after the fsync.
   *
   * @param nextIndex the entry that the leader should send next
   * @param durableIndex the end of the prefix that matches the leader's log and is durable
   * @param snapshotOffset how many bytes of the snapshot in transfer have arrived
   * @param masters the sender's list of masters
   */
  @TypeId(407)
  record AppendReply(
      Header header,
      long stamp,
      long nextIndex,
      long durableIndex,
      int snapshotOffset,
      List<NodeAddress> masters)
      implements RaftMessage {}

  /** Tells a voter to campaign at once, because the leader has stepped down in its favor. */
  @TypeId(409)
  record TimeoutNow(Header header) implements RaftMessage {}
}
