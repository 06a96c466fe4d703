package wulan.server.admin;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import wulan.consensus.Member;
import wulan.consensus.MoveConsent;
import wulan.server.runtime.DataDirectory;

/**
 * Lets nodes join at new addresses, on an operator's word that their earlier processes are gone.
 */
@Command(
    name = "confirm-stopped",
    description =
        "Confirms that the last processes of offline nodes have stopped, so that the nodes can join at new addresses and no write waits for them. Their copies are kept. If such a process still runs, it can answer stale searches.")
final class ConfirmStoppedCommand implements Callable<Integer> {
  @Mixin private AdminClient client = new AdminClient();

  @Parameters(
      paramLabel = "NODE",
      description = "A node's name or ID, or a pattern such as 'data-*' for all offline matches.")
  private List<String> nodes = new ArrayList<>();

  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      description =
          "Instead of NODE: the directory of a cluster's only master, before its first start at a new address.")
  private @Nullable Path path;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (nodes.isEmpty() == (path == null)) {
      throw new IllegalArgumentException("pass either at least one NODE or --data-dir");
    } else if (path != null) {
      try (DataDirectory directory = MasterDirectory.openDirectory(path, "confirm-stopped")) {
        Member voter =
            MoveConsent.confirmMove(directory.disk(), directory.format().getBootRecord().nodeId());
        System.out.println(
            "This master can now start at a new address. Do not start its directory at "
                + voter.address()
                + " again.");
      }
    } else {
      client.sendRequest(
          "POST",
          "/_nodes/" + AdminClient.encodeSegment(String.join(",", nodes)) + "/_confirm_stopped",
          null);
      System.out.println("Confirmed the stop of " + String.join(", ", nodes) + ".");
    }
    return 0;
  }
}
