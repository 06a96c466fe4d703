package wulan.consensus;

import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.runtime.codec.TypeId;
import wulan.runtime.network.Message;
import wulan.runtime.network.Request;

/**
 * What a restarted voter needs to make its log equal to another voter's.
 *
 * @param term the source's current term
 * @param snapshot null if {@code entries} directly follow the requester's log
 */
@TypeId(402)
record LogCopy(
    long term, LogPosition lastPosition, @Nullable Snapshot snapshot, List<LogEntry> entries)
    implements Message {
  /** Asks for a copy on behalf of a log that ends at {@code lastPosition}. */
  @TypeId(401)
  record Fetch(LogPosition lastPosition) implements Request<LogCopy> {}

  static LogCopy createCopy(RaftStorage source, LogPosition requesterPosition) {
    RaftLog log = source.getLog();
    boolean follows =
        requesterPosition.index() >= log.getSnapshotIndex()
            && log.matchesPosition(requesterPosition);
    long firstIndex = (follows ? requesterPosition.index() : log.getSnapshotIndex()) + 1;
    return new LogCopy(
        source.getTerm(),
        log.getLastPosition(),
        follows ? null : log.getSnapshot(),
        log.copyEntries(firstIndex, log.getLastIndex(), Long.MAX_VALUE));
  }

  void installInto(RaftStorage destination) {
    if (snapshot != null && snapshot.position().index() > destination.getLog().getSnapshotIndex()) {
      destination.installSnapshot(snapshot);
    }
    for (LogEntry entry : entries) {
      if (!destination.getLog().matchesPosition(new LogPosition(entry.term(), entry.index()))) {
        destination.putEntry(entry);
      }
    }
  }
}
