package wulan.master.service;

import java.io.IOException;
import java.io.UncheckedIOException;
import wulan.consensus.LogEntry;
import wulan.consensus.Snapshot;
import wulan.master.protocol.DeltaCodec;
import wulan.master.protocol.DeltaHistory;
import wulan.master.protocol.SnapshotCodec;
import wulan.state.ClusterState;
import wulan.state.StateDelta;

/** The cluster state that a master builds from the committed Raft log. State loop only. */
final class CommittedState {
  private static final long MAX_HISTORY_BYTES = 16L << 20;

  private static final long LOG_BYTES_PER_SNAPSHOT = 8L << 20;

  private final DeltaHistory history = new DeltaHistory(MAX_HISTORY_BYTES);
  private final int entriesPerSnapshot;
  private ClusterState state = ClusterState.EMPTY;
  private long snapshotVersion;
  private long bytesSinceSnapshot;

  CommittedState(int entriesPerSnapshot) {
    this.entriesPerSnapshot = entriesPerSnapshot;
  }

  ClusterState getState() {
    return state;
  }

  DeltaHistory getHistory() {
    return history;
  }

  void applySnapshot(Snapshot snapshot) {
    try {
      state = SnapshotCodec.decodeState(snapshot.data());
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    resetSnapshotCounters();
  }

  void applyEntry(LogEntry entry) {
    byte[] encodedDelta =
        StateDelta.encodeDelta(entry.term(), entry.index(), state.hash(), entry.data());
    try {
      state = state.applyDelta(StateDelta.decodeDelta(encodedDelta), encodedDelta);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    history.addDelta(entry.index(), DeltaCodec.compressDelta(encodedDelta));
    bytesSinceSnapshot += entry.data().length;
  }

  /** Returns whether the log has grown enough to be compacted, and if so starts counting again. */
  boolean takeSnapshotDue(boolean isLogShortOfSpace) {
    boolean due =
        isLogShortOfSpace
            || state.version() - snapshotVersion >= entriesPerSnapshot
            || bytesSinceSnapshot >= LOG_BYTES_PER_SNAPSHOT;
    if (due) {
      resetSnapshotCounters();
    }
    return due;
  }

  private void resetSnapshotCounters() {
    snapshotVersion = state.version();
    bytesSinceSnapshot = 0;
  }
}
