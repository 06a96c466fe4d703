package wulan.server.admin;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import wulan.consensus.UnsafeRecovery;
import wulan.master.service.RollbackConsent;
import wulan.master.service.StoredState;
import wulan.server.runtime.DataDirectory;

/** Recovers a cluster whose majority of master disks is destroyed. */
@Command(
    name = "force-master",
    description =
        "Makes a stopped master the only voter, after most master disks are destroyed or were restored from a backup. Unsafe: changes that it lacks are lost. Start the other masters only with empty disks, and restart all data nodes.")
final class ForceMasterCommand implements Callable<Integer> {
  @Option(
      names = "--data-dir",
      required = true,
      paramLabel = "DIR",
      description = "The data directory of the surviving master with the highest state version.")
  private Path path = Path.of("");

  @Option(
      names = "--accept-data-loss",
      required = true,
      description =
          "Confirms that acknowledged index and mapping changes can be lost. The files of lost indices stay on the data nodes.")
  private boolean lossAccepted;

  @Option(
      names = "--first-term",
      paramLabel = "TERM",
      description =
          "The primary term of every shard afterwards, if it is above the time in epoch milliseconds. Needed only while a stored term is ahead of the clock.")
  private long firstTerm;

  @Override
  public Integer call() throws IOException {
    if (!lossAccepted) {
      throw new IllegalArgumentException("--accept-data-loss must be true");
    }
    try (DataDirectory directory = MasterDirectory.openDirectory(path, "force-master")) {
      RollbackConsent.createConsent(
              StoredState.readState(directory.disk()), System.currentTimeMillis(), firstTerm)
          .writeConsent(directory.disk());
      long version =
          UnsafeRecovery.forceSoleVoter(
              directory.disk(), directory.format().getBootRecord().nodeId());
      System.out.println(
          "This master is now the only voter, with state version "
              + version
              + ". Start it with its usual options.");
    }
    return 0;
  }
}
