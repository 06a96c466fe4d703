package wulan.consensus;

import java.io.ByteArrayOutputStream;
import java.util.List;
import wulan.runtime.Invariants;
import wulan.runtime.NodeIdentity;
import wulan.runtime.network.Network;
import wulan.runtime.network.NodeAddress;

/** The follower's side of log replication, for one leader and term. Control loop only. */
final class RaftFollower {
  private final Network network;
  private final RaftStorage storage;
  private final RaftLog log;
  private final NodeIdentity leader;
  private final RaftMessage.Header header;
  private final List<NodeAddress> masters;
  private final ByteArrayOutputStream snapshotBytes = new ByteArrayOutputStream();
  private LogPosition snapshotPosition = LogPosition.START;

  /** The end of the prefix of this log that is known to equal the leader's. */
  private long matchedIndex;

  private long nextIndex;
  private long latestStamp;

  RaftFollower(
      Network network,
      RaftStorage storage,
      NodeIdentity leader,
      RaftMessage.Header header,
      List<NodeAddress> masters) {
    this.masters = masters;
    this.network = network;
    this.storage = storage;
    this.leader = leader;
    this.header = header;
    log = storage.getLog();
  }

  NodeIdentity getLeader() {
    return leader;
  }

  /** Stores the entries if they follow this log, replies, and returns the new commit index. */
  long handleAppend(RaftMessage.Append append, long commitIndex) {
    if (log.matchesPosition(append.previous())) {
      for (LogEntry entry : append.entries()) {
        if (!log.matchesPosition(new LogPosition(entry.term(), entry.index()))) {
          Invariants.checkInvariant(
              entry.index() > commitIndex,
              "entry %s conflicts with the log committed to %s",
              entry.index(),
              commitIndex);
          storage.putEntry(entry);
        }
      }
      matchedIndex = Math.max(matchedIndex, append.previous().index() + append.entries().size());
      nextIndex = matchedIndex + 1;
    } else {
      nextIndex = findResendIndex(append.previous().index(), commitIndex);
    }
    sendReply(append.stamp());
    return Math.max(commitIndex, Math.min(append.commitIndex(), matchedIndex));
  }

  /** Stores the chunk, installs the snapshot if it is complete and ahead, and replies. */
  void handleSnapshotChunk(RaftMessage.SnapshotChunk chunk) {
    Snapshot part = chunk.part();
    if (!log.matchesPosition(part.position())) {
      if (!part.position().equals(snapshotPosition)) {
        snapshotPosition = part.position();
        snapshotBytes.reset();
      }
      if (chunk.offset() == snapshotBytes.size()) {
        snapshotBytes.writeBytes(part.data());
      }
      if (snapshotBytes.size() == chunk.totalBytes()) {
        storage.installSnapshot(
            new Snapshot(part.position(), part.configuration(), snapshotBytes.toByteArray()));
        snapshotBytes.reset();
      }
    }
    if (log.matchesPosition(part.position())) {
      matchedIndex = Math.max(matchedIndex, part.position().index());
    }
    nextIndex = matchedIndex + 1;
    sendReply(chunk.stamp());
  }

  /** Tells the leader how much is durable. A reply never waits for the disk. */
  void sendReply(long stamp) {
    latestStamp = Math.max(latestStamp, stamp);
    network.sendMessage(
        leader.address(),
        new RaftMessage.AppendReply(
            header,
            latestStamp,
            nextIndex,
            Math.min(matchedIndex, storage.getDurableIndex()),
            snapshotBytes.size(),
            masters));
  }

  /** Skips back over the whole term that conflicts at {@code conflictIndex}. */
  private long findResendIndex(long conflictIndex, long commitIndex) {
    if (conflictIndex > log.getLastIndex()) {
      return log.getLastIndex() + 1;
    }
    long conflictTerm = log.getPosition(conflictIndex).term();
    long index = conflictIndex;
    while (index - 1 > commitIndex && log.getPosition(index - 1).term() == conflictTerm) {
      index--;
    }
    return index;
  }
}
