package wulan.master.service;

import java.io.IOException;
import wulan.consensus.StoredLog;
import wulan.runtime.disk.Disk;
import wulan.state.ClusterState;

/** Reads the cluster state from the data directory of a master that is not running. */
public final class StoredState {
  private StoredState() {}

  /** Returns the state after the last stored entry, and changes no file. Blocks. */
  public static ClusterState readState(Disk dataDirectory) throws IOException {
    StoredLog log = StoredLog.readLog(dataDirectory);
    CommittedState state = new CommittedState(MasterService.DEFAULT_ENTRIES_PER_SNAPSHOT);
    if (log.snapshot().position().index() > 0) {
      state.applySnapshot(log.snapshot());
    }
    log.entries().forEach(state::applyEntry);
    return state.getState();
  }
}
