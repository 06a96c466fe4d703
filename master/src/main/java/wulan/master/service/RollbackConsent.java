package wulan.master.service;

import java.io.IOException;
import java.time.Instant;
import java.util.Objects;
import wulan.runtime.disk.Disk;
import wulan.runtime.disk.RecordFile;
import wulan.state.ClusterState;
import wulan.state.shard.PrimaryTerms;

/**
 * An operator's consent, on the disk of a stopped master, to the loss of any state versions that
 * the master lacks. The master commits it when it is next elected, and nodes that have applied such
 * versions can then join.
 *
 * @param generation the first primary term and mapping version after the rollback, or 0 if there is
 *     no consent
 */
public record RollbackConsent(long generation) {
  /** Leaves room for later terms below 2^53, above which JavaScript clients round a number. */
  private static final long MAX_FIRST_TERM = 1L << 52;

  /**
   * Returns the consent for a master whose disk holds {@code state}. Two rollbacks to that state
   * get different terms only if the generation decides them, so this throws if a stored number
   * does.
   *
   * @param firstTerm the operator's lower bound of the generation, or 0
   */
  public static RollbackConsent createConsent(
      ClusterState state, long epochMillis, long firstTerm) {
    if (firstTerm < 0 || firstTerm > MAX_FIRST_TERM) {
      throw new IllegalArgumentException(
          "--first-term must be from 0 to " + MAX_FIRST_TERM + ", but was " + firstTerm);
    }
    long generation = Math.max(epochMillis, firstTerm);
    long storedTerm = PrimaryTerms.findMaxNumber(state);
    if (storedTerm >= generation) {
      throw new IllegalArgumentException(
          ("the stored term %d is ahead of this machine's clock, which is at %d epoch milliseconds"
                  + " (%s); nothing was changed. Correct the clock, wait until %s, or pass a"
                  + " --first-term that is a million above both the stored term and the"
                  + " --first-term of every earlier run")
              .formatted(
                  storedTerm,
                  epochMillis,
                  Instant.ofEpochMilli(epochMillis),
                  Instant.ofEpochMilli(storedTerm)));
    }
    return new RollbackConsent(generation);
  }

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
