package wulan.master.service;

import java.io.IOException;
import java.util.Objects;
import wulan.runtime.disk.Disk;
import wulan.runtime.disk.RecordFile;

/**
 * An operator's consent, on the disk of a stopped master, to the loss of any state versions that
 * the master lacks. The master commits it when it is next elected, and nodes that have applied such
 * versions can then join.
 *
 * @param generation the time of the consent in epoch milliseconds, or 0 if there is none
 */
public record RollbackConsent(long generation) {
  /** Stores this consent in a master's data directory. Blocks. */
  public void writeConsent(Disk dataDirectory) throws IOException {
    openFile(dataDirectory).writeRecord(this);
  }

  static RollbackConsent readConsent(Disk dataDirectory) throws IOException {
    return Objects.requireNonNullElse(openFile(dataDirectory).readRecord(), new RollbackConsent(0));
  }

  private static RecordFile<RollbackConsent> openFile(Disk dataDirectory) throws IOException {
    return new RecordFile<>(
        dataDirectory.openDirectory("master"), "rollback", RollbackConsent.class);
  }
}
