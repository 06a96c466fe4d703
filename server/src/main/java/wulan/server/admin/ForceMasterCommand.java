package wulan.server.admin;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import wulan.consensus.UnsafeRecovery;
import wulan.master.service.RollbackConsent;
import wulan.master.service.StoredState;
import wulan.runtime.NodeId;
import wulan.server.runtime.DataDirectory;
import wulan.server.runtime.DirectoryStamp;
import wulan.state.ClusterState;
import wulan.state.node.NodeInfo;

/**
 * Reduces the masters to one, or recovers a cluster whose majority of master disks is destroyed.
 */
@Command(
    name = "force-master",
    description =
        "Makes a stopped master the only voter: the one that stopped last, or with --accept-data-loss, the survivor after most master disks are destroyed or were restored from a backup. Start the other masters only with empty disks, and restart all data nodes.")
final class ForceMasterCommand implements Callable<Integer> {
  @Option(
      names = "--data-dir",
      required = true,
      paramLabel = "DIR",
      description = "The data directory of the surviving master with the highest state version.")
  private Path path = Path.of("");

  @Option(
      names = "--accept-data-loss",
      description =
          "Confirms that acknowledged index and mapping changes can be lost. The files of lost indices stay on the data nodes.")
  private boolean lossAccepted;

  @Option(
      names = "--first-term",
      paramLabel = "TERM",
      description =
          "The primary term of every shard afterwards, if it is above the time in epoch milliseconds. Needed only while a stored term is ahead of the clock.")
  private long firstTerm;

  @Option(
      names = "--other-masters-lost",
      description =
          "With --accept-data-loss: proceeds although the other masters went on after this one had stopped, because their disks are gone.")
  private boolean otherMastersLost;

  @Option(
      names = "--dry-run",
      description =
          "Prints the last term and state version of the directory, and changes nothing. The newest disk has the highest term, and within that term the highest version.")
  private boolean dryRun;

  @Override
  public Integer call() throws IOException {
    if (!lossAccepted && (otherMastersLost || firstTerm != 0)) {
      throw new IllegalArgumentException(
          "--other-masters-lost and --first-term need --accept-data-loss");
    }
    try (DataDirectory directory = MasterDirectory.openDirectory(path, "force-master")) {
      NodeId nodeId = directory.format().getBootRecord().nodeId();
      ClusterState state = StoredState.readState(directory.disk());
      System.out.println(
          "This directory ends in term "
              + state.term()
              + " at state version "
              + state.version()
              + ".");
      if (dryRun) {
        return 0;
      }
      checkStopOrder(state, nodeId);
      // Without a consent, a node that has applied a version which this master lacks refuses it.
      if (lossAccepted) {
        RollbackConsent.createConsent(state, System.currentTimeMillis(), firstTerm)
            .writeConsent(directory.disk());
      }
      long version = UnsafeRecovery.forceSoleVoter(directory.disk(), nodeId);
      System.out.println(
          "This master is now the only voter, with state version "
              + version
              + ". Start it with its usual options.");
      if (lossAccepted) {
        System.out.println(
            "Stop all data nodes before you start it, because one that is cut off keeps serving the"
                + " discarded state. Writes wait until each data node has joined, or until"
                + " `wulan admin confirm-stopped` or `forget` has named it.");
      }
    }
    return 0;
  }

  private void checkStopOrder(ClusterState state, NodeId nodeId) {
    StopOrder order = StopOrder.classifyStop(state, nodeId);
    NodeInfo master = state.getNode(nodeId);
    if (order == StopOrder.BEFORE_QUORUM && !otherMastersLost) {
      throw new IllegalArgumentException(
          "the other masters went on after this one had stopped, so it can lack acknowledged"
              + " changes; nothing was changed. Run force-master on the master that stopped last."
              + " If the disks of the others are gone, pass --accept-data-loss --other-masters-lost");
    } else if (order == StopOrder.UNKNOWN && !lossAccepted) {
      throw new IllegalArgumentException(
          "this directory does not show that its master was the last of several to stop, so it can"
              + " lack acknowledged changes; nothing was changed. Start the masters, and stop the"
              + " others with SIGTERM first. If their disks are gone, pass --accept-data-loss");
    } else if (!lossAccepted
        && (master == null || !DirectoryStamp.isOriginal(path, master.identity().bootId()))) {
      throw new IllegalArgumentException(
          "this directory can be a copy or a restored backup, so the masters can have acknowledged"
              + " later changes; nothing was changed. Start all masters, wait until they have joined,"
              + " stop this one last, and repeat the command. If the other disks are gone, pass --accept-data-loss");
    }
  }
}
