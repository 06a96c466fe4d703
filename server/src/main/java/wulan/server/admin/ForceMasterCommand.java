package wulan.server.admin;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.UserPrincipal;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import wulan.consensus.UnsafeRecovery;
import wulan.master.service.RollbackConsent;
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
          "Confirms that acknowledged index and mapping changes, can be lost. The files of lost indices stay on the data nodes.")
  private boolean lossAccepted;

  @Override
  public Integer call() throws IOException {
    if (!lossAccepted) {
      throw new IllegalArgumentException("--accept-data-loss must be true");
    } else if (!Files.isDirectory(path.resolve("raft"))) {
      throw new IllegalArgumentException(
          "--data-dir must be the data directory of a master, but was " + path);
    }
    checkOwner();
    try (DataDirectory directory = DataDirectory.openDirectory(path)) {
      new RollbackConsent(System.currentTimeMillis()).writeConsent(directory.disk());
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

  /**
   * The node could not open the files that another user, such as root, creates in its directory.
   */
  private void checkOwner() throws IOException {
    UserPrincipal owner = Files.getOwner(path.resolve("raft"));
    Path probe = Files.createTempFile(path, "owner-probe", ".tmp");
    try {
      UserPrincipal user = Files.getOwner(probe);
      if (!user.equals(owner)) {
        throw new IllegalArgumentException(
            "force-master must run as user %s, who owns the files of --data-dir %s, but runs as %s"
                .formatted(owner.getName(), path, user.getName()));
      }
    } finally {
      Files.delete(probe);
    }
  }
}
